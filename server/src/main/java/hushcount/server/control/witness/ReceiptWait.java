package hushcount.server.control.witness;

import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Progress;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Gives producers the time to show their receipts before the first release under a new salt. Disks that are put back cost the cluster
 * its salt, as a power cut does. The wait begins once the ledgers are led, since only then can a receipt be checked in full.
 */
public final class ReceiptWait {
    /** A producer shows its receipts every second. */
    public static final Duration USUAL = Duration.ofSeconds(3);

    private final Duration length;
    private OptionalLong ledSinceMillis = OptionalLong.empty();

    /** For one leader's term. */
    public ReceiptWait(Duration length) {
        this.length = length;
    }

    /** To be asked at each step. */
    public boolean holdsBack(ControllerState state, NodeReports reports, long steadyMillis) {
        Progress progress = state.progress();
        if (length.isZero() || state.topology().roster().level().admitsRelease6()) {
            return false;
        }
        if (progress.copied()) {
            ledSinceMillis = OptionalLong.empty();
        } else if (ledSinceMillis.isEmpty()
                && state.topology().ledgers().stream().allMatch(reports::isLed)) {
            ledSinceMillis = OptionalLong.of(steadyMillis);
        }
        boolean hasNewSalt =
                progress.salting().draws().stream().anyMatch(draw -> draw.firstMinute() >= progress.nextMinute());
        return hasNewSalt && steadyMillis - ledSinceMillis.orElse(steadyMillis) < length.toMillis();
    }
}
