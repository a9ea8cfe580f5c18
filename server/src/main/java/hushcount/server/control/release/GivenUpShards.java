package hushcount.server.control.release;

import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Day;
import hushcount.server.view.Placement;
import hushcount.server.view.Schedule;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps the record of which counter shards of closed days are lost with the operator's consent. No drain, backup or alert waits
 * for those. One comes off the record as soon as a node has it again, so that moves keep it safe.
 */
public record GivenUpShards(ControllerState state, NodeReports nodeReports) {
    /** Gives up what no holder has of the chosen shards. A silent holder may have more, unless it is given up itself. */
    public ControllerState accept(Predicate<Placement> chosen) {
        List<Placement> placements = state.topology().counters();
        Map<Integer, List<CounterCopy>> known = IntStream.range(0, placements.size())
                .filter(shard -> chosen.test(placements.get(shard)) && isAccountedFor(shard))
                .boxed()
                .collect(Collectors.toMap(shard -> shard, shard -> copies(shard).toList()));
        return changeDays(day -> {
                    Stream<Integer> lost = known.entrySet().stream()
                            .filter(shard -> shard.getValue().stream()
                                    .allMatch(copy -> copy.lackedDays().contains(day.number())))
                            .map(Map.Entry::getKey);
                    return day.withGivenUp(Stream.concat(day.givenUpShards().stream(), lost)
                            .distinct()
                            .sorted()
                            .toList());
                })
                .orElse(state);
    }

    public Optional<ControllerState> takeBackFound() {
        if (state.schedule().days().stream().allMatch(day -> day.givenUpShards().isEmpty())) {
            return Optional.empty();
        }
        return changeDays(day -> day.withGivenUp(day.givenUpShards().stream()
                .filter(shard ->
                        copies(shard).noneMatch(copy -> copy.foundDays().contains(day.number())))
                .toList()));
    }

    /** A copy that is still catching up may yet count a day that it lacks. */
    private boolean isAccountedFor(int shard) {
        return copies(shard).anyMatch(CounterCopy::current)
                && state.topology().counters().get(shard).holders().stream()
                        .allMatch(node -> state.isGivenUp(node)
                                || nodeReports
                                        .counter(node, shard)
                                        .filter(CounterCopy::current)
                                        .isPresent());
    }

    private Stream<CounterCopy> copies(int shard) {
        return state.topology().counters().get(shard).holders().stream()
                .flatMap(node -> nodeReports.counter(node, shard).stream());
    }

    private Optional<ControllerState> changeDays(UnaryOperator<Day> change) {
        Schedule old = state.schedule();
        List<Day> days = old.days().stream().map(change).toList();
        return days.equals(old.days())
                ? Optional.empty()
                : Optional.of(state.with(old.withDays(old.firstMinute(), days)));
    }
}
