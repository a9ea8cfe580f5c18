package hushcount.server.counter.tally;

import hushcount.privacy.KeyCodec;
import hushcount.server.config.Minutes;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.ledger.outbox.Slice;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** Adds rows to the counts, and at the minute's end lists keys and writes down what changed. */
final class OpenMinute {
    private static final ThreadLocal<Rows> ROWS = ThreadLocal.withInitial(Rows::new);

    private final Plan plan;
    private final KeyHasher hasher;
    private final KeyTable keys;
    private final Entries entries;
    private final Candidates candidates;
    private final long lowestFloor;
    private final long highestFloor;

    /** A bit for each ordinal. */
    private long[] changed = new long[1];

    private int changedCount;

    /** The weighted sum of the changed keys' counts. Entries that were paged out meanwhile must still add up to it. */
    private long changedSum;

    private long content;
    private int minute;

    /** @param content see {@link Digests} */
    record Changes(long content, List<Section> sections) {}

    private static final class Rows {
        final KeyBatch keys = new KeyBatch();
        final int[] offsets = new int[KeyBatch.MOST];
        final int[] lengths = new int[KeyBatch.MOST];
        final long[] deltas = new long[KeyBatch.MOST];
        private final long[] id = new long[2];

        /** Returns whether there were any more. */
        boolean fill(Slice slice, KeyHasher hasher) {
            int count = 0;
            for (; count < KeyBatch.MOST && slice.next(); count++) {
                offsets[count] = slice.keyOffset();
                lengths[count] = slice.keyLength();
                deltas[count] = slice.delta();
            }
            keys.size = 0;
            for (int i = 0; i < count; i++) {
                hasher.id(slice.array(), offsets[i], lengths[i], id);
                keys.add((int) id[1], id[0]);
            }
            return count > 0;
        }
    }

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

    /** Takes the keys and counts that a log had reached, and audits it. */
    void restore(DayContents log) {
        BitSet listed = Audit.run(log, hasher, keys::restore);
        for (Section section : log.sections(Kind.CANDIDATES)) {
            Listings.read(section, (_, ordinal, bytes, offset, length) -> {
                if (!listed.get(ordinal) && minute < Minutes.PER_DAY) {
                    candidates.add(ordinal, bytes, offset, length, true);
                }
            });
        }
    }

    void add(Slice slice) {
        candidates.renew(minute);
        for (Rows rows = ROWS.get(); rows.fill(slice, hasher); ) {
            keys.intern(rows.keys);
            makeRoomForBits();
            count(rows, slice.array());
        }
    }

    /** Ends this minute, and opens the next. */
    Changes close() {
        BitSet listed = new BitSet(0);
        ByteWriter listings = new ByteWriter(0);
        ByteWriter newCandidates = new ByteWriter(0);
        makeRoomForBits();
        candidates.select(
                minute,
                (ordinal, key) -> {
                    Listings.write(listings, minute, ordinal, key);
                    content += Digests.ofListing(weight(ordinal));
                    changedSum += noteChange(ordinal) * weight(ordinal) * entries.count(ordinal);
                    listed.set(ordinal);
                },
                (ordinal, key) -> Listings.write(newCandidates, minute, ordinal, key));
        List<Section> sections = new ArrayList<>();
        if (changedCount > 0) {
            sections.add(takeChanges(listed));
        }
        if (listings.size() > 0) {
            sections.add(Section.of(Kind.LISTINGS, minute, minute, listings));
        }
        if (newCandidates.size() > 0) {
            sections.add(Section.of(Kind.CANDIDATES, minute, minute, newCandidates));
        }
        Changes changes = new Changes(content, sections);
        content = 0;
        minute++;
        return changes;
    }

    private void count(Rows rows, byte[] bytes) {
        KeyBatch batch = rows.keys;
        long added = 0;
        long earlier = 0;
        for (int i = 0; i < batch.size; i++) {
            int ordinal = batch.ordinals[i];
            long before = entries.count(ordinal);
            long after = before + rows.deltas[i];
            entries.setCount(ordinal, batch.tags[i], batch.fingerprints[i], after);
            long weight = Digests.weight(batch.tags[i], batch.fingerprints[i]);
            added += weight * rows.deltas[i];
            earlier += noteChange(ordinal) * weight * before;
            // Both comparisons in one branch, which is rarely taken; either alone would often be mispredicted.
            if (((before - highestFloor) & (lowestFloor - 1 - after)) < 0) {
                long floor = plan.calibration().floor(KeyCodec.keyIndex(bytes, rows.offsets[i]));
                if (before < floor && after >= floor) {
                    candidates.add(ordinal, bytes, rows.offsets[i], rows.lengths[i], false);
                }
            }
        }
        content += added;
        changedSum += added + earlier;
    }

    /** Returns 1 if it is the key's first change in this minute, and else 0. */
    private int noteChange(int ordinal) {
        long word = changed[ordinal >>> 6];
        changed[ordinal >>> 6] = word | 1L << ordinal;
        int first = (int) (~word >>> ordinal) & 1;
        changedCount += first;
        return first;
    }

    private void makeRoomForBits() {
        if (entries.size() >>> 6 >= changed.length) {
            changed = Arrays.copyOf(changed, (entries.size() >>> 5) + 1);
        }
    }

    private Section takeChanges(BitSet listed) {
        Run.OfMinute run = new Run.OfMinute(minute, changedCount);
        Rows rows = ROWS.get();
        int[] ordinals = rows.keys.ordinals;
        int count = 0;
        for (int index = 0; index < changed.length; index++) {
            for (long word = changed[index]; word != 0; word &= word - 1) {
                ordinals[count++] = index << 6 | Long.numberOfTrailingZeros(word);
            }
            if (count > ordinals.length - Long.SIZE || index == changed.length - 1) {
                writePoints(ordinals, rows.deltas, count, listed, run);
                count = 0;
            }
        }
        if (changedSum != 0) {
            throw new DamageException("a count that was paged out is damaged");
        }
        Arrays.fill(changed, 0);
        changedCount = 0;
        return run.finish();
    }

    /** The entries are read in a loop of their own, where their cache misses overlap. */
    private void writePoints(int[] ordinals, long[] counts, int size, BitSet listed, Run.OfMinute run) {
        for (int i = 0; i < size; i++) {
            counts[i] = entries.count(ordinals[i]);
        }
        long sum = 0;
        for (int i = 0; i < size; i++) {
            sum += weight(ordinals[i]) * counts[i];
            run.add(ordinals[i], counts[i], listed.get(ordinals[i]));
        }
        changedSum -= sum;
    }

    private long weight(int ordinal) {
        return Digests.weight(entries.tag(ordinal), entries.fingerprint(ordinal));
    }
}
