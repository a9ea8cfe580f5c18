package hushcount.server.control.orders;

import hushcount.formats.Json;
import hushcount.server.admin.Refusal;
import hushcount.server.control.reports.Heartbeat;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Cells;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Stops the nodes of a ledger from acknowledging events before an order writes it off. A node that has just reported holds a lease,
 * and may be cut off before it hears of the order. So each must first promise to give no verdict until it has followed a newer view.
 * That view either has the order, or rules it out, since an order applies only to the version at which it was decided.
 * The nodes that are silent cannot promise, so {@link WriteOff} waits until their leases are out, and the {@link LeaseBook}
 * keeps them from renewing one with the view that the order replaces. In cells the heads renew leases, which the leader cannot see.
 * So there the silent nodes are first {@linkplain Roster#suspended suspended}, and the order waits for the length of a lease once more.
 */
public record Fencing(Peers peers, ControllerState state, NodeReports nodeReports, LeaseBook leases) {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Blocks. A ruling that writes ledgers off is made again behind the fence, when their copies can take no more events. */
    public Ruling guard(Supplier<Ruling> judge) {
        Ruling ruling = judge.get();
        List<String> holders = holdersWrittenOffIn(ruling.next());
        if (holders.isEmpty()) {
            return ruling;
        }
        Optional<Ruling> waiting = awaitSuspensionOf(holders);
        if (waiting.isPresent()) {
            return waiting.get();
        }
        List<String> unfenced = fence(holders);
        return unfenced.isEmpty()
                ? judge.get()
                : Ruling.refused(
                        state,
                        new Refusal(
                                503,
                                "The controller cannot tell " + String.join(", ", unfenced)
                                        + " to stop acknowledging events. Ask again, and stop a node that stays out of reach."));
    }

    /** The newer view that a node waits for, if the order was refused after all, or its leader has died. */
    public static Optional<ControllerState> lift(ControllerState state, Heartbeat heartbeat) {
        return heartbeat.fenced() && heartbeat.seenVersion() == state.version()
                ? Optional.of(state.with(state.progress()))
                : Optional.empty();
    }

    /** The same for a silent node that was barred, and has come back. */
    public static Optional<ControllerState> lift(ControllerState state, LeaseBook leases) {
        return leases.isAwaitedAfter(state.version()) ? Optional.of(state.with(state.progress())) : Optional.empty();
    }

    /** Ends the suspension of nodes that report again. From then on they can be fenced. */
    public static Optional<ControllerState> reinstate(ControllerState state, NodeReports nodeReports) {
        Roster roster = state.topology().roster();
        Map<String, Long> suspended = new TreeMap<>(roster.suspended());
        return suspended.keySet().removeIf(nodeReports::up)
                ? Optional.of(state.withNext(roster.withSuspended(suspended)))
                : Optional.empty();
    }

    private Optional<Ruling> awaitSuspensionOf(List<String> holders) {
        Roster roster = state.topology().roster();
        if (!Cells.of(roster).relayed()) {
            return Optional.empty();
        }
        Map<String, Long> suspended = new TreeMap<>(roster.suspended());
        boolean mustWait = false;
        for (String node : holders) {
            if (!nodeReports.up(node) && roster.node(node).isPresent()) {
                Long since = suspended.putIfAbsent(node, state.version());
                mustWait |= since == null || !leases.hasOutlasted(since);
            }
        }
        return mustWait
                ? Optional.of(
                        Ruling.refused(
                                suspended.equals(roster.suspended())
                                        ? state
                                        : state.withNext(roster.withSuspended(suspended)),
                                new Refusal(
                                        503,
                                        "The silent nodes may have renewed their leases in their cells, for under a minute. Ask again.")))
                : Optional.empty();
    }

    private List<String> holdersWrittenOffIn(ControllerState next) {
        // The ledgers of a cluster that has not begun have never taken an event.
        if (next.topology().version() == state.topology().version()
                || state.progress().holds(Progress.Hold.UNBEGUN)) {
            return List.of();
        }
        return state.topology().ledgers().stream()
                .filter(shard -> next.topology()
                        .ledger(shard.id())
                        .map(LedgerShard::lastRescue)
                        .filter(rescue -> rescue == shard.lastRescue())
                        .isEmpty())
                .flatMap(shard -> shard.placement().holders().stream())
                .distinct()
                .toList();
    }

    /** Returns the nodes that may hold a lease and have not promised. A silent one is told too, in case it has just come back. */
    private List<String> fence(List<String> nodes) {
        byte[] version = Json.write(state.version());
        Map<String, CompletableFuture<Boolean>> promises = new TreeMap<>();
        Set<String> leased = new HashSet<>();
        for (String node : nodes) {
            if (nodeReports.up(node) || leases.bar(node, state.version())) {
                leased.add(node);
            }
            if (state.topology().roster().node(node).isPresent()) {
                promises.put(
                        node,
                        peers.call(Peers.Lane.CONTROL, node, PeerMethod.FENCE, version, TIMEOUT)
                                .handle((_, failure) -> failure == null));
            }
        }
        return promises.entrySet().stream()
                .filter(promise ->
                        leased.contains(promise.getKey()) && !promise.getValue().join())
                .map(Map.Entry::getKey)
                .toList();
    }
}
