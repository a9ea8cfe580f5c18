package hushcount.server.counter.journal;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Minutes;
import hushcount.server.counter.file.Checkpoint;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.HeapShares;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's journal: a file for each minute, named by its number since the epoch. Thread-safe. */
public final class Journal implements AutoCloseable {
    /** About 100,000 rows. A smaller minute gets no file, since its checkpoints are quick. */
    public static final int USUAL_LEAST_BYTES = 1 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(Journal.class);
    private static final int OPEN_MINUTES = 2;
    private static final Duration BETWEEN_WRITES = Duration.ofMillis(250);

    private final Path folder;
    private final DiskGuard disk;
    private final int leastBytes;
    private final long mostWaitingBytes;
    private final Worker writer;
    private final NavigableMap<Integer, MinuteFile> own = new ConcurrentSkipListMap<>();

    /** The minutes whose files an earlier process has left. */
    private final NavigableSet<Integer> inherited = new ConcurrentSkipListSet<>();

    /** It is 0 until the folder has been read. */
    private volatile int nextMinute;

    public Journal(Environment env, Path folder, DiskGuard disk, int leastBytes) {
        this.disk = disk;
        this.folder = folder;
        this.leastBytes = leastBytes;
        mostWaitingBytes = new HeapShares(env.maxHeapBytes()).unwrittenJournal() / OPEN_MINUTES;
        writer = new Worker(env, "counter-journal", Urgency.VERDICT, this::writeWaiting);
        writer.start();
    }

    /** Tells it the first minute that is not published. This must come before any other call. */
    public void follow(int firstUnpublished) throws IOException {
        if (nextMinute == 0) {
            Directories.list(folder).stream()
                    .map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("\\d{1,9}"))
                    .forEach(name -> inherited.add(Integer.valueOf(name)));
        }
        nextMinute = firstUnpublished;
    }

    /** For a shard's first rows of a minute. Only the next two releases are journaled, since later ones will be saved together. */
    public Trail begin(int minute) {
        if (minute < nextMinute || minute >= nextMinute + OPEN_MINUTES || inherited.contains(minute)) {
            return Trail.none();
        }
        return new Trail(own.computeIfAbsent(minute, _ -> new MinuteFile(pathOf(minute), disk, mostWaitingBytes)));
    }

    public boolean maySeal(int minute) {
        MinuteFile file = own.get(minute);
        return file != null && isWorthWriting(file);
    }

    /** Returns those of the shards whose minute would now survive a power cut. A minute can be sealed only once. */
    public List<ClosedMinute> seal(int minute, List<ClosedMinute> shards) {
        MinuteFile file = own.get(minute);
        if (file == null) {
            return List.of();
        }
        List<ClosedMinute> whole =
                shards.stream().filter(shard -> shard.trail().isIn(file)).toList();
        try {
            return !whole.isEmpty() && file.seal(whole) ? whole : List.of();
        } catch (IOException | RuntimeException | InternalError e) {
            // A shard that was loaded anew meanwhile has freed its listings, too.
            LOG.warn("The counters' journal cannot be sealed, so the release waits for checkpoints: {}", e.toString());
            return List.of();
        }
    }

    /** The days of which an earlier process may have left a minute. */
    public List<Integer> inheritedDays() {
        return inherited.stream().map(Minutes::day).distinct().toList();
    }

    /**
     * The checkpoint that an earlier process had journaled for a shard's log, and not yet added to it.
     *
     * @param log null if the day has none
     */
    public Optional<Checkpoint> checkpointAfter(int shard, int day, @Nullable DayContents log) {
        int first = log == null ? Minutes.firstOf(day) : log.commit().lastSinceEpoch() + 1;
        return inherited.tailSet(first).stream()
                .filter(minute -> Minutes.day(minute) == day && (log == null || minute == first))
                .flatMap(minute -> replay(minute, shard, log).stream())
                .findFirst();
    }

    /** Deletes this process's files of published minutes, unless they are still needed. */
    public synchronized void deletePublished(IntPredicate isNeeded) throws IOException {
        for (var minute : own.headMap(nextMinute).entrySet()) {
            if (!isNeeded.test(minute.getKey())) {
                minute.getValue().close();
                Files.deleteIfExists(pathOf(minute.getKey()));
                own.remove(minute.getKey());
            }
        }
    }

    public synchronized void deleteInheritedThrough(int last) throws IOException {
        for (int minute : inherited.headSet(last, true)) {
            Files.deleteIfExists(pathOf(minute));
            inherited.remove(minute);
        }
    }

    @Override
    public synchronized void close() {
        writer.close();
        for (MinuteFile file : own.values()) {
            try {
                file.close();
            } catch (IOException e) {
                LOG.debug("An unfinished journal could not be closed", e);
            }
        }
        own.clear();
        inherited.clear();
    }

    private Optional<Checkpoint> replay(int minute, int shard, @Nullable DayContents log) {
        try {
            return Replay.checkpoint(pathOf(minute), Minutes.ofDay(minute), shard, log);
        } catch (IOException | DamageException e) {
            // A crash usually leaves a file that was never sealed.
            LOG.debug("Counter shard {} takes nothing from {}", shard, pathOf(minute), e);
            return Optional.empty();
        }
    }

    private Duration writeWaiting() {
        for (MinuteFile file : own.values()) {
            try {
                if (isWorthWriting(file)) {
                    file.writeWaiting();
                } else if (!file.isOpen()) {
                    file.close();
                }
            } catch (IOException e) {
                LOG.warn(
                        "The counters' journal cannot be written, so the release waits for checkpoints: {}",
                        e.toString());
            }
        }
        return BETWEEN_WRITES;
    }

    private boolean isWorthWriting(MinuteFile file) {
        return file.isOpen() && file.bytes() >= leastBytes;
    }

    private Path pathOf(int minute) {
        return folder.resolve(Integer.toString(minute));
    }
}
