package hushcount.simulation;

import hushcount.client.EventBuffer;
import hushcount.client.IngestEngine;
import hushcount.client.Limits;
import hushcount.client.Transport;
import hushcount.server.ingest.IngestService;
import hushcount.server.peer.Peers;
import hushcount.simulation.machine.Endpoint;
import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.SimulatedProcess;
import hushcount.wire.Payload;
import hushcount.wire.RouteTable;
import hushcount.wire.Verdicts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Sends the workload, through the Java client's engine on machines of its own, and as text through any node. */
final class Producers implements AutoCloseable {
    private static final Duration BATCH_GAP = Duration.ofMillis(800);
    private static final Duration ROUTE_TIMEOUT = Duration.ofSeconds(2);
    private static final List<String> FIELDS = List.of("track", "region");

    private final World world;
    private final Cluster cluster;
    private final Workload workload;
    private final VerdictJudge judge;
    private final List<IngestEngine> engines = new ArrayList<>();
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
            engines.add(new IngestEngine(
                    process,
                    new Link(world.network.attach(process)),
                    route,
                    new Limits(Limits.DEFAULT_MEMORY_BYTES, null)));
        }
    }

    void run(BooleanSupplier goesOn) throws InterruptedException {
        while (goesOn.getAsBoolean()) {
            var _ = send((int) (world.scenario.eventsPerSecond() * BATCH_GAP.toMillis() / 1000));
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
        boolean asText = world.random.nextInt(4) == 0;
        waiting++;
        return world.fork(() -> {
            for (List<Play> left = batch; !left.isEmpty(); ) {
                VerdictJudge.Call call = judge.begin(left);
                left = call.end(asText ? sendAsText(left) : sendAsBatch(left));
                world.sleep(left.isEmpty() ? Duration.ZERO : BATCH_GAP);
            }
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
    }

    private Verdicts sendAsBatch(List<Play> plays) throws InterruptedException {
        IngestEngine engine = world.pick(engines);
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
                    return ingest.judge("producer", buffer);
                })
                .orElseGet(() -> new Verdicts(plays.size()));
    }

    private final class Link implements Transport {
        private final Endpoint endpoint;

        Link(Endpoint endpoint) {
            this.endpoint = endpoint;
        }

        @Override
        public CompletableFuture<byte[]> ingest(RouteTable.Node node, Payload request, Duration timeout) {
            return endpoint.call(
                    Peers.Lane.REQUESTS, node.id(), SimulatedNode.INGEST_METHOD, request.toByteArray(), timeout);
        }

        @Override
        public CompletableFuture<RouteTable> fetchRoute() {
            return endpoint.call(
                            Peers.Lane.REQUESTS,
                            cluster.any().id(),
                            SimulatedNode.ROUTE_METHOD,
                            new byte[0],
                            ROUTE_TIMEOUT)
                    .thenApply(RouteTable::decode);
        }
    }
}
