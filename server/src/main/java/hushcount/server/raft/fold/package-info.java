/**
 * Opens the folders in which release 3.0.0 left a <i>fold</i>. A replica of that release that had no leader erased listeners by
 * replacing its snapshot and its whole log with the state after its last entry, which may never have been committed. The classes
 * here bring such a replica back into its group. They do nothing in a group that has no such folder, since today's replicas
 * erase by destroying a day's key.
 */
@NullMarked
package hushcount.server.raft.fold;

import org.jspecify.annotations.NullMarked;
