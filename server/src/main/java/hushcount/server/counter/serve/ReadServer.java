package hushcount.server.counter.serve;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Minutes;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.counter.copy.DayOrigins;
import hushcount.server.counter.copy.RemoteDays;
import hushcount.server.counter.copy.ShardStore;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.query.OverloadException;
import hushcount.server.counter.serve.ReadRequest.Part;
import hushcount.server.counter.tally.History;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.store.HeapShares;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.wire.ByteReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Answers reads from this node's copies. Small look-ups, large ones and scans each have a few threads and a short queue of their own,
 * so readers take a bounded part of the machine, and a download does not delay a look-up.
 */
public final class ReadServer implements AutoCloseable {

    /** A queue has room for this many small requests, since every node may ask for a top at a minute's end. */
    private static final int ROOM = 4096;

    private static final int ROOM_OF_BULK_REQUEST = 64;
    /** Well within the time that the asker allows. */
    private static final Duration FOR_RECALL = Duration.ofSeconds(2);

    private final Environment env;
    private final ClusterView views;
    private final KeyHasher hasher;
    private final LocalFiles files;
    private final IntFunction<Optional<ShardStore>> stores;
    private final ReadLinks links;
    private final RemoteDays remoteDays;
    private final ShardReleases releases;
    private final ExecutorService smallThreads;
    private final Semaphore smallRoom = new Semaphore(ROOM);
    private final ExecutorService largeThreads;
    private final ReadQueue largeLookUps;
    private final ExecutorService scanThreads;
    private final ReadQueue scans;

    public ReadServer(
            Environment env,
            Peers peers,
            ClusterView views,
            KeyHasher hasher,
            LocalFiles files,
            IntFunction<Optional<ShardStore>> stores,
            RemoteDays remoteDays) {
        this.remoteDays = remoteDays;
        this.env = env;
        releases = new ShardReleases(new HeapShares(env.maxHeapBytes()).cachedReleases(), hasher);
        int threads = Math.clamp(env.processors() / 2, 1, 8);
        smallThreads = env.pool("counter-read", Urgency.RELEASE, threads);
        largeThreads = env.pool("counter-bulk-read", Urgency.VERDICT, threads);
        largeLookUps = new ReadQueue(env, largeThreads, threads, ROOM);
        scanThreads = env.pool("counter-scan", Urgency.VERDICT, threads);
        scans = new ReadQueue(env, scanThreads, threads, ROOM);
        this.views = views;
        this.hasher = hasher;
        this.files = files;
        this.stores = stores;
        peers.register(PeerMethod.READ_COUNTS, bytes -> handle(ReadRequest.decode(bytes)));
        DayOrigins.serve(peers, stores, largeThreads);
        links = new ReadLinks(env, peers, views);
    }

    @Override
    public void close() {
        links.close();
        smallThreads.shutdownNow();
        largeThreads.shutdownNow();
        scanThreads.shutdownNow();
    }

    private CompletableFuture<byte[]> handle(ReadRequest request) {
        return recall(request)
                .thenCompose(_ -> request.quick() ? answerSmall(request) : answerLarge(request))
                .thenApply(ReadRequest::encodeAnswers)
                .exceptionallyCompose(failure -> switch (failure.getCause()) {
                    case SlowDayException slow ->
                        CompletableFuture.completedFuture(ReadRequest.encodeSlowdown(slow.slowdown));
                    case OverloadException _ -> CompletableFuture.completedFuture(ReadRequest.encodeOverload());
                    case null, default -> CompletableFuture.failedFuture(failure);
                });
    }

    /** Waits for an offloaded day without taking a thread. If that takes long, the asker is told to ask again. */
    private CompletableFuture<?> recall(ReadRequest request) {
        CompletableFuture<?> arrival = remoteDays.recall(
                Minutes.day(request.proofMinute()), request.parts().stream().mapToInt(Part::shard));
        return arrival.isDone()
                ? arrival
                : env.within(FOR_RECALL, arrival)
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                                failure instanceof TimeoutException
                                        ? new SlowDayException(request.slowdown())
                                        : failure));
    }

    /** It is not worth a second thread. */
    private CompletableFuture<List<Optional<byte[]>>> answerSmall(ReadRequest request) {
        if (!smallRoom.tryAcquire()) {
            return CompletableFuture.failedFuture(new IllegalStateException("it has too many reads waiting"));
        }
        long deadline = env.nanoTime() + request.timeout().toNanos();
        return CompletableFuture.supplyAsync(
                        () -> request.parts().stream()
                                .map(part -> env.nanoTime() - deadline < 0
                                        ? answer(request, part)
                                        : Optional.<byte[]>empty())
                                .toList(),
                        smallThreads)
                .whenComplete((_, _) -> smallRoom.release());
    }

    /** It takes turns with others, a shard at a time. */
    private CompletableFuture<List<Optional<byte[]>>> answerLarge(ReadRequest request) {
        return (request.scan() ? scans : largeLookUps)
                .submit(
                        request.rank(),
                        request.timeout(),
                        request.bulk() ? ROOM_OF_BULK_REQUEST : 1,
                        request.parts().stream()
                                .<Supplier<Optional<byte[]>>>map(part -> () -> answer(request, part))
                                .toList());
    }

    /** Empty unless this copy holds the shard as it was published. */
    private Optional<byte[]> answer(ReadRequest request, Part part) {
        View view = views.current();
        Optional<ShardStore> store = stores.apply(part.shard());
        if (view == null || store.isEmpty()) {
            return Optional.empty();
        }
        int lastPublished = Minutes.ofDay(request.proofMinute());
        ByteReader question = new ByteReader(part.question());
        try {
            return store.get().read(view, request.proofMinute(), part.digest(), history -> {
                request.requireTimeFor(history.salts());
                return request.scan()
                        ? scan(part.shard(), history, lastPublished, Scan.decode(question))
                        : LookUp.answer(history, lastPublished, hasher, question);
            });
        } catch (DamageException | InternalError e) {
            store.get().noteDamage(Minutes.day(request.proofMinute()), e);
            return Optional.empty();
        } catch (IOException | IllegalStateException closedMeanwhile) {
            // A day's memory is freed when it is archived, moved or reloaded. The reader asks again.
            return Optional.empty();
        }
    }

    private byte[] scan(int shard, History history, int lastPublished, Scan scan) {
        if (scan.minute() > lastPublished || scan.since() > scan.minute()) {
            throw new IllegalArgumentException("a scan's minutes must rise, and be published");
        }
        Catalogue catalogue = Catalogue.of(scan.filter().catalogue(), files)
                .orElseThrow(() -> new IllegalStateException("this node has no copy of the catalogue yet"));
        return releases.get(shard, history, scan).scan(scan, history, catalogue).encode();
    }
}
