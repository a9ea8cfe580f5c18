package hushcount.server.control.state;

import hushcount.formats.Minutes;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Earlier publications, at which an abandoned day can end. A copy serves its day only if it reaches the day's last publication, so
 * the third copy, which a release does not wait for, would else be of no use once the other two are lost.
 *
 * @param saved the newest that every sound copy is known to have had on disk
 * @param awaited a later one, which takes its place when they have
 */
public record Savepoints(
        @Nullable Publication saved, @Nullable Publication awaited) {
    static final Savepoints NONE = new Savepoints(null, null);

    Savepoints after(Progress progress) {
        Publication newest = progress.published();
        if (newest == null || newest.minute() <= progress.durableMinute()) {
            return new Savepoints(newest, null);
        }
        if (awaited == null) {
            return new Savepoints(saved, newest);
        }
        return awaited.minute() <= progress.durableMinute() ? new Savepoints(awaited, newest) : this;
    }

    /**
     * The silent nodes whose return, or {@code declare-dead}, would let the counters save the last release after all. None if it is
     * saved, or if some ledger has lost its majority.
     */
    public static List<String> awaitedNodes(ControllerState state, NodeReports nodeReports) {
        Publication published = state.progress().published();
        List<LedgerShard> waiting = state.topology().ledgers().stream()
                .filter(shard -> !nodeReports.isLed(shard))
                .toList();
        if (published == null
                || savedMinutes(state, nodeReports).allMatch(minute -> minute >= published.minute())
                || !waiting.stream().allMatch(nodeReports::hasMajorityUp)) {
            return List.of();
        }
        return waiting.stream()
                .flatMap(shard -> shard.placement().members().stream())
                .filter(node ->
                        !nodeReports.up(node) && !state.policy().draining().contains(node))
                .distinct()
                .toList();
    }

    /** For an abandonment: gives up the last releases, if some shard's surviving copies end before them. */
    public static ControllerState fallBack(ControllerState state, NodeReports nodeReports) {
        Savepoints points = state.savepoints();
        List<Publication> newestFirst = Stream.of(state.progress().published(), points.awaited(), points.saved())
                .flatMap(Stream::ofNullable)
                .toList();
        if (newestFirst.isEmpty()) {
            return state;
        }
        // A shard that reaches none of them is no better off for it.
        int reached = savedMinutes(state, nodeReports)
                .filter(minute -> minute >= newestFirst.getLast().minute())
                .min()
                .orElse(Integer.MAX_VALUE);
        Optional<Publication> last =
                newestFirst.stream().filter(point -> point.minute() <= reached).findFirst();
        return last.filter(point -> point.minute() < newestFirst.getFirst().minute())
                .map(point -> endAt(state, point))
                .orElse(state);
    }

    /** For each counter shard that has a copy up, how far its best one has saved. */
    private static IntStream savedMinutes(ControllerState state, NodeReports nodeReports) {
        return IntStream.range(0, state.topology().counters().size())
                .flatMap(
                        shard -> nodeReports.counterCopies(state.topology(), shard).stream()
                                .mapToInt(CounterCopy::durableMinute)
                                .max()
                                .stream());
    }

    private static ControllerState endAt(ControllerState state, Publication last) {
        Progress old = state.progress();
        Schedule schedule = state.schedule();
        int lastDay = Minutes.day(last.minute());
        List<Day> days = schedule.days().stream()
                .map(day -> day.closed() && day.number() >= lastDay
                        ? day.closedWith(day.number() == lastDay ? last : null)
                        : day)
                .toList();
        return state.with(schedule.withDays(schedule.firstMinute(), days))
                .with(new Progress(
                        last,
                        old.nextMinute(),
                        old.durableMinute(),
                        old.testClockMillis(),
                        old.accountedMinute(),
                        old.holds(),
                        null,
                        old.salting()));
    }
}
