package hushcount.server.control.orders;

import hushcount.server.admin.Trouble;
import hushcount.server.admin.Trouble.Kind;
import hushcount.server.control.placement.PriceCopies;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerCopies;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Progress.Hold;
import hushcount.server.view.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the {@link Trouble} that must be dealt with first. */
record Triage(ControllerState state, NodeReports nodeReports, boolean overdue) {
    Trouble examine() {
        if (state.progress().halted()) {
            return Trouble.of(kindOfHalt());
        }
        return lostShards()
                .or(this::stuckLedgers)
                .or(() -> Optional.of(Trouble.of(Kind.DELAYED)).filter(_ -> overdue))
                .orElseGet(this::lostDays);
    }

    private Kind kindOfHalt() {
        Progress progress = state.progress();
        if (progress.isHaltedOnlyBy(Hold.REPLACED)) {
            return Kind.REPLACED;
        }
        if (progress.holds(Hold.UNCLAIMED)) {
            return progress.rolledBack() ? Kind.EMPTIED : Kind.UNCLAIMED;
        }
        if (progress.rolledBack() || progress.holds(Hold.FAILED_AUDIT) || progress.holds(Hold.RESTORED)) {
            return kindOfSpoiledDay(progress);
        }
        return progress.copied() ? Kind.COPIED : Kind.UNBEGUN;
    }

    private Kind kindOfSpoiledDay(Progress progress) {
        if (progress.rolledBack() || progress.copied()) {
            return Kind.ROLLED_BACK;
        }
        return progress.holds(Hold.UNBEGUN) ? Kind.BEGUN_BEFORE : Kind.DAY_SPOILED;
    }

    private Optional<Trouble> lostShards() {
        Topology topology = state.topology();
        Stream<Placement> all = Stream.concat(
                topology.ledgers().stream().map(LedgerShard::placement),
                topology.counters().stream().limit(state.view().openCounterShards()));
        return about(
                Kind.SHARD_WITH_NO_COPY,
                silentOf(all.filter(shard -> shard.holders().stream().allMatch(nodeReports::isSilent))));
    }

    /** The order that loses nothing comes first. */
    private Optional<Trouble> stuckLedgers() {
        List<Placement> waiting = new ArrayList<>();
        List<Placement> reduced = new ArrayList<>();
        Map<String, List<Integer>> survivors = new TreeMap<>();
        for (LedgerShard shard : state.topology().ledgers()) {
            List<String> left = shard.placement().members().stream()
                    .filter(node -> !nodeReports.isSilent(node))
                    .toList();
            if (nodeReports.isLed(shard) || left.equals(shard.placement().members())) {
                continue;
            }
            if (left.size() == 1) {
                survivors
                        .computeIfAbsent(left.getFirst(), _ -> new ArrayList<>())
                        .add(shard.id());
            }
            (left.size() == 1 ? reduced : waiting).add(shard.placement());
        }
        return about(Kind.AWAITS_SILENT_NODES, silentOf(waiting.stream()))
                .or(() -> Optional.of(new Trouble(Kind.LEDGER_WITH_ONE_COPY, silentOf(reduced.stream()), survivors))
                        .filter(_ -> !survivors.isEmpty()));
    }

    private Trouble lostDays() {
        Topology topology = state.topology();
        List<Placement> lacking = IntStream.range(0, topology.counters().size())
                .filter(shard -> nodeReports.lacksDaysEverywhere(topology, shard))
                .mapToObj(topology.counters()::get)
                .toList();
        PriceCopies prices = new PriceCopies(state, nodeReports);
        boolean lacksPrices = !prices.unreadableDays().isEmpty();
        boolean mayBeAnywhere = ControllerCopies.rollbackTookWholeDays(state.view()) || lacksPrices;
        List<String> awaited = state.policy().draining().stream()
                .filter(node -> nodeReports.isSilent(node) && !state.isGivenUp(node))
                .filter(node -> mayBeAnywhere || lacking.stream().anyMatch(shard -> shard.heldBy(node)))
                .toList();
        boolean inDoubt = state.view().newestDayInDoubt().isPresent();
        List<String> silent = lacksPrices
                ? prices.unheardNodes().stream().filter(nodeReports::isSilent).toList()
                : silentOf(state.schedule().cutOffEnds().isEmpty() ? lacking.stream() : topology.counters().stream());
        return about(Kind.DRAIN_WAITS, awaited)
                .orElseGet(() -> inDoubt || lacksPrices || !lacking.isEmpty()
                        ? new Trouble(Kind.LOST_RELEASES, silent, Map.of())
                        : Trouble.of(Kind.NONE));
    }

    private List<String> silentOf(Stream<Placement> shards) {
        return shards.flatMap(shard -> shard.holders().stream())
                .filter(nodeReports::isSilent)
                .distinct()
                .sorted()
                .toList();
    }

    private static Optional<Trouble> about(Kind kind, List<String> nodes) {
        return nodes.isEmpty() ? Optional.empty() : Optional.of(new Trouble(kind, nodes, Map.of()));
    }
}
