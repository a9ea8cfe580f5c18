package hushcount.privacy;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whether rows get an {@code estimate} of the raw count, and what is spent on it.
 *
 * @param share the share of the budget that measures how many events the caps refuse, or 0 for no estimates
 * @param by fields of the main key; each combination of their values gets a measurement of its own
 */
public record Estimation(double share, List<String> by) {
    public static final Estimation NONE = new Estimation(0, List.of());

    private static final double DEFAULT_SHARE = 0.01;
    private static final String DEFAULT_FIELD = "region";

    public Estimation {
        Require.that(share == 0 || (share >= 0.001 && share <= 0.5), "estimate.share must be 0, or from 0.001 to 0.5");
        by = share == 0 ? List.of() : List.copyOf(by);
    }

    /** The estimation of a configuration file, with null for what it leaves out. */
    public static Estimation withDefaults(@Nullable Double share, @Nullable List<String> by, List<String> key) {
        return new Estimation(
                Objects.requireNonNullElse(share, DEFAULT_SHARE),
                Objects.requireNonNullElse(
                        by, key.size() > 1 && key.contains(DEFAULT_FIELD) ? List.of(DEFAULT_FIELD) : List.of()));
    }

    /** Whether the main key or a rollup has tallies by group, for which it needs all of their fields. */
    public boolean groups(KeySpec key) {
        return !by.isEmpty() && key.fields().containsAll(by);
    }

    public boolean enabled() {
        return share > 0;
    }
}
