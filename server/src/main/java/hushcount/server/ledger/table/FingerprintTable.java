package hushcount.server.ledger.table;

import static hushcount.server.ledger.table.Memory.LINE_BYTES;

import hushcount.privacy.Tree;
import java.util.stream.LongStream;

/**
 * The ids, or the keys, of all unpacked listeners in a slot: a cuckoo table in which an entry lies in one of two cache
 * lines. An entry names its owner in full, so listeners never meet. It has a minute, and its place is free again once that
 * has expired, so nothing is swept. An entry is named by the address of its word.
 *
 * <pre>
 * line: five words (8 each), their minutes plus one (12 bits each, in 8), their owners' numbers (3 each), spare (1)
 * word: an id, or a key above its number of plays
 * </pre>
 */
final class FingerprintTable {
    static final long NOWHERE = 0;

    private static final int IN_LINE = 5;
    private static final int MINUTES = IN_LINE * Long.BYTES;
    private static final int OWNERS = MINUTES + Long.BYTES;
    private static final int OWNER_BYTES = 3;
    private static final int OWNER_MASK = (1 << (Byte.SIZE * OWNER_BYTES)) - 1;
    private static final int LANE_BITS = 12;
    private static final long LANE_MASK = (1 << LANE_BITS) - 1;
    private static final long EACH_LANE = 0x001_001_001_001_001L;
    private static final long LANE_SIGNS = EACH_LANE << (LANE_BITS - 1);

    private static final int LINES_IN_PAGE = PagePool.PAGE_BYTES / LINE_BYTES;
    private static final int IN_PAGE = IN_LINE * LINES_IN_PAGE;
    private static final double MOST_LOAD = 0.87;
    private static final double FRESH_LOAD = 0.75;
    private static final double LEAST_LOAD = 0.66;
    /** A table that fills quickly grows in long strides, and is trimmed once it has settled. */
    private static final double STRIDING_LOAD = 0.5;

    private static final int SETTLING_MINUTES = 15;
    private static final int MOST_EVICTIONS = 500;

    /** Takes the live entries of a table. */
    interface Visitor {
        void entry(int owner, long word, int minute);
    }

    Region lines;
    /** The bits of a word that tell entries apart. */
    private final long identity;

    private final long salt;
    private int[] addedByMinute = {};
    private int firstLiveMinute;
    private int latestMinute;
    private int resizedInMinute;
    private int live;
    private int most;

    FingerprintTable(PagePool pool, long identity, long salt) {
        this.lines = new Region(pool, LINE_BYTES);
        this.identity = identity;
        this.salt = salt;
    }

    int size() {
        return live;
    }

    long code(int owner, long word) {
        long code = Scramble.of(((word & identity) ^ salt) + owner * 0x9e3779b97f4a7c15L);
        return code ^ code >>> Integer.SIZE;
    }

    /** One of the two lines where an entry may be, in a table that has lines. */
    long line(long code, int choice) {
        return lines.at((long) LINE_BYTES * lineNumber(code, choice, lines.size()));
    }

    private static int lineNumber(long code, int choice, int lineCount) {
        return (int) ((Integer.toUnsignedLong((int) (code >>> (choice * Integer.SIZE))) * lineCount) >>> Integer.SIZE);
    }

    /** A live entry, or {@link #NOWHERE}. */
    long find(int owner, long word) {
        if (live == 0) {
            return NOWHERE;
        }
        long code = code(owner, word);
        long entry = findIn(line(code, 0), owner, word);
        return entry == NOWHERE ? findIn(line(code, 1), owner, word) : entry;
    }

    private long findIn(long line, int owner, long word) {
        for (int place = 0; place < IN_LINE; place++) {
            if (((word(line, place) ^ word) & identity) == 0
                    && owner(line, place) == owner
                    && minute(line, place) >= firstLiveMinute) {
                return line + Long.BYTES * (long) place;
            }
        }
        return NOWHERE;
    }

    static long word(long entry) {
        return Memory.getLong(entry, 0);
    }

    static int minute(long entry) {
        return minute(entry & -LINE_BYTES, placeOf(entry));
    }

    /** Changes an entry of a table in which nothing expires. A minute of -1 removes it. */
    void change(long entry, int owner, long word, int minute) {
        lines.pool.beforeWrite(entry & -LINE_BYTES, LINE_BYTES);
        write(entry & -LINE_BYTES, placeOf(entry), owner, word, minute);
    }

    /** Adds an entry that is not there, unless it has expired already. */
    void add(int owner, long word, int minute) {
        if (minute >= firstLiveMinute) {
            latestMinute = Math.max(latestMinute, minute);
            if (live >= most) {
                resize(pagesFor(live + 1, hasSettled() ? FRESH_LOAD : STRIDING_LOAD));
            }
            if (!putInEmptierLine(owner, word, minute)) {
                putByEvicting(owner, word, minute);
            }
            addedByMinute[minute]++;
            live++;
        }
    }

    /** For an empty table that is about to get that many entries. */
    void reserve(int entries) {
        resize(pagesFor(entries, FRESH_LOAD));
    }

    /** From now on, entries of earlier minutes never match. */
    void expireBefore(int minute) {
        for (; firstLiveMinute < minute; firstLiveMinute++) {
            live -= firstLiveMinute < addedByMinute.length ? addedByMinute[firstLiveMinute] : 0;
        }
    }

    /** Frees pages if few entries are left, and says whether it did. */
    boolean shrink() {
        double load = (double) live / (IN_PAGE * lines.pages());
        if (load < (hasSettled() ? LEAST_LOAD : STRIDING_LOAD / 2) && pagesFor(live, FRESH_LOAD) < lines.pages()) {
            resize(pagesFor(live, FRESH_LOAD));
            return true;
        }
        return false;
    }

