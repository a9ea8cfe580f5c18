package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.formats.Json;
import hushcount.server.ledger.Horizon.Outlook;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.Origin;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Horizon} for a node that has restarted and finds no controller. It notes on disk each day's lateness, whose clocks to
 * ask, and the last time that it trusted. If those clocks answer after a restart, it ends the day on time. Otherwise it goes on
 * from the note by its monotonic clock, and so is late by as long as it was down: alone, it can tell a long outage from a
 * wall clock that is ahead only if a time daemon has set that clock. Not thread-safe.
 */
final class RememberedHorizon {
    private static final Logger LOG = LoggerFactory.getLogger(RememberedHorizon.class);
    private static final FileFormat FORMAT = new FileFormat("HCLH", 1);

    /** Each restart can delay an erasure by this much more. */
    private static final Duration NOTE_GAP = Duration.ofMinutes(1);

    /** @param origin is needed to judge an older format's log, if that has no snapshot */
    record Note(Outlook outlook, Origin origin, long trustedMillis) {
        int firstKeptDay() {
            return outlook.firstKeptDay(OptionalLong.of(trustedMillis));
        }
    }

    private final Horizon horizon;
    private final Path directory;
    private final Path file;
    private volatile @Nullable Note note;

    /** Reads the note that an earlier process has left in the directory. */
    RememberedHorizon(Clock own, ClusterClock cluster, Path directory) {
        this.horizon = new Horizon(own, cluster);
        this.directory = directory;
        this.file = directory.resolve("horizon");
        try {
            note = Json.read(AtomicFile.read(file, FORMAT), Note.class);
            horizon.resumeFrom(note.trustedMillis());
        } catch (NoSuchFileException e) {
            // This node has not run before.
        } catch (IOException e) {
            LOG.warn("No listeners are erased here until the controller answers: {}", e.toString());
        }
    }

    /**
     * The first day whose listeners may be kept; 0 while that is not known. It may wait for the disk.
     *
     * @param shards the members of each ledger that has a copy here
     */
    int firstKeptDay(@Nullable View view, List<List<String>> shards) {
        if (view != null) {
            return firstKeptDayBy(Outlook.of(view, shards), view.topology().origin());
        }
        return note().map(noted -> firstKeptDayBy(noted.outlook(), noted.origin()))
                .orElse(0);
    }

    /** The last note, which has the newest first kept day. Any thread may ask. */
    Optional<Note> note() {
        return Optional.ofNullable(note);
    }

    private int firstKeptDayBy(Outlook outlook, Origin origin) {
        OptionalLong now = horizon.trustedMillis(outlook);
        now.ifPresent(millis -> writeIfDue(new Note(outlook, origin, millis)));
        return outlook.firstKeptDay(now);
    }

    /** A full disk must not stop an erasure, and an older note is only more careful. */
    private void writeIfDue(Note next) {
        if (note != null
                && note.outlook().equals(next.outlook())
                && note.firstKeptDay() == next.firstKeptDay()
                && Math.abs(next.trustedMillis() - note.trustedMillis()) < NOTE_GAP.toMillis()) {
            return;
        }
        note = next;
        try {
            Directories.create(directory);
            AtomicFile.write(file, FORMAT, Json.write(next));
        } catch (IOException e) {
            LOG.debug("Cannot note the time for erasure", e);
        }
    }
}
