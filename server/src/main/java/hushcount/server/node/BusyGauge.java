package hushcount.server.node;

import hushcount.env.Clock;
import hushcount.server.admin.NodeReport.Load;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How busy the machine has lately been, so that the controller can give it the work that it manages. */
final class BusyGauge {
    private static final int STEPS = 6;
    private static final Duration STEP = Load.SPAN.dividedBy(STEPS);

    private record Sample(long atNanos, long busyNanos, Map<Integer, Long> judgedEvents) {
        Load since(Sample first) {
            Map<Integer, Long> judged = new TreeMap<>(judgedEvents);
            judged.replaceAll((shard, events) -> events - first.judgedEvents.getOrDefault(shard, 0L));
            judged.values().removeIf(events -> events <= 0);
            return new Load(
                    Math.clamp(100 * (busyNanos - first.busyNanos) / (atNanos - first.atNanos), 0, 100), judged);
        }
    }

    private final Clock clock;
    private final LongSupplier busyNanos;
    private final Supplier<Map<Integer, Long>> judgedEvents;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private boolean hasWaited;
    private volatile @Nullable Load load;

    /** Both suppliers give running totals. */
    BusyGauge(Clock clock, LongSupplier busyNanos, Supplier<Map<Integer, Long>> judgedEvents) {
        this.clock = clock;
        this.busyNanos = busyNanos;
        this.judgedEvents = judgedEvents;
    }

    /** Null until it has been measured. */
    @Nullable
    Load load() {
        return load;
    }

    /** For one thread. Returns the time until the next call. */
    Duration sample() {
        // How busy a start is says nothing of the machine.
        if (!hasWaited) {
            hasWaited = true;
            return Load.SPAN;
        }
        samples.add(new Sample(clock.nanoTime(), busyNanos.getAsLong(), judgedEvents.get()));
        if (samples.size() > STEPS) {
            load = samples.getLast().since(samples.removeFirst());
        }
        return STEP;
    }
}
