package hushcount.server.http;

import hushcount.env.Clock;
import hushcount.env.Urgency;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Lets only a few threads at a time do one kind of work for readers, on at most half of a node's cores. On a single core, or while verdicts wait,
 * the next in line first rests until the work is within its {@link ProcessorShare}. None of this needs threads' priorities, which a node may not be allowed to set.
 */
final class Turns {
    static final Duration FOR_TURN = Duration.ofSeconds(20);

    private static final Duration LONGEST = Duration.ofSeconds(2);

    /** So one analyst's questions seldom rest. */
    private static final Duration BURST = Duration.ofMillis(400);

    interface Sleeper {
        void sleep(Duration time) throws InterruptedException;
    }

    private final Clock clock;
    private final LongSupplier threadNanos;
    private final Sleeper sleeper;
    private final Semaphore free;
    private final ProcessorShare share;
    private final int cores;
    private final BooleanSupplier verdictsWait;

    /** It belongs to the thread that took it. */
    final class Turn {
        private final long beganThreadNanos = threadNanos.getAsLong();

        private final long beganNanos = clock.nanoTime();

        /** Whether long work should now let those go first who wait. */
        boolean isOver() {
            return clock.nanoTime() - beganNanos > LONGEST.toNanos();
        }

        void end() {
            share.charge(threadNanos.getAsLong() - beganThreadNanos);
            free.release();
        }

        /** Another turn for the same work, after this one has ended. Work that has begun is not refused. */
        Turn again() throws InterruptedException {
            free.acquire();
            return begin();
        }
    }

    /** @param threadNanos the processor time of the thread that asks */
    Turns(int cores, Clock clock, LongSupplier threadNanos, Sleeper sleeper, BooleanSupplier verdictsWait) {
        this(
                cores,
                clock,
                threadNanos,
                sleeper,
                verdictsWait,
                new ProcessorShare(cores, BURST, clock.nanoTime(), verdictsWait));
    }

    private Turns(
            int cores,
            Clock clock,
            LongSupplier threadNanos,
            Sleeper sleeper,
            BooleanSupplier verdictsWait,
            ProcessorShare share) {
        this.verdictsWait = verdictsWait;
        this.clock = clock;
        this.threadNanos = threadNanos;
        this.sleeper = sleeper;
        this.cores = cores;
        free = new Semaphore(Math.max(1, cores / 2), true);
        this.share = share;
    }

    /** Turns that do not wait for these, and are charged to the same share. */
    Turns withAnotherQueue() {
        return new Turns(cores, clock, threadNanos, sleeper, verdictsWait, share);
    }

    /** For long work. Verdicts wait on a saturated core, where a thread of lower rank would get only a fraction of its eighth. */
    Urgency urgency() {
        return verdictsWait.getAsBoolean() ? Urgency.VERDICT : Urgency.BULK;
    }

    Turn take() throws InterruptedException {
        if (!free.tryAcquire(FOR_TURN.toNanos(), TimeUnit.NANOSECONDS)) {
            throw Admission.busy();
        }
        return begin();
    }

    private Turn begin() throws InterruptedException {
        try {
            Duration rest = share.reserve(0, clock.nanoTime());
            if ((cores == 1 || verdictsWait.getAsBoolean()) && rest.isPositive()) {
                sleeper.sleep(rest);
            }
        } catch (InterruptedException e) {
            free.release();
            throw e;
        }
        return new Turn();
    }
}
