/** A shard's state apart from its listeners: its time and rules, its fence, and the rows on their way to the counters. */
@NullMarked
package hushcount.server.ledger.state;

import org.jspecify.annotations.NullMarked;
