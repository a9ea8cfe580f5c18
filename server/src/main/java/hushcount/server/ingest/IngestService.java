package hushcount.server.ingest;

import hushcount.client.EventBuffer;
import hushcount.client.IngestEngine;
import hushcount.client.IngestException;
import hushcount.client.Limits;
import hushcount.client.Transport;
import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.rpc.RpcHandler;
import hushcount.server.admin.HeardWatermark;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.TokenExpiry;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Cells;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Progress;
import hushcount.server.view.RealTime;
import hushcount.server.view.View;
import hushcount.wire.ByteReader;
import hushcount.wire.Envelope;
import hushcount.wire.Greeting;
import hushcount.wire.Ingest;
import hushcount.wire.Payload;
import hushcount.wire.RouteTable;
import hushcount.wire.Verdicts;
import hushcount.wire.Watermark;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Both ways in. The binary port hands producers' batches to this node's ledger or its {@link CellDoor}, and events that came over HTTP go
 * through the Java client's own engine to whichever nodes lead their shards.
 */
public final class IngestService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(IngestService.class);

    /** How long a node may hold a request, whatever it waits for. It is long enough to ride out an election. */
    public static final Duration PATIENCE = Duration.ofSeconds(8);

    /** The engine gives up a little sooner, since only it can tell which events have a verdict by then. */
    private static final Duration DEADLINE = PATIENCE.minusMillis(500);

    /** Longer than a failover. If every request then waited for such a shard, none would be left for the others. */
    private static final Duration STUCK_AFTER = Duration.ofSeconds(4);

    private static final Duration FOR_TOTALS = Duration.ofSeconds(3);

    /** A day's verdicts on all nodes but the missing ones, which did not answer, and but for the losses. */
    public record Totals(VerdictsBySource tally, List<String> missingNodes, List<String> losses) {}

    private final Environment env;
    private final Genesis genesis;
    private final ClusterView views;
    private final Peers peers;
    private final RpcHandler ledger;
    private final RpcHandler watermarks;
    private final ReceiptDesk receipts;
    private final CellDoor door;
    private final VerdictTotals totals;
    private final Bookmarks bookmarks;
    private final FoundTokens tokens = new FoundTokens();
    private final Counter events;
    private final Counter eventsBySource;

    private @Nullable IngestEngine engine;
    private @Nullable Routes routes;

    public IngestService(
            Environment env,
            Genesis genesis,
            NodeDirectory directory,
            ClusterView views,
            Peers peers,
            RpcHandler ledger,
            RpcHandler watermarks,
            ReceiptDesk receipts,
            PrometheusRegistry registry)
            throws IOException {
        this.env = env;
        this.genesis = genesis;
        this.views = views;
        this.peers = peers;
        this.ledger = ledger;
        this.watermarks = watermarks;
        this.receipts = receipts;
        door = new CellDoor(env, peers, ledger, this::ownCell);
        // The node that took them over HTTP counts these verdicts.
        peers.register(PeerMethod.ENVELOPE, envelope -> door.handle("", envelope, _ -> {}));
        totals = new VerdictTotals(
                env, genesis, peers, directory.data().resolve("ingest"), directory.startMark(), views);
        bookmarks = new Bookmarks(
                env, peers, () -> view().topology().roster(), directory.data().resolve("ingest/bookmarks"));
        events = Counter.builder()
                .withoutExemplars()
                .name("hushcount_ingest_events_total")
                .help("Verdicts that this node gave to producers")
                .labelNames("protocol", "status")
                .register(registry);
        eventsBySource = Counter.builder()
                .withoutExemplars()
                .name("hushcount_ingest_source_events_total")
                .help("Verdicts that this node gave, by the name of the producer's token")
                .labelNames("source")
                .register(registry);
        peers.register(
                PeerMethod.VERDICT_TOTALS,
                day -> totals.of(Json.read(day, Integer.class)).thenApply(Json::write));
    }

    public View view() {
        View view = views.current();
        if (view == null) {
            throw new Refusal(503, "This node has not reached the cluster yet.");
        }
        return view;
    }

    /** False before the first view, and while the node is cut off from the controller. */
    public boolean knowsTokens() {
        return views.knowsTokens() && views.current() != null;
    }

    public Optional<Token> producer(String greetingText) {
        if (!views.knowsTokens()) {
            throw new Refusal(503, "This node is cut off from the controller, so it cannot check the token.");
        }
        requireTrace();
        View view = view();
        if (view.progress().holds(Progress.Hold.UNCLAIMED)) {
            throw new Refusal(503, Progress.UNCLAIMED_REASON);
        }
        Greeting greeting = Greeting.parse(greetingText);
        if (greeting.run() != null && !greeting.run().equals(view.run())) {
            throw new Refusal(503, "Another run of this cluster has named this node.");
        }
        return tokens.find(view.topology().tokens(), greeting.token())
                .filter(token -> token.role() == Role.INGEST && TokenExpiry.works(token, views.realTime(env)));
    }

    private List<String> ownCell() {
        View view = views.current();
        if (view == null) {
            return List.of();
        }
        Cells cells = Cells.of(view.topology().roster());
        int cell = cells.cellOf(peers.self());
        return cell == Cells.NONE ? List.of() : cells.members(cell);
    }

    /** Whether a producer that greets so may stay. One that only shows a receipt may not, but that is checked. */
    public boolean admits(String greetingText) {
        Greeting.receiptIn(greetingText).ifPresent(shown -> {
            var _ = receipts.isSettled("(unknown token)", shown);
        });
        return producer(greetingText).isPresent();
    }

    private void requireTrace() {
        if (!totals.hasLeftATrace()) {
            throw new Refusal(503, "This node's disk takes no writes, and no other node has heard of its start yet.");
        }
    }

    public String clusterId() {
        return genesis.clusterId();
    }

    public Bookmarks bookmarks() {
        return bookmarks;
    }

    public PlannedFields plannedFields() {
        return PlannedFields.of(view().schedule(), today());
    }

    public AcceptedTimes acceptedTimes() {
        View view = view();
        RealTime now = views.clusterTime(view, env);
        return view.schedule()
                .day(today())
                .filter(_ -> now.isKnown())
                .map(day -> new AcceptedTimes(
                        Instant.ofEpochSecond(now.latestMillis() / 1000).toString(),
                        view.progress().testClockMillis() != 0,
                        day.lateness().at(now.latestMillis()).toSeconds(),
                        day.earliness().toSeconds()))
                .orElseThrow(
                        () -> new Refusal(503, "This node does not know the time or today's plan yet. Try again."));
    }

    public RouteTable route() {
        return routes().forProducers();
    }

    /** A client that cannot read a table with cells sends to every node. */
    public byte[] encodedRoute(int newestFormat) {
        return routes().encoded(Math.clamp(newestFormat, RouteTable.FORMAT, RouteTable.FORMAT_WITH_RESCUE));
    }

    /** For a producer that holds earlier acknowledgements back: it sends their events again if this changes. */
    public String writeOffs() {
        return routes().writeOffs();
    }

    /** Answers {@link Ingest#ROUTE_METHOD}. */
    public CompletableFuture<byte[]> routeAfter(byte[] request) {
        if (request.length == 0) {
            return CompletableFuture.completedFuture(encodedRoute(RouteTable.FORMAT));
        }
        ByteReader in = new ByteReader(request);
        boolean same = in.readLong() == view().version();
        int newestFormat = in.remaining() > 0 ? in.readByte() : RouteTable.FORMAT_WITH_CELLS;
        return CompletableFuture.completedFuture(same ? new byte[0] : encodedRoute(newestFormat));
    }

    /** Answers an {@link Ingest} request from the binary port. */
    public CompletableFuture<byte[]> ingestBatches(String secret, byte[] request) {
        String source = producer(secret).orElseThrow().name();
        return ledger.handle(request).thenApply(answer -> {
            countAnswers(source, List.of(answer));
            return answer;
        });
    }

    /** Answers an {@link Envelope} from the binary port. */
    public CompletableFuture<byte[]> relayBatches(String secret, byte[] envelope) {
        String source = producer(secret).orElseThrow().name();
        return door.handle(source, envelope, answers -> countAnswers(source, answers));
    }

    /** Answers a {@link Watermark} from the binary port. */
    public CompletableFuture<byte[]> passWatermark(String secret, byte[] request) {
        HeardWatermark heard = new HeardWatermark(producer(secret).orElseThrow().name(), Watermark.decode(request));
        return view().topology().roster().level().admitsRelease6()
                ? CompletableFuture.completedFuture(new byte[0])
                : watermarks.handle(heard.encode());
    }

    /** Answers {@link Ingest#RECEIPT_METHOD}. */
    public CompletableFuture<byte[]> exchangeReceipt(String secret, byte[] shown) {
        return receipts.exchange(producer(secret).orElseThrow().name(), shown);
    }

    public ReceiptDesk receipts() {
        return receipts;
    }

    private synchronized Routes routes() {
        View view = view();
        if (routes == null || routes.version() != view.version()) {
            routes = new Routes(genesis, view, peers.self());
        }
        return routes;
    }

    private void countAnswers(String source, List<byte[]> answers) {
        List<Verdicts> judged = new ArrayList<>();
        for (byte[] answer : answers) {
            for (Ingest.Outcome outcome : Ingest.decodeAnswer(answer)) {
                if (outcome instanceof Ingest.Judged(Verdicts verdicts) && verdicts.size() > 0) {
                    judged.add(verdicts);
                }
            }
        }
        count("binary", source, judged);
    }

    /** A buffer with a column for each field that events need now. */
    public EventBuffer newBuffer(int expectedEvents) {
        requireTrace();
        engine().follow(routes().forSelf());
        return engine().newBuffer(route().fields(), expectedEvents);
    }

    /**
     * Waits so long for the verdicts, and then says {@code retry}. The caller bounds the memory that such calls hold together.
     *
     * @param heldUntil is told when the events will be let go, which may be after this has returned
     */
    public Verdicts judge(
            String source, EventBuffer buffer, Duration patience, Consumer<CompletableFuture<?>> heldUntil)
            throws InterruptedException {
        try {
            String writeOffs = writeOffs();
            CompletableFuture<Verdicts> sent = engine().send(buffer);
            heldUntil.accept(sent);
            Verdicts verdicts = awaitVerdicts(sent, buffer.size(), patience);
            // Sound shards answer at once, and their events may be given up while the request still waits for a lost
            // one.
            if (!writeOffs().equals(writeOffs)) {
                verdicts.withdrawAcknowledgements();
            }
            count("http", source, List.of(verdicts));
            return verdicts;
        } catch (IngestException | ExecutionException e) {
            LOG.error("The engine that forwards events has failed, and will be replaced", e);
            // Some may have been counted, so each gets "retry".
            return new Verdicts(buffer.size());
        }
    }

    private Verdicts awaitVerdicts(CompletableFuture<Verdicts> sent, int events, Duration patience)
            throws InterruptedException, ExecutionException {
        try {
            return env.await(sent, patience);
        } catch (TimeoutException overdue) {
            return new Verdicts(events);
        }
    }

    private synchronized IngestEngine engine() {
        if (engine == null || engine.hasFailed()) {
            engine = new IngestEngine(
                    env, new PeerTransport(), routes().forSelf(), new Limits(Integer.MAX_VALUE, DEADLINE, STUCK_AFTER));
        }
        return engine;
    }

    private void count(String protocol, String source, List<Verdicts> batches) {
        if (!batches.isEmpty()) {
            VerdictsBySource tally = VerdictsBySource.of(source, batches);
            tally.sources()
                    .values()
                    .forEach(statuses -> statuses.forEach((status, count) ->
                            events.labelValues(protocol, status).inc(count)));
            eventsBySource
                    .labelValues(source)
                    .inc(batches.stream().mapToLong(Verdicts::size).sum());
            totals.add(today(), tally);
        }
    }

    /** The day that verdicts are filed under now. */
    public int today() {
        return totals.today(view());
    }

    /** Asks every node, and waits a few seconds at most. */
    public Totals totals(int day) {
        Map<String, CompletableFuture<VerdictTotals.@Nullable Day>> answers = new TreeMap<>();
        for (NodeAddress node : view().topology().roster().nodes()) {
            answers.put(
                    node.id(),
                    peers.call(Peers.Lane.REQUESTS, node.id(), PeerMethod.VERDICT_TOTALS, Json.write(day), FOR_TOTALS)
                            .<VerdictTotals.@Nullable Day>handle((answer, failure) ->
                                    failure == null ? Json.read(answer, VerdictTotals.Day.class) : null));
        }
        VerdictsBySource sum = VerdictsBySource.EMPTY;
        Set<String> losses = new TreeSet<>();
        List<String> missing = new ArrayList<>();
        for (var answer : answers.entrySet()) {
            VerdictTotals.Day share = answer.getValue().join();
            if (share == null) {
                missing.add(answer.getKey());
            } else {
                sum = sum.plus(share.tally());
                losses.addAll(share.losses());
            }
        }
        if (Minutes.day(view().progress().lostThroughMinute()) == day) {
            losses.add("The cluster has lost part of that day's history, and perhaps of these totals.");
        }
        return new Totals(sum, missing, List.copyOf(losses));
    }

    @Override
    public void close() {

        synchronized (this) {
            if (engine != null) {
                engine.close();
            }
        }
        totals.close();
    }

    private final class PeerTransport implements Transport {
        @Override
        public CompletableFuture<byte[]> ingest(RouteTable.Node node, Payload request, Duration timeout) {
            return peers.call(Peers.Lane.REQUESTS, node.id(), PeerMethod.INGEST, request, timeout);
        }

        @Override
        public CompletableFuture<byte[]> relay(RouteTable.Node door, Payload envelope, Duration timeout) {
            return peers.call(Peers.Lane.REQUESTS, door.id(), PeerMethod.ENVELOPE, envelope, timeout);
        }

        @Override
        public RouteTable.Node firstDoor(long producer, List<RouteTable.Node> cell) {
            return cell.getFirst();
        }

        @Override
        public CompletableFuture<RouteTable> fetchRoute() {
            return CompletableFuture.completedFuture(routes().forSelf());
        }
    }
}
