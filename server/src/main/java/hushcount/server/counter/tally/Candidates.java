package hushcount.server.counter.tally;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import hushcount.formats.Minutes;
import hushcount.privacy.noise.Salts;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.Pages;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;

/**
 * The keys that have reached the floor and are not listed yet, with their bytes. Each has a bar: a count below which it
 * cannot be listed in the coming window of minutes. So a minute's end compares integers, and derives noise only for keys
 * over their bar. Most keys stay far below it, and have one bar for a long window. A key that passes that gets short
 * windows from then on. Windows end at different minutes for different keys, which spreads the cost of new bars evenly.
 *
 * <p>Very many keys may need a bar at once: in a burst, at a start, or when the noise changes. So a key's first window is the
 * shortest, and the cost of its long one falls into one of the next minutes.
 *
 * <p>By evening there are millions, and a release should not wait for a pass over them. So a key <em>rests</em> while its count is
 * under the {@linkplain #wakingCount waking count} and its bar is not. Resting keys get new bars, but a minute's end passes them
 * by. One is watched again when a new bar is lower than that, or when a row takes its count that far.
 */
final class Candidates {
    private static final int LONG_MINUTES = 256;
    private static final int SHORT_MINUTES = 64;

    private static final int FIRST_MINUTES = 8;

    /** Nearly all bars are higher than so many floors, and most counts are lower. Any number gives the same listings. */
    private static final int WAKING_FLOORS = 8;

    // A record: the ordinal | the bar, above the window's minutes less one | the key's address, a bit if unsaved, and
    // its length.
    private static final int BAR = 4;
    private static final int KEY = 8;
    private static final int UNSAVED = Pages.BYTES;

    /** A higher bar is stored as this. A bar that is too low only costs tests. */
    private static final int HIGHEST_BAR = Integer.MAX_VALUE >> Byte.SIZE;

    /** The bar of a key that must be tested even in minutes that leave its count as it is. */
    private static final int PASSED = 0;

    /** A bar that is to be replaced before the next minute ends. */
    private static final int STALE = -1;

    private final Plan plan;
    private final KeyHasher hasher;
    private final Entries entries;
    private final Pages.Lease pages;
    /** Those of the watched keys. */
    private final Records records;

    /** A key that a row has woken has a new record among the watched. Its old one stays here until its window ends. */
    private final Records resting;

    private final BitSet restingOrdinals = new BitSet();
    private final long wakingCount;
    private final long[] gathered = new long[KeyBatch.MOST];
    private Salts salts;
    private long nextKeyAddress;
    private int keyRoom;
    private int withoutBar;

    /** The minute through which every bar holds. */
    private int renewedFor;

    interface Visitor {
        void key(int ordinal, byte[] key);
    }

    Candidates(Plan plan, Salts salts, KeyHasher hasher, Entries entries, Pages.Lease pages, int openMinute) {
        this.plan = plan;
        this.salts = salts;
        this.hasher = hasher;
        this.entries = entries;
        this.pages = pages;
        this.records = new Records(pages::resident);
        this.resting = new Records(pages::resident);
        this.wakingCount = WAKING_FLOORS * plan.calibration().floor(0);
        this.renewedFor = openMinute;
    }

    void add(int ordinal, byte[] key, int offset, int length, boolean saved) {
        if (length > keyRoom) {
            nextKeyAddress = pages.pageable();
            keyRoom = Pages.BYTES;
        }
        MemorySegment.copy(key, offset, ALL, JAVA_BYTE, nextKeyAddress, Objects.checkIndex(length, keyRoom + 1));

        long record = records.append();
        ALL.set(JAVA_INT_UNALIGNED, record, ordinal);
        ALL.set(JAVA_LONG_UNALIGNED, record + KEY, nextKeyAddress << Short.SIZE | (saved ? 0 : UNSAVED) | length);
        nextKeyAddress += length;
        keyRoom -= length;
        withoutBar++;
    }

    long wakingCount() {
        return wakingCount;
    }

    /** To be called when a row takes a key to the waking count. */
    void wake(int ordinal, byte[] key, int offset, int length) {
        if (restingOrdinals.get(ordinal)) {
            restingOrdinals.clear(ordinal);
            add(ordinal, key, offset, length, true);
        }
    }

    /** To be called after {@link #add} or {@link #wake}, before anything else. It is apart so that the rows' loop is compiled without it. */
    void setNewBars() {
        for (; withoutBar > 0; withoutBar--) {
            setBar(records.address(records.size() - withoutBar), FIRST_MINUTES);
        }
    }

    /** Gives new bars to the keys whose window starts with this minute. No minute may be left out. */
    void renew(int minute) {
        if (minute == renewedFor) {
            return;
        }
        renewedFor = minute;
        renewWhere(
                record -> minutesLeft(record, window(record)) == window(record) - 1 || bar(record) == STALE,
                window -> window == FIRST_MINUTES ? LONG_MINUTES : window);
    }

    /** The noise has changed from this minute on. */
    void renewAll(int minute, Salts newSalts) {
        salts = newSalts;
        renewedFor = minute;

        renewWhere(_ -> true, _ -> FIRST_MINUTES);
    }

