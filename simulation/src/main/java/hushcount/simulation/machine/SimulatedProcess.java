package hushcount.simulation.machine;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** One life of a program on a machine. Its threads are virtual ones that only the {@link Scheduler} runs. */
public final class SimulatedProcess implements Environment {
    /** Longer work lets other threads run in between, as the system would. */
    private static final long SLICE_NANOS = 2_000_000;

    private final Scheduler scheduler;
    private final Machine machine;
    private final Processor processor;
    private final Executor alarms;

    /** Real steady clocks start anywhere, so code that compares two machines' must fail here too. */
    private final long originNanos;

    private boolean dead;

    public SimulatedProcess(Scheduler scheduler, Machine machine) {
        this.scheduler = scheduler;
        this.machine = machine;
        processor = new Processor(scheduler, machine);
        originNanos = scheduler.random().nextLong(1L << 50);
        alarms = serialExecutor("alarms", Urgency.RELEASE);
    }

    public Machine machine() {
        return machine;
    }

    public Executor serialExecutor(String name, Urgency urgency) {
        return new SerialExecutor(threads(name, urgency));
    }

    /** Adds to the work of the calling thread, and returns how long it has run by then. */
    public long charge(long nanos) {
        return processor.charge(nanos);
    }

    /** Keeps the calling thread busy. */
    @SuppressWarnings("ThreadPriorityCheck") // This scheduler honours a yield.
    public void work(long nanos) {
        for (long left = nanos; left > 0; left -= SLICE_NANOS) {
            if (charge(Math.min(left, SLICE_NANOS)) >= SLICE_NANOS) {
                Thread.yield();
            }
        }
    }

    /** Of its machine, since the run began. */
    public long busyNanos() {
        return machine.busyNanos;
    }

    public void setPaused(boolean paused) {
        processor.setPaused(paused);
    }

    /** Its threads run on, cut off from disk and network, so that they can free their memory. Their errors are moot. */
    public void markDead() {
        dead = true;
    }

    public boolean isDead() {
        return dead;
    }

    @Override
    public long nanoTime() {
        return originNanos + scheduler.nowNanos() + machine.jumpedNanos;
    }

    @Override
    public long currentTimeMillis() {
        return scheduler.nowMillis() + machine.clockErrorMillis;
    }

    @Override
    public ThreadFactory threads(String name, Urgency urgency) {
        return body -> processor.newThread(machine.name + " " + name, urgency, () -> {
            Log.PROCESS.set(this);
            try {
                body.run();
            } catch (RuntimeException | Error e) {
                if (!dead) {
                    scheduler.fail(e);
                }
            }
        });
    }

    @Override
    public void spawn(Runnable task) {
        threads("task", Urgency.VERDICT).newThread(task).start();
    }

    @Override
    public Alarm schedule(Duration delay, Runnable task) {
        return scheduler.after(delay.toNanos(), () -> alarms.execute(task));
    }

    @Override
    public void parkNanos(long nanos) {
        Thread thread = Thread.currentThread();
        Alarm alarm = scheduler.after(nanos, () -> LockSupport.unpark(thread));
        LockSupport.park();
        alarm.cancel();
    }

    @Override
    public RandomGenerator random() {
        return scheduler.random();
    }

    @Override
    public SecureRandom secureRandom() {
        try {
            // Seeded before its first use, this one takes nothing from the system.
            SecureRandom random = SecureRandom.getInstance("SHA1PRNG");
            random.setSeed(scheduler.random().nextLong() | 1);
            return random;
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public int processors() {
        return machine.cores;
    }

    @Override
    public long maxHeapBytes() {
        return machine.memoryBytes / 4;
    }

    @Override
    public long memoryBytes() {
        return machine.memoryBytes;
    }

    @Override
    public long ownBusyNanos() {
        return machineBusyNanos();
    }

    @Override
    public long machineBusyNanos() {
        return machine.busyNanos / processors();
    }

    @Override
    public long residentBytes() {
        return machine.residentBytes;
    }

    @Override
    public void collectGarbage() {
        charge(Duration.ofMillis(200).toNanos());
    }
}
