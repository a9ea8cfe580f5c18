package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.EventBlock.CAPACITY;

/** What one table holds for each event of a block. It stays true until the event's listener changes, or the table is tidied. */
final class Found {
    /** Of the listener's slot. */
    final int[] places = new int[CAPACITY];

    final int[] numbers = new int[CAPACITY];
    final long[] heads = new long[CAPACITY];
    final long[] capStates = new long[CAPACITY];
    /** How many events the listener's list has, or {@link Head#UNPACKED}. */
    final int[] listed = new int[CAPACITY];
    /** The list's newest piece. */
    final long[] pieces = new long[CAPACITY];
    /** The complement of the minute in which the id was counted, or else the key's {@link Plays}. */
    final int[] answers = new int[CAPACITY];
}
