package hushcount.server.ledger.slot;

import hushcount.privacy.admission.PlayHistory;
import hushcount.server.store.RawMemory;

/**
 * One account's plays, with whole fingerprints and minutes, in a table of {@link Cells}. It is the listener's own, so a search
 * reads one cache line as a rule, and meets no other listener's plays.
 *
 * <pre>
 * cell, low bits first: minute of the day (11), plays in that minute (10), fingerprint (43)
 * </pre>
 *
 * A <i>sought</i> cell is one with no plays.
 */
final class PlayTable {
    /** A home goes by no more of the fingerprint than a heavy listener is judged by. */
    static final long HASH_MASK = -1L << (Long.SIZE - Precision.LEAST_BITS);

    private static final long ONE_PLAY = 1L << Play.MINUTE_BITS;
    private static final long PLAYS_MASK = ~Play.KEY_MASK & -ONE_PLAY;
    /** Nearly every search ends within so many cells of its home. */
    private static final int REACH = 7;

    private static final int FIRST_SIZE_BITS = 2;
    /** A listener who outgrows the first table seldom stops at twice that. */
    static final int SECOND_SIZE_BITS = 4;

    private PlayTable() {}

    /** For a fingerprinted play. */
    static long sought(long play, Precision precision) {
        return (play & Play.KEY_MASK) | precision.keptMinute(play);
    }

    /** Lists the lines that a search will read. There need be no table. */
    static void list(long account, long play, Lines lines) {
        long table = Account.table(account);
        int sizeBits = Account.sizeBits(Account.figures(account));
        long home = Cells.home(play & HASH_MASK, sizeBits);
        lines.add(table + home, table + Cells.after(home, REACH, sizeBits));
    }

    /**
     * Adds the plays whose fingerprints agree with the sought one in their first bits. Returns the address at which {@link #put}
     * would enter the sought play.
     */
    static long collect(long table, int sizeBits, long sought, int bits, PlayHistory history) {
        long place = 0;
        for (long at = Cells.home(sought & HASH_MASK, sizeBits); ; at = Cells.after(at, 1, sizeBits)) {
            long cell = RawMemory.getLong(table + at);
            if (cell == 0) {
                return place == 0 ? table + at : place;
            }
            if (Play.fingerprint(cell ^ sought, bits) == 0) {
                addPlays(cell, history);
                place = takes(cell, sought) ? table + at : place;
            }
        }
    }

    /** The same address, without the plays. It is 0 for an account without a table. */
    static long placeFor(long account, long sought) {
        long table = Account.table(account);
        int sizeBits = Account.sizeBits(Account.figures(account));
        if (sizeBits == 0) {
            return 0;
        }
        for (long at = Cells.home(sought & HASH_MASK, sizeBits); ; at = Cells.after(at, 1, sizeBits)) {
            long cell = RawMemory.getLong(table + at);
            if (cell == 0 || takes(cell, sought)) {
                return table + at;
            }
        }
    }

    static void addPlays(long cell, PlayHistory history) {
        history.addSeveral(Play.minute(cell), (int) ((cell & PLAYS_MASK) >>> Play.MINUTE_BITS));
    }

    /** Enters a play where a search has ended, and returns the account's new figures. */
    static long put(long place, long sought, long figures) {
        long cell = RawMemory.getLong(place);
        RawMemory.putLong(place, (cell | sought) + ONE_PLAY);
        int wasEmpty = (int) (((cell & PLAYS_MASK) - 1) >>> (Long.SIZE - 1));
        return Account.afterPlay(figures, Play.minute(sought), wasEmpty);
    }

    /** The same in an open slot, where the table is made or enlarged as need be. */
    static void add(Region region, long account, long place, long sought) {
        long cell = place == 0 ? begin(region, account, sought) : place;
        long figures = put(cell, sought, Account.figures(account));
        Account.setFigures(account, figures);
        if (Account.cells(figures) > Cells.mostInUse(Account.sizeBits(figures))) {
            grow(region, account, Account.sizeBits(figures));
        }
    }

    private static long begin(Region region, long account, long sought) {
        long table = region.allocateCells(FIRST_SIZE_BITS);
        Account.setTable(account, table, FIRST_SIZE_BITS);
        return table + Cells.home(sought, FIRST_SIZE_BITS);
    }

    private static void grow(Region region, long account, int sizeBits) {
        int largerBits = Math.max(SECOND_SIZE_BITS, sizeBits + 1);
        long larger = region.allocateCells(largerBits);
        Lines.fetchAll(Account.table(account), (int) Cells.bytes(sizeBits));
        Lines.fetchAll(larger, (int) Cells.bytes(largerBits));
        Cells.move(Account.table(account), sizeBits, larger, largerBits, HASH_MASK);
        region.freeCells(Account.table(account), sizeBits);
        Account.setTable(account, larger, largerBits);
    }

    private static boolean takes(long cell, long sought) {
        return (cell & ~PLAYS_MASK) == sought && (cell & PLAYS_MASK) != PLAYS_MASK;
    }
}
