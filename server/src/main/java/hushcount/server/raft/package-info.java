/**
 * What the rest of a node sees of Raft: replicas, their state machines and their status. The packages below this one
 * implement that on Apache Ratis, and no Ratis type leaves them.
 */
@NullMarked
package hushcount.server.raft;

import org.jspecify.annotations.NullMarked;
