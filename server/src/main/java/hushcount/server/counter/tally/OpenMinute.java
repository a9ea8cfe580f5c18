package hushcount.server.counter.tally;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Rise;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.privacy.noise.Salts;
import hushcount.server.catalogue.KnownKey;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.counter.journal.Trail;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.shuffle.outbox.TagRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Adds rows to the counts, lists keys at the minute's end, and then writes down what changed. */
final class OpenMinute {
    private static final ThreadLocal<RowBatch> ROWS = ThreadLocal.withInitial(RowBatch::new);

    private final Plan plan;
    private final KeyHasher hasher;
    private final KeyTable keys;
    private final ChangedCounts counts;
    private final Candidates candidates;

    /** The ordinals of all that is listed. A known key is a candidate too, and only its first listing counts. */
    private final BitSet listedToday = new BitSet();

    private @Nullable KnownKeyTests knownKeys;
    private final long lowestFloor;
    private final long highestFloor;

    private int minute;
    /** Of the closed minutes. */
    private Salts salts;

    /** Those under which the bars are set, and the open minute will probably close. */
    private Salts expectedSalts;

    private long seed;

    /** The largest by which any ledger has divided its charges so far. */
    private int factor;

    /**
     * @param content see {@link Digests}
     * @param sections all but the run
     * @param unwritten there is one even if nobody played, so that a read does not show that
     */
    record Changes(long content, long seed, List<Section> sections, NewestMinute unwritten) {}

    OpenMinute(Plan plan, Salts salts, KeyHasher hasher, KeyTable keys, Candidates candidates, int minute) {
        this.plan = plan;
        this.salts = salts;
        this.expectedSalts = salts;
        this.hasher = hasher;
        this.keys = keys;
        this.counts = new ChangedCounts(keys);
        this.candidates = candidates;
        this.lowestFloor = Collections.min(plan.calibration().floors());
        this.highestFloor = Collections.max(plan.calibration().floors());
        this.minute = minute;
    }

    int minute() {
        return minute;
    }

    Salts salts() {
        return salts;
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
        listedToday.or(Audit.run(log, hasher, (batch, saved) -> keys.restore(batch, saved, keyCount)));
        for (Section section : log.sections(Kind.CANDIDATES)) {
            Listings.read(section, (_, ordinal, bytes, offset, length) -> {
                if (!listedToday.get(ordinal) && minute < Minutes.PER_DAY) {
                    candidates.add(ordinal, bytes, offset, length, true);
                }
            });
        }
        candidates.setNewBars();
    }

    /** Sets the bars for the controller's present seed now, so that the release need not wait for them. */
    void expectSeed(long drawn) {
        expect(salts.then(minute, drawn));
    }

    void add(List<Slice> slices, Trail trail) {
        candidates.renew(minute);
        prepareKnownKeys();
        RowBatch rows = ROWS.get();
        rows.clear();
        for (Slice slice : slices) {
            if (TagRow.isIn(slice)) {
                seed += TagRow.tagOf(slice);
                factor = Math.max(factor, TagRow.factorOf(slice));
                continue;
            }
            for (rows.fill(slice); slice.hasRows(); rows.fill(slice)) {
                count(rows, trail);
            }
        }
        if (rows.keys.size > 0) {
            count(rows, trail);
        }
        trail.endRows();
        candidates.setNewBars();
    }

    /** Adds the controller's seed to the tags, which only seals of stored format 3 have. */
    void addSeed(long drawn) {
        seed += drawn;
    }

    /** Ends this minute, and opens the next. Its run must be written and cleared before that takes rows or ends. */
    Changes close(UnaryOperator<Section> spill) {
        BitSet listed = new BitSet(0);
        ListingBlocks listings = new ListingBlocks(Kind.LISTINGS, minute, spill);
        ListingBlocks newCandidates = new ListingBlocks(Kind.CANDIDATES, minute, spill);
        salts = salts.then(minute, seed);
        if (factor > Rise.factorAt(salts.rises(), minute)) {
            salts = salts.withRises(new Rise(minute, factor).after(salts.rises()));
        }
        expect(salts);
        prepareKnownKeys();

        Candidates.Visitor list = (ordinal, key) -> {
            if (!listedToday.get(ordinal)) {
                listedToday.set(ordinal);
                listed.set(ordinal);
                listings.add(ordinal, key);
                counts.noteListing(ordinal);
            }
        };
        candidates.select(minute, counts.bits(), ROWS.get(), list, newCandidates::add);
        if (knownKeys != null && KnownKeys.nextTest(minute) == minute) {
            knownKeys.select(list);
        }
        List<Section> sections = new ArrayList<>(listings.finish());
        sections.addAll(newCandidates.finish());
        Changes changes =
                new Changes(counts.takeContent(), seed, sections, new NewestMinute(minute, keys.entries(), listed));
        minute++;
        seed = 0;
        return changes;
    }

    /** The run of the minute that closed last. After a failure it may be tried again. */
    Section run(NewestMinute closed) {
        return counts.run(closed, ROWS.get());
    }

    boolean hasChanges() {
        return counts.size() > 0;
    }

    void clearChanges() {
        counts.clear();
    }

    private void expect(Salts coming) {
        if (coming.agreeWith(expectedSalts)) {
            return;
        }
        expectedSalts = coming;
        candidates.renewAll(minute, coming);
        if (knownKeys != null) {
            knownKeys.dropBars();
        }
    }

    private void prepareKnownKeys() {
        if (knownKeys != null) {
            knownKeys.prepare(minute, expectedSalts, listedToday);
        }
    }

    private void count(RowBatch rows, Trail trail) {
        rows.hash(hasher);
        keys.internTags(rows.keys);
        int left = counts.addPlainRows(rows.keys, rows.deltas, lowestFloor, highestFloor, candidates.wakingCount());
        for (int next = left - 1; next >= 0; next--) {
            addRow(rows, rows.keys.left[next]);
        }
        trail.addRows(rows.keys.ordinals, rows.deltas, rows.keys.size);
        rows.clear();
    }

    private void addRow(RowBatch rows, int i) {
        int tag = rows.keys.tags[i];
        long fingerprint = rows.keys.fingerprints[i];
        int ordinal = keys.intern(tag, fingerprint);
        rows.keys.ordinals[i] = ordinal;
        long before = counts.add(ordinal, tag, fingerprint, rows.deltas[i]);
        long floor = plan.calibration().floor(KeyCodec.keyIndex(rows.bytes, rows.offsets[i]));
        if (before < floor && before + rows.deltas[i] >= floor) {
            candidates.add(ordinal, rows.bytes, rows.offsets[i], rows.lengths[i], false);
        } else if (before + rows.deltas[i] >= candidates.wakingCount()) {
            candidates.wake(ordinal, rows.bytes, rows.offsets[i], rows.lengths[i]);
        }
    }
}
