package hushcount.server.counter.copy;

import hushcount.server.cluster.Day;
import hushcount.server.cluster.Publication;
import hushcount.server.cluster.View;
import hushcount.server.config.Minutes;
import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.tally.Audit;
import hushcount.server.store.Directories;
import hushcount.server.store.FileCopier;
import hushcount.server.store.FileCopier.Offer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** Lends a shard's files to its other holders, and takes theirs. What arrives is audited against the releases. */
public final class PeerFiles {
    private static final String KIND = "counter";
    private static final String NEWEST = "newest";

    private final FileCopier copier;
    private final String self;

    interface Use {
        void arrived(Path file) throws IOException;
    }

    public PeerFiles(FileCopier copier, String self, IntFunction<Optional<ShardCopy>> copies) {
        this.copier = copier;
        this.self = self;
        copier.serve(KIND, name -> {
            String[] parts = name.split("/", 2);
            ShardCopy copy = copies.apply(Integer.parseInt(parts[0]))
                    .orElseThrow(() -> new IOException("it has no copy of the shard"));
            Path file = parts[1].equals(NEWEST) ? newest(copy) : archive(copy.store(), Integer.parseInt(parts[1]));
            return new Offer(copy.store().directory.root(), List.of(file));
        });
    }

    /** Takes a peer's newest file, if it reaches past a minute. */
    void fetchNewest(ShardStore store, View view, int pastMinute) throws IOException {
        fetch(others(store, view), KIND, store.shard() + "/" + NEWEST, store.directory.scratch(NEWEST), file -> {
            boolean isLog = file.toString().endsWith(".log");
            Commit commit = isLog ? checkLog(file, store, view) : checkArchive(file, store.hasher, view);
            int day = commit.identity().day();
            if (commit.identity().shard() != store.shard() || Minutes.firstOf(day) + commit.last() <= pastMinute) {
                throw new IOException("it has nothing newer");
            }
            if (isLog) {
                store.installLog(file, day);
            } else {
                store.installArchive(file, day);
            }
        });
    }

    void repair(ShardStore store, View view, int day) throws IOException {
        fetchArchive(others(store, view), store.shard(), day, store.directory.scratch("repair"), file -> {
            checkArchive(file, store.shard(), day, store.hasher, view);
            store.installArchive(file, day);
        });
    }

    void fetchArchive(List<String> nodes, int shard, int day, Path scratch, Use use) throws IOException {
        fetch(nodes, KIND, shard + "/" + day, scratch, use);
    }

    static void checkArchive(Path file, int shard, int day, KeyHasher hasher, View view) throws IOException {
        Identity identity = checkArchive(file, hasher, view).identity();
        if (identity.shard() != shard || identity.day() != day) {
            throw new DamageException("it is the archive of another shard or day");
        }
    }

    /** Throws unless the file holds exactly what was published of a closed day. */
    private static Commit checkArchive(Path file, KeyHasher hasher, View view) throws IOException {
        try (Archive archive = Archive.open(file)) {
            Commit commit = archive.contents().commit();
            int day = commit.identity().day();
            Optional<Publication> closing = view.schedule().day(day).map(Day::closing);
            if (closing.isEmpty()
                    || commit.identity().shard() >= closing.get().digests().size()
                    || Match.of(commit, closing.get()) != Match.SAME) {
                throw new DamageException("it is not what this cluster published on a closed day");
            }
            archive.contents().sections().forEach(Section::verify);
            Audit.check(archive.contents(), hasher);
            return commit;
        }
    }

    /** A log that is behind the newest release is checked against it once the shard has caught up. */
    private static Commit checkLog(Path file, ShardStore store, View view) throws IOException {
        try (DayLog log = new DayLog(file)) {
            log.recover();
            DayContents contents = log.contents();
            if (contents == null || contents.commit().identity().shard() != store.shard()) {
                throw new DamageException("it holds no checkpoint of the shard");
            }
            Commit commit = contents.commit();
            boolean differs = view.newestOf(commit.identity().day())
                    .map(published -> Match.of(commit, published.proof()) == Match.DIFFERENT)
                    .orElse(false);
            if (differs || ShardStore.planOf(view, commit.identity()).isEmpty()) {
                throw new DamageException("it differs from what was published");
            }
            Audit.check(contents, store.hasher);
            return commit;
        }
    }

    private List<String> others(ShardStore store, View view) {
        List<String> nodes =
                new ArrayList<>(view.topology().counters().get(store.shard()).holders());
        nodes.remove(self);
        Collections.shuffle(nodes);
        return nodes;
    }

    /** Tries the nodes in turn, until one's file has arrived and was put to use. */
    void fetch(List<String> nodes, String kind, String name, Path scratch, Use use) throws IOException {
        List<String> failures = new ArrayList<>();
        for (String node : nodes) {
            try {
                copier.fetch(node, kind, name, scratch);
                use.arrived(Directories.list(scratch).getFirst());
                return;
            } catch (IOException | DamageException e) {
                failures.add(node + ": " + e.getMessage());
            } finally {
                Directories.deleteTree(scratch);
            }
        }
        throw new IOException("no node has a copy to give" + (failures.isEmpty() ? "" : " " + failures));
    }

    private static Path newest(ShardCopy copy) throws IOException {
        ShardStore store = copy.store();
        Optional<Integer> logged = store.liveDays().stream()
                .filter(day -> day.saved() != null)
                .map(day -> day.identity().day())
                .reduce(Math::max);
        Integer archived = store.archivedDays().floor(Integer.MAX_VALUE);
        if (archived != null && archived >= logged.orElse(0)) {
            return archive(store, archived);
        }
        if (logged.isEmpty() || copy.distrusted() || store.isDamaged(logged.get())) {
            throw new IOException("it has no sound checkpoint");
        }
        return store.directory.log(logged.get());
    }

    private static Path archive(ShardStore store, int day) throws IOException {
        if (!store.archivedDays().contains(day) || store.isDamaged(day)) {
            throw new IOException("it has no sound archive of " + Minutes.formatDay(day));
        }
        return store.directory.archive(day);
    }
}
