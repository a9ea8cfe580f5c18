package hushcount.server.ledger.slot;

import hushcount.server.store.RawMemory;

/**
 * A listener's record. It has one <i>account</i> for the main key and one for each rollup.
 *
 * <pre>
 * head:    listener hash (8), listener tag (4), accounts, and on a day with rollups an origin (8) for each account
 * account: cap state (8),
 *          the list's offset in units of 8 bytes, above a bit that is set if it is a {@link CompactList} (4),
 *          figures (8)
 * figures, low bits first: the latest minute of any counted play (11), the list's reference minute (11),
 *          the list's size (22), the count of all counted plays (20)
 * </pre>
 *
 * A list holds the plays from before the slot was last repacked. An account without any has the size 0. An origin is
 * the key hash of the listener's first effect; {@link FieldHasher} says what it is for.
 */
final class Head {
    private static final int TAG = 8;
    private static final int ACCOUNTS = 12;
    private static final int ACCOUNT_BYTES = 20;
    private static final int LIST = 8;
    private static final int FIGURES = 12;
    private static final int REFERENCE_SHIFT = Play.MINUTE_BITS;
    private static final int SIZE_SHIFT = 2 * Play.MINUTE_BITS;
    private static final int PLAYS_SHIFT = 44;

    private Head() {}

    static int bytes(int keys) {
        return ACCOUNTS + ACCOUNT_BYTES * keys + (keys == 1 ? 0 : Long.BYTES * keys);
    }

    /** @param plays of the listener's first effect, by key index */
    static void begin(long head, long hash, int tag, long[] plays) {
        RawMemory.putLong(head, hash);
        RawMemory.putInt(head + TAG, tag);
        for (int keyIndex = 0; keyIndex < plays.length; keyIndex++) {
            long account = account(head, keyIndex);
            setCapState(account, 0);
            RawMemory.putInt(account + LIST, 0);
            RawMemory.putLong(account + FIGURES, 0);
            if (plays.length > 1) {
                RawMemory.putLong(account(head, plays.length) + (long) Long.BYTES * keyIndex, plays[keyIndex]);
            }
        }
    }

    static long hash(long head) {
        return RawMemory.getLong(head);
    }

    static int tag(long head) {
        return RawMemory.getInt(head + TAG);
    }

    static boolean is(long head, long hash, int tag) {
        return hash(head) == hash && tag(head) == tag;
    }

    /** An effect's play in the form that this listener's lists hold. */
    static long fingerprinted(long head, int keys, int keyIndex, long play) {
        long origin = keys == 1 ? 0 : RawMemory.getLong(account(head, keys) + (long) Long.BYTES * keyIndex);
        return Play.fingerprinted(play, hash(head), origin);
    }

    static long account(long head, int keyIndex) {
        return head + ACCOUNTS + (long) ACCOUNT_BYTES * keyIndex;
    }

    static long capState(long account) {
        return RawMemory.getLong(account);
    }

    static void setCapState(long account, long capState) {
        RawMemory.putLong(account, capState);
    }

    /** In bytes from the start of the slot's lists. */
    static long listOffset(long account) {
        return (long) (RawMemory.getInt(account + LIST) >>> 1) * Long.BYTES;
    }

    static boolean hasCompactList(long account) {
        return (RawMemory.getInt(account + LIST) & 1) != 0;
    }

    /** An exact list's count of plays, or a compact one's shape. */
    static int listSize(long account) {
        return (int) (figures(account) >>> SIZE_SHIFT) & ((1 << (PLAYS_SHIFT - SIZE_SHIFT)) - 1);
    }

    static long listBytes(long account, Precision precision) {
        return hasCompactList(account)
                ? CompactList.bytes(listSize(account), precision.heavyBits())
                : ExactList.bytes(listSize(account));
    }

    /** The latest minute that the list holds. */
    static int reference(long account) {
        return (int) (figures(account) >>> REFERENCE_SHIFT) & Play.MINUTE_MASK;
    }

    /** For a list that holds all of the account's plays. */
    static void setList(long account, long offset, boolean compact, int size) {
        RawMemory.putInt(account + LIST, Math.toIntExact(offset / Long.BYTES) << 1 | (compact ? 1 : 0));
        long latest = latestMinute(account);
        RawMemory.putLong(
                account + FIGURES,
                (long) plays(account) << PLAYS_SHIFT | (long) size << SIZE_SHIFT | latest << REFERENCE_SHIFT | latest);
    }

    static void moveList(long account, long offset) {
        RawMemory.putInt(
                account + LIST, Math.toIntExact(offset / Long.BYTES) << 1 | (RawMemory.getInt(account + LIST) & 1));
    }

    static int latestMinute(long account) {
        return (int) figures(account) & Play.MINUTE_MASK;
    }

    static int plays(long account) {
        return (int) (figures(account) >>> PLAYS_SHIFT);
    }

    static void notePlay(long account, int minute) {
        RawMemory.putLong(
                account + FIGURES,
                figures(account) + (1L << PLAYS_SHIFT) + Math.max(0, minute - latestMinute(account)));
    }

    private static long figures(long account) {
        return RawMemory.getLong(account + FIGURES);
    }
}
