package hushcount.server.ledger.legacy.table;

import static hushcount.server.store.RawMemory.LINE_BYTES;

import hushcount.privacy.Tree;
import hushcount.privacy.admission.CapRule;
import hushcount.server.store.RawMemory;

/**
 * Heavy listeners' plays by key, in about a byte each. A listener has Bloom filters of its own, which hold the pair (key,
 * n) for a key's n-th play, as one bit in each word of a cache line. Bits are only ever set, so an answer is never too low.
 * For spaced repeats a line's last two words are cells of coarse minutes, which only ever rise.
 *
 * <p>A filter is sized for what the listener's own pace and spending suggest. If that proves too little, it is left while
 * its errors are still rare, and a further one is begun. Nothing here depends on another listener or on the replica.
 *
 * <pre>
 * record: head, no link (4), number of filters (2), the minute when the newest began (2), its plays (4), all plays (4),
 *         each filter's first line and number of lines (4 each), the newest first
 * </pre>
 */
final class PlayFilter {
    static final int MOST_PLAYS = 4;

    private static final int COUNT = Head.BYTES + EventLists.LINK_BYTES;
    private static final int BEGAN = COUNT + 2;
    private static final int IN_NEWEST = COUNT + 4;
    private static final int IN_ALL = COUNT + 8;
    private static final int FILTERS = COUNT + 12;
    static final int MOST_FILTERS = (Head.RECORD_BYTES - FILTERS) / Long.BYTES;

    private static final int WORDS = LINE_BYTES / Long.BYTES;
    private static final int LINE_BITS = LINE_BYTES * Byte.SIZE;
    private static final int BIT_CHOICE = 6;

    private static final int TIME_WORDS = 2;
    private static final int CELL_BITS = 6;
    private static final int CELL_MASK = (1 << CELL_BITS) - 1;
    private static final int CELLS_IN_WORD = Long.SIZE / CELL_BITS;
    private static final int MINUTES_IN_CELL = 32;

    // Bits for each play. At 9 a filter has erred for one new key in 300 on average; at 13 it errs for one in 350.
    private static final double FIRST_SIZE = 9;
    private static final double FIRST_LEFT_AT = 13;
    private static final double LATER_SIZE = 10.5;
    private static final double LATER_LEFT_AT = 16;
    /** Spaced repeats get this share of those bits. A play that is wrongly taken for a repeat costs less there. */
    private static final double SPACED_SHARE = 0.85;
    /** A filter that is expected to last the day may be this much fuller than planned. */
    private static final double OVERFILL = 1.1;
    /** A burst says little of the hours after it. */
    private static final int MOST_GROWTH = 15;

    private static final int PLAYS_BETWEEN_CHECKS = 16;

    final Region lines;
    private final Layout layout;
    private final long[] keysLines = new long[MOST_FILTERS];

    PlayFilter(PagePool pool, Layout layout) {
        this.lines = new Region(pool, LINE_BYTES);
        this.layout = layout;
    }

    /** Makes a listener's first filter, before {@link #restore} enters the plays that it has had. */
    void begin(long head, int plays, int firstMinute, int minute) {
        RawMemory.putChar(head, BEGAN, firstMinute);
        RawMemory.putInt(head, IN_NEWEST, plays);
        RawMemory.putInt(head, IN_ALL, plays);
        addFilter(
                head,
                (plays + Math.max(expectedPlays(head, minute), PLAYS_BETWEEN_CHECKS))
                        * (expectsSurges() ? FIRST_LEFT_AT : FIRST_SIZE));
    }

    void restore(long head, long key, int playsBefore, int minute) {
        enter(head, shorten(key), playsBefore, minute);
    }

    private static int filters(long head) {
        return RawMemory.getChar(head, COUNT);
    }

    /** The key's {@link Plays} or more, up to {@link #MOST_PLAYS}. */
    int get(long head, long key) {
        return plays(layout, keysLines, 0, listLines(head, key, keysLines, 0), key);
    }

    /** Appends the key's line in each of a listener's filters to a list, and returns the list's new end. */
    int listLines(long head, long key, long[] list, int end) {
        int filters = filters(head);
        for (int filter = 0; filter != filters; filter++) {
            list[end + filter] = line(head, filter, shorten(key));
        }
        return end + filters;
    }

