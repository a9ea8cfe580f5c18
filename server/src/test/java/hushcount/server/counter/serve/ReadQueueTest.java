package hushcount.server.counter.serve;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.server.counter.query.OverloadException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes of one thread each, and of different speeds. A read needs four shares of each, which take up to a second apiece. */
class ReadQueueTest implements Clock {
    private static final long SECOND = Duration.ofSeconds(1).toNanos();
    private static final long TICK = SECOND / 100;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int SHARES = 4;
    private static final int READS = 100;
    private static final int ROOM = 64;

    private long nanos;
    private final List<Node> nodes =
            IntStream.range(0, 10).mapToObj(n -> new Node(SECOND - n * TICK)).toList();
    private final long[] lots = new Random(1).longs(READS, 0, 1000).toArray();
    private final List<Integer> answered = new ArrayList<>();
    private final Map<Integer, Long> refusedAfterNanos = new HashMap<>();

    private final class Node {
        final Queue<Runnable> thread = new ArrayDeque<>();
        final ReadQueue queue = new ReadQueue(ReadQueueTest.this, thread::add, 1, ROOM);
        final long shareNanos;
        long busyUntilNanos;

        Node(long shareNanos) {
            this.shareNanos = shareNanos;
        }

        CompletableFuture<?> ask(long rank) {
            Supplier<Long> share = () -> busyUntilNanos = nanos + shareNanos;
            return queue.submit(rank, TIMEOUT, 1, Collections.nCopies(SHARES, share));
        }
    }

    @Test
    void readsKeepTheirOrderWhileTheNodesKeepUp() {
        offer(2, 0, 1, read -> read);
        pass(TIMEOUT.toNanos());
        offer(2, 0, 1, read -> -read);
        pass(TIMEOUT.toNanos());

        assertThat(answered).containsExactly(0, 1, 0, 1);
    }

    @Test
    void anOverloadIsOverOnceNoReadWaits() {
        offer(6, 0, 1, read -> read);
        pass(TIMEOUT.toNanos());
        assertThat(refusedAfterNanos).isNotEmpty();

        answered.clear();
        offer(2, 0, 1, read -> read);
        pass(9 * SECOND);
        assertThat(answered).containsExactly(0, 1);
    }

    @Test
    void theNewestMinuteCanBeReadUnderFourTimesTooMuchLoad() {
        offer(READS, SECOND, 1, read -> read % 5 == 0 ? 1000 : read % 7);
        pass(TIMEOUT.toNanos());

        assertThat(answered)
                .containsAll(IntStream.range(0, READS)
                        .filter(read -> read % 5 == 0)
                        .boxed()
                        .toList());
    }

    @Test
    void someReadsAreAnsweredIfTooManyCostlyOnesAreOfOneMinuteAndTheRestAreSoonRefused() {
        offer(READS, SECOND, 1, read -> lots[read]);
        pass(TIMEOUT.toNanos());

        assertThat(answered)
                .filteredOn(read -> read >= READS / 2 && read < READS - TIMEOUT.toSeconds())
                .as("the later reads that were answered")
                .isNotEmpty();
        assertThat(answered.size() + refusedAfterNanos.size()).isEqualTo(READS);
        List<Long> waits = refusedAfterNanos.values().stream().sorted().toList();
        assertThat(waits.get(waits.size() / 2)).isLessThanOrEqualTo(2 * SECOND);
        assertThat(waits.getLast()).isLessThan(TIMEOUT.toNanos());
    }

    @Test
    void aReadOfSeveralRoundsGetsThroughToo() {
        offer(READS, SECOND, 5, read -> lots[read]);
        pass(5 * TIMEOUT.toNanos());

        assertThat(answered).anyMatch(read -> read >= 10 && read < READS - TIMEOUT.toSeconds());
    }

    @Test
    void aFullQueueGivesUpItsLowestRanks() {
        offer(READS, 0, 1, read -> read);

        assertThat(refusedAfterNanos.keySet())
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, READS - ROOM).boxed().toList());
        pass(TIMEOUT.toNanos());
        assertThat(answered).contains(READS - 1);
    }

    @Test
    void theRequestsOfOneReadDoNotRefuseEachOther() {
        offer(5, 0, 1, _ -> 7);
        pass(TIMEOUT.toNanos());

        assertThat(answered).hasSize(5);
    }

    @Test
    void aLoadThatTheNodesCanBearIsNotRefusedForLongAfterAnOverload() {
        offer(READS / 2, 0, 1, read -> lots[read]);
        for (int pair = 0; pair < 10; pair++) {
            answered.clear();
            offer(2, 0, 1, read -> read);
            pass(9 * SECOND);
        }

        assertThat(answered).containsExactly(0, 1);
    }

    @Test
    void aShareThatFailsEndsItsRequestAlone() {
        Node node = nodes.getFirst();
        List<Supplier<Long>> shares = List.of(
                () -> {
                    throw new SlowDayException(2);
                },
                () -> node.busyUntilNanos = Long.MAX_VALUE);
        CompletableFuture<?> failing = node.queue.submit(0, TIMEOUT, 1, shares);
        offer(1, 0, 1, _ -> 0);
        pass(TIMEOUT.toNanos());

        assertThat(failing.exceptionNow()).isInstanceOf(SlowDayException.class);
        assertThat(answered).containsExactly(0);
    }

    private void offer(int reads, long gapNanos, int rounds, IntToLongFunction rankOfRead) {
        for (int read = 0; read < reads; read++) {
            ask(read, rankOfRead.applyAsLong(read), rounds);
            pass(gapNanos);
        }
    }

    private void ask(int read, long rank, int rounds) {
        long askedNanos = nanos;
        CompletableFuture<?>[] parts =
                nodes.stream().map(node -> node.ask(rank)).toArray(CompletableFuture[]::new);
        for (CompletableFuture<?> part : parts) {
            var _ = part.whenComplete((_, failure) -> {
                if (failure instanceof OverloadException) {
                    refusedAfterNanos.putIfAbsent(read, nanos - askedNanos);
                }
            });
        }
        var _ = CompletableFuture.allOf(parts).thenRun(() -> {
            if (rounds > 1) {
                ask(read, rank, rounds - 1);
            } else if (nanos - askedNanos < TIMEOUT.toNanos()) {
                answered.add(read);
            }
        });
    }

    private void pass(long span) {
        for (long end = nanos + span; nanos < end; nanos += TICK) {
            for (Node node : nodes) {
                while (node.busyUntilNanos <= nanos && !node.thread.isEmpty()) {
                    node.thread.remove().run();
                }
            }
        }
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long currentTimeMillis() {
        throw new UnsupportedOperationException("only the monotonic clock is set");
    }
}
