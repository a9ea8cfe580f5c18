package hushcount.server.counter.tally;

import hushcount.formats.Minutes;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.MinuteStamp;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Computes every digest of a file again from its keys and runs, so that a published digest vouches for the file. It goes
 * through all runs side by side, a batch of keys at a time, so it needs next to no memory.
 */
public final class Audit implements Run.Points {
    private final List<Run> runs;
    private final Totals totals;
    private final KeyBatch batch = new KeyBatch();
    private final long[] counts = new long[KeyBatch.MOST];
    private final long[] contents = new long[Minutes.PER_DAY];
    private final BitSet listed = new BitSet();
    private int firstOrdinal;
    private int index;

    /** Receives the keys in the order of their ordinals, with their last counts. */
    interface Totals {
        void take(KeyBatch keys, long[] counts);
    }

    private Audit(DayContents file, Totals totals) {
        this.runs = file.sections(Kind.RUN).stream().map(Run::new).toList();
        this.totals = totals;
    }

    /** Reads all of a log or an archive, and throws {@link DamageException} if any of it is wrong. */
    public static void check(DayContents file, KeyHasher hasher) {
        run(file, hasher, (keys, counts) -> {});
    }

    /** The same. Returns the ordinals of the listed keys. */
    static BitSet run(DayContents file, KeyHasher hasher, Totals totals) {
        file.sections(Kind.LISTINGS).forEach(Section::verify);
        file.sections(Kind.CANDIDATES).forEach(Section::verify);
        Audit audit = new Audit(file, totals);
        audit.runs.forEach(Run::next);
        file.forEachKey(audit::addKey);
        audit.endBatch();
        Commit commit = file.commit();
        if (audit.firstOrdinal != commit.keyCount() || audit.runs.stream().anyMatch(run -> run.ordinal() != Run.END)) {
            throw new DamageException("some keys are missing");
        }
        long digest = 0;
        int minute = commit.first();
        for (MinuteStamp stamp : commit.stamps()) {
            long content = audit.contents[minute];
            digest = Digests.stamp(hasher, commit.identity(), digest, minute, stamp.history(), content, stamp.seed())
                    .digest();
            if (digest != stamp.digest()) {
                throw new DamageException("the counts of minute " + minute + " do not match their digest");
            }
            minute++;
        }
        return audit.listed;
    }

    @Override
    public void point(int minute, long count, boolean becomesListed) {
        long weight = Digests.weight(batch.tags[index], batch.fingerprints[index]);
        contents[minute] += weight * (count - counts[index]);
        counts[index] = count;
        if (becomesListed) {
            contents[minute] += Digests.ofListing(weight);
            listed.set(firstOrdinal + index);
        }
    }

    private void addKey(int tag, long fingerprint) {
        batch.add(tag, fingerprint);
        if (batch.size == KeyBatch.MOST) {
            endBatch();
        }
    }

    private void endBatch() {
        for (Run run : runs) {
            for (; run.ordinal() < firstOrdinal + batch.size; run.next()) {
                index = run.ordinal() - firstOrdinal;
                run.points(this);
            }
        }
        totals.take(batch, counts);
        Arrays.fill(counts, 0);
        firstOrdinal += batch.size;
        batch.size = 0;
    }
}
