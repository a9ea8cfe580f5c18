package hushcount.server.ledger.legacy.table;

import hushcount.server.store.RawMemory;

/**
 * The start of a listener's record. What follows it belongs to the {@link EventLists} until the listener is unpacked,
 * and then to the {@link PlayFilter}.
 *
 * <pre>
 * head: listener hash (8), cap state (8), listener tag (4), listed events or UNPACKED (4)
 * </pre>
 */
final class Head {
    static final int BYTES = 24;
    static final int RECORD_BYTES = 2 * RawMemory.LINE_BYTES;
    /** In a table without lists. */
    static final int BARE_RECORD_BYTES = 32;
    /** In place of the number of listed events, once ids and keys are in tables or a filter. */
    static final int UNPACKED = -1;

    private static final int CAP_STATE = 8;
    private static final int TAG = 16;
    private static final int LISTED = 20;

    private Head() {}

    static void begin(long head, long hash, int tag, int listed) {
        RawMemory.putLong(head, 0, hash);
        RawMemory.putInt(head, TAG, tag);
        setListed(head, listed);
    }

    static long hash(long head) {
        return RawMemory.getLong(head, 0);
    }

    static int tag(long head) {
        return RawMemory.getInt(head, TAG);
    }

    static boolean is(long head, long hash, int tag) {
        return difference(head, hash, tag) == 0;
    }

    static long difference(long head, long hash, int tag) {
        return (hash(head) ^ hash) | (tag(head) ^ tag);
    }

    static long capState(long head) {
        return RawMemory.getLong(head, CAP_STATE);
    }

    static void setCapState(long head, long state) {
        RawMemory.putLong(head, CAP_STATE, state);
    }

    static int listed(long head) {
        return RawMemory.getInt(head, LISTED);
    }

    static void setListed(long head, int listed) {
        RawMemory.putInt(head, LISTED, listed);
    }
}
