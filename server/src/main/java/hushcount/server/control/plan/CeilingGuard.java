package hushcount.server.control.plan;

import hushcount.formats.Minutes;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.Allowance;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.Ceiling;
import hushcount.server.view.SpentBudget;
import hushcount.server.view.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a day from getting a plan that would pass the ceiling over several days. Settings are accepted only if every day can have
 * them, so this acts only where the account has more than that: when a restore shows that two clusters have published one day.
 */
public final class CeilingGuard {
    /** All that a refusal depends on. */
    private record Question(int day, long scheduleVersion, Parameters settings) {
        static Question of(ControllerState state) {
            return new Question(
                    Calendar.firstUnfrozenDay(state),
                    state.schedule().version(),
                    state.policy().settings().privacy());
        }
    }

    private final Ceiling.@Nullable Window window;
    private final Optional<Allowance> allowance;
    private @Nullable Question refused;

    public CeilingGuard(@Nullable Ceiling ceiling) {
        window = ceiling == null ? null : ceiling.window();
        allowance = Optional.ofNullable(ceiling).flatMap(Ceiling::allowance);
    }

    /** The planner's plan, if it fits. Making one may write files, so after a refusal it is asked only once something has changed. */
    public Optional<DayPlan> admit(ControllerState state, Supplier<Optional<DayPlan>> planner) {
        if (withholds(state)) {
            return Optional.empty();
        }
        Optional<DayPlan> plan = planner.get();
        if (plan.isPresent() && !fits(state.view(), plan.get())) {
            refused = Question.of(state);
            return Optional.empty();
        }
        return plan;
    }

    public boolean withholds(ControllerState state) {
        return refused != null && refused.equals(Question.of(state));
    }

    /** For the operator. */
    public Optional<String> problem(ControllerState state) {
        return withholds(state)
                ? Optional.of(Minutes.formatDay(Calendar.firstUnfrozenDay(state))
                        + " gets no plan, and so no events or releases, since it would pass the ceiling of " + window
                        + "; lower privacy.epsilon, or abandon that day once it has begun")
                : Optional.empty();
    }

    /** Days are planned in order, so checking the window that ends with each one checks them all. */
    private boolean fits(View view, DayPlan plan) {
        if (window == null) {
            return true;
        }
        SpentBudget spent = view.schedule().spent();
        Set<Integer> unrecorded =
                view.unrecordedDaysThrough(plan.day() - 1).boxed().collect(Collectors.toSet());
        Map<Parameters, Double> shares = new HashMap<>();
        double taken = allowance.orElseThrow().shareOf(plan.calibration().parameters());
        for (int day = plan.day() - window.days() + 1; day < plan.day(); day++) {
            double recorded = spent.byDay().getOrDefault(day, List.of()).stream()
                    .mapToDouble(charge -> shares.computeIfAbsent(charge, allowance.orElseThrow()::shareOf))
                    .sum();
            // A lost history had the same ceiling, so its settings took at most an even share.
            taken += unrecorded.contains(day) ? Math.max(1, recorded) : recorded;
        }
        return taken <= window.days();
    }
}