    /** What {@link #get} answers, given the key's lines. */
    static int plays(Layout layout, long[] list, int from, int to, long fingerprint) {
        int key = shorten(fingerprint);
        int count = 0;
        while (count < Math.min(MOST_PLAYS, layout.perKey()) && has(layout, list, from, to, bitChoices(key, count))) {
            count++;
        }
        return Plays.of(count, count == 0 || !layout.spaced() ? 0 : latestMinute(list, from, to, key));
    }

    /** Records a play, given the number that {@link #get} had answered. The head has the new cap state. */
    void add(long head, long key, int playsBefore, int minute) {
        lines.pool.beforeWrite(head + COUNT, FILTERS - COUNT);
        enter(head, shorten(key), playsBefore, minute);
        int inNewest = RawMemory.getInt(head, IN_NEWEST) + 1;
        RawMemory.putInt(head, IN_NEWEST, inNewest);
        RawMemory.putInt(head, IN_ALL, RawMemory.getInt(head, IN_ALL) + 1);
        if (inNewest % PLAYS_BETWEEN_CHECKS == 0) {
            makeRoom(head, inNewest, minute);
        }
    }

    /** Takes in copies of the filters that a record has elsewhere, and makes it refer to those. */
    void adopt(long head, PlayFilter from) {
        for (int filter = 0; filter < filters(head); filter++) {
            int source = RawMemory.getInt(describe(head, filter), 0);
            int first = lines.add(lineCount(head, filter));
            for (int line = 0; line < lineCount(head, filter); line++) {
                RawMemory.copy(from.lines.address(source + line), lines.address(first + line), LINE_BYTES);
            }
            RawMemory.putInt(describe(head, filter), 0, first);
        }
    }

    private static int shorten(long key) {
        return (int) (key >>> Integer.SIZE);
    }

    private static boolean has(Layout layout, long[] list, int from, int to, long choices) {
        long found = 0;
        for (int at = from; at != to; at++) {
            long line = list[at];
            long all = 1;
            for (int word = 0; word < WORDS - TIME_WORDS; word++) {
                all &= bit(line, word, choices);
            }
            found |= layout.spaced() ? all : all & bit(line, WORDS - 2, choices) & bit(line, WORDS - 1, choices);
        }
        return found != 0;
    }

    private static long bit(long line, int word, long choices) {
        return RawMemory.getLong(line, Long.BYTES * word) >>> (choices >>> (BIT_CHOICE * word));
    }

    private static void setBit(long line, int word, long choices) {
        int at = Long.BYTES * word;
        RawMemory.putLong(line, at, RawMemory.getLong(line, at) | 1L << (choices >>> (BIT_CHOICE * word)));
    }

    private void enter(long head, int key, int play, int minute) {
        long line = line(head, 0, key);
        long choices = bitChoices(key, play);
        lines.pool.beforeWrite(line, LINE_BYTES);
        for (int word = 0; word < WORDS - TIME_WORDS; word++) {
            setBit(line, word, choices);
        }
        if (layout.spaced()) {
            raiseMinute(line, key, minute);
        } else {
            setBit(line, WORDS - 2, choices);
            setBit(line, WORDS - 1, choices);
        }
    }

    private void raiseMinute(long line, int key, int minute) {
        for (int word = 0; word < TIME_WORDS; word++) {
            long cells = RawMemory.getLong(timeWord(line, word), 0);
            long rise = Math.max(0, minute / MINUTES_IN_CELL - cell(line, word, key));
            RawMemory.putLong(timeWord(line, word), 0, cells + (rise << cellShift(word, key)));
        }
    }

    private static int latestMinute(long[] list, int from, int to, int key) {
        int latest = 0;
        for (int at = from; at != to; at++) {
            long line = list[at];
            latest = Math.max(latest, Math.min(cell(line, 0, key), cell(line, 1, key)));
        }
        return (latest + 1) * MINUTES_IN_CELL - 1;
    }

    private static long timeWord(long line, int word) {
        return line + Long.BYTES * (long) (WORDS - TIME_WORDS + word);
    }

