package hushcount.server.backup.continuous;

import hushcount.formats.Minutes;
import hushcount.server.bucket.Bucket;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import hushcount.server.view.StoreWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The one place that lets a stored day, a checkpoint, or the nodes' copies of a stored day go. Each needs one of two reasons:
 *
 * <ul>
 *   <li>The day has expired, here and by every retention that another writer has noted for it.
 *   <li>There is a {@link StoredDay.Receipt} for a whole copy that reaches at least as far.
 * </ul>
 *
 * Anything else stays, since during a recovery it may be the last copy.
 */
final class Sweeper {
    private static final int FOR_EVER = 0;

    /** Each takes three requests, and the closed days wait meanwhile. */
    private static final int MOST_ERASED_AT_ONCE = 100;

    /** Orders that the nodes drop their copies of a day, or keep them again. It does nothing if the day or the store has changed. */
    interface Offloading {
        void set(StoreSettings store, Day day, boolean offloaded);
    }

    private final Round round;
    private final Bucket bucket;
    private final Schedule schedule;

    Sweeper(Round round) {
        this.round = round;
        bucket = round.bucket();
        schedule = round.view().schedule();
    }

    void offload(StoredDay.Receipt receipt, Offloading nodes) {
        nodes.set(round.settings(), receipt.day(), true);
    }

    /** A checkpoint goes after the logs that only it names, so that an interrupted deletion is taken up again. */
    void deleteOutdoneBy(StoredDay.Receipt receipt) throws IOException {
        Checkpoint proven = receipt.checkpoint();
        NavigableSet<Checkpoint> all = Checkpoint.listIn(bucket, proven.dayName());
        if (proven.closed() && all.higher(proven) == null) {
            bucket.deleteAll(StoredDay.folderOf(proven.dayName()) + StoredFile.LOGS);
        }
        for (Checkpoint earlier : all.headSet(proven)) {
            // Only plans are listed when this is repeated.
            bucket.delete(earlier.indexName());
            bucket.delete(earlier.planName());
        }
    }

    /**
     * Erases some of the markers that earlier releases have left in a bucket with versioning: three for each minute. What somebody else
     * has deleted can still be brought back, unless a later checkpoint outdoes it. Returns whether none is left.
     */
    boolean eraseOldMarkers(NavigableSet<Checkpoint> listed) throws IOException {
        Predicate<String> isOutdone =
                name -> Checkpoint.among(List.of(name.replaceFirst("\\.index$", ".plan"))).stream()
                        .anyMatch(deleted -> !deleted.closed()
                                && listed.tailSet(deleted, false).stream()
                                        .anyMatch(later -> later.dayName().equals(deleted.dayName())));
        int marks = bucket.eraseDeleted(ReleaseMarks.FOLDER, _ -> true, MOST_ERASED_AT_ONCE);
        return marks + bucket.eraseDeleted(Checkpoint.FOLDER, isOutdone, MOST_ERASED_AT_ONCE) == 0;
    }

    /** Notes the retention of the days that the cluster has. That makes a restored day its own. */
    void noteRetention() throws IOException {
        StoreWriter writer = schedule.writer();
        if (writer == null) {
            return;
        }
        Map<String, List<RetentionNote>> notes = RetentionNote.listIn(bucket);
        for (Day day : schedule.days()) {
            RetentionNote due = new RetentionNote(StoredDay.nameOf(day), writer.id(), round.retentionDays());
            List<RetentionNote> others = new ArrayList<>(notes.getOrDefault(due.dayName(), List.of()));
            if (!others.remove(due)) {
                bucket.put(due.name(), new byte[0]);
            }
            delete(others);
        }
    }

    /** The names of the days before the cluster's first, also if only old versions are left of them, as 4.0.0 leaves them. */
    List<String> findRemnants() throws IOException {
        String end = Checkpoint.FOLDER + Minutes.formatDay(schedule.firstStoredDay());
        return Checkpoint.among(bucket.listEverKept(Checkpoint.FOLDER, end)).stream()
                .map(Checkpoint::dayName)
                .distinct()
                .toList();
    }

    /**
     * Returns the names of the stored days that stay although the cluster does not have them.
     *
     * @param remnants the days that a plain listing may not show. It is kept up to date.
     */
    List<String> deleteExpired(Set<String> remnants) throws IOException {
        Map<String, List<RetentionNote>> notes = RetentionNote.listIn(bucket);
        Set<String> restorable =
                Checkpoint.listIn(bucket).stream().map(Checkpoint::dayName).collect(Collectors.toSet());
        Set<String> unknown = new TreeSet<>(restorable);
        unknown.addAll(notes.keySet());
        unknown.addAll(remnants);
        schedule.days().forEach(day -> unknown.remove(StoredDay.nameOf(day)));
        List<String> staying = new ArrayList<>();
        List<IOException> failures = new ArrayList<>();
        for (String name : unknown) {
            List<RetentionNote> ofDay = notes.getOrDefault(name, List.of());
            try {
                if (hasExpired(Checkpoint.dayOf(name), ofDay)) {
                    remnants.add(name);
                    erase(name, ofDay);
                    remnants.remove(name);
                } else if (restorable.contains(name)) {
                    staying.add(name);
                }
            } catch (IOException e) {
                failures.add(e);
            }
        }
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
        return staying;
    }

    /** What leads the next round here goes last. Versions go after the objects, since the keys may lack the right to them. */
    private void erase(String dayName, List<RetentionNote> notes) throws IOException {
        bucket.deleteAll(StoredDay.folderOf(dayName));
        bucket.deleteAll(Checkpoint.FOLDER + dayName);
        bucket.deleteAllVersions(Checkpoint.FOLDER + dayName);
        bucket.deleteAllVersions(StoredDay.folderOf(dayName));
        delete(notes);
    }

    private boolean hasExpired(int day, List<RetentionNote> notes) {
        Publication published = round.view().progress().published();
        if (published == null || round.expiryWaits() || day >= schedule.firstStoredDay()) {
            return false;
        }
        // The cluster's own expiry waits while the clocks are in doubt, and this must not run ahead of it.
        int today = Math.min(Minutes.day(published.minute() + 1), schedule.firstRetainedDay() + round.retentionDays());
        StoreWriter own = schedule.writer();
        Stream<Integer> ofOthers = notes.stream()
                .filter(note -> own == null || !note.writer().equals(own.id()))
                .map(RetentionNote::days);
        return Stream.concat(Stream.of(round.retentionDays()), ofOthers)
                .allMatch(days -> days != FOR_EVER && day < today - days);
    }

    private void delete(List<RetentionNote> notes) throws IOException {
        for (RetentionNote note : notes) {
            bucket.delete(note.name());
        }
    }
}
