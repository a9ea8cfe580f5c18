package hushcount.server.raft;

import java.util.concurrent.Executor;

/** What a replica keeps from one run to the next. */
record ReplicaParts(GroupLink link, ReplicaFiles files, Gate gate, Snapshotter snapshotter, Executor pool) {}
