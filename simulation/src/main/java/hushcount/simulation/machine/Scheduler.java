package hushcount.simulation.machine;

import hushcount.env.Environment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Simulated time. It runs tasks in the order of their times, and all chance comes from its seed. */
public final class Scheduler {
    private static final int SLOT_SHIFT = 20;
    private static final int SLOTS = 1 << 14;

    private final SplittableRandom random;
    private long startMillis;
    private final Thread carrier = Thread.currentThread();

    /** Most alarms are time-outs that get cancelled. They wait here, in slots of a millisecond, and never get sorted. */
    private final List<List<Task>> wheel =
            Stream.<List<Task>>generate(ArrayList::new).limit(SLOTS).toList();

    private final PriorityQueue<Task> due = new PriorityQueue<>();
    private final Set<Runnable> whenIdle = new LinkedHashSet<>();
    private long openSlot;
    private long nowNanos;
    private long made;
    private long steps;
    private long trace;
    private @Nullable Throwable failure;

    private static final class Task implements Environment.Alarm, Comparable<Task> {
        final long atNanos;
        final long order;

        @Nullable
        Runnable action;

        Task(long atNanos, long order, Runnable action) {
            this.atNanos = atNanos;
            this.order = order;
            this.action = action;
        }

        @Override
        public void cancel() {
            action = null;
        }

        @Override
        public int compareTo(Task other) {
            return atNanos != other.atNanos ? Long.compare(atNanos, other.atNanos) : Long.compare(order, other.order);
        }
    }

    public Scheduler(long seed, Instant start) {
        random = new SplittableRandom(seed);
        startMillis = start.toEpochMilli();
    }

    public SplittableRandom random() {
        return random;
    }

    /** Since the start. */
    public long nowNanos() {
        return nowNanos;
    }

    /** The true time, which a machine's clock may miss. */
    public long nowMillis() {
        return startMillis + nowNanos / 1_000_000;
    }

    /** Moves the true time on, but no monotonic clock and no alarm. So it stands for an outage only while every node is down. */
    public void skipTo(long millis) {
        startMillis += millis - nowMillis();
    }

    /** The action runs outside any simulated thread, so it must not call the product. */
    public Environment.Alarm after(long delayNanos, Runnable action) {
        Task task = new Task(nowNanos + Math.max(0, delayNanos), made++, action);
        long slot = task.atNanos >> SLOT_SHIFT;
        (slot <= openSlot ? due : wheel.get((int) (slot % SLOTS))).add(task);
        return task;
    }

    /** A hash of every step's time and of all that was {@linkplain #record recorded}. */
    public long trace() {
        return trace;
    }

    public void record(long value) {
        trace = Long.rotateLeft((trace ^ value) * 0x9E3779B97F4A7C15L, 29);
    }

    public long steps() {
        return steps;
    }

    /** Ends {@link #run} with a {@link CompletionException}. */
    public void fail(Throwable cause) {
        failure = failure == null ? cause : failure;
    }

    /** Runs a script on a thread of the process, and everything else with it, until the script ends. */
    public <T> T run(SimulatedProcess process, Callable<T> script) {
        CompletableFuture<T> result = new CompletableFuture<>();
        process.spawn(() -> {
            try {
                result.complete(script.call());
            } catch (Exception e) {
                fail(e);
            }
        });
        while (!result.isDone() && failure == null) {
            step();
        }
        Throwable cause = failure;
        failure = null;
        if (cause != null) {
            throw new CompletionException(cause);
        }
        return result.join();
    }

    /** The action runs once nothing at all is scheduled, so it changes no run that would end without it. */
    void whenIdle(Runnable action) {
        whenIdle.add(action);
    }

    boolean isRunBy(Thread thread) {
        return carrier.equals(thread);
    }

    private void step() {
        while (due.isEmpty()) {
            openNextSlot();
            if (due.isEmpty() && openSlot % SLOTS == 0 && wheel.stream().allMatch(List::isEmpty)) {
                whenIdle.forEach(action -> after(0, action));
                whenIdle.clear();
            }
        }
        Task task = due.remove();
        Runnable action = task.action;
        if (action != null) {
            nowNanos = task.atNanos;
            steps++;
            record(nowNanos);
            action.run();
        }
    }

    private void openNextSlot() {
        List<Task> slot = wheel.get((int) (++openSlot % SLOTS));
        int kept = 0;
        for (Task task : slot) {
            if (task.action != null && task.atNanos >> SLOT_SHIFT <= openSlot) {
                due.add(task);
            } else if (task.action != null) {
                slot.set(kept++, task);
            }
        }
        while (slot.size() > kept) {
            slot.removeLast();
        }
    }
}
