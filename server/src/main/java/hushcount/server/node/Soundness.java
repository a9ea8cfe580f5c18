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
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Tells a scheduler such as Kubernetes when this node is as good as down, so that it evicts no other. The scheduler then sends the
 * node no requests either. So a node with no sound peer keeps its impairments to itself: when all disks fill, reads must go on.
 * Only a node that is cut off needs no sound peer, since the others may be serving without it.
 */
public final class Soundness {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** @param reaches for each member of its groups, whether that answers it */
    record Opinion(boolean isSound, boolean findsCallerBehind, Map<String, Boolean> reaches) {
        boolean hasReached(String node) {
            return reaches.getOrDefault(node, false);
        }

        boolean hasMissed(String node) {
            return !reaches.getOrDefault(node, true);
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
        if (view == null) {
            return CompletableFuture.completedFuture(Set.of());
        }
        NodeReport own = reports.get();
        Map<String, Opinion> answers = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(view.topology()
                        .peersOf(peers.self())
                        .map(peer -> ask(peer).thenAccept(opinion -> answers.put(peer, opinion)))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> toDeclare(own, view, answers));
    }

    /** @param answers by peer, without the peers that gave none */
    static Set<Impairment> toDeclare(NodeReport own, View view, Map<String, Opinion> answers) {
        Set<Impairment> found = impairmentsIn(own, view);
        Collection<Opinion> opinions = answers.values();
        if (opinions.stream().anyMatch(Opinion::findsCallerBehind)) {
            found.add(Impairment.BEHIND_LEADER);
        }
        boolean missesLivePeer = missesLivePeer(own, view, opinions);
        if (missesLivePeer || isReachedByNone(own.node(), opinions)) {
            found.add(Impairment.BROKEN_LINK);
        }
        boolean hasSoundPeer = answers.entrySet().stream().anyMatch(answer -> {
            Opinion opinion = answer.getValue();
            // In a ring of one-way cuts each node would defer to the one before it, so the least id stays.
            boolean isNoBetter = missesLivePeer
                    && opinion.hasMissed(own.node())
                    && own.node().compareTo(answer.getKey()) < 0;
            return opinion.isSound() && !isNoBetter && answers.keySet().stream().noneMatch(opinion::hasMissed);
        });
        return hasSoundPeer || isCutOff(own, view) ? found : Set.of();
    }

    /** A peer that nobody reaches is down, which says nothing about this node. */
    private static boolean missesLivePeer(NodeReport own, View view, Collection<Opinion> opinions) {
        return view.topology()
                .peersOf(own.node())
                .filter(own::cannotReach)
                .anyMatch(peer -> opinions.stream().anyMatch(opinion -> opinion.hasReached(peer)));
    }

    /** If only some peers miss a node, it is they who declare the broken link. */
    private static boolean isReachedByNone(String node, Collection<Opinion> opinions) {
        return opinions.stream().anyMatch(opinion -> opinion.hasMissed(node))
                && opinions.stream().noneMatch(opinion -> opinion.hasReached(node));
    }

    /** Whether a node reaches none of its peers, or no majority of the controller. */
    private static boolean isCutOff(NodeReport report, View view) {
        List<String> others = view.topology().peersOf(report.node()).toList();
        List<String> controller = view.topology().roster().controller().members();
        return (!others.isEmpty() && others.stream().allMatch(report::cannotReach))
                || 2 * controller.stream().filter(report::cannotReach).count() >= controller.size();
    }

    private CompletableFuture<Opinion> ask(String node) {
        return peers.call(Peers.Lane.CONTROL, node, PeerMethod.SOUNDNESS, Json.write(peers.self()), TIMEOUT)
                .thenApply(answer -> Json.read(answer, Opinion.class));
    }

    private Opinion opinionFor(String caller) {
        View view = views.current();
        return view == null ? new Opinion(false, false, Map.of()) : opinionOf(reports.get(), view, caller);
    }

    static Opinion opinionOf(NodeReport own, View view, String caller) {
        return new Opinion(
                impairmentsIn(own, view).isEmpty(),
                own.ledgers().stream()
                        .filter(copy -> copy.findsSlow(caller) || copy.leavesOut(caller))
                        .flatMap(copy -> view.topology().ledger(copy.shard()).stream())
                        .anyMatch(shard -> shard.placement().members().contains(caller)),
                view.topology()
                        .peersOf(own.node())
                        .collect(Collectors.toMap(peer -> peer, peer -> !own.cannotReach(peer))));
    }

    /** Without those that no verdict or release would wait for. */
    private static Set<Impairment> impairmentsIn(NodeReport report, View view) {
        Set<Impairment> found = Impairment.of(report, view);
        found.removeAll(Set.of(Impairment.MISSING_DAYS, Impairment.ARRIVING_COPY));
        if (isCutOff(report, view)) {
            found.add(Impairment.BROKEN_LINK);
        }
        return found;
    }
}
