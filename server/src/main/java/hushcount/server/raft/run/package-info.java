/** One run of a replica inside Ratis, from a start until a stop: replication, elections, proposals, reads and applying. */
@NullMarked
package hushcount.server.raft.run;

import org.jspecify.annotations.NullMarked;
