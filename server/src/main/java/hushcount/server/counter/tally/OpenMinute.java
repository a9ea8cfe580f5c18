package hushcount.server.counter.tally;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.KnownKeys;
import hushcount.server.catalogue.KnownKey;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds rows to the counts, lists keys at the minute's end, and then writes down what changed. */
final class OpenMinute {
    private static final ThreadLocal<RowBatch> ROWS = ThreadLocal.withInitial(RowBatch::new);

    private final Plan plan;
    private final KeyHasher hasher;
    private final KeyTable keys;
    private final Entries entries;
    private final Candidates candidates;

    /** The ordinals of all that is listed. A known key is a candidate too, and only its first listing counts. */
    private final BitSet listedToday = new BitSet();

    private @Nullable KnownKeyTests knownKeys;
    private final long lowestFloor;
    private final long highestFloor;

    /** A bit for each ordinal. */
    private long[] changed = new long[1];

    private int changedCount;

    /** The weighted sum of the changed keys' counts. Entries that were paged out meanwhile must still add up to it. */
    private long changedSum;

    private long content;
    private int minute;

    /**
     * @param content see {@link Digests}
     * @param sections all but the run
     * @param unwritten there is one even if nobody played, so that a read does not show that
     */
    record Changes(long content, List<Section> sections, NewestMinute unwritten) {}

    OpenMinute(Plan plan, KeyHasher hasher, KeyTable keys, Candidates candidates, int minute) {
        this.plan = plan;
        this.hasher = hasher;
        this.keys = keys;
        this.entries = keys.entries();
        this.candidates = candidates;
        this.lowestFloor = Collections.min(plan.calibration().floors());
        this.highestFloor = Collections.max(plan.calibration().floors());
        this.minute = minute;
    }

    int minute() {
        return minute;
    }

    boolean lacksKnownKeys() {
        return plan.dayPlan().knownKeys() != null && knownKeys == null;
    }

    void addKnownKeys(List<KnownKey> known) {
        knownKeys = new KnownKeyTests(plan, hasher, keys, known);
    }

    /** Takes the keys and counts that a log had reached, and audits it. */
    void restore(DayContents log) {
        int keyCount = log.commit().keyCount();
        listedToday.or(Audit.run(log, hasher, (batch, counts) -> keys.restore(batch, counts, keyCount)));
        for (Section section : log.sections(Kind.CANDIDATES)) {
            Listings.read(section, (_, ordinal, bytes, offset, length) -> {
                if (!listedToday.get(ordinal) && minute < Minutes.PER_DAY) {
                    candidates.add(ordinal, bytes, offset, length, true);
                }
            });
        }
        candidates.setNewBars();
    }

    void add(List<Slice> slices) {
        candidates.renew(minute);
        prepareKnownKeys();
        RowBatch rows = ROWS.get();
        rows.clear();
        for (Slice slice : slices) {
            for (rows.fill(slice); slice.hasRows(); rows.fill(slice)) {
                count(rows);
            }
        }
        if (rows.keys.size > 0) {
            count(rows);
        }
        candidates.setNewBars();
    }

    /** Ends this minute, and opens the next. Its run must be written and cleared before that takes rows or ends. */
    Changes close() {
        BitSet listed = new BitSet(0);
        ByteWriter listings = new ByteWriter(0);
        ByteWriter newCandidates = new ByteWriter(0);
        prepareKnownKeys();
        makeRoomForBits();
        Candidates.Visitor list = (ordinal, key) -> {
            if (!listedToday.get(ordinal)) {
                listedToday.set(ordinal);
                listed.set(ordinal);
                Listings.write(listings, minute, ordinal, key);
                noteListing(ordinal);
            }
        };
        candidates.select(
                minute,
                changed,
                ROWS.get(),
                list,
                (ordinal, key) -> Listings.write(newCandidates, minute, ordinal, key));
        if (knownKeys != null && KnownKeys.nextTest(minute) == minute) {
            knownKeys.select(list);
        }
        List<Section> sections = new ArrayList<>();
        if (listings.size() > 0) {
            sections.add(Section.of(Kind.LISTINGS, minute, minute, listings));
        }
        if (newCandidates.size() > 0) {
            sections.add(Section.of(Kind.CANDIDATES, minute, minute, newCandidates));
        }
        Changes changes = new Changes(content, sections, new NewestMinute(minute, entries, listed));
        content = 0;
        minute++;
        return changes;
    }

