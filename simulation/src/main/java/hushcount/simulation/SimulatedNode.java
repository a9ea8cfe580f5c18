package hushcount.simulation;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.privacy.noise.Salts;
import hushcount.rpc.RpcException;
import hushcount.server.admin.Refusal;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.control.witness.FoundingPermit;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.ledger.LedgerLimits;
import hushcount.server.node.Services;
import hushcount.server.peer.Peers;
import hushcount.server.read.chart.Charts;
import hushcount.server.read.release.Releases;
import hushcount.server.store.Directories;
import hushcount.server.store.HeapShares;
import hushcount.server.view.HeapLender;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import hushcount.simulation.disk.Disk;
import hushcount.simulation.machine.Endpoint;
import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.SimulatedProcess;
import hushcount.simulation.raft.ModelHost;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One machine with its disk, and the node's process while there is one. */
final class SimulatedNode {
    /** Stand for the port that producers use. */
    static final int INGEST_METHOD = 250;

    static final int ROUTE_METHOD = 251;
    static final int ENVELOPE_METHOD = 252;
    static final int RECEIPT_METHOD = 254;
    static final Map<Integer, String> PRODUCER_METHODS = Map.of(
            INGEST_METHOD,
            "producer_ingest",
            ROUTE_METHOD,
            "producer_route",
            ENVELOPE_METHOD,
            "producer_envelope",
            RECEIPT_METHOD,
            "producer_receipt");
    static final String PRODUCER_TOKEN = "producer";

    private static final String DATA = "data";
    private static final Duration RESTART_DELAY = Duration.ofSeconds(2);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(40);

    final NodeConfig config;
    final Machine machine;
    final Disk disk;

    /** Holds for each process that starts meanwhile. */
    boolean hasWrongSecret;

    private final World world;
    private final Consumer<View> watcher;
    private @Nullable Life life;
    private int dying;
    private boolean installed;

    /** What an HTTP request has to work with. */
    record Api(Environment env, Services services, Releases releases, Charts charts) {}

    interface Request<T> {
        T answer(Api api) throws IOException, InterruptedException, ExecutionException;
    }

    private interface Repair {
        void run(NodeDirectory directory) throws IOException;
    }

    private static final class Life {
        final SimulatedProcess process;
        final Endpoint endpoint;
        final CompletableFuture<Api> started = new CompletableFuture<>();

        Life(SimulatedProcess process, Endpoint endpoint) {
            this.process = process;
            this.endpoint = endpoint;
        }
    }

    /** The watcher is shown each view that the node follows. */
    SimulatedNode(World world, NodeConfig config, Consumer<View> watcher) {
        this.world = world;
        this.config = config;
        this.watcher = watcher;
        machine = world.scenario.fleet() == null
                ? new Machine(id(), world.random.nextInt(1, 3), world.random.nextDouble(0.5, 1))
                : Fleet.server(id(), world.random.nextDouble(0.5, 1));
        machine.memoryBytes = world.scenario.memoryBytes();
        disk = new Disk(world.scheduler);
    }

    String id() {
        return config.self().id();
    }

    boolean isUp() {
        return life != null;
    }

    /** Does nothing to a node that runs. One that fails to start is started again, as a service manager would. */
    void start() {
        if (life == null) {
            SimulatedProcess process = new SimulatedProcess(world.scheduler, machine);
            Life born = new Life(process, world.network.attach(process));
            life = born;
            NodeDirectory directory = new NodeDirectory(disk.mount());
            process.spawn(() -> boot(born, directory));
        }
    }

    void kill() {
        disk.unmount();
        end(true);
    }

    /** Whether all its dead processes have freed their memory. */
    boolean isCleanedUp() {
        return dying == 0;
    }

    void losePower() {
        disk.losePower();
        end(false);
    }

    /** Hands over what it leads first, as on SIGTERM. */
    void stop() {
        tryAsk(api -> {
            api.services().resign();
            return true;
        });
        kill();
    }

    Disk.Image copyData() {
        return disk.image(DATA);
    }

    /** Kills the node, and puts an old copy in the place of its data directory, or nothing. */
    void replaceData(Disk.@Nullable Image image) {
        kill();
        disk.replace(DATA, image);
    }

    /** Kills the node, and deletes the files under its data directory whose paths fit. */
    void deleteData(Predicate<String> paths) {
        kill();
        offline(directory -> {
            for (Path file : Directories.filesUnder(directory.data())) {
                if (paths.test(directory.data().relativize(file).toString())) {
                    Directories.deleteTree(file);
                }
            }
        });
    }

    Optional<String> damageData() {
        return disk.damage(path -> path.startsWith("/" + DATA + "/"));
    }

    /** A node finds such damage only when it reads that part of an archive or a snapshot, which may be never. It then sets the file aside. */
    boolean hasDamagedFile() {
        return disk.hasDamagedFile(path -> !path.contains("/damaged/"));
    }

