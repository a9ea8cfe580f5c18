package hushcount.server.counter.copy;

import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.tally.Audit;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Holds a file against the releases before it is used or handed out. A wrong one throws {@link DamageException}. */
final class FileChecks {
    private FileChecks() {}

    static void checkArchive(Path file, int shard, int day, KeyHasher hasher, View view) throws IOException {
        checkArchive(file, hasher, view).identity().require(shard, day);
    }

    /** Throws unless the file holds exactly what was published of a closed day. */
    static Commit checkArchive(Path file, KeyHasher hasher, View view) throws IOException {
        try (Archive archive = Archive.open(file)) {
            Commit commit = archive.contents().commit();
            int day = commit.identity().day();
            Optional<Publication> closing = view.schedule()
                    .dayOrStaged(day)
                    .map(known -> known.closing() == null ? known.cutOff() : known.closing());
            if (closing.isEmpty() || Match.of(commit, closing.get()) != Match.SAME) {

                throw new DamageException("it is not what this cluster published on a closed day");
            }
            archive.contents().sections().forEach(Section::verify);
            Audit.check(archive.contents(), hasher);
            return commit;
        }
    }

    /** A log that is behind the newest release is checked against it once the shard has caught up. */
    static Commit checkLog(Path file, ShardStore store, View view, int pastMinute) throws IOException {
        try (DayLog log = new DayLog(file)) {
            log.recover();
            DayContents contents = log.contents();
            if (contents == null || contents.commit().identity().shard() != store.shard()) {
                throw new DamageException("it holds no checkpoint of the shard");
            }
            Commit commit = contents.commit();
            if (commit.lastSinceEpoch() <= pastMinute) {
                throw new DamageException("it is not newer");
            }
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
}
