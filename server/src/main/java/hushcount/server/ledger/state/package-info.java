/** A ledger shard's deterministic state machine and the entries that drive it. */
@NullMarked
package hushcount.server.ledger.state;

import org.jspecify.annotations.NullMarked;
