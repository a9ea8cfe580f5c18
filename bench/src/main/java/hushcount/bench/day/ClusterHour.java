package hushcount.bench.day;

import hushcount.bench.Gauges;
import java.time.Instant;
import java.util.stream.DoubleStream;
import org.HdrHistogram.Histogram;

/**
 * The cluster after an hour of the test clock.
 *
 * @param nodes those that answered, which the other figures cover
 * @param keyCopies the open day's keys, over all copies
 * @param listenerMb like {@code counterMb}, the sum over all nodes
 * @param leastSpareMb the memory that the fullest node has left
 * @param diskFreeMb the sum over all nodes, and {@code leastDiskFreeMb} that of the fullest
 */
record ClusterHour(
        Times times,
        int nodes,
        long keyCopies,
        long listenerMb,
        long counterMb,
        long leastSpareMb,
        long diskFreeMb,
        long leastDiskFreeMb) {
    /**
     * What the conductor timed in that hour.
     *
     * @param seconds of real time since the run began
     */
    record Times(Instant minute, long seconds, long lagP50Millis, long maxLagMillis, double lookUpP50Millis) {
        static Times of(Instant minute, long seconds, Histogram lagMillis, Histogram lookUpMicros) {
            return new Times(
                    minute,
                    seconds,
                    lagMillis.getValueAtPercentile(50),
                    lagMillis.getMaxValue(),
                    lookUpMicros.getValueAtPercentile(50) / 1e3);
        }
    }

    static ClusterHour of(Times times, Gauges gauges) {
        return new ClusterHour(
                times,
                gauges.pages().size(),
                (long) gauges.of("counter_keys").sum(),
                sumMb(gauges.of("ledger_listener_bytes")),
                sumMb(gauges.of("counter_off_heap_bytes")),
                leastMb(gauges.of("memory_spare_bytes")),
                sumMb(gauges.of("disk_free_bytes")),
                leastMb(gauges.of("disk_free_bytes")));
    }

    private static long sumMb(DoubleStream bytes) {
        return (long) bytes.sum() >> 20;
    }

    private static long leastMb(DoubleStream bytes) {
        return (long) bytes.min().orElse(0) >> 20;
    }
}
