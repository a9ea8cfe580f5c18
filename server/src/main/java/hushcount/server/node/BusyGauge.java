package hushcount.server.node;

import java.util.function.LongSupplier;
import hushcount.env.Clock;
import hushcount.server.admin.NodeReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** How busy the machine has lately been, so that the controller can give it the work that it manages. */
final class BusyGauge {
    private static final int STEPS = 6;
    private static final Duration STEP = NodeReport.Machine.BUSY_SPAN.dividedBy(STEPS);

    private record Sample(long atNanos, long busyNanos) {}

    private final Clock clock;
    private final LongSupplier busyNanos;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private boolean hasWaited;
    private volatile @Nullable Integer percent;

    BusyGauge(Clock clock, LongSupplier busyNanos) {
        this.clock = clock;
        this.busyNanos = busyNanos;
    }

    /** Null until it has been measured. */
    @Nullable
    Integer percent() {
        return percent;
    }

    /** For one thread. Returns the time until the next call. */
    Duration sample() {
        // How busy a start is says nothing of the machine.
        if (!hasWaited) {
            hasWaited = true;
            return NodeReport.Machine.BUSY_SPAN;
        }
        Sample last = new Sample(clock.nanoTime(), busyNanos.getAsLong());
        samples.add(last);
        if (samples.size() > STEPS) {
            Sample first = samples.remove();
            percent = Math.clamp(100 * (last.busyNanos - first.busyNanos) / (last.atNanos - first.atNanos), 0, 100);
        }
        return STEP;
    }
}
