package hushcount.server.backup.continuous;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.bucket.Bucket;
import hushcount.server.counter.copy.SavedShard;
import hushcount.server.counter.copy.ShardStore;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.settings.StoreAddress;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Day;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Copies this node's counter shards into the store when the leader asks. Of an open day it sends only what the log has gained. */
final class ShardUploader implements AutoCloseable {
    /** After this it answers that it is still at work, and is asked again. */
    static final Duration LONGEST_CALL = Duration.ofSeconds(5);

    private static final int LOG_LANES = 4;
    private static final int ARCHIVE_LANES = 2;

    /**
     * @param closed asks for the day's archive
     * @param indexed the shard's file in the day's newest checkpoint, which must stay whole. Of a closed day, the one that is to be replaced.
     */
    record Request(
            StoreAddress store,
            int shard,
            int minute,
            long digest,
            boolean closed,
            @Nullable StoredFile indexed) {}

    /** @param file null while the upload goes on */
    record Answer(@Nullable StoredFile file) {}

    /** Each has one upload at a time. */
    private record Slot(int shard, int day, boolean closed) {}

    private record Job(Request request, CompletableFuture<StoredFile> result) {}

    /** @param versions of the one file, the longest last. The others' short pieces are yet to be deleted. */
    private record Uploaded(Object lineage, StoreAddress store, List<StoredFile> versions) {}

    private final Environment env;
    private final String self;
    private final ClusterView views;
    private final Bucket.Opener buckets;
    private final IntFunction<Optional<ShardStore>> shards;
    /** Apart, so that a backlog of closed days does not hold the open one back. */
    private final ExecutorService logLanes;

    private final ExecutorService archiveLanes;
    private final Map<Slot, Job> jobs = new HashMap<>();
    private final Map<Slot, Uploaded> uploads = new ConcurrentHashMap<>();

    ShardUploader(
            Environment env,
            Peers peers,
            ClusterView views,
            Bucket.Opener buckets,
            IntFunction<Optional<ShardStore>> shards) {
        this.env = env;
        self = peers.self();
        this.views = views;
        this.buckets = buckets;
        this.shards = shards;
        logLanes = env.pool("store-logs", Urgency.BULK, LOG_LANES);
        archiveLanes = env.pool("store-archives", Urgency.BULK, ARCHIVE_LANES);
        peers.register(
                PeerMethod.UPLOAD_SHARD,
                request -> answer(Json.read(request, Request.class)).thenApply(Json::write));
    }

    @Override
    public void close() {
        logLanes.shutdownNow();
        archiveLanes.shutdownNow();
    }

    private synchronized CompletableFuture<Answer> answer(Request request) {
        Slot slot = new Slot(request.shard(), Minutes.day(request.minute()), request.closed());
        Job known = jobs.get(slot);
        Job job = known != null
                        && (known.request().equals(request) || !known.result().isDone())
                ? known
                : start(slot, request);
        CompletableFuture<Answer> outcome = job.request().equals(request)
                ? job.result().thenApply(Answer::new)
                : job.result().handle((_, _) -> new Answer(null));
        return env.within(LONGEST_CALL, outcome, new Answer(null)).whenComplete((answer, failure) -> {
            if (failure != null || answer.file() != null) {
                forget(slot, job);
            }
        });
    }

    private synchronized void forget(Slot slot, Job answered) {
        jobs.remove(slot, answered);
    }

    private Job start(Slot slot, Request request) {
        Job job = new Job(request, new CompletableFuture<>());
        jobs.put(slot, job);
        (request.closed() ? archiveLanes : logLanes).execute(() -> {
            try {
                job.result().complete(upload(slot, request));
            } catch (IOException | RuntimeException | InternalError e) {
                job.result().completeExceptionally(e);
            }
        });
        return job;
    }

    private StoredFile upload(Slot slot, Request request) throws IOException {
        Optional<ShardStore> shard = shards.apply(slot.shard());
        Optional<Day> day = Optional.ofNullable(views.current())
                .flatMap(view -> view.schedule().day(slot.day()));
        if (shard.isEmpty() || day.isEmpty()) {
            throw new IOException("its copy is not ready");
        }
        SavedShard saved = SavedShard.of(shard.get(), request.minute(), request.digest(), !request.closed());
        StoredDay stored = new StoredDay(buckets.open(request.store()), day.get());
        Uploaded before = uploads.get(slot);
        boolean continues = before != null
                && before.lineage().equals(saved.lineage())
                && before.store().equals(request.store())
                && !(request.closed() && before.versions().getLast().equals(request.indexed()))
                && stored.stillHas(before.versions().getLast());
        List<StoredFile> versions = new ArrayList<>(
                continues ? Objects.requireNonNull(before).versions() : List.of(emptyFile(slot, saved)));
        StoredFile start = versions.getLast();
        StoredFile grown = start.grownTo(saved.contents().file().byteSize());
        if (!grown.equals(start)) {
            saved.verifyFrom(start.bytes());
            stored.upload(grown.piecesFrom(start.bytes()), saved.contents().file());
            versions.add(grown);
        }
        uploads.keySet().removeIf(other -> !other.closed() && other.day() < slot.day());
        uploads.put(slot, new Uploaded(saved.lineage(), request.store(), versions));
        deleteOutgrownPieces(stored, versions, request.indexed());
        return grown;
    }

    private StoredFile emptyFile(Slot slot, SavedShard saved) {
        return new StoredFile(
                slot.shard(), HexFormat.of().toHexDigits(env.secureRandom().nextLong()), saved.isArchive(), 0, self);
    }

    private static void deleteOutgrownPieces(StoredDay stored, List<StoredFile> versions, @Nullable StoredFile indexed)
            throws IOException {
        while (versions.indexOf(indexed) > 0) {
            Optional<StoredFile.Piece> outgrown = versions.removeFirst().shortPiece();
            if (outgrown.isPresent()) {
                stored.delete(outgrown.get());
            }
        }
    }
}
