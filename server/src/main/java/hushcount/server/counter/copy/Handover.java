package hushcount.server.counter.copy;

import hushcount.formats.Minutes;
import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.DamageException;
import hushcount.server.store.Directories;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller that was rolled back may have forgotten a move, and lists nodes that have since deleted the shard. The node
 * to which it moved gives them its closed days back. So it does with a day that was given up, which no move waits for, and with
 * the end that was cut off a day while this node was away. For one thread.
 */
public final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

    private final Path scratch;
    private final PeerFiles peerFiles;
    private final Backups backups;
    private final Set<Path> unfit = new HashSet<>();

    /** The files that end before what was cut off their days. */
    private final Set<Path> tooShort = new HashSet<>();

    public Handover(Path scratch, PeerFiles peerFiles, Backups backups) {
        this.scratch = scratch;
        this.peerFiles = peerFiles;
        this.backups = backups;
    }

    /** The retained days in a shard's folder that were given up, or published before the latest rollback. */
    public static List<Integer> daysInDoubt(View view, int shard, ShardDirectory folder) {
        return heldDays(view, shard, folder, Minutes.day(view.progress().lostThroughMinute()));
    }

    /** Those of them that were given up. */
    public static List<Integer> givenUpDays(View view, int shard, ShardDirectory folder) {
        return heldDays(view, shard, folder, Integer.MIN_VALUE);
    }

    private static List<Integer> heldDays(View view, int shard, ShardDirectory folder, int allThroughDay) {
        return view.schedule().days().stream()
                .filter(day -> day.state().isArchived() && shard < day.counterShards())
                .filter(day ->
                        day.number() <= allThroughDay || day.givenUpShards().contains(shard))
                .map(Day::number)
                .filter(day -> day >= view.schedule().firstRetainedDay())
                .filter(day -> hasFile(folder, day))
                .toList();
    }

    /** The cut-off ends of the days of which a shard's folder has a file. */
    public static List<Publication> cutOffEnds(View view, int shard, ShardDirectory folder) {
        return view.schedule().cutOffEnds().stream()
                .filter(end -> shard < end.counterShards() && hasFile(folder, Minutes.day(end.minute())))
                .toList();
    }

    private static boolean hasFile(ShardDirectory folder, int day) {
        return Files.exists(folder.archive(day)) || Files.exists(folder.log(day));
    }

    /** Offers what no holder has, and returns whether each has all of it. The holders repair themselves from one another. */
    public boolean advance(View view, int shard, ShardDirectory folder) throws IOException {
        boolean done = true;
        for (Publication end : cutOffEnds(view, shard, folder)) {
            done &= passOn(view, shard, folder, end);
        }
        for (int day : daysInDoubt(view, shard, folder)) {
            List<String> staying = view.topology().counters().get(shard).target();
            long having = staying.stream()
                    .filter(node -> peerFiles.hasArchive(node, shard, day))
                    .count();
            done &= having == staying.size();
            if (having == 0 && !unfit.contains(folder.archive(day))) {
                offer(view, shard, folder, day, null);
            }
        }
        return done;
    }

    /** For a shard that this node still holds. A day that is in memory is about to be archived. */
    public void passOnCutOffEnds(View view, ShardCopy copy) throws IOException {
        ShardStore store = copy.store();
        for (Publication end : view.schedule().cutOffEnds()) {
            int day = Minutes.day(end.minute());
            if (!copy.isPast(day) || store.live(day) != null) {
                continue;
            }
            if (!cutOffEnds(view, store.shard(), store.directory).contains(end)
                    || passOn(view, store.shard(), store.directory, end)) {
                copy.settledEnds.add(end);
            } else {
                copy.settledEnds.remove(end);
            }
        }
    }

    /** Returns whether this node's file is of no more use for that end. */
    private boolean passOn(View view, int shard, ShardDirectory folder, Publication end) throws IOException {
        int day = Minutes.day(end.minute());
        Path name = folder.archive(day);
        if (tooShort.contains(name) || unfit.contains(name) || backups.reaches(view, shard, end)) {
            return true;
        }
        offer(view, shard, folder, day, end);
        return false;
    }

    /** @param end if there is one, the file is offered only if it reaches that */
    private void offer(View view, int shard, ShardDirectory folder, int day, @Nullable Publication end)
            throws IOException {
        try {
            List<String> staying = view.topology().counters().get(shard).target();
            // Before the work of making an archive, which silent holders would waste each time.
            peerFiles.requireHolders(staying, shard, end == null ? 1 : Backups.enoughOf(staying));
            Path archive = Files.exists(folder.archive(day)) ? folder.archive(day) : archiveOf(folder.log(day));
            if (end != null && !reaches(archive, end)) {
                tooShort.add(folder.archive(day));
                return;
            }
            backups.restore(view, day, shard, out -> Files.copy(archive, out));
            LOG.info("Gave counter shard {} of {} back to its holders", shard, Minutes.formatDay(day));
        } catch (DamageException | InternalError e) {
            unfit.add(folder.archive(day));
            LOG.warn("Counter shard {} of {} cannot be given back: {}", shard, Minutes.formatDay(day), e.toString());
        } catch (IOException e) {
            LOG.debug("Counter shard {} was not given back this time", shard, e);
        } finally {
            Directories.deleteTree(scratch);
        }
    }

    private static boolean reaches(Path file, Publication end) throws IOException {
        try (Archive archive = Archive.open(file)) {
            return Match.of(archive.contents().commit(), end) == Match.SAME;
        }
    }

    /** Opening a log changes its length for a moment, and the shard may come back here meanwhile, so this opens a copy. */
    private Path archiveOf(Path log) throws IOException {
        Directories.deleteTree(scratch);
        Path archive = Directories.create(scratch).resolve("archive");
        return Archive.writeFromLog(Files.copy(log, scratch.resolve("log")), archive);
    }
}
