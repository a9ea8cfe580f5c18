package hushcount.env;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** The real machine. */
final class SystemEnvironment implements Environment {
    /** Apart, so that a program that sets no alarm has no thread for them. */
    private static final class Timer {
        static final ScheduledThreadPoolExecutor THREAD =
                new ScheduledThreadPoolExecutor(1, Urgency.RELEASE.daemons("alarms"));

        static {
            THREAD.setRemoveOnCancelPolicy(true);
            // The thread is woken only for a task that comes before all others. This one keeps it asleep through the
            // time-outs that are set and cancelled for every message.
            var unused = THREAD.scheduleWithFixedDelay(() -> {}, 0, 1, TimeUnit.SECONDS);
        }
    }

    /** Asked once, like the heap's limit, since the answer takes reading a container's files. */
    private static final class Machine {
        static final long MEMORY_BYTES =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long currentTimeMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public ThreadFactory threads(String name, Urgency urgency) {
        return urgency.daemons(name);
    }

    @Override
    public void spawn(Runnable task) {
        LightThreads.start(task);
    }

    @Override
    public Alarm schedule(Duration delay, Runnable task) {
        Future<?> scheduled = Timer.THREAD.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    @Override
    public void parkNanos(long nanos) {
        LockSupport.parkNanos(nanos);
    }

    @Override
    public RandomGenerator random() {
        return ThreadLocalRandom.current();
    }

    @Override
    public SecureRandom secureRandom() {
        return new SecureRandom();
    }

    @Override
    public int processors() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public long maxHeapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public long memoryBytes() {
        return Long.getLong(MEMORY_PROPERTY, Machine.MEMORY_BYTES);
    }

    @Override
    public long residentBytes() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith("RssAnon:"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public long ownBusyNanos() {
        return BusyClock.OF_PROCESS.nanos();
    }

    @Override
    public long machineBusyNanos() {
        return BusyClock.OF_MACHINE.nanos();
    }

    /** A collection shrinks only a heap that is over 70% free. That suits the routine ones, after which the heap grows again. */
    @Override
    public synchronized void collectGarbage() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        VMOption leastFree = jvm.getVMOption("MinHeapFreeRatio");
        VMOption mostFree = jvm.getVMOption("MaxHeapFreeRatio");
        jvm.setVMOption(leastFree.getName(), "0");
        jvm.setVMOption(mostFree.getName(), "10");
        System.gc();
        jvm.setVMOption(mostFree.getName(), mostFree.getValue());
        jvm.setVMOption(leastFree.getName(), leastFree.getValue());
    }
}
