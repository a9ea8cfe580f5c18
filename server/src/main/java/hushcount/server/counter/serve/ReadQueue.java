package hushcount.server.counter.serve;

import hushcount.env.Clock;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * The order in which a node does its shares of large reads: as they came, until it is overloaded. In that order every
 * share would then be done too late. And a read needs all its shares, so every node must favour the same ones: those of
 * the newest minute, which also have the most readers.
 */
final class ReadQueue {
    private record Share(int minute, long sinceNanos, long deadlineNanos, Runnable work) {}

    private final Clock clock;
    private final Executor threads;
    private final Deque<Share> waiting = new ArrayDeque<>();

    ReadQueue(Clock clock, Executor threads) {
        this.clock = clock;
        this.threads = threads;
    }

    /** Runs every share in the end. One that is past its deadline must return at once. */
    Executor forRead(int minute, long deadlineNanos) {
        return work -> {
            add(new Share(minute, clock.nanoTime(), deadlineNanos, work));
            threads.execute(() -> next().work().run());
        };
    }

    private synchronized void add(Share share) {
        waiting.add(share);
    }

    private synchronized Share next() {
        Share oldest = waiting.element();
        long now = clock.nanoTime();
        if (now - oldest.sinceNanos() < ClusterRead.PATIENCE.toNanos() || now - oldest.deadlineNanos() >= 0) {
            return waiting.remove();
        }
        Share newest = Collections.max(waiting, Comparator.comparingInt(Share::minute));
        waiting.remove(newest);
        return newest;
    }
}
