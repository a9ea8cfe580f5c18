package hushcount.server.raft;

import java.time.Duration;

/**
 * The numbers from which all of a host's timing and log length follow. Tests shrink them.
 *
 * @param electionTimeout how long a follower waits, at least, before it doubts a silent leader
 * @param leastLogBytes the log may always grow to about this; see {@code LogLimit}
 * @param catchUpWindow how long entries outlive a routine snapshot. A member that restarts meanwhile needs only those.
 * @param segmentsASnapshot about how many segments of log lie between two snapshots that only link to files
 */
public record Tuning(Duration electionTimeout, long leastLogBytes, Duration catchUpWindow, int segmentsASnapshot) {
    public Tuning(Duration electionTimeout, long leastLogBytes, Duration catchUpWindow) {
        this(electionTimeout, leastLogBytes, catchUpWindow, 1);
    }

    /** A longer log saves snapshots. It costs a dozen replicas a tenth of the disk, and a restart a second for each. */
    public static Tuning forDisk(long diskBytes) {
        return new Tuning(
                Duration.ofMillis(700), Math.clamp(diskBytes / 128, 32 << 20, 256 << 20), Duration.ofMinutes(1));
    }

    /** With many processors a start replays its groups' logs side by side, so each may be longer. */
    public Tuning forProcessors(int processors) {
        return new Tuning(electionTimeout, leastLogBytes, catchUpWindow, Math.clamp(processors / 8, 1, 4));
    }

    public Duration longestElectionTimeout() {
        return electionTimeout.multipliedBy(4).dividedBy(3);
    }

    /** Outlasts a usual round of voting. It is the window of a {@code Canvass}. */
    public Duration voteTimeout() {
        return longestElectionTimeout().multipliedBy(2);
    }

    public Duration heartbeat() {
        return electionTimeout.dividedBy(4);
    }

    /** A round trip that needs no disk takes longer only on a congested link, or if a node stalls. */
    public Duration promptAnswer() {
        return electionTimeout.dividedBy(2);
    }

    /** For what waits on a disk: an append, a vote, or a newcomer's restore. */
    public Duration patience() {
        return electionTimeout.multipliedBy(12);
    }

    /** How long a false alarm counts among the {@code Stalls}. */
    public Duration stallMemory() {
        return electionTimeout.multipliedBy(60);
    }

    /** The most that false alarms stretch the election time-out to. */
    public Duration longestAllowance() {
        return electionTimeout.multipliedBy(6);
    }

    /** How often a leader asks whether all its voters are alive. */
    public Duration rollCall() {
        return electionTimeout.multipliedBy(3);
    }

    /** A member that is silent for longer is not merely restarting. */
    public Duration longSilence() {
        return electionTimeout.multipliedBy(20);
    }

    /** The same for one whose node runs. */
    public Duration longMending() {
        return longSilence().multipliedBy(3);
    }

    /** How long a snapshot that did not fit waits, unless the disk gains room. */
    public Duration waitForRoom() {
        return longMending().multipliedBy(15);
    }

    /** How much longer than the catch-up window a log may be kept for a member that would otherwise have to copy large files. */
    public Duration longestAbsence() {
        return Duration.ofMinutes(15);
    }

    /** Entries outlive their snapshot by this much, so that a follower a moment behind need not copy the snapshot. */
    public Duration purgeDelay() {
        return electionTimeout.multipliedBy(3);
    }

    /** How long a leader may take over a sync that a follower has finished. */
    public Duration diskStall() {
        return electionTimeout.multipliedBy(3);
    }

    public int segmentBytes() {
        return Math.toIntExact(leastLogBytes / 8);
    }
}
