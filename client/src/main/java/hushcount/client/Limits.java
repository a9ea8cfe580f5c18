package hushcount.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How much an {@link IngestEngine} holds, and for how long.
 *
 * @param memoryBytes for events without a verdict, at about 60 bytes each; sending waits while it is full
 * @param deadline after which events without a verdict get {@code retry}; null to keep trying
 * @param stuckAfter how long a shard may give no verdict before its events get {@code retry} within moments; null for ever
 */
public record Limits(
        int memoryBytes,
        @Nullable Duration deadline,
        @Nullable Duration stuckAfter) {
    public static final int DEFAULT_MEMORY_BYTES = 64 << 20;

    public Limits {
        if (memoryBytes <= 0) {
            throw new IllegalArgumentException("memoryBytes must be positive");
        }
        requirePositive(deadline, "deadline");
        requirePositive(stuckAfter, "stuckAfter");
    }

    public Limits(int memoryBytes, @Nullable Duration deadline) {
        this(memoryBytes, deadline, null);
    }

    private static void requirePositive(@Nullable Duration time, String name) {
        if (time != null && time.compareTo(Duration.ZERO) <= 0) {
            throw new IllegalArgumentException(name + " must be positive");
        }
    }
}