    /** Sets new bars, and moves each key that gets one to where it now belongs. It goes down, since a gap is filled from the end. */
    private void renewWhere(LongPredicate isDue, IntUnaryOperator nextWindow) {
        int watched = records.size();
        for (int i = resting.size() - 1; i >= 0; i--) {
            long record = resting.address(i);
            if (isDue.test(record)) {
                renewResting(record, nextWindow.applyAsInt(window(record)));
            }
        }
        for (int i = watched - 1; i >= 0; i--) {
            long record = records.address(i);
            if (isDue.test(record)) {
                renewWatched(record, nextWindow.applyAsInt(window(record)));
            }
        }
    }

    private void renewResting(long record, int window) {
        if (restingOrdinals.get(ordinal(record))) {
            setBar(record, window);
            if (mayRest(record)) {
                return;
            }
            restingOrdinals.clear(ordinal(record));
            records.appendCopyOf(record);
        }
        resting.remove(record);
    }

    private void renewWatched(long record, int window) {
        setBar(record, window);
        if (mayRest(record)) {
            restingOrdinals.set(ordinal(record));
            resting.appendCopyOf(record);
            records.remove(record);
        }
    }

    private boolean mayRest(long record) {
        return (ALL.get(JAVA_LONG_UNALIGNED, record + KEY) & UNSAVED) == 0
                && bar(record) >= wakingCount
                && entries.count(entries.at(ordinal(record))) < wakingCount;
    }

    /**
     * Takes out the keys that become listed at the end of this minute, and names the others that are new.
     *
     * @param changed a bit for each ordinal, set if its count rose in this minute
     */
    void select(int minute, long[] changed, RowBatch scratch, Visitor listed, Visitor toSave) {
        renew(minute);
        for (int end = records.size(); end > 0; ) {
            end = gather(end, changed, scratch.keys);
            entries.counts(scratch.keys, scratch.counts);
            for (int i = 0; i < scratch.keys.size; i++) {
                test(gathered[i], scratch.counts[i], minute, listed, toSave);
            }
        }
    }

    /** Going down, fills the batch with the keys that may be over their bar, and returns how far it came. */
    private int gather(int end, long[] changed, KeyBatch batch) {
        int size = 0;
        int index = end;
        while (index > 0 && size < KeyBatch.MOST) {
            long record = records.address(--index);
            int ordinal = ordinal(record);
            gathered[size] = record;
            batch.ordinals[size] = ordinal;
            size += ((int) (changed[ordinal >>> 6] >>> ordinal) & 1) | (bar(record) - 1) >>> 31;
        }
        batch.size = size;
        return index;
    }

    private void test(long record, long count, int minute, Visitor listed, Visitor toSave) {
        int ordinal = ordinal(record);
        if (bar(record) <= PASSED) {
            entries.requireUpToDate(ordinal);
        }
        if (count >= bar(record)) {
            byte[] key = key(record);
            if (plan.publisher(salts).firstListed(key, 0, key.length, minute, minute, count) == minute) {
                listed.key(ordinal, key);
                records.remove(record);
                return;
            }
            store(record, window(record) == SHORT_MINUTES ? PASSED : STALE, SHORT_MINUTES);
        }
        long place = ALL.get(JAVA_LONG_UNALIGNED, record + KEY);
        if ((place & UNSAVED) != 0) {
            toSave.key(ordinal, key(record));
            ALL.set(JAVA_LONG_UNALIGNED, record + KEY, place - UNSAVED);
        }
    }

    private void setBar(long record, int window) {
        byte[] key = key(record);
        int last = Math.min(Minutes.PER_DAY - 1, renewedFor + minutesLeft(record, window));
        long bar = plan.publisher(salts).listingBar(key, 0, key.length, renewedFor, last);
        boolean passed = entries.count(entries.at(ordinal(record))) >= bar;
        entries.requireUpToDate(ordinal(record));
        store(record, passed ? PASSED : Math.clamp(bar, 0, HIGHEST_BAR), window);
    }

    private static void store(long record, int bar, int window) {
        ALL.set(JAVA_INT_UNALIGNED, record + BAR, bar << Byte.SIZE | (window - 1));
    }

    /** The key's bytes, verified. */
    private byte[] key(long record) {
        long place = ALL.get(JAVA_LONG_UNALIGNED, record + KEY);
        byte[] key = new byte[(int) place & (UNSAVED - 1)];
        MemorySegment.copy(ALL, JAVA_BYTE, place >>> Short.SIZE, key, 0, key.length);
        KeyId id = hasher.id(key);
        if (!Entries.holds(entries.at(ordinal(record)), id.tag(), id.fingerprint())) {
            throw new DamageException("a saved key is damaged");
        }
        return key;
    }

    private static int ordinal(long record) {
        return ALL.get(JAVA_INT_UNALIGNED, record);
    }

    private static int bar(long record) {
        return ALL.get(JAVA_INT_UNALIGNED, record + BAR) >> Byte.SIZE;
    }

    private static int window(long record) {
        return (ALL.get(JAVA_INT_UNALIGNED, record + BAR) & 0xff) + 1;
    }

    /** How many more minutes the key's window has. */
    private int minutesLeft(long record, int window) {
        return (ordinal(record) - renewedFor) & (window - 1);
    }
}
