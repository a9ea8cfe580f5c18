package hushcount.simulation.machine;

import hushcount.env.Urgency;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Runs a process's threads on its machine's cores. A thread runs until it waits, in no time at all, and its core then
 * stays busy for as long as the work was charged. Which thread is next is drawn by lot, weighted by urgency.
 */
final class Processor {
    /** By urgency, about as the system weighs their priorities. */
    private static final int[] WEIGHTS = {1, 4, 8};

    private final Scheduler scheduler;
    private final Machine machine;
    private final long[] freeAtNanos;
    private final List<ArrayDeque<Strand>> ready =
            Stream.generate(ArrayDeque<Strand>::new).limit(WEIGHTS.length).toList();
    private final List<Strand> blocked = new ArrayList<>();
    private final Runnable dispatch = this::dispatch;
    private final Runnable retry = this::retryMonitors;
    private boolean dispatching;
    private boolean paused;
    private long chargedNanos;

    /** One thread, as its scheduler sees it. */
    private final class Strand implements Executor {
        final ArrayDeque<Strand> queue;
        final Thread thread;
        Runnable resume = () -> {};

        @SuppressWarnings("EnumOrdinal") // Urgencies are declared in rising order.
        Strand(String name, Urgency urgency, Runnable body) {
            queue = ready.get(urgency.ordinal());
            thread = VirtualThreads.create(this, name, body);
        }

        @Override
        public void execute(Runnable continuation) {
            Thread caller = Thread.currentThread();
            if (!caller.isVirtual() && !scheduler.isRunBy(caller)) {
                if (!caller.getName().equals(VirtualThreads.UNBLOCKER)) {
                    scheduler.fail(new IllegalStateException(
                            thread.getName() + " was woken by " + caller.getName() + ", which is not simulated"));
                }
            } else if (!VirtualThreads.awaitsMonitor(thread)) {
                resume = continuation;
                queue.add(this);
                dispatchSoon();
            }
        }
    }

    Processor(Scheduler scheduler, Machine machine) {
        this.scheduler = scheduler;
        this.machine = machine;
        freeAtNanos = new long[machine.cores];
    }

    Thread newThread(String name, Urgency urgency, Runnable body) {
        return new Strand(name, urgency, body).thread;
    }

    /** Adds to the running thread's work, and returns how long it has run by then. */
    long charge(long nanos) {
        chargedNanos += (long) (nanos / machine.speed);
        return chargedNanos;
    }

    void setPaused(boolean paused) {
        this.paused = paused;
        dispatchSoon();
    }

    private void dispatchSoon() {
        if (!dispatching && !paused && readyWeight() > 0) {
            dispatching = true;
            scheduler.after(freeAtNanos[freestCore()] - scheduler.nowNanos(), dispatch);
        }
    }

    private void dispatch() {
        if (!paused) {
            chargedNanos = 0;
            charge(machine.costs.handOver());
            run(draw());
            retryMonitors();
            freeAtNanos[freestCore()] = scheduler.nowNanos() + chargedNanos;
            machine.countWork(chargedNanos);
        }
        dispatching = false;
        dispatchSoon();
    }

    private void run(Strand strand) {
        strand.resume.run();
        if (VirtualThreads.awaitsMonitor(strand.thread)) {
            blocked.add(strand);
        }
    }

    /** The JDK tells of a free monitor from another thread, at a moment that no seed decides. So this asks instead. */
    private void retryMonitors() {
        for (int left = blocked.size(); left > 0; left--) {
            Strand strand = blocked.removeFirst();
            VirtualThreads.unblock(strand.thread);
            run(strand);
        }
        // A real thread may hold a monitor too, such as that of the test's output, and no dispatch follows when it lets
        // go.
        if (!blocked.isEmpty()) {
            scheduler.whenIdle(retry);
        }
    }

    private Strand draw() {
        int lot = scheduler.random().nextInt(readyWeight());
        for (int urgency = 0; ; urgency++) {
            ArrayDeque<Strand> queue = ready.get(urgency);
            lot -= queue.size() * WEIGHTS[urgency];
            if (lot < 0) {
                return scheduler.random().nextInt(8) == 0 ? queue.removeLast() : queue.removeFirst();
            }
        }
    }

    private int readyWeight() {
        int weight = 0;
        for (int urgency = 0; urgency < WEIGHTS.length; urgency++) {
            weight += ready.get(urgency).size() * WEIGHTS[urgency];
        }
        return weight;
    }

    private int freestCore() {
        int freest = 0;
        for (int core = 1; core < freeAtNanos.length; core++) {
            freest = freeAtNanos[core] < freeAtNanos[freest] ? core : freest;
        }
        return freest;
    }
}
