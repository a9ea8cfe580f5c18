package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.FingerprintLine.PLACES;
import static hushcount.server.store.RawMemory.LINE_BYTES;

import hushcount.privacy.Tree;
import hushcount.server.store.RawMemory;
import java.util.stream.LongStream;

/**
 * The ids, or the keys, of all unpacked listeners in a slot: a cuckoo table in which an entry lies in one of two cache
 * lines. Its word is an id, or a key above its number of plays. It has a minute, and its place is free again once that has
 * expired, so nothing is swept. An entry is named by the address of its word.
 *
 * <p>An entry names its owner in full, so listeners never meet. Its tag holds the low 8 bits of the owner's number, and which
 * of the two lines this is. The other bits are added to the line's number, and there are always more lines than they can count.
 */
final class FingerprintTable {
    static final long NOWHERE = 0;

    private static final int LOW_OWNER_BITS = FingerprintLine.TAG_BITS - 1;
    private static final int LOW_OWNER_MASK = (1 << LOW_OWNER_BITS) - 1;

    private static final int LINES_IN_PAGE = PagePool.PAGE_BYTES / LINE_BYTES;
    private static final int IN_PAGE = PLACES * LINES_IN_PAGE;
    private static final double MOST_LOAD = 0.9;
    private static final double FRESH_LOAD = 0.8;
    private static final double LEAST_LOAD = 0.72;
    /** A table that fills quickly grows in long strides, and is trimmed once it has settled. */
    private static final double STRIDING_LOAD = 0.55;

    private static final double STAGGERED_LOAD = 0.08;

    private static final int SETTLING_MINUTES = 8;
    private static final int MOST_EVICTIONS = 500;

    /** Takes the live entries of a table. */
    interface Visitor {
        void entry(int owner, long word, int minute);
    }

    Region lines;
    /** The bits of a word that tell entries apart. */
    private final long identity;

    private final long salt;
    private final double freshLoad;
    private final double stridingLoad;
    private int[] addedByMinute = {};
    private int firstLiveMinute;
    private int latestMinute;
    private int resizedInMinute;
    private int live;
    private int most;
    private int highestOwner;

    FingerprintTable(PagePool pool, long identity, long salt, double stagger) {
        this.freshLoad = FRESH_LOAD + STAGGERED_LOAD * (stagger - 0.5);
        this.stridingLoad = STRIDING_LOAD + STAGGERED_LOAD * (stagger - 0.5);
        this.lines = new Region(pool, LINE_BYTES);
        this.identity = identity;
        this.salt = salt;
    }

    int size() {
        return live;
    }

    /** If not, the owner has no entry, and no lines either. */
    boolean mayHold(int owner) {
        return live > 0 && owner >>> LOW_OWNER_BITS < lines.size();
    }

    long code(int owner, long word) {
        long code = Scramble.of(((word & identity) ^ salt) + (owner & LOW_OWNER_MASK) * 0x9e3779b97f4a7c15L);
        return code ^ code >>> Integer.SIZE;
    }

    /** One of the two lines where an entry may be. */
    long line(int owner, long code, int choice) {
        int count = lines.size();
        int beyond = start(code, choice, count) + (owner >>> LOW_OWNER_BITS) - count;
        return lines.at((long) LINE_BYTES * (beyond + (count & beyond >> (Integer.SIZE - 1))));
    }

    private static int start(long code, int choice, int lineCount) {
        return (int) ((Integer.toUnsignedLong((int) (code >>> (choice * Integer.SIZE))) * lineCount) >>> Integer.SIZE);
    }

    private static int tagOf(int owner, int choice) {
        return choice << LOW_OWNER_BITS | (owner & LOW_OWNER_MASK);
    }

    private static int choiceAt(long line, int place) {
        return FingerprintLine.tag(line, place) >>> LOW_OWNER_BITS;
    }

    private int ownerAt(Region region, int number, int place) {
        long line = region.address(number);
        int low = FingerprintLine.tag(line, place) & LOW_OWNER_MASK;
        int high = number - start(code(low, FingerprintLine.word(line, place)), choiceAt(line, place), region.size());
        return (high + (region.size() & high >> (Integer.SIZE - 1))) << LOW_OWNER_BITS | low;
    }

    /** A live entry, or {@link #NOWHERE}. */
    long find(int owner, long word) {
        long code = code(owner, word);
        return mayHold(owner) ? findIn(line(owner, code, 0), line(owner, code, 1), owner, word) : NOWHERE;
    }

    /** The same, given the entry's two lines. */
    long findIn(long first, long second, int owner, long word) {
        long entry = findIn(first, tagOf(owner, 0), word);
        return entry == NOWHERE ? findIn(second, tagOf(owner, 1), word) : entry;
    }

    private long findIn(long line, int tag, long word) {
        for (int place = 0; place < PLACES; place++) {
            if (((FingerprintLine.word(line, place) ^ word) & identity) == 0
                    && FingerprintLine.tag(line, place) == tag
                    && FingerprintLine.minute(line, place) >= firstLiveMinute) {
                return line + Long.BYTES * (long) place;
            }
        }
        return NOWHERE;
    }

    static long word(long entry) {
        return RawMemory.getLong(entry, 0);
    }

    static int minute(long entry) {
        return FingerprintLine.minute(entry & -LINE_BYTES, placeOf(entry));
    }

    /** Changes an entry of a table in which nothing expires. A minute of -1 removes it. */
    void change(long entry, long word, int minute) {
        long line = entry & -LINE_BYTES;
        write(line, placeOf(entry), word, FingerprintLine.tag(line, placeOf(entry)), minute);
    }

