/** Replicated state machines on Apache Ratis, behind the restart gate. No Ratis type leaves this package. */
@NullMarked
package hushcount.server.raft;

import org.jspecify.annotations.NullMarked;