    void declareControllerLost() {
        offline(directory -> RosterKeeper.declareControllerLost(config, directory.roster()));
    }

    /** Calls one of the node's own peer methods, if it runs, and ignores the answer. */
    void tell(int method, Object request) {
        tryAsk(_ -> Objects.requireNonNull(life)
                .endpoint
                .call(Peers.Lane.CONTROL, id(), method, Json.write(request), Duration.ofSeconds(3)));
    }

    void setPaused(boolean paused) {
        if (life != null) {
            life.process.setPaused(paused);
        }
    }

    Optional<View> view() {
        return api().map(api -> api.services().link.current());
    }

    Optional<Salts> saltsThrough(Publication published) {
        return api().flatMap(api -> api.services().counter.saltsThrough(published));
    }

    /** Runs a request on one of the node's threads, and waits. Empty if it is refused, or there is no answer. */
    <T> Optional<T> tryAsk(Request<T> request) {
        try {
            return Optional.of(ask(request));
        } catch (Refusal refusal) {
            return Optional.empty();
        }
    }

    <T> T ask(Request<T> request) {
        Api api = api().orElseThrow(() -> new Refusal(503, id() + " is down"));
        SimulatedProcess process = Objects.requireNonNull(life).process;
        CompletableFuture<T> answer = new CompletableFuture<>();
        process.spawn(() -> {
            try {
                T result = request.answer(api);
                if (!process.isDead()) {
                    answer.complete(result);
                }
            } catch (Refusal | IOException | InterruptedException | ExecutionException e) {
                answer.completeExceptionally(RpcException.unwrap(e));
            } finally {
                answer.completeExceptionally(new IOException(id() + " has died"));
            }
        });
        try {
            return world.outside.within(REQUEST_TIMEOUT, answer).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof Refusal refusal ? refusal : new Refusal(503, RpcException.describe(e));
        }
    }

    private void offline(Repair repair) {
        try {
            repair.run(new NodeDirectory(disk.mount()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Optional<Api> api() {
        return life != null && life.started.state() == Future.State.SUCCESS
                ? Optional.of(life.started.resultNow())
                : Optional.empty();
    }

    private void boot(Life born, NodeDirectory directory) {
        SimulatedProcess process = born.process;
        Endpoint peers = born.endpoint;
        boolean misled = hasWrongSecret;
        try {
            if (!installed && config.genesis().nodes().contains(config.self())) {
                FoundingPermit.issueForCopiesToo(directory);
            }
            installed = true;
            Services services = new Services(
                    process,
                    () -> false,
                    directory,
                    config,
                    Backup.AUTHORITY.getPublic(),
                    misled ? new WrongSecret(peers, config.genesis().settings().cellSize() != null) : peers,
                    (members, others, _) -> peers.know(members, others),
                    (path, copier) -> FaultyLeader.plantedIn(
                            new ModelHost(process, path, peers, copier, world.scenario.snapshotBytes()), world),
                    HeapLender.UNLIMITED,
                    LedgerLimits.TINY,
                    _ -> {
                        throw new UnsupportedOperationException("no scenario has an object store");
                    },
                    /* leastJournalBytes= */ 256,
                    new PrometheusRegistry());
            peers.registerForAnyCertificate(
                    INGEST_METHOD, request -> services.ingest.ingestBatches(PRODUCER_TOKEN, request));
            peers.registerForAnyCertificate(
                    ENVELOPE_METHOD, request -> services.ingest.relayBatches(PRODUCER_TOKEN, request));
            peers.registerForAnyCertificate(
                    RECEIPT_METHOD, shown -> services.ingest.exchangeReceipt(PRODUCER_TOKEN, shown));
            peers.registerForAnyCertificate(ROUTE_METHOD, services.ingest::routeAfter);
            services.link.onChange(() -> {
                if (!process.isDead() && !misled) {
                    watcher.accept(Objects.requireNonNull(services.link.current()));
                }
            });
            Api api = new Api(
                    process,
                    services,
                    new Releases(process, services.link, services.link),
                    new Charts(process, new HeapShares(process.maxHeapBytes()).cachedCharts()));
            services.join(List::of);
            born.started.complete(api);
        } catch (IOException e) {
            born.started.completeExceptionally(e);
            if (!process.isDead()) {
                world.note(id() + " cannot start: " + e.getMessage());
                world.outside.schedule(RESTART_DELAY, () -> restart(born));
            }
        }
    }

    private void restart(Life failed) {
        if (failed.equals(life)) {
            kill();
            start();
        }
    }

    private void end(boolean machineIsUp) {
        Life ended = life;
        if (ended == null) {
            return;
        }
        life = null;
        ended.process.markDead();
        ended.process.setPaused(false);
        ended.endpoint.close(machineIsUp);
        dying++;
        var _ = ended.started
                .thenAcceptAsync(api -> api.services().close(), ended.process::spawn)
                .whenComplete((_, _) -> dying--);
    }
}
