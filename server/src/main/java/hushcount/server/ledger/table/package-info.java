/** What a ledger shard remembers of each listener's day, off the heap. */
@NullMarked
package hushcount.server.ledger.table;

import org.jspecify.annotations.NullMarked;
