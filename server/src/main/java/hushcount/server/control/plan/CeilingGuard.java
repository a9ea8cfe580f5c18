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
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import hushcount.privacy.WatchList;
import hushcount.server.admin.Refusal;
import hushcount.server.settings.Settings;
import hushcount.server.control.state.Policy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a day, live or imported, from getting a plan that would pass the ceiling. Settings are accepted only if every
 * day can have them, so this acts only where the account has more than that: when a restore shows that two clusters have published one
 * day, and under settings that 6.0.0 accepted without counting the watch list.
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

    private @Nullable Question tooCostlyToWatch;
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
        boolean mayWatch = !question.equals(tooCostlyToWatch);
        Optional<DayPlan> plan = planner.apply(mayWatch ? state : withoutWatchList(state));
        if (plan.isEmpty()) {
            return plan;
        }
        if (mayWatch && watches(plan.get()) && takesOverItsShare(plan.get())) {
            LOG.warn(
                    "The releases of {} are not watched, since that would pass the ceiling of {}; lower privacy.epsilon",
                    Minutes.formatDay(question.day()),
                    window);
            tooCostlyToWatch = question;
            return admit(state, planner);
        }
        if (!fitsDay(plan.get()) || !fitsWindowEndingOn(question.day(), state.view(), plan.get())) {
            refused = question;
            return Optional.empty();
        }
        return plan;
    }

    private static ControllerState withoutWatchList(ControllerState state) {
        Policy policy = state.policy();
        return state.with(policy.with(policy.settings().withoutWatchList(), policy.settingsChanged()));
    }

    private static boolean watches(DayPlan plan) {
        return plan.calibration().parameters().keys().getLast().fields().contains(WatchList.FIELD);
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
