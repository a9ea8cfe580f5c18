package hushcount.server.control.plan;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.adaptive.CapChooser.Yesterday;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.ledger.ListenerSize;
import hushcount.server.store.MemoryShares;
import hushcount.server.view.Day;
import hushcount.server.view.Roster;
import hushcount.server.view.View;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the {@link CapChooser} what it needs for the next plan: the day before's published activity, read from the
 * counters as any count is, and the nodes' configured memory. One for each term, on its thread. It never blocks.
 */
public final class CapPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(CapPlanner.class);

    private final Environment env;
    private final CounterReader counters;
    private final NodeReports nodeReports;
    private final PlanPatience patience;
    private @Nullable CompletableFuture<MeasuredDay> asked;
    private int askedDay;

    public CapPlanner(Environment env, CounterReader counters, NodeReports nodeReports) {
        this.env = env;
        patience = new PlanPatience(env);
        this.counters = counters;
        this.nodeReports = nodeReports;
    }

    /** The parameters of the first day that has no plan; empty while it is worth asking again. */
    public Optional<Parameters> next(ControllerState state, long nowMillis) {
        Parameters settings = state.policy()
                .settings()
                .privacy()
                .upgradedTo(state.topology().roster().level().rules());
        List<Day> days = state.schedule().days();
        Yesterday yesterday = null;
        Optional<Day> imported = ImportedModel.forPlanOf(Calendar.firstUnfrozenDay(state), state.view());
        Day day = imported.orElse(days.isEmpty() ? null : days.getLast());
        if (settings.caps().selfSet() && day != null && capsOf(day).selfSet()) {
            Activity activity = null;
            if (!patience.wasSkipped(day.number())) {
                View.Standing standing = state.view().standing(PlanPatience.releaseOf(day.number()));
                if (patience.await(state, days.getLast().number()) || askedDay != day.number()) {
                    askedDay = day.number();
                    asked = null;
                }
                activity = standing instanceof View.Published published ? lookUp(state, published) : null;
                boolean coming = standing instanceof View.Published || standing == View.Unreadable.NOT_YET;
                if (activity == null && coming) {
                    if (patience.timesSpent(state, nowMillis) == 0) {
                        return Optional.empty();
                    }
                    LOG.warn("The activity of {} cannot be read, so its caps stay", Minutes.formatDay(day.number()));
                }
            }
            // Producers are often connected days after the cluster is made, while its caps are still a guess.
            boolean whole = ranInMorning(day)
                    && (capsOf(day).largestRise() == 1
                            || measured().filter(MeasuredDay::beganEarly).isPresent());
            yesterday = new Yesterday(capsOf(day), day.plan().calibration().rises(), activity, whole);
        }
        patience.noteUnplanned(Calendar.firstUnfrozenDay(state), nowMillis);
        return Optional.of(CapChooser.choose(settings, yesterday, memory(state)));
    }

    /** Null until the counters have answered. */
    private @Nullable Activity lookUp(ControllerState state, View.Published published) {
        if ((asked == null || asked.isCompletedExceptionally()) && patience.takeTry()) {
            int last = PlanPatience.releaseOf(published.day().number());
            int[] minutes = ranInMorning(published.day())
                    ? new int[] {Minutes.firstOf(published.day().number()) + CapChooser.MORNING, last}
                    : new int[] {last};
            asked = counters.lookUp(
                            state.topology(),
                            published,
                            MeasuredDay.keys(
                                    published.day().plan().calibration().parameters()),
                            minutes)
                    .thenApply(keys -> MeasuredDay.published(
                            published.day().plan().calibration(),
                            keys.stream()
                                    .map(key -> key.count(minutes.length - 1))
                                    .toList(),
                            keys.getFirst().count(0)));
        }
        return measured().map(MeasuredDay::activity).orElse(null);
    }

    private Optional<MeasuredDay> measured() {
        return Optional.ofNullable(asked)
                .filter(answer -> answer.state() == Future.State.SUCCESS)
                .map(Future::resultNow);
    }

    /** Shards are spread evenly, so the smallest node counts for all. A node that is silent may be this one's size. */
    CapChooser.Memory memory(ControllerState state) {
        Roster roster = state.topology().roster();
        List<Long> holders = roster.withoutSpared(roster.nodes()).stream()
                .map(node -> nodeReports
                        .report(node.id())
                        .map(report -> report.memory().shareBytes())
                        .orElseGet(env::memoryBytes))
                .toList();
        long smallest = holders.stream().min(Long::compare).orElse(0L);
        double eventsPerPoint = measured().map(MeasuredDay::eventsPerPoint).orElse(1.0);
        return new CapChooser.Memory(
                new MemoryShares(smallest).plannedForListeners() * holders.size(),
                (day, points) -> ListenerSize.inMemory(day, (int) Math.ceil(points * eventsPerPoint)));
    }

    private static boolean ranInMorning(Day day) {
        return Minutes.ofDay(day.firstMinute()) <= CapChooser.LATEST_START_OF_WHOLE_DAY;
    }

    private static Caps capsOf(Day day) {
        return day.plan().calibration().parameters().caps();
    }
}
