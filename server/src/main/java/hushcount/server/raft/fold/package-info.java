/** Erasing listeners' data from a replica that has no leader, and bringing that replica back into its group. */
@NullMarked
package hushcount.server.raft.fold;

import org.jspecify.annotations.NullMarked;
