package hushcount.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How much an {@link IngestEngine} holds, and for how long.
 *
 * @param memoryBytes for events without a verdict, at about 130 bytes each; sending waits while it is full
 * @param deadline after which events without a verdict get {@code retry}; null to keep trying
 */
public record Limits(int memoryBytes, @Nullable Duration deadline) {
    public static final int DEFAULT_MEMORY_BYTES = 64 << 20;

    public Limits {
        if (memoryBytes <= 0) {
            throw new IllegalArgumentException("memoryBytes must be positive");
        }
        if (deadline != null && deadline.compareTo(Duration.ZERO) <= 0) {
            throw new IllegalArgumentException("deadline must be positive");
        }
    }
}
