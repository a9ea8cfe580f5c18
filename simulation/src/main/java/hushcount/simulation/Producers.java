package hushcount.simulation;

import hushcount.client.EventBuffer;
import hushcount.client.IngestEngine;
import hushcount.client.Limits;
import hushcount.client.ReceiptHolder;
import hushcount.client.Transport;
import hushcount.server.ingest.IngestService;
import hushcount.server.peer.Peers;
import hushcount.simulation.machine.Endpoint;
import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.SimulatedProcess;
import hushcount.wire.ByteWriter;
import hushcount.wire.Payload;
import hushcount.wire.RouteTable;
import hushcount.wire.Verdicts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Sends the workload, through the Java client's engine on machines of its own, and as text through any node. */
final class Producers implements AutoCloseable {
    private static final Duration BATCH_GAP = Duration.ofMillis(800);
    private static final Duration ROUTE_TIMEOUT = Duration.ofSeconds(2);
    private static final List<String> FIELDS = List.of("track", "region");

    /** Beside a fleet's steady batches, which never come as text. */
    private static final int FLEET_OCCASIONAL_EVENTS = 20;

    private final World world;
    private final Cluster cluster;
    private final Workload workload;
    private final VerdictJudge judge;
    private final List<IngestEngine> engines = new ArrayList<>();
    private final List<ReceiptHolder> holders = new ArrayList<>();
    private final List<Long> recentAckNanos = new ArrayList<>();
    private int waiting;

    Producers(World world, Cluster cluster, Workload workload, VerdictJudge judge) throws InterruptedException {
        this.world = world;
        this.cluster = cluster;
        this.workload = workload;
        this.judge = judge;
        RouteTable route = cluster.insist(
                "a first route",
                () -> cluster.any().ask(api -> api.services().ingest.route()));
        for (int number = 1; number <= world.scenario.producers(); number++) {
            SimulatedProcess process = new SimulatedProcess(world.scheduler, new Machine("p" + number, 4, 1));
            Endpoint endpoint = world.network.attach(process);
            ReceiptHolder holder = new ReceiptHolder(
                    process,
                    (node, receipt, timeout) -> endpoint.call(
                            Peers.Lane.REQUESTS, node.id(), SimulatedNode.RECEIPT_METHOD, receipt, timeout));
            holders.add(holder);
            engines.add(new IngestEngine(
                    process, new Link(endpoint, holder, route), route, new Limits(Limits.DEFAULT_MEMORY_BYTES, null)));
        }
    }

    void run(BooleanSupplier goesOn) throws InterruptedException {
        Fleet fleet = world.scenario.fleet();
        if (fleet != null) {
            for (IngestEngine engine : engines) {
                var _ = world.fork(() -> sendSteadily(engine, fleet, goesOn));
            }
        }
        while (goesOn.getAsBoolean()) {
            var _ = send(
                    fleet == null
                            ? (int) (world.scenario.eventsPerSecond() * BATCH_GAP.toMillis() / 1000)
                            : FLEET_OCCASIONAL_EVENTS);
            world.sleep(BATCH_GAP.multipliedBy(world.random.nextInt(50, 150)).dividedBy(100));
        }
    }

    void sendAndAwait(int events) throws InterruptedException {
        CompletableFuture<Void> judged = send(events);
        if (!world.await(Cluster.PATIENCE, judged::isDone)) {
            throw new Stuck("ingest has stopped: " + cluster.status());
        }
    }

    /** Completes once every event has its verdict. */
    CompletableFuture<Void> send(int events) {
        List<Play> batch = workload.next(events);
        return send(batch, world.random.nextInt(4) == 0, () -> world.pick(engines));
    }

    /** Of the batches that were answered since the last call. */
    double takeAckP99Seconds() {
        double seconds = Meter.quantile(recentAckNanos, 0.99, nanos -> nanos / 1e9);
        recentAckNanos.clear();
        return seconds;
    }

    private void sendSteadily(IngestEngine engine, Fleet fleet, BooleanSupplier goesOn) throws InterruptedException {
        int events =
                (int) Math.max(1, fleet.eventsPerSecond() * fleet.batchGap().toMillis() / 1000 / engines.size());
        while (goesOn.getAsBoolean()) {
            world.sleep(
                    fleet.batchGap().multipliedBy(world.random.nextInt(50, 150)).dividedBy(100));
            var _ = send(workload.next(events), false, () -> engine);
        }
    }

