/** A ledger shard's output: a hash chain of chunks of pre-summed rows, and the files that hold them. */
@NullMarked
package hushcount.server.shuffle.outbox;

import org.jspecify.annotations.NullMarked;
