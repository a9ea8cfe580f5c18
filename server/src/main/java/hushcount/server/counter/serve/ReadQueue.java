package hushcount.server.counter.serve;

import hushcount.env.Clock;
import hushcount.server.counter.query.OverloadException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Which large reads a node works on. A read needs all its shares on all nodes, so an overloaded node goes by the read's rank,
 * which is the same everywhere and in each of the read's rounds. The node is in one of three states:
 *
 * <ul>
 *   <li>keeping up: requests are done as they came;
 *   <li>behind, while one has waited {@link ClusterRead#PATIENCE}: the highest rank goes first, and a request is refused once
 *       it has had no thread for half of its time;
 *   <li>overloaded, for a while after such a refusal, or until none waits: the same, but after a twentieth of its time. These refusals do not
 *       prolong it, or a load that the node could bear would keep it so.
 * </ul>
 *
 * The highest rank is refused only if its time is up, or if it fills the queue by itself.
 */
final class ReadQueue {
    private static final int IDLE_DIVISOR = 2;
    private static final int IDLE_DIVISOR_IF_OVERLOADED = 20;
    private static final Duration OVERLOADED_FOR = Duration.ofSeconds(30);
    private static final Comparator<Request> BY_RANK = Comparator.comparingLong(request -> request.rank);

    private final Clock clock;
    private final Executor threads;
    private final Deque<Request> waiting = new ArrayDeque<>();
    private int freeThreads;
    private int freeRoom;
    private long overloadedUntilNanos;

    private final class Request {
        final long rank;
        final long timeoutNanos;
        final int room;
        final long cameNanos = clock.nanoTime();
        final Deque<Runnable> shares = new ArrayDeque<>();
        final CompletableFuture<?> answer;
        long servedNanos = cameNanos;

        Request(long rank, Duration timeout, int room, CompletableFuture<?> answer) {
            this.rank = rank;
            timeoutNanos = timeout.toNanos();
            this.room = room;
            this.answer = answer;
        }
    }

    ReadQueue(Clock clock, Executor threads, int threadCount, int room) {
        this.clock = clock;
        this.threads = threads;
        freeThreads = threadCount;
        freeRoom = room;
        overloadedUntilNanos = clock.nanoTime();
    }

    /** The shares' results in their order, or the first failure, or an {@link OverloadException}. */
    <T> CompletableFuture<List<T>> submit(long rank, Duration timeout, int room, List<Supplier<T>> shares) {
        CompletableFuture<List<T>> answer = new CompletableFuture<>();
        Request request = new Request(rank, timeout, room, answer);
        List<CompletableFuture<T>> results = shares.stream()
                .map(share -> CompletableFuture.supplyAsync(share, request.shares::add))
                .toList();
        for (CompletableFuture<T> result : results) {
            var _ = result.exceptionally(failure -> {
                answer.completeExceptionally(failure);
                return null;
            });
        }
        var _ = CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
                .thenRun(() -> answer.complete(
                        results.stream().map(CompletableFuture::join).toList()));
        for (int started = shares.isEmpty() ? 0 : add(request); started > 0; started--) {
            threads.execute(this::work);
        }
        refuse(takeRefused());
        return answer;
    }

    /** Returns how many threads are to start. */
    private synchronized int add(Request request) {
        waiting.add(request);
        freeRoom -= request.room;
        int started = Math.min(freeThreads, request.shares.size());
        freeThreads -= started;
        return started;
    }

    /** One share at a time, since the threads have other work too. */
    private void work() {
        refuse(takeRefused());
        next().run();
    }

    private synchronized Runnable next() {
        while (!waiting.isEmpty()) {
            long now = clock.nanoTime();
            Request request = keepsUp(now) ? waiting.element() : Collections.max(waiting, BY_RANK);
            Runnable share = request.shares.remove();
            request.servedNanos = now;
            boolean hasFailed = request.answer.isDone();
            if (hasFailed || request.shares.isEmpty()) {
                remove(request);
            }
            if (!hasFailed) {
                return () -> {
                    share.run();
                    threads.execute(this::work);
                };
            }
        }
        freeThreads++;
        overloadedUntilNanos = clock.nanoTime();
        return () -> {};
    }

    private boolean keepsUp(long now) {
        return !isOverloaded(now) && now - waiting.element().cameNanos < ClusterRead.PATIENCE.toNanos();
    }

    private boolean isOverloaded(long now) {
        return now - overloadedUntilNanos < 0;
    }

    private synchronized List<Request> takeRefused() {
        long now = clock.nanoTime();
        List<Request> refused = new ArrayList<>();
        if (!waiting.isEmpty() && !keepsUp(now)) {
            long highest = Collections.max(waiting, BY_RANK).rank;
            int divisor = isOverloaded(now) ? IDLE_DIVISOR_IF_OVERLOADED : IDLE_DIVISOR;
            waiting.stream()
                    .filter(request -> now - request.cameNanos >= request.timeoutNanos
                            || (request.rank < highest && now - request.servedNanos > request.timeoutNanos / divisor))
                    .forEach(refused::add);
            if (!refused.isEmpty() && !isOverloaded(now)) {
                overloadedUntilNanos = now + OVERLOADED_FOR.toNanos();
            }
            refused.forEach(this::remove);
        }
        while (freeRoom < 0) {
            refused.add(Collections.min(waiting.reversed(), BY_RANK));
            remove(refused.getLast());
        }
        return refused;
    }

    private void remove(Request request) {
        waiting.remove(request);
        freeRoom += request.room;
    }

    /** Outside the lock, since it sends the answers. */
    private static void refuse(List<Request> refused) {
        refused.forEach(request -> request.answer.completeExceptionally(new OverloadException()));
    }
}
