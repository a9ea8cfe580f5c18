package hushcount.server.control;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.privacy.CapChooser;
import hushcount.privacy.CapChooser.Yesterday;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.ledger.table.ListenerBytes;
import hushcount.server.store.MemoryShares;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Roster;
import hushcount.server.view.View;
import java.time.Duration;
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
final class CapPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(CapPlanner.class);

    /** A day cannot take events without its plan, so stalled releases or counters hold it up only this long. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** A day that the cluster joined later than this says only how heavy its listeners are at least. */
    private static final int LATEST_START_OF_WHOLE_DAY = 6 * 60;

    private final Environment env;
    private final CounterReader counters;
    private final NodeReports nodeReports;
    private int awaitedDay = -1;
    private int nextMinute;
    private long giveUpAtNanos;
    private @Nullable CompletableFuture<Activity> asked;
    /** The last day that was over before it had a plan, as when a test clock jumps, and so had no events. */
    private int skippedDay = -1;

    CapPlanner(Environment env, CounterReader counters, NodeReports nodeReports) {
        this.env = env;
        this.counters = counters;
        this.nodeReports = nodeReports;
    }

    /** The parameters of the first day that has no plan; empty while it is worth asking again. */
    Optional<Parameters> next(ControllerState state, long nowMillis) {
        Parameters settings = state.policy().settings().privacy().upgraded();
        List<Day> days = state.schedule().days();
        Yesterday yesterday = null;
        if (settings.caps().selfSet()
                && !days.isEmpty()
                && capsOf(days.getLast()).selfSet()) {
            Day day = days.getLast();
            Activity activity = null;
            if (day.number() != skippedDay) {
                View.Standing standing = state.view().standing(Minutes.firstOf(day.number()) + Activity.MINUTE);
                notePublished(day, state.progress().nextMinute());
                activity = standing instanceof View.Published published ? lookUp(state, published) : null;
                boolean coming = standing instanceof View.Published || standing == View.Unreadable.NOT_YET;
                if (activity == null && coming) {
                    if (env.nanoTime() - giveUpAtNanos < 0) {
                        return Optional.empty();
                    }
                    LOG.warn("The activity of {} cannot be read, so its caps stay", Minutes.formatDay(day.number()));
                }
            }
            boolean whole = state.schedule().firstMinute() <= Minutes.firstOf(day.number()) + LATEST_START_OF_WHOLE_DAY;
            yesterday = new Yesterday(capsOf(day), activity, whole);
        }
        int number = Calendar.firstUnfrozenDay(state);
        if (number < Minutes.day(Minutes.of(nowMillis))) {
            skippedDay = number;
        }
        return Optional.of(CapChooser.choose(settings, yesterday, memory(state)));
    }

    /** Patience starts again with each release on the way to the one that is awaited. */
    private void notePublished(Day day, int firstUnpublished) {
        int reached = Math.min(firstUnpublished, Minutes.firstOf(day.number()) + Activity.MINUTE + 1);
        if (day.number() != awaitedDay || reached != nextMinute) {
            awaitedDay = day.number();
            nextMinute = reached;
            giveUpAtNanos = env.nanoTime() + PATIENCE.toNanos();
            asked = null;
        }
    }

    /** Null until the counters have answered. */
    private @Nullable Activity lookUp(ControllerState state, View.Published published) {
        if (asked == null || asked.isCompletedExceptionally()) {
            int[] minute = {Minutes.firstOf(published.day().number()) + Activity.MINUTE};
            asked = counters.lookUp(state.topology(), published, Activity.keys(), minute)
                    .thenApply(levels -> Activity.published(
                            published.day().plan().calibration(),
                            levels.stream().map(level -> level.count(0)).toList()));
        }
        return asked.state() == Future.State.SUCCESS ? asked.resultNow() : null;
    }

    /** Shards are spread evenly, so the smallest node counts for all. A node that is silent may be this one's size. */
    private CapChooser.Memory memory(ControllerState state) {
        Roster roster = state.topology().roster();
        List<Long> holders = roster.withoutSpared(roster.nodes()).stream()
                .map(node -> nodeReports
                        .report(node.id())
                        .map(report -> report.memory().shareBytes())
                        .orElseGet(env::memoryBytes))
                .toList();
        long smallest = holders.stream().min(Long::compare).orElse(0L);
        int copies = Math.min(
                LedgerShard.DECIDING_COPIES,
                state.topology().ledgers().getFirst().placement().target().size());
        return new CapChooser.Memory(
                new MemoryShares(smallest).plannedForListeners() * holders.size() / copies,
                (day, events) ->
                        ListenerBytes.atMost(day, state.policy().settings().lateness(), events));
    }

    private static Caps capsOf(Day day) {
        return day.plan().calibration().parameters().caps();
    }
}
