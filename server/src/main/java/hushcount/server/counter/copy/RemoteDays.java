package hushcount.server.counter.copy;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Minutes;
import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DamageException;
import hushcount.server.settings.StoreSettings;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes closed days from the object store: those that no node has, and the offloaded ones while they are read.
 *
 * <p>A shard's day is fetched, cached and evicted whole. So the store's requests and the cache's state depend on which shards were
 * read, and never on whether a key was played.
 */
public final class RemoteDays implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteDays.class);
    private static final int LANES = 4;
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);
    private static final Duration BETWEEN_WARNINGS = Duration.ofMinutes(1);
    private static final Comparator<Job> BY_URGENCY =
            Comparator.comparing((Job job) -> job.awaited).thenComparingInt(job -> job.day.number());

    public interface Source {
        /** The files of the shard that may reach the day's last release. Blocks. */
        List<RemoteFile> find(StoreSettings store, Day day, int shard) throws IOException;

        /** Whether one that is known to reach it reads back. Blocks. */
        boolean holds(StoreSettings store, Day day, int shard) throws IOException;

        /** The store has answered, and has no sound file of some shard of that day. */
        void noteLack(StoreSettings store, Day day);
    }

    /** One that is no archive is the log of a day that was open when its cluster was lost. */
    public record RemoteFile(long bytes, boolean isArchive, Backups.Source content) {}

    private record Wanted(int shard, int lastMinute) {}

    private static final class Job {
        final ShardStore store;
        final Day day;
        final CompletableFuture<Boolean> done = new CompletableFuture<>();
        boolean awaited;
        boolean begun;

        Job(ShardStore store, Day day) {
            this.store = store;
            this.day = day;
        }
    }

    private final Environment env;
    private final ClusterView views;
    private final DiskGuard disk;
    private final IntFunction<Optional<ShardCopy>> copies;
    private final ExecutorService lanes;
    private final CachedDays cache;
    /** A failed job stays for a while, so that readers do not wait for the same failure again and again. */
    private final Map<Wanted, Job> jobs = new HashMap<>();

    private volatile @Nullable Source source;
    private long warnAtNanos;

    public RemoteDays(Environment env, ClusterView views, DiskGuard disk, IntFunction<Optional<ShardCopy>> copies) {
        this.env = env;
        this.views = views;
        this.disk = disk;
        this.copies = copies;
        lanes = env.pool("store-fetch", Urgency.BULK, LANES);
        cache = new CachedDays(env, disk);
        warnAtNanos = env.nanoTime();
    }

    public void takeFrom(Source store) {
        source = store;
    }

    /** Fetches what a read of these shards needs, if the day is offloaded. Completes once that has succeeded or failed. */
    public CompletableFuture<?> recall(int dayNumber, IntStream shards) {
        Optional<Day> offloaded = Optional.ofNullable(views.current())
                .flatMap(view -> view.schedule().day(dayNumber))
                .filter(Day::offloaded);
        if (offloaded.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        return CompletableFuture.allOf(shards.mapToObj(shard -> {
                    cache.noteUse(shard, dayNumber);
                    return fetch(offloaded.get(), shard, true);
                })
                .toArray(CompletableFuture<?>[]::new));
    }

    /**
     * Completes once this node's copy has an archive that reaches the day's closing, which may be later than the view's.
     *
     * @param awaited whether it goes before the repairs that nobody waits for
     */
    public CompletableFuture<Boolean> fetch(Day day, int shard, boolean awaited) {
        Publication closing = Objects.requireNonNull(day.closing());
        Optional<ShardCopy> copy = copies.apply(shard);
        if (copy.isPresent() && copy.get().store().holds(closing)) {
            return CompletableFuture.completedFuture(true);
        }
        // A copy goes on counting from its newest file, so it must have found its place before an old one arrives.
        if (copy.isEmpty() || !copy.get().isPast(day.number())) {
            return CompletableFuture.failedFuture(new IOException("its copy is not ready"));
        }
        return enqueue(new Wanted(shard, closing.minute()), new Job(copy.get().store(), day), awaited)
                .copy();
    }

    /** Whether the store has a sound file of the shard that reaches the day's last release. Blocks. */
    public boolean storeHolds(Day day, int shard) throws IOException {
        StoreSettings settings = storeOf(Objects.requireNonNull(views.current()));
        return Objects.requireNonNull(source).holds(settings, day, shard);
    }

    /** Deletes the offloaded days that have not been read of late, or for which there is no room. For one thread. */
    public void evict(View view, List<ShardCopy> all) throws IOException {
        cache.evict(view, all);
    }

    @Override
    public void close() {
        lanes.shutdownNow();
    }

    private synchronized CompletableFuture<Boolean> enqueue(Wanted wanted, Job fresh, boolean awaited) {
        Job job = jobs.computeIfAbsent(wanted, _ -> fresh);
        job.awaited |= awaited;
        if (job.equals(fresh)) {
            lanes.execute(this::runMostUrgent);
        }
        return job.done;
    }

    private void runMostUrgent() {
        Job job = takeMostUrgent();
        try {
            install(job.store, job.day);
            forget(job);
            job.done.complete(true);
        } catch (IOException | RuntimeException | InternalError e) {
            warn(job, e);
            env.schedule(AFTER_FAILURE, () -> forget(job));
            job.done.completeExceptionally(e);
        }
    }

    private synchronized Job takeMostUrgent() {
        Job next =
                jobs.values().stream().filter(job -> !job.begun).max(BY_URGENCY).orElseThrow();
        next.begun = true;
        return next;
    }

    private synchronized void forget(Job job) {
        jobs.values().remove(job);
    }

    private synchronized void warn(Job job, Throwable failure) {
        if (env.nanoTime() - warnAtNanos >= 0) {
            warnAtNanos = env.nanoTime() + BETWEEN_WARNINGS.toNanos();
            LOG.warn(
                    "Counter shard {} of {} cannot be taken from the object store: {}",
                    job.store.shard(),
                    Minutes.formatDay(job.day.number()),
                    failure.getMessage());
        }
    }

    private StoreSettings storeOf(View view) throws IOException {
        StoreSettings settings = view.schedule().store();
        if (settings == null || source == null) {
            throw new IOException("the settings name no object store");
        }
        return settings;
    }

    private void install(ShardStore store, Day day) throws IOException {
        View view = Objects.requireNonNull(views.current());
        StoreSettings settings = storeOf(view);
        Source from = Objects.requireNonNull(source);
        IOException lack = new IOException(
                "the object store lacks counter shard " + store.shard() + " of " + Minutes.formatDay(day.number()));
        for (RemoteFile remote : from.find(settings, day, store.shard())) {
            try {
                install(store, day, remote, view);
                return;
            } catch (DamageException e) {
                lack = new IOException(e.getMessage(), e);
            }
        }
        from.noteLack(settings, day);
        throw lack;
    }

    private void install(ShardStore store, Day day, RemoteFile remote, View view) throws IOException {
        Publication closing = Objects.requireNonNull(day.closing());
        Path scratch = store.directory.scratch("store-" + closing.minute());
        if (!disk.claim(scratch, remote.bytes() * (remote.isArchive() ? 1 : 2), 0)) {
            throw new IOException("its disk lacks the room");
        }
        try {
            Path archive = download(remote, Directories.create(scratch));
            Commit end = FileChecks.checkArchive(archive, store.hasher, view);
            end.identity().require(store.shard(), day.number());
            Match.require(end, closing);
            cache.noteUse(store.shard(), day.number());
            store.installArchive(archive, day.number());
        } finally {
            disk.release(scratch);
            Directories.deleteTree(scratch);
        }
    }

    private static Path download(RemoteFile remote, Path scratch) throws IOException {
        Path file = scratch.resolve("download");
        try (OutputStream out = Files.newOutputStream(file)) {
            remote.content().writeTo(out);
        }
        if (remote.isArchive()) {
            Directories.sync(file);
            return file;
        }
        return Archive.writeFromLog(file, scratch.resolve("archive"));
    }
}
