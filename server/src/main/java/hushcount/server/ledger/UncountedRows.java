package hushcount.server.ledger;

import hushcount.server.raft.ReplicaStatus.Role;
import hushcount.server.view.RowAllowance;

/** Holds one copy to its part of the {@link RowAllowance}. The rows that it had before the limit began were made while there was room. */
final class UncountedRows {
    private volatile long earlierBytes = Long.MAX_VALUE;

    /** For one thread. A shard may have a leader long before this copy has its rows back, which must not pass for new ones. */
    void measure(RowAllowance allowance, Role role, boolean knowsLeader, long outboxBytes) {
        boolean isLoaded = knowsLeader && (role == Role.FOLLOWER || role == Role.LEADER);
        earlierBytes = allowance.equals(RowAllowance.UNLIMITED) || !isLoaded
                ? Long.MAX_VALUE
                : Math.min(earlierBytes, outboxBytes);
    }

    /** @param share the shard's, of all listeners */
    boolean leaveRoom(RowAllowance allowance, double share, long outboxBytes) {
        return Math.max(0, outboxBytes - earlierBytes) < share * allowance.bytes();
    }
}
