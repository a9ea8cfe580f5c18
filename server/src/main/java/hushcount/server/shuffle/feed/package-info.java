/** Carries the outboxes' rows to the counters. */
@NullMarked
package hushcount.server.shuffle.feed;

import org.jspecify.annotations.NullMarked;
