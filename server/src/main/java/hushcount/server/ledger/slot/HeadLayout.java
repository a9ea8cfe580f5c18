package hushcount.server.ledger.slot;

import hushcount.privacy.Parameters;
import hushcount.server.store.RawMemory;

/**
 * The shape of one day's <i>heads</i>. A head names a listener, and has an {@link Account} for the main key and for each rollup.
 * In an image, each listener has a <i>record</i>, which starts with the head and holds no offset that leads outside it. So a
 * checkpoint copies the records of idle listeners as they are.
 *
 * <pre>
 * head:   listener hash (8), listener tag (4), accounts, padding to a multiple of 8
 * record: head, what the audit has charged to each account (8), each account's {@link PlayTable} or {@link CompactList}
 * </pre>
 */
final class HeadLayout {
    /** No head is larger. It is a whole number of cache lines. */
    static final int MOST_HEAD_BYTES = 5 * RawMemory.LINE_BYTES;

    private static final int TAG = 8;
    private static final int ACCOUNTS = 12;

    final int keys;
    /** By key index. */
    final Precision[] precisions;

    final int headBytes;
    /** Of a record, without its tables and lists. */
    final int leastRecordBytes;

    private final int accountBytes;

    HeadLayout(Parameters day) {
        precisions = Precision.of(day);
        keys = precisions.length;
        accountBytes = Account.bytes(keys > 1, precisions[0].hasHeavyListeners());
        headBytes = (int) RawMemory.roundUp(ACCOUNTS + (long) accountBytes * keys, Long.BYTES);
        leastRecordBytes = headBytes + Long.BYTES * keys;
    }

    /** For a head that is all zeros. */
    static void name(long head, long hash, int tag) {
        RawMemory.putLong(head, hash);
        RawMemory.putInt(head, TAG, tag);
    }

    static long hash(long head) {
        return RawMemory.getLong(head);
    }

    static int tag(long head) {
        return RawMemory.getInt(head, TAG);
    }

    static boolean is(long head, long hash, int tag) {
        return hash(head) == hash && tag(head) == tag;
    }

    /** The order of listeners in an image. */
    static boolean isBefore(long hash, int tag, long otherHash, int otherTag) {
        return hash == otherHash ? tag < otherTag : Long.compareUnsigned(hash, otherHash) < 0;
    }

    long account(long head, int keyIndex) {
        return head + ACCOUNTS + (long) accountBytes * keyIndex;
    }

    /** The key index of a rollup's change at that address. It must be one of this day's, and higher than that of the change before. */
    int rollupOf(long change, int before) {
        int keyIndex = Play.keyIndex(RawMemory.getLong(change));
        if (keyIndex <= before || keyIndex >= keys) {
            throw new IllegalArgumentException("an effect is not of this slot's day");
        }
        return keyIndex;
    }

    boolean isShapedAs(HeadLayout other) {
        return headBytes == other.headBytes;
    }

    /** An effect's play, with the fingerprint that this account knows its key by. */
    long fingerprinted(long account, long listenerHash, long play) {
        return Play.fingerprinted(play, listenerHash, origin(account, play));
    }

    /** @param firstPlay the one that becomes the origin if the account has none */
    long origin(long account, long firstPlay) {
        return keys == 1 ? 0 : Account.originOr(account, firstPlay);
    }

    /** Comes before an account's plays are counted, with each of them in an effect's form. */
    void noteOrigin(long account, long play) {
        if (keys > 1) {
            Account.setOrigin(account, Account.originOr(account, play));
        }
    }

    /** The address of what the audit has charged. */
    long audited(long record, int keyIndex) {
        return record + headBytes + (long) Long.BYTES * keyIndex;
    }

    long nextRecord(long record) {
        long end = Math.max(record + leastRecordBytes, endOfPlays(record, 0));
        for (int rollup = 1; rollup < keys; rollup++) {
            end = Math.max(end, endOfPlays(record, rollup));
        }
        return end;
    }

    private long endOfPlays(long record, int keyIndex) {
        long account = account(record, keyIndex);
        int sizeBits = Account.sizeBits(Account.figures(account));
        if (sizeBits > 0) {
            return Account.table(account) + Cells.bytes(sizeBits);
        }
        Precision precision = precisions[keyIndex];
        return precision.isHeavy(Account.figures(account))
                ? Account.list(account) + CompactList.bytes(Account.shape(account), precision.heavyBits())
                : record;
    }
}
