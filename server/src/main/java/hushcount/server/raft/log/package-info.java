/** A replica's files: its log's segments, its term and vote, and its snapshots. */
@NullMarked
package hushcount.server.raft.log;

import org.jspecify.annotations.NullMarked;