    /** Adds an entry that is not there, unless it has expired already. */
    void add(int owner, long word, int minute) {
        if (minute >= firstLiveMinute) {
            latestMinute = Math.max(latestMinute, minute);
            highestOwner = Math.max(highestOwner, owner);
            if (live >= most || owner >>> LOW_OWNER_BITS >= lines.size()) {
                resize(pagesFor(live + 1, hasSettled() ? freshLoad : stridingLoad));
            }
            put(owner, word, minute);
            addedByMinute[minute]++;
            live++;
        }
    }

    /** For an empty table that is about to get that many entries. */
    void reserve(int entries) {
        resize(pagesFor(entries, freshLoad));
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
        if (load < (hasSettled() ? LEAST_LOAD : STRIDING_LOAD / 2) && pagesFor(live, freshLoad) < lines.pages()) {
            resize(pagesFor(live, freshLoad));
            return true;
        }
        return false;
    }

    void forEach(Visitor visitor) {
        for (int number = 0; number < lines.size(); number++) {
            long line = lines.address(number);
            for (long left = FingerprintLine.live(line, firstLiveMinute); left != 0; left &= left - 1) {
                int place = FingerprintLine.first(left);
                visitor.entry(
                        ownerAt(lines, number, place),
                        FingerprintLine.word(line, place),
                        FingerprintLine.minute(line, place));
            }
        }
    }

    /** Counts the entries of lines that were loaded. */
    void recount() {
        noteSize();
        forEach((owner, _, minute) -> {
            highestOwner = Math.max(highestOwner, owner);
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

    private void put(int owner, long word, int minute) {
        if (!putInEmptierLine(owner, word, minute)) {
            putByEvicting(owner, word, minute);
        }
    }

    private boolean putInEmptierLine(int owner, long word, int minute) {
        long code = code(owner, word);
        long first = line(owner, code, 0);
        long second = line(owner, code, 1);
        long inFirst = FingerprintLine.live(first, firstLiveMinute);
        long inSecond = FingerprintLine.live(second, firstLiveMinute);
        // A branch here could not be predicted.
        int takesSecond = (Long.bitCount(inSecond) - Long.bitCount(inFirst)) >> (Integer.SIZE - 1);
        long free = inFirst ^ ((inFirst ^ inSecond) & takesSecond) ^ FingerprintLine.ALL_PLACES;
        if (free == 0) {
            return false;
        }
        long line = first ^ ((first ^ second) & takesSecond);
        write(line, FingerprintLine.first(free), word, tagOf(owner, -takesSecond), minute);
        return true;
    }

    private void putByEvicting(int newOwner, long newWord, int newMinute) {
        int owner = newOwner;
        long word = newWord;
        int minute = newMinute;
        int choice = 0;
        int evictions = 0;
        do {
            long code = code(owner, word);
            int number = (start(code, choice, lines.size()) + (owner >>> LOW_OWNER_BITS)) % lines.size();
            long line = lines.address(number);
            int place = Math.floorMod(Scramble.spread(code, ++evictions), PLACES);
            int tag = tagOf(owner, choice);
            long evictedWord = FingerprintLine.word(line, place);
            int evictedMinute = FingerprintLine.minute(line, place);
            owner = ownerAt(lines, number, place);
            choice = 1 - choiceAt(line, place);
            write(line, place, word, tag, minute);
            word = evictedWord;
            minute = evictedMinute;
            if (evictions % MOST_EVICTIONS == 0) {
                resize(lines.pages() + 1);
            }
        } while (!putInEmptierLine(owner, word, minute));
    }

    /** An entry keeps its choice of line if there is room, so both tables are walked nearly in order. */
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
        crowdedOut.build().forEach(where -> {
            int number = (int) (where / PLACES);
            int place = (int) (where % PLACES);
            long line = old.address(number);
            put(ownerAt(old, number, place), FingerprintLine.word(line, place), FingerprintLine.minute(line, place));
        });
        old.clear();
    }

    private void moveLine(Region old, int number, LongStream.Builder crowdedOut) {
        long from = old.address(number);
        for (long left = FingerprintLine.live(from, firstLiveMinute); left != 0; left &= left - 1) {
            int place = FingerprintLine.first(left);
            int owner = ownerAt(old, number, place);
            long word = FingerprintLine.word(from, place);
            long to = line(owner, code(owner, word), choiceAt(from, place));
            int used = Long.bitCount(FingerprintLine.live(to, 0));
            if (used == PLACES) {
                crowdedOut.add((long) number * PLACES + place);
            } else {
                FingerprintLine.write(
                        to, used, word, FingerprintLine.tag(from, place), FingerprintLine.minute(from, place));
            }
        }
    }

    private void write(long line, int place, long word, int tag, int minute) {
        lines.pool.beforeWrite(line, LINE_BYTES);
        FingerprintLine.write(line, place, word, tag, minute);
    }

    private void noteSize() {
        most = (int) (MOST_LOAD * IN_PAGE * lines.pages());
        if (addedByMinute.length == 0 && most > 0) {
            addedByMinute = new int[Tree.MINUTES];
        }
    }

    private int pagesFor(int entries, double load) {
        int forOwners = entries == 0 ? 0 : (highestOwner >>> LOW_OWNER_BITS) / LINES_IN_PAGE + 1;
        return Math.max(forOwners, (int) Math.ceil(entries / (load * IN_PAGE)));
    }

    private static int placeOf(long entry) {
        return ((int) entry & LINE_BYTES - 1) / Long.BYTES;
    }
}
