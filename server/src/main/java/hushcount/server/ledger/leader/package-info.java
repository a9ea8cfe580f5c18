/** What a shard's leader does: admit batches, merge them into entries, and seal minutes on time. */
@NullMarked
package hushcount.server.ledger.leader;

import org.jspecify.annotations.NullMarked;
