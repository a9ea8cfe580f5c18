package hushcount.server.control.plan;

import hushcount.formats.Minutes;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.Allowance;
import hushcount.server.admin.Refusal;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Policy;
import hushcount.server.identity.Ceiling;
import hushcount.server.settings.Settings;
import hushcount.server.view.SpentBudget;
import hushcount.server.view.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a day, live or imported, from getting a plan that would pass the ceiling. Settings are accepted only if every
 * day can have them, so this acts only where the account has more than that: when a restore shows that two clusters have published one
 * day, and under some settings that 6.0.0 accepted.
 */
public final class CeilingGuard {
    private static final Logger LOG = LoggerFactory.getLogger(CeilingGuard.class);

    /** All that a refusal depends on. */
    private record Question(int day, long scheduleVersion, Settings settings) {
        static Question of(ControllerState state) {
            return new Question(
                    Calendar.firstUnfrozenDay(state),
                    state.schedule().version(),
                    state.policy().settings());
        }
    }

    private final @Nullable Ceiling ceiling;
    private final Ceiling.@Nullable Window window;
    private final Optional<Allowance> allowance;
    /** Working one out calibrates a whole day. It gains at most one entry a day. */
    private final Map<Parameters, Double> shares = new ConcurrentHashMap<>();

    private final Map<Settings, Settings> lowered = new HashMap<>();

    private @Nullable Question refused;

    public CeilingGuard(@Nullable Ceiling ceiling) {
        this.ceiling = ceiling;
        window = ceiling == null ? null : ceiling.window();
        allowance = Optional.ofNullable(ceiling).flatMap(Ceiling::allowance);
    }

    /** The planner's plan, if it fits. Making one may write files, so after a refusal it is asked only once something has changed. */
    public Optional<DayPlan> admit(ControllerState state, Function<ControllerState, Optional<DayPlan>> planner) {
        if (withholds(state)) {
            return Optional.empty();
        }
        Question question = Question.of(state);
        Optional<DayPlan> plan = planner.apply(withinWindow(state));
        if (plan.isEmpty()) {
            return plan;
        }
        if (!fitsDay(plan.get()) || !fitsWindowEndingOn(question.day(), state.view(), plan.get())) {
            refused = question;
            return Optional.empty();
        }
        return plan;
    }

    /** 6.0.0 accepted settings without counting the watch list, and at the ceiling's delta. They get the largest epsilon that fits. */
    private ControllerState withinWindow(ControllerState state) {
        Policy policy = state.policy();
        return window == null
                ? state
                : state.with(
                        policy.with(lowered.computeIfAbsent(policy.settings(), this::lower), policy.settingsChanged()));
    }

    private Settings lower(Settings settings) {
        Allowance own =
                Objects.requireNonNull(window).allowanceAt(settings.privacy().delta());
        OptionalDouble most = own.sustains(settings.possiblePlans())
                ? OptionalDouble.empty()
                : own.largestEpsilonFor(settings.possiblePlans());
        most.ifPresent(
                epsilon -> LOG.warn("Days get epsilon {}, since privacy.epsilon would pass {}", epsilon, name()));
        return settings.withEpsilonOfAtMost(most.orElse(Double.POSITIVE_INFINITY));
    }

    private String name() {
        return window == null ? "the daily ceiling" : "the ceiling of " + window;
    }

    private boolean fitsDay(DayPlan plan) {
        return ceiling == null || ceiling.allowsDay(plan.calibration().parameters());
    }

    private boolean takesOverItsShare(DayPlan plan) {
        return window != null && shareOf(plan.calibration().parameters()) > 1;
    }

    /** A past day lies in windows that later days have filled already, or that still need their shares. For any thread. */
    public void requireRoomForImport(View view, DayPlan plan) {
        if (!fitsDay(plan)
                || takesOverItsShare(plan)
                || !IntStream.range(plan.day(), plan.day() + (window == null ? 0 : window.days()))
                        .allMatch(last -> fitsWindowEndingOn(last, view, plan))) {
            throw new Refusal(
                    409,
                    "%s cannot be imported, since it would pass %s. Lower privacy.epsilon."
                            .formatted(Minutes.formatDay(plan.day()), name()));
        }
    }

    public boolean withholds(ControllerState state) {
        return refused != null && refused.equals(Question.of(state));
    }

    /** For the operator. */
    public Optional<String> problem(ControllerState state) {
        return withholds(state)
                ? Optional.of(Minutes.formatDay(Calendar.firstUnfrozenDay(state))
                        + " gets no plan, and so no events or releases, since it would pass " + name()
                        + "; lower privacy.epsilon, or abandon that day once it has begun")
                : Optional.empty();
    }

    /** The plan's day lies in that window, and has no charge yet. */
    private boolean fitsWindowEndingOn(int lastDay, View view, DayPlan plan) {
        if (window == null) {
            return true;
        }
        SpentBudget spent = view.schedule().spent();
        Set<Integer> unrecorded =
                view.unrecordedDaysThrough(lastDay - 1).boxed().collect(Collectors.toSet());
        double taken = shareOf(plan.calibration().parameters());
        for (int day = lastDay - window.days() + 1; day <= lastDay; day++) {
            if (day == plan.day()) {
                continue;
            }
            double recorded = spent.byDay().getOrDefault(day, List.of()).stream()
                    .mapToDouble(this::shareOf)
                    .sum();
            // A lost history had the same ceiling, so its settings took at most an even share.
            taken += unrecorded.contains(day) ? Math.max(1, recorded) : recorded;
        }
        return taken <= window.days();
    }

    private double shareOf(Parameters day) {
        return shares.computeIfAbsent(day, allowance.orElseThrow()::shareOf);
    }
}
