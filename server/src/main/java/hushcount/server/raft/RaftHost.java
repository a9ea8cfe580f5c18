package hushcount.server.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** The Raft replicas of one node. Group 0 is the controller; the others are ledger shards. */
public interface RaftHost extends AutoCloseable {
    /**
     * Starts this node's replica of a group in the background, behind the restart gate. If it is already open, only takes
     * note of the new {@code members} and {@code mayStartEmpty}.
     *
     * @param members the group's last settled members as the caller knows them; a node that is to be added is not one
     * @param mayStartEmpty whether the group begins from nothing when no member holds anything; false for a group that is
     *     known to have run, or that begins from a {@linkplain #seed seed}
     */
    Replica open(long groupId, List<String> members, boolean mayStartEmpty, ReplicatedMachine machine);

    /**
     * Has a stored replica read its files and restore its machine while the group's members are not known for sure. It answers nobody and
     * does not approach its gate. {@link #open} goes on from there if it is given the same members and machine, and else begins anew.
     * {@link #stop} ends it too. A host may do nothing.
     */
    default void loadAhead(long groupId, List<String> likelyMembers, ReplicatedMachine machine) {}

    /**
     * Gives a new group its first state: a directory in the form that {@link ReplicatedMachine#snapshot} writes, with the
     * same meaning on every member that seeds. The directory is moved, and is durable on return. It is deleted instead if
     * the group has state here already. A member that is never seeded gets the state from the others.
     */
    void seed(long groupId, Path prepared) throws IOException;

    /**
     * Notes durably that this node has never taken part in a group, and so can have forgotten no promise in it. Its first start
     * then needs no answers from the others, and a majority is enough to begin.
     */
    void expectNew(long groupId) throws IOException;

    /**
     * The same for a node that knows it only from its disk, which may be an old image. Its replica then counts as intact, but must pass
     * the restart gate as after any restart.
     */
    void noteNeverJoined(long groupId) throws IOException;

    /** Stops the replica, if open, and leaves its files. The machine is not called after this returns. */
    void stop(long groupId);

    /** The same, and deletes its files. */
    void remove(long groupId) throws IOException;

    /** Destroys earlier days' keys in every log and snapshot here, whether its replica runs or not. See {@link ErasableEntries}. */
    void destroyKeysBefore(int day) throws IOException;

    /** Whether the rewriter wants a group's files, whether its replica runs or not. A host that cannot rewrite says no. */
    default boolean needsRewrite(long groupId, LogRewriter rewriter) throws IOException {
        return false;
    }

    /** For a group that {@linkplain #needsRewrite needs it}. The caller must keep the group closed until this returns. */
    default void rewrite(long groupId, LogRewriter rewriter) throws IOException {
        throw new UnsupportedOperationException("this host rewrites no logs");
    }

    /** The groups that have files here, open or not. */
    Set<Long> storedGroups() throws IOException;

    /** How far a group's replica is, whether it runs or not. May read its files. */
    LogEnd logEnd(long groupId) throws IOException;

    /**
     * Prepares a stop, in some seconds at most. A group with a silent member shrinks first, so that this node's replica can
     * pass the gate when it returns. Then each group that this node leads is offered to its other members.
     */
    void resign();

    /**
     * The operator's word that these nodes are dead, and that no disk of the others is an old image. Open groups that wait
     * for them go on if that loses nothing. It holds for a few seconds, so repeat it until they have leaders.
     */
    void goOnWithout(Set<String> dead);

    /** The operator's word that this node's folder was moved: {@link Replica#adoptCopy} for each group, also those that it opens later. */
    void adoptCopies();

    @Override
    void close();
}
