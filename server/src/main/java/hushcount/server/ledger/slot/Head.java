package hushcount.server.ledger.slot;

/**
 * A listener's record. It has one <i>account</i> for the main key and one for each rollup.
 *
 * <pre>
 * head:    listener hash (8), listener tag (4), unused (4), accounts
 * account: cap state (8),
 *          the list's offset in units of 8 bytes, above a bit that is set if it is a {@link CompactList} (4),
 *          the list's length, above 11 bits for the latest minute of any counted play (4)
 * </pre>
 *
 * A list holds the plays from before the slot was last repacked. An account without any has the length 0.
 */
final class Head {
    private static final int TAG = 8;
    private static final int ACCOUNTS = 16;
    private static final int ACCOUNT_BYTES = 16;
    private static final int LIST = 8;
    private static final int LENGTH = 12;

    private Head() {}

    static int bytes(int keys) {
        return ACCOUNTS + ACCOUNT_BYTES * keys;
    }

    static void begin(long head, long hash, int tag, int keys) {
        Memory.putLong(head, hash);
        Memory.putLong(head + TAG, Integer.toUnsignedLong(tag));
        for (int keyIndex = 0; keyIndex < keys; keyIndex++) {
            Memory.putLong(account(head, keyIndex), 0);
            Memory.putLong(account(head, keyIndex) + LIST, 0);
        }
    }

    static long hash(long head) {
        return Memory.getLong(head);
    }

    static int tag(long head) {
        return Memory.getInt(head + TAG);
    }

    static long account(long head, int keyIndex) {
        return head + ACCOUNTS + (long) ACCOUNT_BYTES * keyIndex;
    }

    static long capState(long account) {
        return Memory.getLong(account);
    }

    static void setCapState(long account, long capState) {
        Memory.putLong(account, capState);
    }

    /** In bytes from the start of the slot's lists. */
    static long listOffset(long account) {
        return (long) (Memory.getInt(account + LIST) >>> 1) * Long.BYTES;
    }

    static boolean hasCompactList(long account) {
        return (Memory.getInt(account + LIST) & 1) != 0;
    }

    /** In plays for an exact list, and in words for a compact one. */
    static int listLength(long account) {
        return Memory.getInt(account + LENGTH) >>> Play.MINUTE_BITS;
    }

    static long listBytes(long account) {
        return hasCompactList(account) ? CompactList.bytes(listLength(account)) : ExactList.bytes(listLength(account));
    }

    static void setList(long account, long offset, boolean compact, int length) {
        Memory.putInt(account + LIST, Math.toIntExact(offset / Long.BYTES) << 1 | (compact ? 1 : 0));
        Memory.putInt(account + LENGTH, length << Play.MINUTE_BITS | latestMinute(account));
    }

    static int latestMinute(long account) {
        return Memory.getInt(account + LENGTH) & Play.MINUTE_MASK;
    }

    static void notePlay(long account, int minute) {
        int word = Memory.getInt(account + LENGTH);
        Memory.putInt(account + LENGTH, (word & ~Play.MINUTE_MASK) | Math.max(word & Play.MINUTE_MASK, minute));
    }
}
