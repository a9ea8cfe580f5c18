package hushcount.server.identity;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.server.settings.Settings;
import org.jspecify.annotations.Nullable;

/**
 * The largest daily budget that a cluster's settings may ever have. It is in every node's own configuration, which no request
 * changes, so it binds operators' tokens too.
 *
 * @param epsilon null if it has no ceiling, and so for delta
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Ceiling(@Nullable Double epsilon, @Nullable Double delta) {
    public Ceiling {
        if ((epsilon != null && !(epsilon > 0 && Double.isFinite(epsilon)))
                || (delta != null && !(delta > 0 && delta < 1))) {
            throw new IllegalArgumentException(
                    "a ceiling on epsilon must be above 0, and one on delta between 0 and 1");
        }
    }

    /** Throws {@link IllegalArgumentException} for settings above it. */
    public void check(Settings settings) {
        check("epsilon", settings.privacy().epsilon(), epsilon);
        check("delta", settings.privacy().delta(), delta);
    }

    private static void check(String name, double value, @Nullable Double most) {
        if (most != null && value > most) {
            throw new IllegalArgumentException(
                    "privacy.%s = %s is above the ceiling of %s, which is fixed when a cluster is created"
                            .formatted(name, value, most));
        }
    }
}