    private CompletableFuture<Void> send(List<Play> batch, boolean asText, Supplier<IngestEngine> engine) {
        long startNanos = world.scheduler.nowNanos();
        waiting++;
        return world.fork(() -> {
            for (List<Play> left = batch; !left.isEmpty(); ) {
                VerdictJudge.Call call = judge.begin(left);
                left = call.end(asText ? sendAsText(left) : sendAsBatch(engine.get(), left));
                world.sleep(left.isEmpty() ? Duration.ZERO : BATCH_GAP);
            }
            recentAckNanos.add(world.scheduler.nowNanos() - startNanos);
            waiting--;
        });
    }

    void awaitVerdicts() throws InterruptedException {
        if (!world.await(Cluster.PATIENCE, () -> waiting == 0)) {
            throw new Stuck(waiting + " batches get no verdicts: " + cluster.status());
        }
    }

    @Override
    public void close() {
        engines.forEach(IngestEngine::close);
        holders.forEach(ReceiptHolder::close);
    }

    private Verdicts sendAsBatch(IngestEngine engine, List<Play> plays) throws InterruptedException {
        EventBuffer buffer = engine.newBuffer(FIELDS, plays.size());
        for (Play play : plays) {
            FIELDS.forEach(field -> buffer.set(buffer.column(field), play.field(field)));
            buffer.set(EventBuffer.EVENT_ID, play.id())
                    .set(EventBuffer.USER, play.user)
                    .add(play.timeMillis);
        }
        return engine.send(buffer).join();
    }

    private Verdicts sendAsText(List<Play> plays) {
        EventText text = EventText.of(plays, world.random);
        return cluster.any()
                .tryAsk(api -> {
                    IngestService ingest = api.services().ingest;
                    EventBuffer buffer = ingest.newBuffer(plays.size());
                    text.readInto(buffer);
                    return ingest.judge("producer", buffer, IngestService.PATIENCE, _ -> {});
                })
                .orElseGet(() -> new Verdicts(plays.size()));
    }

    private final class Link implements Transport {
        private final Endpoint endpoint;
        private final ReceiptHolder receipts;

        private final List<String> doors = new ArrayList<>();
        private RouteTable newest;

        Link(Endpoint endpoint, ReceiptHolder receipts, RouteTable first) {
            this.receipts = receipts;
            newest = first;
            this.endpoint = endpoint;
        }

        @Override
        public CompletableFuture<byte[]> ingest(RouteTable.Node node, Payload request, Duration timeout) {
            return receipts.after(
                    node,
                    endpoint.call(
                            Peers.Lane.REQUESTS,
                            node.id(),
                            SimulatedNode.INGEST_METHOD,
                            request.toByteArray(),
                            timeout));
        }

        @Override
        public CompletableFuture<byte[]> relay(RouteTable.Node door, Payload envelope, Duration timeout) {
            if (!doors.contains(door.id())) {
                doors.add(door.id());
            }
            return receipts.after(
                    door,
                    endpoint.call(
                            Peers.Lane.REQUESTS,
                            door.id(),
                            SimulatedNode.ENVELOPE_METHOD,
                            envelope.toByteArray(),
                            timeout));
        }

        @Override
        public void follow(RouteTable route) {
            receipts.follow(route);
        }

        /** Asks whom the real client would: in cells a door if it has any, since it is connected to those. */
        @Override
        public CompletableFuture<RouteTable> fetchRoute() {
            RouteTable known = newest;
            return endpoint.call(
                            Peers.Lane.REQUESTS,
                            known.cells().isEmpty() || doors.isEmpty()
                                    ? cluster.any().id()
                                    : world.pick(doors),
                            SimulatedNode.ROUTE_METHOD,
                            new ByteWriter().writeLong(known.version()).toByteArray(),
                            ROUTE_TIMEOUT)
                    .thenApply(newer -> newest = newer.length == 0 ? known : RouteTable.decode(newer));
        }
    }
}
