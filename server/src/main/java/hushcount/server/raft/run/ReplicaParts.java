package hushcount.server.raft.run;

import hushcount.server.raft.gate.Gate;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.log.ReplicaFiles;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * What a replica keeps from one run to the next.
 *
 * @param restoreTurns shared by the node's replicas, like the pool and the appenders' thread
 */
public record ReplicaParts(
        GroupLink link,
        ReplicaFiles files,
        Gate gate,
        Snapshotter snapshotter,
        Executor pool,
        AppenderThread appenders,
        Semaphore restoreTurns) {}
