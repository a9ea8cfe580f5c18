/** The processor time, memory and disk that one ledger shard takes over a whole day, on one thread and without Raft. */
@NullMarked
package hushcount.bench.ledger;

import org.jspecify.annotations.NullMarked;
