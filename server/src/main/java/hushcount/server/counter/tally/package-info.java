/** One shard's exact counts, listing and digests: a pure function of the sealed minutes and the day's plan. */
@NullMarked
package hushcount.server.counter.tally;

import org.jspecify.annotations.NullMarked;
