package hushcount.server.raft;

import java.util.List;

/**
 * A replica as it sees itself. Indexes are -1 where there is nothing yet.
 *
 * @param members the members in this replica's log, sorted; both the old and the new ones during a change
 * @param membersSettled whether {@code members} is committed and is not half-way through a change; trust it on the leader only
 * @param problem why the replica is gated or failed, for the operator; otherwise empty
 */
public record ReplicaStatus(
        Role role,
        long term,
        List<String> members,
        boolean membersSettled,
        long lastIndex,
        long appliedIndex,
        long snapshotIndex,
        String problem) {

    public enum Role {
        /** Not running: it is about to start, or to start again after a failure. */
        STOPPED,
        /** Not yet known to hold everything that it may once have acknowledged. */
        GATED,
        /** Past the gate, so it stores and votes, but still reading its snapshot and log. */
        LOADING,

        FOLLOWER,
        LEADER
    }
}
