package hushcount.server.control.clock;

import hushcount.server.control.clock.ClockSample.Standing;
import java.time.Duration;
import java.util.Collection;
import java.util.function.BooleanSupplier;

/**
 * Leaves a leap forward out of this machine's time, for as long as a peer shows that no such time has passed. A time server
 * that misleads most nodes would else close minutes and erase days for good. A leap that all peers make too is real.
 */
final class LeapGuard {
    static final long LEAP_MILLIS = Duration.ofSeconds(10).toMillis();

    /** A peer that has not leapt this long after this node contradicts the leap, even if it then falls silent. */
    private static final long CONTRADICTED_AFTER_MILLIS = Duration.ofSeconds(2).toMillis();

    private long lead;
    private long lastWallLead;
    private long steppedAtMillis = Long.MIN_VALUE;
    private long leaptAtMillis;
    private boolean leapt;
    private Standing standing = Standing.NEW;
    private final BooleanSupplier isSynchronized;

    LeapGuard(long wallMillis, long steadyMillis, BooleanSupplier isSynchronized) {
        this.isSynchronized = isSynchronized;
        lead = wallMillis - steadyMillis;
        lastWallLead = lead;
    }

    /** This node's own sample. */
    synchronized ClockSample read(long wallMillis, long steadyMillis, Collection<ClockSample> peers) {
        long wallLead = wallMillis - steadyMillis;
        if (Math.abs(wallLead - lastWallLead) > LEAP_MILLIS) {
            steppedAtMillis = steadyMillis;
        }
        lastWallLead = wallLead;
        if (!leapt) {
            leaptAtMillis = steadyMillis;
        }
        leapt = wallLead - lead > LEAP_MILLIS && peers.stream().anyMatch(peer -> contradicts(peer, steadyMillis));
        if (!leapt) {
            if (standing == Standing.BACKED && !isAbout(wallLead)) {
                standing = Standing.LAPSED;
            }
            lead = wallLead;
        }
        Standing shown = standing == Standing.NEW && isSynchronized.getAsBoolean() ? Standing.SYNCHRONIZED : standing;
        return new ClockSample(wallLead, lead, shown, steadyMillis, Long.MIN_VALUE);
    }

    /** Whether the wall clock has leapt, be that left out or not. */
    synchronized boolean hasSteppedSince(long steadyMillis) {
        return steppedAtMillis >= steadyMillis;
    }

    synchronized void noteAgreed(long agreedLead) {
        if (isAbout(agreedLead)) {
            standing = Standing.BACKED;
        } else if (standing == Standing.BACKED) {
            standing = Standing.LAPSED;
        }
    }

    private boolean isAbout(long otherLead) {
        return Math.abs(otherLead - lead) <= LEAP_MILLIS;
    }

    private boolean contradicts(ClockSample peer, long steadyMillis) {
        return peer.calmlyShows(lead, steadyMillis)
                && (peer.isValid(steadyMillis) || peer.atMillis() - leaptAtMillis >= CONTRADICTED_AFTER_MILLIS);
    }
}