    private static int cell(long line, int word, int key) {
        return (int) (RawMemory.getLong(timeWord(line, word), 0) >>> cellShift(word, key)) & CELL_MASK;
    }

    private static int cellShift(int word, int key) {
        return CELL_BITS * (((key >>> (Byte.SIZE * word) & 0xff) * CELLS_IN_WORD) >>> Byte.SIZE);
    }

    private static long bitChoices(int key, int play) {
        return Scramble.of((long) key << Integer.SIZE | play) >>> (Long.SIZE - BIT_CHOICE * WORDS);
    }

    private long line(long head, int filter, int key) {
        long spread = Integer.toUnsignedLong(key);
        long line = RawMemory.getInt(describe(head, filter), 0) + ((spread * lineCount(head, filter)) >>> Integer.SIZE);
        return lines.at(LINE_BYTES * line);
    }

    private void makeRoom(long head, int inNewest, int minute) {
        boolean first = filters(head) == 1;
        double bits = (double) lineCount(head, 0) * plannedBitsInLine();
        int plays = expectsSurges() ? inNewest + PLAYS_BETWEEN_CHECKS : inNewest;
        if (plays * (first ? FIRST_LEFT_AT : LATER_LEFT_AT) < bits || filters(head) == MOST_FILTERS) {
            return;
        }
        double expected = expectedPlays(head, minute);
        if (expectsSurges() || (inNewest + expected) * (first ? FIRST_SIZE : LATER_SIZE) > bits * OVERFILL) {
            // Filters must grow even if the pace is always underrated, and faster as the record fills.
            double leastGrowth = filters(head) < MOST_FILTERS / 2 ? 0.25 : 1;
            double least = filters(head) == MOST_FILTERS - 1
                    ? layout.points()
                    : Math.min(affordablePlays(head), RawMemory.getInt(head, IN_ALL) * leastGrowth);
            lines.pool.beforeWrite(head, Head.RECORD_BYTES);
            double planned = Math.max(expected, least);
            addFilter(
                    head,
                    expectsSurges() ? (planned + 2 * PLAYS_BETWEEN_CHECKS) * LATER_LEFT_AT : planned * LATER_SIZE);
            RawMemory.putChar(head, BEGAN, minute);
            RawMemory.putInt(head, IN_NEWEST, 0);
        }
    }

    /**
     * Under the second cap rule, a filter that seemed likely to last the day was filled past the point of leaving it. Its
     * errors then met every play of a late surge.
     */
    private boolean expectsSurges() {
        return !layout.older();
    }

    /** The plays still to come today, at the pace since the newest filter began. */
    private double expectedPlays(long head, int minute) {
        double elapsed = Math.max(1, minute - RawMemory.getChar(head, BEGAN));
        double growth = Math.min(MOST_GROWTH, (Tree.MINUTES + MOST_GROWTH - minute) / elapsed);
        return Math.min(affordablePlays(head), RawMemory.getInt(head, IN_NEWEST) * growth);
    }

    /** The plays that the points left would buy. Repeats, which are all of the price above 1, grow more common. */
    private double affordablePlays(long head) {
        double spent = Math.max(1, CapRule.pointsSpent(Head.capState(head)));
        double meanPrice = Math.max(1, spent / RawMemory.getInt(head, IN_ALL));
        return (layout.points() - spent) / (1.5 * meanPrice - 0.5);
    }

    private void addFilter(long head, double bits) {
        int lineCount = Math.max(1, (int) Math.ceil(bits / plannedBitsInLine()));
        RawMemory.copy(describe(head, 0), describe(head, 1), (long) filters(head) * Long.BYTES);
        RawMemory.putInt(describe(head, 0), 0, lines.add(lineCount));
        RawMemory.putInt(describe(head, 0), Integer.BYTES, lineCount);
        RawMemory.putChar(head, COUNT, filters(head) + 1);
    }

    private double plannedBitsInLine() {
        return layout.spaced() ? LINE_BITS / SPACED_SHARE : LINE_BITS;
    }

    private static long describe(long head, int filter) {
        return head + FILTERS + Long.BYTES * (long) filter;
    }

    private static int lineCount(long head, int filter) {
        return RawMemory.getInt(describe(head, filter), Integer.BYTES);
    }
}
