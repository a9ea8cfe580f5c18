/** Carries the outboxes' rows to the counters. */
@NullMarked
package hushcount.server.ledger.feed;

import org.jspecify.annotations.NullMarked;
