package hushcount.server.control.orders;

import hushcount.server.admin.MaintenanceStatus;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Topology;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Marks nodes that the operator is about to stop. A marked node hands over what it leads, and its
 * silence starts no rebuilding. A mark ends by itself, so that a forgotten one cannot leave shards with two copies for good.
 */
public record Maintenance(ControllerState state, NodeReports nodeReports) {
    private static final Duration LONGEST = Duration.ofDays(1);
    private static final int MOST_REASONS = 10;

    /** Throws {@link Refusal}. */
    Decision begin(List<String> nodes, Duration length, long nowMillis) {
        if (nodes.isEmpty() || !length.isPositive() || length.compareTo(LONGEST) > 0) {
            throw new Refusal(400, "Name at least one node, and a time of at most a day.");
        }
        requireMembers(nodes);
        Instant until = Instant.ofEpochMilli(nowMillis).plus(length).truncatedTo(ChronoUnit.SECONDS);
        Map<String, Instant> marks = new HashMap<>(marks());
        nodes.forEach(node -> marks.put(node, until));
        Predicate<String> away = node -> marks.containsKey(node) || !nodeReports.up(node);
        groups().forEach((group, placement) -> {
            List<String> missing = placement.holders().stream().filter(away).toList();
            if (2 * missing.size() >= placement.members().size()
                    && missing.stream().anyMatch(node -> nodes.contains(node) && !marks().containsKey(node))) {
                throw new Refusal(
                        409,
                        "Without " + String.join(", ", missing) + ", " + group
                                + " would have no majority. Take one node at a time, or one of at least three zones, while all others are up.");
            }
        });
        return decide(marks, "begin-maintenance " + summary(nodes) + " until " + until);
    }

    /** Throws {@link Refusal}. */
    Decision end(List<String> nodes) {
        requireMembers(nodes);
        Map<String, Instant> marks = new HashMap<>(marks());
        marks.keySet().removeIf(node -> nodes.isEmpty() || nodes.contains(node));
        return decide(marks, "end-maintenance " + (nodes.isEmpty() ? "everywhere" : summary(nodes)));
    }

    /** Drops the marks whose time is up. */
    public Optional<ControllerState> expire(long nowMillis) {
        Map<String, Instant> marks = new HashMap<>(marks());
        return marks.values().removeIf(until -> until.toEpochMilli() <= nowMillis)
                ? Optional.of(with(marks))
                : Optional.empty();
    }

    MaintenanceStatus describe() {
        Topology topology = state.topology();
        Stream<String> ledgers = topology.ledgers().stream()
                .filter(shard -> isTouched(shard.placement()))
                .flatMap(shard -> obstacleOf(shard).map(why -> "ledger " + shard.id() + " " + why).stream());
        Stream<String> counters = IntStream.range(0, topology.counters().size())
                .filter(shard -> isTouched(topology.counters().get(shard)))
                .boxed()
                .flatMap(shard -> others(topology.counters().get(shard))
                        .filter(node -> !nodeReports.caughtUp(topology, shard, node))
                        .map(node -> "counter " + shard + " is catching up on " + node));
        Placement controller = topology.roster().controller();
        Stream<String> control = others(controller)
                .filter(node -> isTouched(controller)
                        && nodeReports
                                .report(node)
                                .filter(report -> report.controller().ready())
                                .isEmpty())
                .map(node -> "the controller is catching up on " + node);
        return new MaintenanceStatus(
                marks(),
                Stream.of(ledgers, control, counters)
                        .flatMap(reasons -> reasons)
                        .limit(MOST_REASONS)
                        .toList());
    }

    private Optional<String> obstacleOf(LedgerShard shard) {
        if (shard.placement().moving() || shard.splitChild() != 0) {
            return Optional.of("is moving or splitting");
        }
        Optional<String> lagging = others(shard.placement())
                .filter(node -> !reports(node, shard, LedgerCopy::ready)
                        || nodeReports.behindIn(shard).contains(node))
                .findFirst();
        if (lagging.isPresent()) {
            return Optional.of("is catching up on " + lagging.get());
        }
        return others(shard.placement()).anyMatch(node -> reports(node, shard, LedgerCopy::leader))
                ? Optional.empty()
                : Optional.of("has yet to be led by another node");
    }

    private boolean reports(String node, LedgerShard shard, Predicate<LedgerCopy> test) {
        return nodeReports.ledger(node, shard.id()).filter(test).isPresent();
    }

    private boolean isTouched(Placement placement) {
        return placement.holders().stream().anyMatch(marks()::containsKey);
    }

    private Stream<String> others(Placement placement) {
        return placement.members().stream().filter(node -> !marks().containsKey(node));
    }

    private Map<String, Placement> groups() {
        Topology topology = state.topology();
        Map<String, Placement> groups = new LinkedHashMap<>();
        groups.put("the controller", topology.roster().controller());
        topology.ledgers().forEach(shard -> groups.put("ledger " + shard.id(), shard.placement()));
        for (int shard = 0; shard < topology.counters().size(); shard++) {
            groups.put("counter " + shard, topology.counters().get(shard));
        }
        return groups;
    }

    private void requireMembers(List<String> nodes) {
        for (String node : nodes) {
            if (state.topology().roster().node(node).isEmpty()) {
                throw new Refusal(404, "There is no node " + node + ".");
            }
        }
    }

    /** A zone can have hundreds, and the audit log's entries are short. */
    private static String summary(List<String> nodes) {
        return nodes.size() <= 3 ? String.join(",", nodes) : nodes.getFirst() + " and " + (nodes.size() - 1) + " more";
    }

    private Decision decide(Map<String, Instant> marks, String action) {
        ControllerState next = marks.equals(marks()) ? state : with(marks);
        return new Decision(next, action, new Maintenance(next, nodeReports).describe());
    }

    private ControllerState with(Map<String, Instant> marks) {
        return state.withNext(state.topology().roster().withMaintenance(marks));
    }

    private Map<String, Instant> marks() {
        return state.topology().roster().maintenance();
    }
}