    void forEach(Visitor visitor) {
        for (int number = 0; number < lines.size(); number++) {
            long line = lines.address(number);
            for (long left = livePlaces(line); left != 0; left &= left - 1) {
                int place = firstPlace(left);
                visitor.entry(owner(line, place), word(line, place), minute(line, place));
            }
        }
    }

    /** Counts the entries of lines that were loaded. */
    void recount() {
        noteSize();
        forEach((_, _, minute) -> {
            addedByMinute[minute]++;
            live++;
        });
    }

    void clear() {
        lines.clear();
        addedByMinute = new int[0];
        live = 0;
        most = 0;
    }

    private boolean hasSettled() {
        return latestMinute - resizedInMinute >= SETTLING_MINUTES;
    }

    private boolean putInEmptierLine(int owner, long word, int minute) {
        long code = code(owner, word);
        long first = line(code, 0);
        long second = line(code, 1);
        long inFirst = livePlaces(first);
        long inSecond = livePlaces(second);
        // A branch here could not be predicted.
        long takesSecond = ((long) Long.bitCount(inSecond) - Long.bitCount(inFirst)) >> (Integer.SIZE - 1);
        long free = inFirst ^ ((inFirst ^ inSecond) & takesSecond) ^ LANE_SIGNS;
        if (free == 0) {
            return false;
        }
        long line = first ^ ((first ^ second) & takesSecond);
        lines.pool.beforeWrite(line, LINE_BYTES);
        write(line, firstPlace(free), owner, word, minute);
        return true;
    }

    private void putByEvicting(int newOwner, long newWord, int newMinute) {
        int owner = newOwner;
        long word = newWord;
        int minute = newMinute;
        long line = NOWHERE;
        int evictions = 0;
        do {
            long code = code(owner, word);
            line = line(code, line(code, 0) == line ? 1 : 0);
            int place = Math.floorMod(Scramble.spread(code, ++evictions), IN_LINE);
            int evictedOwner = owner(line, place);
            long evictedWord = word(line, place);
            int evictedMinute = minute(line, place);
            lines.pool.beforeWrite(line, LINE_BYTES);
            write(line, place, owner, word, minute);
            owner = evictedOwner;
            word = evictedWord;
            minute = evictedMinute;
            if (evictions % MOST_EVICTIONS == 0) {
                resize(lines.pages() + 1);
            }
        } while (!putInEmptierLine(owner, word, minute));
    }

    /** An entry keeps its choice of line if there is room, so both tables are walked in order. */
    private void resize(int pages) {
        Region old = lines;
        lines = new Region(old.pool, LINE_BYTES);
        lines.add(pages * LINES_IN_PAGE);
        noteSize();
        resizedInMinute = latestMinute;
        LongStream.Builder crowdedOut = LongStream.builder();
        for (int number = 0; number < old.size(); number++) {
            moveLine(old, number, crowdedOut);
        }
        crowdedOut.build().forEach(entry -> {
            int owner = owner(entry & -LINE_BYTES, placeOf(entry));
            if (!putInEmptierLine(owner, word(entry), minute(entry))) {
                putByEvicting(owner, word(entry), minute(entry));
            }
        });
        old.clear();
    }

    private void moveLine(Region old, int number, LongStream.Builder crowdedOut) {
        long from = old.address(number);
        for (long left = livePlaces(from); left != 0; left &= left - 1) {
            int place = firstPlace(left);
            long code = code(owner(from, place), word(from, place));
            long to = line(code, Integer.signum(lineNumber(code, 0, old.size()) ^ number));
            int used = Long.bitCount(livePlaces(to));
            if (used == IN_LINE) {
                crowdedOut.add(from + Long.BYTES * (long) place);
            } else {
                write(to, used, owner(from, place), word(from, place), minute(from, place));
            }
        }
    }

    private void noteSize() {
        most = (int) (MOST_LOAD * IN_PAGE * lines.pages());
        if (addedByMinute.length == 0 && most > 0) {
            addedByMinute = new int[Tree.MINUTES];
        }
    }

    private static int pagesFor(int entries, double load) {
        return (int) Math.ceil(entries / (load * IN_PAGE));
    }

    /** The top bit of each lane whose entry is live. */
    private long livePlaces(long line) {
        return (Memory.getLong(line, MINUTES) | LANE_SIGNS) - (firstLiveMinute + 1) * EACH_LANE & LANE_SIGNS;
    }

    /** The bit's number divided by the width of a lane. */
    private static int firstPlace(long places) {
        return (Long.numberOfTrailingZeros(places) * 5) >>> 6;
    }

    private static int placeOf(long entry) {
        return ((int) entry & LINE_BYTES - 1) / Long.BYTES;
    }

    private static long word(long line, int place) {
        return Memory.getLong(line, Long.BYTES * place);
    }

    private static int minute(long line, int place) {
        return (int) (Memory.getLong(line, MINUTES) >>> (LANE_BITS * place) & LANE_MASK) - 1;
    }

    private static int owner(long line, int place) {
        return Memory.getInt(line, OWNERS + OWNER_BYTES * place) & OWNER_MASK;
    }

    private static void write(long line, int place, int owner, long word, int minute) {
        int shift = LANE_BITS * place;
        int ownerAt = OWNERS + OWNER_BYTES * place;
        Memory.putLong(line, Long.BYTES * place, word);
        Memory.putLong(line, MINUTES, (Memory.getLong(line, MINUTES) & ~(LANE_MASK << shift)) | (minute + 1L) << shift);
        Memory.putChar(line, ownerAt, owner);
        Memory.putChar(line, ownerAt + 1, owner >>> Byte.SIZE);
    }
}
