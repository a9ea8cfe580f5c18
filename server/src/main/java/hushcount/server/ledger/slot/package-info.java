/**
 * What a ledger knows of a day's listeners, in memory. A {@link hushcount.server.ledger.slot.Slot} holds the listeners of
 * one range of hashes in one region. A {@link hushcount.server.ledger.slot.SlotJudge}
 * decides events against slots, and describes each change as one of the {@link hushcount.server.ledger.slot.Effects},
 * which other copies replay. A {@link hushcount.server.ledger.slot.Repacker} audits effects, and merges them into the
 * <i>image</i> that a slot is opened from. Nothing here has a clock, a thread or a file.
 */
@NullMarked
package hushcount.server.ledger.slot;

import org.jspecify.annotations.NullMarked;
