package hushcount.server.raft;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** This node's copy of a Raft group. No method blocks, and what depends on a returned future must not block either. */
public interface Replica {
    int MAX_ENTRY_BYTES = 4 << 20;

    /** An entry up to this size, such as a seal, passes a full queue, and followers hear at once that it is committed. */
    int URGENT_ENTRY_BYTES = 2048;

    /**
     * Logs an entry, and completes with the machine's answer once a majority has synced it and this replica has applied
     * it. Entries proposed one after another are logged in that order. The array must not change afterwards.
     *
     * <p>Fails with {@link NotLeaderException} or {@link BusyException}.
     */
    CompletableFuture<byte[]> propose(byte[] entry);

    /**
     * Completes once this replica has confirmed with a majority that it still leads, and has applied all that was
     * committed before the call. Fails with {@link NotLeaderException}.
     */
    CompletableFuture<Void> readBarrier();

    /** Whether this replica believes that it leads, and has applied every entry of earlier leaders. */
    boolean isLeader();

    Optional<String> leaderHint();

    /** On the leader, tries to hand over to another member. Does nothing unless that one is up and nearly caught up. */
    void transferLeadership(String nodeId);

    /**
     * On the leader, takes a step towards these members, unless one is under way. Newcomers must have opened the group.
     * One member that stays silent is left out until it answers again, so keep calling this, about once a second.
     */
    void changeMembers(List<String> members);

    /**
     * Asks for a snapshot of what has been applied so far, after which older snapshots and log entries are deleted. If the
     * machine asks while it applies an entry, that happens even after a crash.
     */
    void snapshotSoon();

    /** Asks for a snapshot, but keeps the entries that an absent member would need, as after one that fell due by itself. */
    default void renewSnapshot() {
        snapshotSoon();
    }

    /** For a disk that is short of room: asks for a snapshot if the log has reached a quarter of its usual limit. */
    void shortenLog();

    /**
     * The operator's override: makes this replica the only member, with whatever it holds, which may lack acknowledged
     * entries. The other members must be gone for good, or have removed the group.
     */
    CompletableFuture<Void> continueAlone();

    /**
     * Lets this replica pass the restart gate on copied folders, which may be old, if all voters answer and too few have
     * their originals. The owner must then see to it that nobody relies on the group's past.
     */
    void allowCopies();

    /** Whether it has made use of {@link #allowCopies}, and so does not vouch for its files until {@link #adoptCopy}. */
    boolean restsOnCopies();

    /** How far the group's log reached when this replica first heard enough of the others; the largest number until then. */
    long indexAtStart();

    Continuity continuity();

    /** From now on its files count as the original, if they are a copy. */
    void adoptCopy();

    /** About how much a follower has taken from leaders and not yet applied. */
    long unappliedBytes();

    /** On the leader, how far each other voter that answers is behind. Elsewhere it is empty. */
    default Map<String, FollowerLag> followerLags() {
        return Map.of();
    }

    ReplicaStatus status();

    /** False while it runs on files that it has not read through since its start. It then serves, but may be damaged. */
    default boolean hasCheckedFiles() {
        return true;
    }

    /** Whether, as the leader, it is timing a voter's silence. A successor would begin that anew. */
    default boolean missesAVoter() {
        return false;
    }
}
