package hushcount.server.control.clock;

import hushcount.server.view.ClockOffset;
import java.time.Duration;

/**
 * A node's two times, as their leads over this machine's steady clock.
 *
 * @param guardedLead of the time that its {@link LeapGuard} gives
 * @param calmFromMillis when its last leap is long enough ago to be no part of one that all nodes make
 */
record ClockSample(long wallLead, long guardedLead, Standing standing, long atMillis, long calmFromMillis) {
    static final Duration VALID = Duration.ofSeconds(5);

    /** How a node's guarded time has fared since the node started. */
    enum Standing {
        /** No group has agreed on it yet. */
        NEW,
        /** The same, but the machine's time daemon says that it has set the clock. */
        SYNCHRONIZED,
        /** A group has, and it has run on without a leap. */
        BACKED,
        LAPSED
    }

    boolean isValid(long steadyMillis) {
        return steadyMillis - atMillis <= VALID.toMillis();
    }

    /** Whether the wall clock runs at about that lead, and did not just leap there. */
    boolean calmlyShows(long lead, long steadyMillis) {
        return calmFromMillis <= steadyMillis
                && ClockOffset.between(wallLead, lead).isTolerated();
    }

    ClockSample after(ClockSample last) {
        boolean leapt = Math.abs(wallLead - last.wallLead) > LeapGuard.LEAP_MILLIS;
        return new ClockSample(
                wallLead, guardedLead, standing, atMillis, leapt ? atMillis + VALID.toMillis() : last.calmFromMillis);
    }
}
