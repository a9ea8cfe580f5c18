package hushcount.server.backup.continuous;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.server.admin.DayBackups;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.witness.MarkWait;
import hushcount.server.view.StoreWriter;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives a store's folder one writer. The object {@code cluster} keeps other clusters out. But a rehearsed restore has the id and the
 * keys of the live cluster, so each {@link StoreWriter} also leaves a claim, and only the one with the highest generation writes. Claims
 * are empty objects that are never replaced or deleted, so a delayed write cannot undo a takeover.
 */
final class FolderClaim {
    private static final String FOLDER = "writers/";
    private static final Pattern NAME = Pattern.compile(FOLDER + "(\\d{9})\\.(\\p{XDigit}+)");

    /** The folder is written by a cluster that this one was restored or copied from, or by another such copy. */
    static final class TakenException extends IOException {
        private static final long serialVersionUID = 1;

        final int generation;

        /** Whether this cluster wrote there before. If not, it is a rehearsal, or has yet to take the folder over. */
        final boolean wasOwn;

        TakenException(int generation, boolean wasOwn) {
            super(
                    wasOwn
                            ? MarkWait.ReplacedException.REASON
                            : "its folder belongs to an earlier or another run of this cluster, so nothing is backed up. Unless this is a rehearsal, "
                                    + "run `hushcount admin take-over-store`");
            this.generation = generation;
            this.wasOwn = wasOwn;
        }
    }

    /** What a cluster is to its folder. */
    enum Standing {
        WRITER,
        /** It has never written there, and another run of the same cluster has. */
        REHEARSAL,
        /** It has written there, and another run has taken the folder over since. */
        REPLACED
    }

    private final String cluster;
    private final ReleaseMarks marks;

    FolderClaim(String cluster, ReleaseMarks marks) {
        this.cluster = cluster;
        this.marks = marks;
    }

    /** Returns only if this cluster is the folder's writer. It becomes that of an unused folder unasked. */
    void require(Round round) throws IOException {
        if (!isOwn(newestClaim(round.bucket()), round.view())) {
            claim(round.bucket(), round.view());
        } else if (!labelOf(round.bucket()).equals(Optional.of(cluster))) {
            writeLabel(round.bucket());
        }
    }

    /** Claims the folder if that is due. It usually takes one request, and fails in another cluster's folder. */
    Standing tryToHold(View view, Bucket bucket) throws IOException {
        try {
            if (!isHeldBy(view, bucket)) {
                claim(bucket, view);
            }
            return Standing.WRITER;
        } catch (TakenException e) {
            return e.wasOwn ? Standing.REPLACED : Standing.REHEARSAL;
        }
    }

    /** Claims nothing. */
    static boolean isHeldBy(View view, Bucket bucket) throws IOException {
        return isOwn(newestClaim(bucket), view);
    }

    /** Writes nothing. */
    void requireNoOtherClusterIn(Bucket bucket) throws IOException {
        Optional<String> label = labelOf(bucket);
        if (label.isPresent() ? !label.get().equals(cluster) : mayBeAnotherClusters(bucket)) {
            throw new IOException("its folder holds the backups of another cluster; name another folder in store.url");
        }
    }

    /** One chore at a time, so that none takes another's first objects for a stranger's. */
    private synchronized void claim(Bucket bucket, View view) throws IOException {
        List<StoreWriter> claims = claimsIn(bucket);
        Optional<StoreWriter> holder = claims.stream().findFirst();
        if (isOwn(holder, view)) {
            return;
        }
        requireNoOtherClusterIn(bucket);
        // At level 4 a cluster had no name as a writer, and went by the label.
        StoreWriter own = view.schedule().writer();
        int held = holder.map(StoreWriter::generation).orElse(0);
        boolean isFree = holder.isEmpty()
                && (own == null
                        || !hasHadWriter(bucket)
                        || marks.isNewestByWriterOf(view, bucket)
                        || hasDayCountedBy(view, bucket));
        if (!isFree && (own == null || own.generation() <= held)) {
            throw new TakenException(held, claims.stream().anyMatch(earlier -> isOwn(Optional.of(earlier), view)));
        }
        if (labelOf(bucket).isEmpty()) {
            writeLabel(bucket);
        }
        if (own != null) {
            bucket.put(String.format(Locale.ROOT, "%s%09d.%s", FOLDER, own.generation(), own.id()), new byte[0]);
            if (!isOwn(newestClaim(bucket), view)) {
                throw new TakenException(own.generation(), true);
            }
        }
    }

    private boolean mayBeAnotherClusters(Bucket bucket) throws IOException {
        return marks.newestIn(bucket) == 0
                && (hasHadWriter(bucket) || !DayBackups.namesIn(bucket).isEmpty());
    }

    private static boolean hasHadWriter(Bucket bucket) throws IOException {
        return !bucket.list(ReleaseMarks.FOLDER).isEmpty()
                || !bucket.list(Checkpoint.FOLDER).isEmpty();
    }

    /** A restored day proves nothing, and lies before the origin. */
    private static boolean hasDayCountedBy(View view, Bucket bucket) throws IOException {
        return Checkpoint.listIn(bucket).stream()
                .filter(stored -> stored.minute() >= view.topology().origin().firstMinute())
                .anyMatch(stored -> view.schedule()
                        .day(stored.day())
                        .filter(day -> StoredDay.nameOf(day).equals(stored.dayName()))
                        .isPresent());
    }

    private static boolean isOwn(Optional<StoreWriter> claim, View view) {
        StoreWriter own = view.schedule().writer();
        return own != null
                && claim.filter(holder -> holder.id().equals(own.id())).isPresent();
    }

    static Optional<StoreWriter> newestClaim(Bucket bucket) throws IOException {
        return claimsIn(bucket).stream().findFirst();
    }

    /** The newest first. */
    private static List<StoreWriter> claimsIn(Bucket bucket) throws IOException {
        return bucket.list(FOLDER).descendingKeySet().stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new StoreWriter(name.group(2), Integer.parseInt(name.group(1))))
                .toList();
    }

    private Optional<String> labelOf(Bucket bucket) throws IOException {
        // Listed, since a refusal of a mere look has no words.
        if (!bucket.list(DayBackups.LABEL).containsKey(DayBackups.LABEL)) {
            return Optional.empty();
        }
        try (InputStream label = bucket.get(DayBackups.LABEL)) {
            return Optional.of(new String(label.readNBytes(2 * cluster.length()), UTF_8).strip());
        }
    }

    private void writeLabel(Bucket bucket) throws IOException {
        bucket.put(DayBackups.LABEL, (cluster + "\n").getBytes(UTF_8));
    }
}
