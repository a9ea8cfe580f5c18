package hushcount.server.control;

import hushcount.env.Clock;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The time on which this node's peers last agreed, carried on by its steady clock. Its own, until they have. */
final class AgreedTime {
    private record Reading(long millis, long atNanos) {}

    private volatile @Nullable Reading last;

    void note(OptionalLong agreedMillis, Clock machine) {
        agreedMillis.ifPresent(millis -> last = new Reading(millis, machine.nanoTime()));
    }

    long millis(Clock machine) {
        Reading reading = last;
        return reading == null
                ? machine.currentTimeMillis()
                : reading.millis() + (machine.nanoTime() - reading.atNanos()) / 1_000_000;
    }
}
