package hushcount.server.identity;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.privacy.KeptShare;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.Allowance;
import hushcount.privacy.adaptive.PossiblePlans;
import hushcount.server.settings.Settings;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The largest budget that a cluster's settings may ever have. It is in every node's own configuration, which no request
 * changes, so it binds operators' tokens too.
 *
 * @param epsilon of a day; null if it has no ceiling, and so for delta
 * @param window null if there is none, as in every cluster from before 6.0.0
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Ceiling(
        @Nullable Double epsilon,
        @Nullable Double delta,
        @Nullable Window window) {
    /** The most that any so many days in a row may add up to. */
    public record Window(double epsilon, int days) {
        public static final int MOST_DAYS = 366;

        public Window {
            if (!(epsilon > 0 && Double.isFinite(epsilon)) || days < 2 || days > MOST_DAYS) {
                throw new IllegalArgumentException(
                        "a ceiling over several days needs an epsilon above 0, and 2 to " + MOST_DAYS + " days");
            }
        }

        public Allowance allowanceAt(double dailyDelta) {
            return new Allowance(epsilon, days, dailyDelta);
        }

        @Override
        public String toString() {
            return "epsilon " + epsilon + " in any " + days + " days";
        }
    }

    public Ceiling {
        if ((epsilon != null && !(epsilon > 0 && Double.isFinite(epsilon)))
                || (delta != null && !(delta > 0 && delta < 1))) {
            throw new IllegalArgumentException(
                    "a ceiling on epsilon must be above 0, and one on delta between 0 and 1");
        }
        if (window != null && delta == null) {
            throw new IllegalArgumentException("a ceiling over several days needs one on delta");
        }
    }

    public Ceiling(@Nullable Double epsilon, @Nullable Double delta) {
        this(epsilon, delta, null);
    }

    /** Empty if there is no window. */
    public Optional<Allowance> allowance() {
        return window == null || delta == null ? Optional.empty() : Optional.of(window.allowanceAt(delta));
    }

    /** Whether one day may have that budget. Every release has checked this much, so stored settings can be held to it. */
    public boolean allowsDay(Parameters day) {
        return (epsilon == null || day.epsilon() <= epsilon) && (delta == null || day.delta() <= delta);
    }

    /** Throws {@link IllegalArgumentException} for settings above it. */
    public void check(Settings settings) {
        check(settings, List.of());
    }

    /** The same for a cluster with days of these plans. A {@code kept} table that one of them has, as 6.0.0 allowed, spends nothing more. */
    public void check(Settings settings, List<Parameters> planned) {
        check("epsilon", settings.privacy().epsilon(), epsilon);
        check("delta", settings.privacy().delta(), delta);
        if (!keptTablesOf(planned).containsAll(keptTablesOf(List.of(settings.privacy())))) {
            throw new IllegalArgumentException(
                    "rollups.kept cannot be used under a ceiling, since measuring a table spends a budget that the cluster cannot count");
        }
        if (window != null) {
            check(settings.possiblePlans(), window);
        }
    }

    private static Set<KeptShare.Table> keptTablesOf(List<Parameters> days) {
        return days.stream()
                .flatMap(day -> day.keys().stream())
                .map(key -> key.rule().kept())
                .filter(table -> !table.rows().isEmpty())
                .collect(Collectors.toSet());
    }

    /**
     * Settings stay until they are changed, so they must fit on every day of a window. A total is stated at its days' own delta, where a
     * smaller one gives a larger epsilon, so they must fit at that.
     */
    private static void check(PossiblePlans plans, Window window) {
        Parameters privacy = plans.settings();
        Allowance allowance = window.allowanceAt(privacy.delta());
        if (!allowance.sustains(plans)) {
            OptionalDouble largest = allowance.largestEpsilonFor(plans);
            throw new IllegalArgumentException(
                    "privacy.epsilon = %s a day is above the ceiling of %s, which is fixed when a cluster is created. %s"
                            .formatted(
                                    privacy.epsilon(),
                                    window,
                                    largest.isPresent()
                                            ? "The most that fits is " + largest.getAsDouble()
                                            : "No epsilon fits it with these caps"));
        }
    }

    private static void check(String name, double value, @Nullable Double most) {
        if (most != null && value > most) {
            throw new IllegalArgumentException(
                    "privacy.%s = %s is above the ceiling of %s, which is fixed when a cluster is created"
                            .formatted(name, value, most));
        }
    }
}
