package hushcount.server.ledger;

import hushcount.env.Clock;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a shard's nodes can take more events. Finding out costs as much as judging dozens of them, and hundreds of small
 * batches come within moments of a beat. So those that join an entry share one look. Thread-safe.
 */
final class Admission {
    static final Duration LONGEST_SHARED = Duration.ofMillis(25);

    private record Look(OptionalDouble pressure, long atNanos) {}

    private final Clock clock;
    private final Throttle throttle;
    private volatile @Nullable Look last;

    Admission(Clock clock) {
        this.clock = clock;
        throttle = new Throttle(clock);
    }

    /**
     * Charges for the batch if it may be taken.
     *
     * @param joinsOthers whether other batches are waiting for the next entry
     * @param pressure on the shard's {@link Throttle}; empty if its nodes lack the memory or the disk for any batch
     */
    boolean admits(int batchBytes, boolean joinsOthers, Supplier<OptionalDouble> pressure) {
        long now = clock.nanoTime();
        Look look = last;
        if (look == null || !joinsOthers || now - look.atNanos > LONGEST_SHARED.toNanos()) {
            look = new Look(pressure.get(), now);
            last = look;
        }
        return look.pressure.isPresent() && throttle.admits(batchBytes, look.pressure.getAsDouble());
    }
}
