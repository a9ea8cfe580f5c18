package hushcount.server.counter.serve;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Minutes;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.counter.copy.DayOrigins;
import hushcount.server.counter.copy.ShardStore;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.serve.ReadRequest.Part;
import hushcount.server.counter.tally.History;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.wire.ByteReader;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;

/**
 * Answers reads from this node's copies. Small and large reads each have a few threads and a short queue of their own,
 * so readers take a bounded part of the machine, and a download does not delay a look-up.
 */
public final class ReadServer implements AutoCloseable {

    /** A queue has room for this many small requests, since every node may ask for a top at a minute's end. */
    private static final int ROOM = 4096;

    private static final int ROOM_OF_BULK_REQUEST = 64;

    private final Environment env;
    private final ClusterView views;
    private final KeyHasher hasher;
    private final LocalFiles files;
    private final IntFunction<Optional<ShardStore>> stores;
    private final ReadLinks links;
    private final ShardReleases releases;
    private final Queue small;
    private final Queue bulk;
    private final ReadQueue bulkOrder;

    private record Queue(ExecutorService threads, Semaphore room) {
        Queue(Environment env, String name, Urgency urgency) {
            this(env.pool(name, urgency, Math.clamp(env.processors() / 2, 1, 8)), new Semaphore(ROOM));
        }
    }

    public ReadServer(
            Environment env,
            Peers peers,
            ClusterView views,
            KeyHasher hasher,
            LocalFiles files,
            IntFunction<Optional<ShardStore>> stores) {
        this.env = env;
        releases = new ShardReleases(env.maxHeapBytes() / 8);
        small = new Queue(env, "counter-read", Urgency.RELEASE);
        bulk = new Queue(env, "counter-bulk-read", Urgency.VERDICT);
        bulkOrder = new ReadQueue(env, bulk.threads());
        this.views = views;
        this.hasher = hasher;
        this.files = files;
        this.stores = stores;
        peers.register(PeerMethod.READ_COUNTS, bytes -> handle(ReadRequest.decode(bytes)));
        DayOrigins.serve(peers, () -> stores.apply(DayOrigins.SHARD), bulk.threads());
        links = new ReadLinks(env, peers, views);
    }

    @Override
    public void close() {
        links.close();
        small.threads().shutdownNow();
        bulk.threads().shutdownNow();
    }

    private CompletableFuture<byte[]> handle(ReadRequest request) {
        Queue queue = request.quick() ? small : bulk;
        long deadline = env.nanoTime() + request.timeout().toNanos();
        Executor threads = request.quick() ? small.threads() : bulkOrder.forRead(minuteOf(request), deadline);
        int room = request.bulk() ? ROOM_OF_BULK_REQUEST : 1;
        if (!queue.room().tryAcquire(room)) {
            return CompletableFuture.failedFuture(new IllegalStateException("it has too many reads waiting"));
        }
        // A large read takes turns with others, a shard at a time. A small one is not worth a second thread.
        List<List<Part>> tasks = request.quick()
                ? List.of(request.parts())
                : request.parts().stream().map(List::of).toList();
        List<CompletableFuture<List<Optional<byte[]>>>> answers = tasks.stream()
                .map(parts -> CompletableFuture.supplyAsync(() -> answer(request, parts, deadline), threads))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .whenComplete((_, _) -> queue.room().release(room))
                .thenApply(_ -> ReadRequest.encodeAnswers(
                        answers.stream().flatMap(task -> task.join().stream()).toList()))
                .exceptionallyCompose(failure -> failure.getCause() instanceof SlowDayException slow
                        ? CompletableFuture.completedFuture(ReadRequest.encodeSlowdown(slow.slowdown))
                        : CompletableFuture.failedFuture(failure));
    }

    /** A look-up may be of many minutes, and stands for the newest that it can show. */
    private static int minuteOf(ReadRequest request) {
        return request.scan() && !request.parts().isEmpty()
                ? Minutes.firstOf(Minutes.day(request.proofMinute()))
                        + Scan.decode(new ByteReader(request.parts().getFirst().question()))
                                .minute()
                : request.proofMinute();
    }

    private List<Optional<byte[]>> answer(ReadRequest request, List<Part> parts, long deadlineNanos) {
        return parts.stream()
                .map(part -> env.nanoTime() - deadlineNanos < 0 ? answer(request, part) : Optional.<byte[]>empty())
                .toList();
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
        return releases.get(shard, history, scan).scan(scan, catalogue).encode();
    }
}
