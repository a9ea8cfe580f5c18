package hushcount.server.ledger.slot;

/**
 * A listener's record. It has one <i>account</i> for the main key and one for each rollup.
 *
 * <pre>
 * head:    listener hash (8), listener tag (4), accounts, and on a day with rollups an origin (8) for each account
 * account: cap state (8),
 *          the list's offset in units of 8 bytes, above a bit that is set if it is a {@link CompactList} (4),
 *          the list's length (4), its reference minute (2), the latest minute of any counted play (2)
 * </pre>
 *
 * A list holds the plays from before the slot was last repacked. An account without any has the length 0. An origin is
 * the key hash of the listener's first effect; {@link FieldHasher} says what it is for.
 */
final class Head {
    private static final int TAG = 8;
    private static final int ACCOUNTS = 12;
    private static final int ACCOUNT_BYTES = 20;
    private static final int LIST = 8;
    private static final int LENGTH = 12;
    private static final int REFERENCE = 16;
    private static final int LATEST = 18;

    private Head() {}

    static int bytes(int keys) {
        return ACCOUNTS + ACCOUNT_BYTES * keys + (keys == 1 ? 0 : Long.BYTES * keys);
    }

    /** @param plays of the listener's first effect, by key index */
    static void begin(long head, long hash, int tag, long[] plays) {
        Memory.putLong(head, hash);
        Memory.putInt(head + TAG, tag);
        for (int keyIndex = 0; keyIndex < plays.length; keyIndex++) {
            long account = account(head, keyIndex);
            setCapState(account, 0);
            Memory.putLong(account + LIST, 0);
            Memory.putInt(account + REFERENCE, 0);
            if (plays.length > 1) {
                Memory.putLong(account(head, plays.length) + (long) Long.BYTES * keyIndex, plays[keyIndex]);
            }
        }
    }

    static long hash(long head) {
        return Memory.getLong(head);
    }

    static int tag(long head) {
        return Memory.getInt(head + TAG);
    }

    static boolean is(long head, long hash, int tag) {
        return hash(head) == hash && tag(head) == tag;
    }

    /** An effect's play in the form that this listener's lists hold. */
    static long fingerprinted(long head, int keys, int keyIndex, long play) {
        long origin = keys == 1 ? 0 : Memory.getLong(account(head, keys) + (long) Long.BYTES * keyIndex);
        return Play.fingerprinted(play, hash(head), origin);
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
        return Memory.getInt(account + LENGTH);
    }

    static long listBytes(long account) {
        return hasCompactList(account) ? CompactList.bytes(listLength(account)) : ExactList.bytes(listLength(account));
    }

    /** The latest minute that the list holds. */
    static int reference(long account) {
        return Memory.getChar(account + REFERENCE);
    }

    /** For a list that holds all of the account's plays. */
    static void setList(long account, long offset, boolean compact, int length) {
        Memory.putInt(account + LIST, Math.toIntExact(offset / Long.BYTES) << 1 | (compact ? 1 : 0));
        Memory.putInt(account + LENGTH, length);
        Memory.putChar(account + REFERENCE, latestMinute(account));
    }

    static void moveList(long account, long offset) {
        Memory.putInt(account + LIST, Math.toIntExact(offset / Long.BYTES) << 1 | (Memory.getInt(account + LIST) & 1));
    }

    static int latestMinute(long account) {
        return Memory.getChar(account + LATEST);
    }

    static void notePlay(long account, int minute) {
        Memory.putChar(account + LATEST, Math.max(latestMinute(account), minute));
    }
}
