package hushcount.server.control.witness;

import hushcount.env.Clock;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Progress;
import hushcount.server.view.View;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node that has just started from calling a release the latest while all disks may have been put back. Only the controller's
 * leader knows of its {@link StoreCheck}, so each node asks the store itself. It also believes a controller that has gone on since.
 */
public final class StartCheck {
    private final StoreCheck store;
    private @Nullable Progress atStart;
    private volatile boolean passed;

    public StartCheck(Clock clock, OutsideWitness witness) {
        store = new StoreCheck(clock, witness);
    }

    /** Asks the store if that is due, and does not wait. Once true, it stays so. */
    public boolean hasPassedAt(@Nullable View view) {
        if (!passed && view != null) {
            review(view.schedule().store(), view.progress());
        }
        return passed;
    }

    private synchronized void review(@Nullable StoreSettings settings, Progress now) {
        atStart = Objects.requireNonNullElse(atStart, now);
        // Either takes keepers that have outlived the restart, the store's answer, or the operator's word.
        boolean hasGoneOn = now.settledMinute() > atStart.settledMinute()
                || !now.salting().custody().equals(atStart.salting().custody());
        passed = passed
                || settings == null
                || now.published() == null
                || hasGoneOn
                || store.allowsNewSalt(settings, now);
    }
}
