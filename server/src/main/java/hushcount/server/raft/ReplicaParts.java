package hushcount.server.raft;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * What a replica keeps from one run to the next.
 *
 * @param restoreTurns shared by the node's replicas, like the pool
 */
record ReplicaParts(
        GroupLink link,
        ReplicaFiles files,
        Gate gate,
        Snapshotter snapshotter,
        Executor pool,
        Semaphore restoreTurns) {}
