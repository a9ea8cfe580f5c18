/** A node's replicas, and the threads that start, watch and restart each of them. */
@NullMarked
package hushcount.server.raft.host;

import org.jspecify.annotations.NullMarked;
