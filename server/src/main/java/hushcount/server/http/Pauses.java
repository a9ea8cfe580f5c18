package hushcount.server.http;

import hushcount.server.view.View;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Notices that this process stood still. Its system went on taking requests, so those that it reads next may be of any age. */
final class Pauses {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);
    private static final Duration SHORTEST = Duration.ofSeconds(3);

    /** For reading what has piled up. */
    private static final Duration AFTERMATH = Duration.ofSeconds(5);

    private final LongSupplier nanoTime;
    private final Supplier<@Nullable View> views;
    private long lookedAtNanos;
    private long wokeAtNanos;
    private @Nullable View lastSeen;
    private @Nullable View beforePause;

    Pauses(LongSupplier nanoTime, Supplier<@Nullable View> views) {
        this.nanoTime = nanoTime;
        this.views = views;
        lookedAtNanos = nanoTime.getAsLong();
    }

    /** Returns when to look again. */
    synchronized Duration look() {
        long now = nanoTime.getAsLong();
        if (now - lookedAtNanos > SHORTEST.toNanos()) {
            beforePause = beforePause == null ? lastSeen : beforePause;
            wokeAtNanos = now;
        } else if (now - wokeAtNanos > AFTERMATH.toNanos()) {
            beforePause = null;
        }
        lookedAtNanos = now;
        lastSeen = views.get();
        return BETWEEN_LOOKS;
    }

    /** Empty unless a pause has just ended. */
    synchronized Optional<View> viewBeforePause() {
        look();
        return Optional.ofNullable(beforePause);
    }
}
