package hushcount.server.ingest;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.control.orders.Protocol.UnhonouredReceipt;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.LedgerPlaces.Place;
import hushcount.server.ledger.protocol.AppliedPositions.Finding;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Progress;
import hushcount.server.view.View;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Checks the {@link ProducerReceipt} that a producer shows, and gives it a newer one. From inside, disks that were put back look like a
 * power cut. A receipt for what the cluster no longer has tells them apart, and halts it. Nothing here blocks.
 */
public final class ReceiptDesk {
    private static final Duration FOR_FINDINGS = Duration.ofSeconds(1);
    private static final byte[] NONE = new byte[0];

    /** This node's copies of ledgers. */
    public record Ledgers(Supplier<List<Place>> places, Function<Place, CompletableFuture<Finding>> finder) {}

    /** The controller's leader. */
    public record Controller(
            Supplier<CompletableFuture<View>> freshView, Function<UnhonouredReceipt, CompletableFuture<?>> halt) {}

    private final SecureRandom random;
    private final Genesis genesis;
    private final ClusterView views;
    private final Peers peers;
    private final Ledgers ledgers;
    private final Controller controller;
    private final Counter issued;

    public ReceiptDesk(
            SecureRandom random,
            Genesis genesis,
            ClusterView views,
            Peers peers,
            Ledgers ledgers,
            Controller controller,
            PrometheusRegistry registry) {
        issued = Counter.builder()
                .withoutExemplars()
                .name("hushcount_receipts_total")
                .help("Receipts that this node gave to producers. Without them or a store, a rollback goes unseen")
                .register(registry);
        this.random = random;
        this.genesis = genesis;
        this.views = views;
        this.peers = peers;
        this.ledgers = ledgers;
        this.controller = controller;
        peers.register(
                PeerMethod.FIND_PLACES,
                request -> findHere(List.of(Json.read(request, Place[].class))).thenApply(Json::write));
    }

    /** A newer receipt for the one that is shown, which may be empty. No bytes if the producer is to keep that and show it again. */
    public CompletableFuture<byte[]> exchange(String producer, byte[] shown) {
        return isSettled(producer, shown).thenApply(settled -> settled ? issue() : NONE);
    }

    /** Whether the receipt is honoured or void, so that a newer one may take its place. It does not fail. */
    public CompletableFuture<Boolean> isSettled(String producer, byte[] shown) {
        View view = views.current();
        // A cluster that was created again gets its own run as it goes on.
        if (view == null
                || view.progress().holds(Progress.Hold.UNBEGUN)
                || view.progress().holds(Progress.Hold.RESTORED)) {
            return CompletableFuture.completedFuture(false);
        }
        return ProducerReceipt.open(shown, genesis)
                .filter(receipt -> receipt.run().equals(view.run()) && receipt.day() >= dayOf(view) - 1)
                .map(receipt -> check(producer, receipt, view).exceptionally(_ -> false))
                .orElseGet(() -> CompletableFuture.completedFuture(true));
    }

    /** No bytes from a halted cluster, nor below level 7, where two recoveries of one day have the same run. */
    public byte[] issue() {
        View view = views.current();
        if (view == null
                || view.progress().halted()
                || view.topology().roster().level().admitsRelease6()) {
            return NONE;
        }
        List<Place> places = ledgers.places().get().stream()
                .filter(place -> isCurrent(place, view))
                .limit(ProducerReceipt.MOST_PLACES)
                .toList();
        issued.inc();
        return new ProducerReceipt(view.run(), view.version(), view.progress().accountedMinute(), dayOf(view), places)
                .seal(genesis, random);
    }

    private CompletableFuture<Boolean> check(String producer, ProducerReceipt receipt, View view) {
        if (!isAheadOf(view, receipt)) {
            return checkPlaces(producer, receipt, view);
        }
        return controller
                .freshView()
                .get()
                .thenCompose(fresh -> isAheadOf(fresh, receipt)
                        ? halt(producer, receipt, Map.of())
                        : checkPlaces(producer, receipt, fresh));
    }

    private CompletableFuture<Boolean> checkPlaces(String producer, ProducerReceipt receipt, View view) {
        if (view.progress().rolledBack()) {
            return CompletableFuture.completedFuture(false);
        }
        List<Place> places = receipt.places().stream()
                .filter(place -> isCurrent(place, view))
                .toList();
        return findHere(places)
                .thenCompose(here -> findElsewhere(places, here, view))
                .thenCompose(found -> {
                    Map<Integer, Long> lost = places.stream()
                            .filter(place -> found.get(place) == Finding.LOST)
                            .collect(Collectors.toMap(Place::shard, Place::rescue));
                    return lost.isEmpty()
                            ? CompletableFuture.completedFuture(!found.containsValue(Finding.NOT_YET))
                            : halt(producer, receipt, lost);
                });
    }

    private CompletableFuture<List<Finding>> findHere(List<Place> places) {
        List<CompletableFuture<Finding>> each =
                places.stream().map(ledgers.finder()).toList();
        return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
    }

    /** Asks the other holders about each place that this node cannot decide. A silent one knows nothing. */
    private CompletableFuture<Map<Place, Finding>> findElsewhere(List<Place> places, List<Finding> here, View view) {
        Map<Place, Finding> found = new HashMap<>();
        addTo(found, places, here);
        Map<String, List<Place>> questions = new TreeMap<>();
        for (Place place : places) {
            if (found.get(place) == Finding.NOT_YET || found.get(place) == Finding.FORGOTTEN) {
                view.topology().ledger(place.shard()).orElseThrow().placement().holders().stream()
                        .filter(node -> !node.equals(peers.self()))
                        .forEach(node -> questions
                                .computeIfAbsent(node, _ -> new ArrayList<>())
                                .add(place));
            }
        }
        return CompletableFuture.allOf(questions.entrySet().stream()
                        .map(asked -> peers.call(
                                        Peers.Lane.REQUESTS,
                                        asked.getKey(),
                                        PeerMethod.FIND_PLACES,
                                        Json.write(asked.getValue()),
                                        FOR_FINDINGS)
                                .thenAccept(answer ->
                                        addTo(found, asked.getValue(), List.of(Json.read(answer, Finding[].class)))))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> found);
    }

    private static void addTo(Map<Place, Finding> found, List<Place> places, List<Finding> findings) {
        synchronized (found) {
            for (int index = 0; index < places.size(); index++) {
                found.merge(places.get(index), findings.get(index), BinaryOperator.minBy(Comparator.naturalOrder()));
            }
        }
    }

    private CompletableFuture<Boolean> halt(String producer, ProducerReceipt receipt, Map<Integer, Long> lost) {
        return controller
                .halt()
                .apply(new UnhonouredReceipt(producer, receipt.run(), receipt.version(), receipt.minute(), lost))
                .thenApply(_ -> false);
    }

    private static boolean isAheadOf(View view, ProducerReceipt receipt) {
        return receipt.version() > view.version()
                || receipt.minute() > view.progress().accountedMinute();
    }

    private static boolean isCurrent(Place place, View view) {
        return view.topology()
                .ledger(place.shard())
                .filter(shard -> shard.lastRescue() == place.rescue())
                .isPresent();
    }

    private static int dayOf(View view) {
        return Minutes.day(view.progress().nextMinute());
    }
}