    /** The run of the minute that closed last. After a failure it may be tried again. */
    Section run(NewestMinute closed) {
        Run.OfMinute run = new Run.OfMinute(closed.minute(), changedCount, closed.listed());
        KeyBatch batch = ROWS.get().keys;
        long sum = 0;
        for (int index = 0; index < changed.length; ) {
            index = gatherChanged(index, batch);
            sum += writePoints(batch, ROWS.get().counts, run);
        }
        if (keys.mayBePagedOut() && sum != changedSum) {
            throw new DamageException("a count that was paged out is damaged");
        }
        return run.finish();
    }

    boolean hasChanges() {
        return changedCount > 0;
    }

    void clearChanges() {
        Arrays.fill(changed, 0);
        changedCount = 0;
        changedSum = 0;
    }

    private void prepareKnownKeys() {
        if (knownKeys != null) {
            knownKeys.prepare(minute, listedToday);
        }
    }

    private void noteListing(int ordinal) {
        long entry = entries.at(ordinal);
        int isFirst = noteChange(ordinal);
        content += Digests.ofListing(weight(entry));
        changedSum += isFirst * weight(entry) * entries.count(entry);
        changedCount += isFirst;
    }

    private void count(RowBatch rows) {
        rows.hash(hasher);
        keys.intern(rows.keys);
        makeRoomForBits();
        fetchBits(rows.keys);
        for (int next = addDeltas(rows.keys, rows.deltas, rows.counts) - 1; next >= 0; next--) {
            int i = rows.keys.left[next];
            long floor = plan.calibration().floor(KeyCodec.keyIndex(rows.bytes, rows.offsets[i]));
            if (rows.counts[i] < floor && rows.counts[i] + rows.deltas[i] >= floor) {
                candidates.add(rows.keys.ordinals[i], rows.bytes, rows.offsets[i], rows.lengths[i], false);
            }
        }
        rows.clear();
    }

    /** Only brings them into the cache. */
    private void fetchBits(KeyBatch batch) {
        for (int i = 0; i < batch.size; i++) {
            batch.words[i] = changed[batch.ordinals[i] >>> 6];
        }
    }

    /** Gives each row's count before it. Returns how many rows may have reached their floor, which are {@link KeyBatch#left}. */
    private int addDeltas(KeyBatch batch, long[] deltas, long[] befores) {
        long added = 0;
        long earlier = 0;
        int firsts = 0;
        int nearFloor = 0;
        for (int i = 0; i < batch.size; i++) {
            long before = entries.count(batch.addresses[i]);
            long after = before + deltas[i];
            entries.setCount(batch.addresses[i], batch.tags[i], batch.fingerprints[i], after);
            long weight = Digests.weight(batch.tags[i], batch.fingerprints[i]);
            int isFirst = noteChange(batch.ordinals[i]);
            added += weight * deltas[i];
            earlier += isFirst * weight * before;
            firsts += isFirst;
            // No branch and no call: both comparisons end up in a sign.
            befores[i] = before;
            batch.left[nearFloor] = i;
            nearFloor += (int) (((before - highestFloor) & (lowestFloor - 1 - after)) >>> 63);
        }
        content += added;
        changedSum += added + earlier;
        changedCount += firsts;
        return nearFloor;
    }

    /** Returns 1 if it is the key's first change in this minute, and else 0. */
    private int noteChange(int ordinal) {
        long word = changed[ordinal >>> 6];
        changed[ordinal >>> 6] = word | 1L << ordinal;
        return (int) (~word >>> ordinal) & 1;
    }

    private void makeRoomForBits() {
        if (entries.size() >>> 6 >= changed.length) {
            changed = Arrays.copyOf(changed, (entries.size() >>> 5) + 1);
        }
    }

    /** Puts the changed ordinals from a word of bits on into the batch, and returns the first word that did not fit. */
    private int gatherChanged(int from, KeyBatch batch) {
        int count = 0;
        int index = from;
        for (; index < changed.length && count <= KeyBatch.MOST - Long.SIZE; index++) {
            for (long word = changed[index]; word != 0; word &= word - 1) {
                batch.ordinals[count++] = index << 6 | Long.numberOfTrailingZeros(word);
            }
        }
        batch.size = count;
        return index;
    }

    /** Returns the weighted sum of the counts, if they may have been paged out. */
    private long writePoints(KeyBatch batch, long[] counts, Run.OfMinute run) {
        long sum = 0;
        if (keys.mayBePagedOut()) {
            entries.read(batch, counts);
            for (int i = 0; i < batch.size; i++) {
                sum += Digests.weight(batch.tags[i], batch.fingerprints[i]) * counts[i];
            }
        } else {
            entries.counts(batch, counts);
        }
        run.add(batch.ordinals, counts, batch.size);
        return sum;
    }

    private static long weight(long entry) {
        return Digests.weight(Entries.tag(entry), Entries.fingerprint(entry));
    }
}
