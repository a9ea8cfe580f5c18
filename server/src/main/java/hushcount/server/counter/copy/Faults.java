package hushcount.server.counter.copy;

import hushcount.formats.Minutes;
import hushcount.rpc.RpcException;
import hushcount.server.counter.copy.ShardCopy.Remedy;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What has gone wrong with a copy since it last matched a release: it chooses remedies, and words for the operator. */
final class Faults {
    private static final long LONGEST_DELAY_MILLIS = 5000;
    private static final long DELAY_STEP_MILLIS = 250;

    private int attempts;
    private int failures;
    private volatile boolean distrusted;
    private @Nullable String fault;
    private @Nullable String recoveryFailure;

    /** Matching a release of this minute or a later one shows that the fault is over. */
    private int faultMinute;

    /** This is no trouble yet: a copy without trouble makes the ledgers keep the rows that it will need next. */
    Remedy trimmed(int minute) {
        faultMinute = minute;
        attempts++;
        return Remedy.FETCH;
    }

    Remedy diverged(int ledger, int minute) {
        return escalate(minute, "ledger " + ledger + " does not continue the history that it has counted");
    }

    Remedy differs(int minute) {
        distrusted = true;
        return escalate(minute, "its counts at " + Minutes.format(minute) + " differ from the published ones");
    }

    Remedy broke(int minute, Throwable cause) {
        escalate(minute, "it failed while counting (" + RpcException.describe(cause) + ")");
        return Remedy.RELOAD;
    }

    void matched(int minute) {
        if (minute >= faultMinute) {
            clear();
        }
    }

    void recovered(boolean fromPeer, boolean newLedgers) {
        recoveryFailure = null;
        failures = 0;
        if (newLedgers) {
            clear();
        } else if (fromPeer) {
            distrusted = false;
            fault = null;
        }
    }

    /** Returns whether this is news. */
    boolean recoveryFailed(Throwable cause) {
        failures++;
        String before = recoveryFailure;
        recoveryFailure = RpcException.describe(cause);
        return before == null;
    }

    /** Whether the copy's own checkpoint may be wrong. */
    boolean distrusted() {
        return distrusted;
    }

    Duration delay() {
        int repeats = Math.max(failures, attempts - 1);
        return Duration.ofMillis(Math.min(LONGEST_DELAY_MILLIS, DELAY_STEP_MILLIS * repeats));
    }

    @Nullable
    String trouble() {
        if (recoveryFailure == null) {
            return fault;
        }
        return Objects.requireNonNullElse(fault, "it cannot catch up") + ": " + recoveryFailure;
    }

    /** The copy's own checkpoint comes first, since that is cheaper. */
    private Remedy escalate(int minute, String words) {
        fault = words;
        faultMinute = minute;
        return attempts++ % 2 == 0 ? Remedy.RELOAD : Remedy.FETCH;
    }

    private void clear() {
        attempts = 0;
        failures = 0;
        distrusted = false;
        fault = null;
        recoveryFailure = null;
    }
}
