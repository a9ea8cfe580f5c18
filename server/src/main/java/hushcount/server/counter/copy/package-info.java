/** A node's copy of a shard through days, restarts and repairs. */
@NullMarked
package hushcount.server.counter.copy;

import org.jspecify.annotations.NullMarked;
