/**
 * What a node keeps of the releases that analysts often ask it about, so that it can rank without asking every counter shard. All of it is made from published
 * rows, which never change. So nothing here is ever stale, and the time that it takes tells nothing of listeners.
 */
@NullMarked
package hushcount.server.read.chart;

import org.jspecify.annotations.NullMarked;
