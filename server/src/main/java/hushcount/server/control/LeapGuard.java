package hushcount.server.control;

import java.time.Duration;
import java.util.function.LongPredicate;

/**
 * Leaves a leap forward out of this machine's time, for as long as a peer shows that no such time has passed. A time server
 * that misleads most nodes would else close minutes and erase days for good. A leap that all peers make too is real.
 */
final class LeapGuard {
    static final long LEAP_MILLIS = Duration.ofSeconds(10).toMillis();

    private long wallAheadOfSteadyMillis;

    LeapGuard(long wallMillis, long steadyMillis) {
        wallAheadOfSteadyMillis = wallMillis - steadyMillis;
    }

    /** @param isPeersTime whether a peer's clock, which has not leapt itself, shows about that time */
    synchronized long guard(long wallMillis, long steadyMillis, LongPredicate isPeersTime) {
        long expectedMillis = steadyMillis + wallAheadOfSteadyMillis;
        if (wallMillis - expectedMillis > LEAP_MILLIS && isPeersTime.test(expectedMillis)) {
            return expectedMillis;
        }
        wallAheadOfSteadyMillis = wallMillis - steadyMillis;
        return wallMillis;
    }
}
