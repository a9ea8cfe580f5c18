package hushcount.server.counter.tally;

import hushcount.privacy.KeyCodec;
import hushcount.server.config.Minutes;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.ledger.outbox.Slice;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Adds rows to the counts, and at the minute's end lists keys and writes down what changed. */
final class OpenMinute {
    private static final int BATCH_ROWS = 64;
    private static final ThreadLocal<Batch> BATCHES = ThreadLocal.withInitial(Batch::new);

    private final Plan plan;
    private final KeyHasher hasher;
    private final KeyTable keys;
    private final Candidates candidates;
    private final BitSet changed = new BitSet();

    /** By key index; 0 until one is first needed. */
    private final long[] floors = new long[1 << Byte.SIZE];

    private long content;
    private int minute;

    /** @param content see {@link Digests} */
    record Changes(long content, List<Section> sections) {}

    private static final class Batch {
        final int[] offsets = new int[BATCH_ROWS];
        final int[] lengths = new int[BATCH_ROWS];
        final long[] deltas = new long[BATCH_ROWS];
        final long[] hashes = new long[BATCH_ROWS];
        final long[] work = new long[BATCH_ROWS];

        int fill(Slice rows, KeyHasher hasher) {
            int count = 0;
            for (; count < BATCH_ROWS && rows.next(); count++) {
                offsets[count] = rows.keyOffset();
                lengths[count] = rows.keyLength();
                deltas[count] = rows.delta();
                hashes[count] = hasher.hash(rows.array(), rows.keyOffset(), rows.keyLength());
            }
            return count;
        }
    }

    OpenMinute(Plan plan, KeyHasher hasher, KeyTable keys, int minute) {
        this.plan = plan;
        this.hasher = hasher;
        this.keys = keys;
        this.candidates = new Candidates(keys, minute);
        this.minute = minute;
    }

    int minute() {
        return minute;
    }

    /** Takes the counts that a log had reached. */
    void restore(Audit audit) {
        long lowestFloor = plan.calibration().floors().stream()
                .mapToLong(Long::longValue)
                .min()
                .orElseThrow();
        for (int ordinal = 0; ordinal < audit.counts.length; ordinal++) {
            long count = audit.counts[ordinal];
            keys.setCount(ordinal, count);
            if (count >= lowestFloor && !audit.listed.get(ordinal) && minute < Minutes.PER_DAY) {
                byte[] key = keys.key(ordinal);
                noteRise(ordinal, key, 0, key.length, 0, count);
            }
        }
    }

    void add(Slice rows) {
        candidates.renew(minute, plan);
        Batch batch = BATCHES.get();
        byte[] bytes = rows.array();
        for (int count; (count = batch.fill(rows, hasher)) > 0; ) {
            batch.work[0] = keys.warm(batch.hashes, count, batch.work);
            for (int i = 0; i < count; i++) {
                int ordinal = keys.intern(bytes, batch.offsets[i], batch.lengths[i], batch.hashes[i]);
                long before = keys.count(ordinal);
                keys.setCount(ordinal, before + batch.deltas[i]);
                changed.set(ordinal);
                content += Digests.ofEvents(batch.hashes[i], batch.deltas[i]);
                noteRise(ordinal, bytes, batch.offsets[i], batch.lengths[i], before, before + batch.deltas[i]);
            }
        }
    }

    /** Ends this minute, and opens the next. */
    Changes close() {
        BitSet listed = new BitSet(0);
        ByteWriter listings = new ByteWriter(0);
        candidates.select(minute, plan, ordinal -> {
            byte[] key = keys.key(ordinal);
            Listings.write(listings, minute, ordinal, key);
            content += Digests.ofListing(hasher.hash(key));
            listed.set(ordinal);
        });
        changed.or(listed);
        List<Section> sections = new ArrayList<>();
        if (!changed.isEmpty()) {
            Run.OfMinute run = new Run.OfMinute(minute);
            for (int ordinal = changed.nextSetBit(0); ordinal >= 0; ordinal = changed.nextSetBit(ordinal + 1)) {
                run.add(ordinal, keys.count(ordinal), listed.get(ordinal));
            }
            sections.add(run.finish());
        }
        if (!listed.isEmpty()) {
            sections.add(Section.of(Kind.LISTINGS, minute, minute, listings));
        }
        Changes changes = new Changes(content, sections);
        changed.clear();
        content = 0;
        minute++;
        return changes;
    }

    private void noteRise(int ordinal, byte[] key, int offset, int length, long before, long after) {
        int keyIndex = KeyCodec.keyIndex(key, offset);
        if (floors[keyIndex] == 0) {
            floors[keyIndex] = plan.calibration().floor(keyIndex);
        }
        long floor = floors[keyIndex];
        if (before < floor && after >= floor) {
            candidates.add(ordinal, key, offset, length, plan.publisher());
        }
    }
}
