/** One shard's day on disk: an append-only log while the day is open, then an archive. Minutes are minutes of the day. */
@NullMarked
package hushcount.server.counter.file;

import org.jspecify.annotations.NullMarked;
