package hushcount.server.counter.tally;

import hushcount.server.config.Minutes;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.counter.file.Stamp;
import java.util.BitSet;

/** Computes every digest of a file again from its keys and runs, so that a published digest vouches for the file. */
public final class Audit implements Run.Points {
    final long[] counts;
    final BitSet listed = new BitSet();

    private final long[] hashes;
    private final long[] contents = new long[Minutes.PER_DAY];
    private int ordinal;

    private Audit(long[] hashes) {
        this.hashes = hashes;
        this.counts = new long[hashes.length];
    }

    /** Reads all of a log or an archive, and throws {@link DamageException} if any of it is wrong. */
    public static void check(DayContents file, KeyHasher hasher) {
        int keyCount = file.commit().keyCount();
        long[] hashes =
                file.directory().map(keys -> keys.hashes(hasher, keyCount)).orElseGet(() -> new long[keyCount]);
        file.forEachKey(hasher, (ordinal, hash, _, offset, length) -> hashes[ordinal] = hash);
        of(file, hasher, hashes);
    }

    /** The same, given the keys' hashes by ordinal. The result has the last minute's counts. */
    static Audit of(DayContents file, KeyHasher hasher, long[] hashes) {
        Audit audit = new Audit(hashes);
        file.sections(Kind.LISTINGS).forEach(Section::verify);
        for (Section section : file.sections(Kind.RUN)) {
            for (Run run = new Run(section); run.next(); ) {
                audit.ordinal = run.ordinal();
                run.points(audit);
            }
        }
        Commit commit = file.commit();
        long digest = 0;
        int minute = commit.first();
        for (Stamp stamp : commit.stamps()) {
            digest = Digests.chain(hasher, commit.identity(), digest, minute, stamp.history(), audit.contents[minute]);
            if (digest != stamp.digest()) {
                throw new DamageException("the counts of minute " + minute + " do not match their digest");
            }
            minute++;
        }
        return audit;
    }

    @Override
    public void point(int minute, long count, boolean becomesListed) {
        contents[minute] += Digests.ofEvents(hashes[ordinal], count - counts[ordinal]);
        counts[ordinal] = count;
        if (becomesListed) {
            contents[minute] += Digests.ofListing(hashes[ordinal]);
            listed.set(ordinal);
        }
    }
}
