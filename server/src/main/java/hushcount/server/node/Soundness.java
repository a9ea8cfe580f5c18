package hushcount.server.node;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.server.admin.Impairment;
import hushcount.server.admin.NodeReport;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Tells a scheduler such as Kubernetes when this node is as good as down, so that it evicts no other. The scheduler then sends the
 * node no requests either. So a node with no sound peer keeps its impairments to itself: when all disks fill, reads must go on.
 */
public final class Soundness {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** @param reaches for each member of its groups, whether that answers it */
    private record Opinion(boolean isSound, boolean findsCallerBehind, Map<String, Boolean> reaches) {
        static final Opinion NONE = new Opinion(false, false, Map.of());

        /** A peer that neither of them reaches is down, which says nothing about the caller. */
        boolean showsBrokenLink(NodeReport caller) {
            return reaches.entrySet().stream()
                    .anyMatch(peer -> peer.getValue()
                            ? caller.cannotReach(peer.getKey())
                            : peer.getKey().equals(caller.node()));
        }
    }

    private final Peers peers;
    private final ClusterView views;
    private final Supplier<NodeReport> reports;

    Soundness(Environment env, Peers peers, ClusterView views, Supplier<NodeReport> reports) {
        this.peers = peers;
        this.views = views;
        this.reports = reports;
        // A report asks the disk for its room, which must not hold up the network's thread.
        peers.register(
                PeerMethod.SOUNDNESS,
                request -> CompletableFuture.supplyAsync(
                        () -> Json.write(opinionFor(Json.read(request, String.class))), env::spawn));
    }

    /** Asks the other members of this node's groups. Never fails. */
    public CompletableFuture<Set<Impairment>> impairmentsToDeclare() {
        View view = views.current();
        if (view == null || view.topology().roster().level().admitsRelease4()) {
            return CompletableFuture.completedFuture(Set.of());
        }
        NodeReport own = reports.get();
        Set<Impairment> found = impairmentsIn(own, view);
        List<CompletableFuture<Opinion>> asked =
                view.topology().peersOf(peers.self()).map(this::ask).toList();
        return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    List<Opinion> opinions =
                            asked.stream().map(CompletableFuture::join).toList();
                    if (opinions.stream().anyMatch(Opinion::findsCallerBehind)) {
                        found.add(Impairment.BEHIND_LEADER);
                    }
                    if (opinions.stream().anyMatch(opinion -> opinion.showsBrokenLink(own))) {
                        found.add(Impairment.BROKEN_LINK);
                    }
                    return opinions.stream().anyMatch(Opinion::isSound) ? found : Set.of();
                });
    }

    private CompletableFuture<Opinion> ask(String node) {
        return peers.call(Peers.Lane.CONTROL, node, PeerMethod.SOUNDNESS, Json.write(peers.self()), TIMEOUT)
                .thenApply(answer -> Json.read(answer, Opinion.class))
                .exceptionally(_ -> Opinion.NONE);
    }

    private Opinion opinionFor(String caller) {
        View view = views.current();
        if (view == null) {
            return Opinion.NONE;
        }
        NodeReport own = reports.get();
        return new Opinion(
                impairmentsIn(own, view).isEmpty(),
                own.ledgers().stream()
                        .filter(copy -> copy.findsSlow(caller) || copy.leavesOut(caller))
                        .flatMap(copy -> view.topology().ledger(copy.shard()).stream())
                        .anyMatch(shard -> shard.placement().members().contains(caller)),
                view.topology()
                        .peersOf(peers.self())
                        .collect(Collectors.toMap(peer -> peer, peer -> !own.cannotReach(peer))));
    }

    /** Without those that no verdict or release would wait for. */
    private static Set<Impairment> impairmentsIn(NodeReport report, View view) {
        Set<Impairment> found = Impairment.of(report, view);
        found.removeAll(Set.of(Impairment.MISSING_DAYS, Impairment.ARRIVING_COPY));
        return found;
    }
}
