package hushcount.server.counter.copy;

import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.Section;
import hushcount.server.view.Day;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The care of one shard's closed days: archiving, retention, scrubbing and repair. For one thread of the node. */
public final class Archivist {
    private final ShardCopy copy;
    private final ShardStore store;

    public Archivist(ShardCopy copy) {
        this.copy = copy;
        this.store = copy.store();
    }

    public int number() {
        return store.shard();
    }

    public void mergeRuns(View view) {
        store.mergeRuns(view);
    }

    public boolean hasClosedDays(View view) {
        return !closedDays(view).isEmpty();
    }

    /** Frees the memory of the days that are over. */
    public void archiveClosedDays(View view) throws IOException {
        for (LiveDay day : closedDays(view)) {
            archive(day, view);
        }
    }

    public void deleteExpiredDays(View view) throws IOException {
        store.deleteBefore(view.schedule().firstStoredDay());
    }

    /** Finds the archives that end before their days do. */
    public void confirmArchives(View view) {
        store.unconfirmedClosings(view).forEach(store::confirm);
    }

    /** The closed days that must come from a peer, newest first, and then those whose files do not open. */
    public List<Integer> missingDays(View view) {
        return Stream.concat(
                        store.missingDays(view).stream(),
                        store.unopenedDays().stream()
                                .filter(day -> view.newestOf(day).isPresent()))
                .filter(copy::isPast)
                .toList();
    }

    public void repair(View view, int day, PeerFiles peers) throws IOException {
        if (store.unopenedDays().contains(day)) {
            // The next round of scrubbing may be hours away.
            scrub(view, day);
        }
        if (!missingDays(view).contains(day)) {
            return;
        }
        try {
            peers.repair(store, view, day);
        } catch (IOException none) {
            // An import that is not closed yet has no release, and no log either.
            int last = view.newestOf(day).orElseThrow(() -> none).proof().minute();
            if (!store.takeBack(view, day, last - 1) || store.load(view, day).isEmpty()) {
                throw none;
            }
        }
    }

    public List<Integer> daysOnDisk() {
        List<Integer> days = new ArrayList<>(store.archivedDays());
        store.liveDays().forEach(day -> days.add(day.identity().day()));
        return days;
    }

    /** Reads a day's file afresh, and notes any damage. Returns about how many bytes that took. */
    public long scrub(View view, int day) {
        try {
            LiveDay live = store.live(day);
            if (live != null) {
                live.verifyLog();
            } else if (store.archivedDays().contains(day)) {
                scrubArchive(view, day);
                store.noteSoundArchive(day);
            }
            return PeerFiles.bytesOf(store, day);
        } catch (IOException e) {
            store.noteFailedOpen(day, e);
            return 0;
        } catch (DamageException | InternalError e) {
            store.noteDamage(day, e);
            return 0;
        }
    }

    private List<LiveDay> closedDays(View view) {
        return store.liveDays().stream()
                .filter(day -> copy.isPast(day.identity().day()))
                .filter(day -> view.schedule()
                        .day(day.identity().day())
                        .map(Day::closed)
                        .orElse(false))
                .toList();
    }

    private void scrubArchive(View view, int day) throws IOException {
        try (Archive archive = Archive.open(store.directory.archive(day))) {
            DayContents contents = store.requireOwn(archive.contents(), day);
            contents.sections().forEach(Section::verify);
            view.schedule().day(day).map(Day::closing).ifPresent(closing -> Match.require(contents.commit(), closing));
        }
    }

    /** A day that is not whole is dropped, and so becomes one of the missing days. */
    private void archive(LiveDay day, View view) throws IOException {
        int number = day.identity().day();
        store.save(view);
        store.mergeRuns(view);
        DayContents log = day.saved();
        if (log == null || day.compare(view) != Match.SAME || store.isDamaged(number)) {
            store.drop(number);
            return;
        }
        Path draft = store.directory.scratch("draft");
        try {
            // An archive is no larger than its log, or not by much.
            var _ = store.disk.writeAboveFloor(Files.size(store.directory.log(number)), () -> {
                Archive.write(log, draft);
                return draft;
            });
            FileChecks.checkArchive(draft, store.shard(), number, store.hasher, view);
            store.installArchive(draft, number);
        } catch (DamageException | InternalError e) {
            store.noteDamage(number, e);
        } catch (IllegalStateException unmapped) {
            // A copy that moves away or is loaded afresh does not wait for this.
            if (day.equals(store.live(number))) {
                throw unmapped;
            }
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
