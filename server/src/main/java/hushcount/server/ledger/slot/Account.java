package hushcount.server.ledger.slot;

import hushcount.server.store.RawMemory;

/**
 * What a listener has spent on the main key or on one rollup, and where the plays are. A light listener's are all in a {@link
 * PlayTable}. A heavy one's are in a {@link CompactList} up to the last checkpoint, and in a table from then on.
 *
 * <pre>
 * account: the table's offset (4), cap state (8), figures (8), the list's offset (4), the list's shape (4), origin (8)
 * figures, low bits first: the latest minute of any play (11), the list's reference minute (11), the table's size bits (5),
 *          its cells in use (21), the count of plays, which stops at its largest value (16)
 * </pre>
 *
 * Offsets count in fours of bytes from the account. Size bits of 0 mean that there is no table, and a shape of 0 that there is no list. The origin is
 * the first play; {@link FieldHasher} says what it is for. A day without rollups leaves it out, and under small caps the list's two fields as well.
 */
final class Account {
    static final int MOST_COUNTED_PLAYS = (1 << 16) - 1;

    private static final int CAP_STATE = 4;
    private static final int FIGURES = 12;
    private static final int LIST = 20;
    private static final int SHAPE = 24;
    private static final int ORIGIN = 28;

    private static final int REFERENCE_SHIFT = Play.MINUTE_BITS;
    private static final int SIZE_SHIFT = 22;
    private static final int CELLS_SHIFT = 27;
    private static final int PLAYS_SHIFT = 48;
    private static final long TABLE_MASK = (1L << PLAYS_SHIFT) - (1L << SIZE_SHIFT);

    private Account() {}

    static int bytes(boolean dayHasRollups, boolean mayHaveList) {
        return dayHasRollups ? ORIGIN + Long.BYTES : mayHaveList ? ORIGIN : LIST;
    }

    static long capState(long account) {
        return RawMemory.getLong(account, CAP_STATE);
    }

    static void setCapState(long account, long capState) {
        RawMemory.putLong(account, CAP_STATE, capState);
    }

    static long figures(long account) {
        return RawMemory.getLong(account, FIGURES);
    }

    static void setFigures(long account, long figures) {
        RawMemory.putLong(account, FIGURES, figures);
    }

    static int latestMinute(long figures) {
        return (int) figures & Play.MINUTE_MASK;
    }

    /** The latest minute that the list holds. */
    static int reference(long figures) {
        return (int) (figures >>> REFERENCE_SHIFT) & Play.MINUTE_MASK;
    }

    static int sizeBits(long figures) {
        return (int) (figures >>> SIZE_SHIFT) & ((1 << (CELLS_SHIFT - SIZE_SHIFT)) - 1);
    }

    static int cells(long figures) {
        return (int) (figures >>> CELLS_SHIFT) & ((1 << (PLAYS_SHIFT - CELLS_SHIFT)) - 1);
    }

    static int plays(long figures) {
        return (int) (figures >>> PLAYS_SHIFT);
    }

    /** @param newCells 1, or 0 if the play has joined another's cell */
    static long afterPlay(long figures, int minute, int newCells) {
        return figures
                + (plays(figures) < MOST_COUNTED_PLAYS ? 1L << PLAYS_SHIFT : 0)
                + ((long) newCells << CELLS_SHIFT)
                + Math.max(0, minute - latestMinute(figures));
    }

    static long table(long account) {
        return account + (long) Integer.BYTES * RawMemory.getInt(account);
    }

    /** For a table that has the cells of the last one. */
    static void setTable(long account, long table, int sizeBits) {
        RawMemory.putInt(account, offsetOf(table, account));
        long figures = figures(account);
        setFigures(account, figures + ((long) (sizeBits - sizeBits(figures)) << SIZE_SHIFT));
    }

    static long list(long account) {
        return account + (long) Integer.BYTES * RawMemory.getInt(account, LIST);
    }

    static int shape(long account) {
        return RawMemory.getInt(account, SHAPE);
    }

    /** For a list that holds all of the account's plays, and so takes the table's place. */
    static void setList(long account, long list, int shape) {
        RawMemory.putInt(account, 0);
        RawMemory.putInt(account, LIST, offsetOf(list, account));
        RawMemory.putInt(account, SHAPE, shape);
        long figures = figures(account) & ~TABLE_MASK;
        setFigures(account, figures + ((long) (latestMinute(figures) - reference(figures)) << REFERENCE_SHIFT));
    }

    /** The origin, or else the play that is about to become it. */
    static long originOr(long account, long play) {
        return plays(figures(account)) == 0 ? play : RawMemory.getLong(account, ORIGIN);
    }

    static void setOrigin(long account, long play) {
        RawMemory.putLong(account, ORIGIN, play);
    }

    private static int offsetOf(long address, long account) {
        return Math.toIntExact((address - account) >> 2);
    }
}
