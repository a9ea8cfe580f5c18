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
import java.util.Set;
import java.util.function.Predicate;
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
        Set<String> writers = nodeReports.ableToWrite(state.view());
        Predicate<String> away = node -> marks.containsKey(node) || !writers.contains(node);
        groups().forEach((group, placement) -> {
            List<String> missing = placement.holders().stream().filter(away).toList();
            if (2 * missing.size() >= placement.members().size()
                    && missing.stream().anyMatch(node -> nodes.contains(node) && !marks().containsKey(node))) {
                missing.forEach(nodeReports::requireKnown);
                throw new Refusal(
                        409,
                        "Without " + String.join(", ", missing) + ", " + group
                                + " would have no majority. Take one node at a time, or one of at least three zones, while all others are up and have room on their disks.");
            }
        });
        nodeReports.noteQuestion();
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

    /** The marked nodes can be stopped once they lead nothing, and every node that shares a group with them is sound. */
    MaintenanceStatus describe() {
        Stream<String> unsound = groups().values().stream()
                .filter(this::isTouched)
                .flatMap(this::others)
                .distinct()
                .flatMap(node -> doubtsAbout(node).map(doubt -> node + " " + doubt));
        Stream<String> ledgers = state.topology().ledgers().stream()
                .filter(shard -> isTouched(shard.placement()))
                .flatMap(shard -> obstacleOf(shard).map(why -> "ledger " + shard.id() + " " + why).stream());
        return new MaintenanceStatus(
                marks(), Stream.concat(unsound, ledgers).limit(MOST_REASONS).toList());
    }

    private Stream<String> doubtsAbout(String node) {
        if (nodeReports.isSilent(node)) {
            return Stream.of("is not answering");
        }
        return nodeReports.hasReportedSinceQuestion(node)
                ? nodeReports.impairments(node, state.view()).stream().map(impairment -> impairment.words)
                : Stream.of("has yet to report anew");
    }

    private Optional<String> obstacleOf(LedgerShard shard) {
        if (shard.placement().moving() || shard.splitChild() != 0) {
            return Optional.of("is moving or splitting");
        }
        return others(shard.placement())
                        .flatMap(node -> nodeReports.ledger(node, shard.id()).stream())
                        .anyMatch(LedgerCopy::leader)
                ? Optional.empty()
                : Optional.of("has yet to be led by another node");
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
