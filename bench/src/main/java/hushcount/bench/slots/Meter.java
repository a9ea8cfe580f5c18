package hushcount.bench.slots;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Adds up the CPU time that this thread spends on one kind of work. */
final class Meter {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    long nanos;
    long longestNanos;

    private long began;

    void start() {
        began = THREADS.getCurrentThreadCpuTime();
    }

    void stop() {
        long took = THREADS.getCurrentThreadCpuTime() - began;
        nanos += took;
        longestNanos = Math.max(longestNanos, took);
    }
}
