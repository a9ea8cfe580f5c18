package hushcount.env;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** See {@link Environment#machineBusyNanos}. Java knows of quotas, but leaves out the time that a virtual machine's host takes. Thread-safe. */
final class BusyClock {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private static final Path STATISTICS = Path.of("/proc/stat");

    static final BusyClock OF_MACHINE =
            new BusyClock(Environment.SYSTEM, SYSTEM::getCpuLoad, BusyClock::processNanos, STATISTICS);
    static final BusyClock OF_PROCESS =
            new BusyClock(Environment.SYSTEM, SYSTEM::getProcessCpuLoad, BusyClock::processNanos, STATISTICS);

    /** The kinds of time in that file that add up to all of it. The last is what the host took. */
    private static final int KINDS = 8;

    private record Ticks(long all, long stolen) {}

    private final Clock clock;
    private final DoubleSupplier usedShare;
    private final LongSupplier processNanos;
    private final Path statistics;
    private Ticks ticks;
    private long askedNanos;
    private long usedNanos;
    private long busyNanos;

    /**
     * @param usedShare of the time that the host has left the processors since it was last asked; negative if that is unknown
     * @param processNanos what the process has used of each of its processors. That says more if it is pinned to a few.
     */
    BusyClock(Clock clock, DoubleSupplier usedShare, LongSupplier processNanos, Path statistics) {
        this.clock = clock;
        this.usedShare = usedShare;
        this.processNanos = processNanos;
        this.statistics = statistics;
        ticks = readTicks();
        askedNanos = clock.nanoTime();
        usedNanos = processNanos.getAsLong();
    }

    synchronized long nanos() {
        Ticks before = ticks;
        ticks = readTicks();
        double stolenShare = (double) (ticks.stolen - before.stolen) / Math.max(1, ticks.all - before.all);
        long passedNanos = clock.nanoTime() - askedNanos;
        askedNanos += passedNanos;
        double stolenNanos = passedNanos * stolenShare;
        long newlyUsedNanos = processNanos.getAsLong() - usedNanos;
        usedNanos += newlyUsedNanos;
        double takenNanos =
                Math.max((double) newlyUsedNanos, (passedNanos - stolenNanos) * usedShare.getAsDouble()) + stolenNanos;
        busyNanos += Math.min(passedNanos, Math.max(0, Math.round(takenNanos)));
        return busyNanos;
    }

    private static long processNanos() {
        return SYSTEM.getProcessCpuTime() / Environment.SYSTEM.processors();
    }

    private Ticks readTicks() {
        try (BufferedReader lines = Files.newBufferedReader(statistics)) {
            long[] kinds = Arrays.stream(lines.readLine().split(" +", -1), 1, 1 + KINDS)
                    .mapToLong(Long::parseLong)
                    .toArray();
            return new Ticks(Arrays.stream(kinds).sum(), kinds[KINDS - 1]);
        } catch (IOException | RuntimeException notLinux) {
            return new Ticks(0, 0);
        }
    }
}
