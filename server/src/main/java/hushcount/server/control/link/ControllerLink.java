package hushcount.server.control.link;

import hushcount.env.Clock;
import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.ControllerClient;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.admin.Ticket;
import hushcount.server.control.clock.AgreedTime;
import hushcount.server.control.orders.ControllerBackup;
import hushcount.server.control.orders.OfflineOrders;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.orders.Protocol.Order;
import hushcount.server.control.orders.Protocol.Outcome;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.control.witness.Generations;
import hushcount.server.control.witness.OutsideWitness;
import hushcount.server.control.witness.StartCheck;
import hushcount.server.control.witness.Witness;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Placement;
import hushcount.server.view.RealTime;
import hushcount.server.view.RowAllowance;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A node's side of the controller: it wires up the parts that follow the view, report, and bear witness, and sends orders. */
public final class ControllerLink implements ClusterView, ControllerClient, AutoCloseable {
    private static final Duration FOR_STATUS = Duration.ofSeconds(6);

    private final Environment env;
    private final String self;
    private final Peers peers;
    private final RosterKeeper rosters;
    private final LeaderCaller leader;
    private final HeadCaller heads;
    private final ViewFollower views;
    private final CellHead head;
    private final Witness witness;
    private final WitnessQuorum witnesses;
    private final AgreedTime time = new AgreedTime();
    private final OfflineOrders orders;
    private final Worker keeper;
    private final Worker adopter;
    private final ExecutorService witnessWriter;
    private final AtomicLong fencedVersion = new AtomicLong();

    private volatile @Nullable Reporter reporter;
    private volatile @Nullable StartCheck startCheck;

    public ControllerLink(Environment env, Peers peers, RosterKeeper rosters, NodeDirectory directory)
            throws IOException {
        this.env = env;
        self = peers.self();
        this.peers = peers;
        this.rosters = rosters;
        leader = new LeaderCaller(env, peers, rosters);
        heads = new HeadCaller(env, peers, rosters);
        // A new leader can publish nothing until it has heard from the nodes.
        views = new ViewFollower(env, peers, rosters, heads, leader, this::reportSoon);
        head = new CellHead(env, peers, rosters, heads, leader, views);
        keeper = new Worker(env, "roster", this::keepFiles);
        witness = new Witness(self, directory, env::nanoTime);
        orders = new OfflineOrders(directory);
        witnesses = new WitnessQuorum(peers);
        adopter = new Worker(env, "witness-adopter", this::adoptWitness);
        views.onChange(adopter::wake);
        witnessWriter = env.pool("witness", Urgency.RELEASE, 1);
        peers.register(
                PeerMethod.WITNESS,
                request -> CompletableFuture.supplyAsync(
                        () -> Json.write(witness.record(Json.read(request, Witness.Request.class))), witnessWriter));
        peers.register(PeerMethod.FENCE, request -> {
            fencedVersion.accumulateAndGet(Json.read(request, Long.class), Math::max);
            reportSoon();
            return CompletableFuture.completedFuture(Protocol.NOTHING);
        });
    }

    public void start(Supplier<NodeReport> reports) {
        Reporter reporting = new Reporter(
                env,
                rosters,
                heads,
                leader,
                new Reporter.Sources(reports, views::current, witness, this::fencedVersion));
        reporter = reporting;
        head.start();
        reporting.start();
        views.start();
        keeper.start();
        adopter.start();
    }

    @Override
    public @Nullable View current() {
        return views.current();
    }

    public void checkStartAgainst(OutsideWitness store) {
        startCheck = new StartCheck(env, store);
        views.onChange(this::hasCheckedStart);
    }

    @Override
    public boolean hasCheckedStart() {
        StartCheck check = startCheck;
        return check == null || check.hasPassedAt(current());
    }

    @Override
    public Duration age() {
        return views.age();
    }

    @Override
    public long fencedVersion() {
        return fencedVersion.get();
    }

    @Override
    public RowAllowance rowAllowance() {
        Reporter reporting = reporter;
        return reporting == null ? RowAllowance.UNLIMITED : reporting.rowAllowance();
    }

    @Override
    public RealTime realTime(Clock machine) {
        return time.now(machine);
    }

    /** Takes what this node's peers show of the real time. */
    public void noteTime(RealTime told) {
        time.note(told, env);
    }

    @Override
    public void onChange(Runnable listener) {
        views.onChange(listener);
    }

    @Override
    public void reportSoon() {
        Reporter reporting = reporter;
        if (reporting != null) {
            reporting.reportSoon();
        }
    }

    @Override
    public CompletableFuture<View> freshView() {
        return views.read();
    }

    @Override
    public CompletableFuture<Status> status() {
        return (heads.inUse()
                        ? heads.call(PeerMethod.CELL_STATUS, Protocol.NOTHING, FOR_STATUS, FOR_STATUS.dividedBy(3))
                        : leader.status())
                .thenApply(answer -> Json.read(answer, Status.class));
    }

    @Override
    public CompletableFuture<JsonNode> admin(String operator, AdminRequest request, @Nullable Ticket ticket) {
        Order order = new Order(operator, request, ticket);
        if (request instanceof AdminRequest.RetireJoinSecrets(Instant before, boolean evenInUse) && evenInUse) {
            return freshView()
                    .thenCompose(_ -> new SecretRetirement(peers, rosters::current, before)
                            .outcomeOf(order(PeerMethod.ADMIN, order)));
        }
        return order(PeerMethod.ADMIN, order);
    }

    @Override
    public CompletableFuture<JsonNode> challenge() {
        return order(PeerMethod.CHALLENGE, "");
    }

    @Override
    public CompletableFuture<Duration> standIn(String proof) {
        return order(PeerMethod.STAND_IN, proof).thenApply(left -> Json.MAPPER.treeToValue(left, Duration.class));
    }

    public CompletableFuture<JsonNode> restore(Protocol.Restoration restoration) {
        return order(PeerMethod.RESTORE_DAY, restoration);
    }

    public CompletableFuture<JsonNode> restore(Protocol.ControllerRestoration restoration) {
        return order(PeerMethod.RESTORE_CONTROLLER, restoration);
    }

    CompletableFuture<JsonNode> store(Protocol.NewCatalogue catalogue) {
        return order(PeerMethod.STORE_CATALOGUE, catalogue);
    }

    public CompletableFuture<byte[]> passWatermark(byte[] heard) {
        return leader.watermark(heard);
    }

    public CompletableFuture<JsonNode> halt(Protocol.UnhonouredReceipt receipt) {
        return order(PeerMethod.HALT_FOR_RECEIPT, receipt);
    }

    public CompletableFuture<JsonNode> audit(AuditEntry entry) {
        return order(PeerMethod.AUDIT, entry);
    }

    public CompletableFuture<JsonNode> offload(Protocol.Offload days) {
        return order(PeerMethod.OFFLOAD_DAYS, days);
    }

    public CompletableFuture<ControllerBackup> backUp() {
        return order(PeerMethod.BACK_UP_CONTROLLER, List.of())
                .thenApply(answer -> Json.MAPPER.treeToValue(answer, ControllerBackup.class));
    }

    private CompletableFuture<JsonNode> order(int method, Object order) {
        return leader.order(method, order).thenApply(answer -> {
            Outcome outcome = Json.read(answer, Outcome.class);
            if (outcome.status() != 200) {
                throw new Refusal(outcome.status(), outcome.body().asString());
            }
            return outcome.body();
        });
    }

    @Override
    public void close() {
        Optional.ofNullable(reporter).ifPresent(Reporter::close);
        views.close();
        head.close();
        keeper.close();
        adopter.close();
        witnessWriter.shutdown();
    }

    /** The roster's, the witness's, and those of orders that were given on this machine. */
    private Duration keepFiles() throws IOException {
        boolean throughHeads = heads.inUse() && !heads.isHead();
        boolean inTouch = throughHeads ? heads.servedWithin(leader.longestWatch()) : leader.isInReach();
        if (!rosters.confirmed() || !inTouch) {
            rosters.askAround(throughHeads ? heads.heads() : List.of());
        }
        rosters.save();
        View seen = views.current();
        if (seen != null) {
            witness.record(
                    new Witness.Request(seen.progress().accountedMinute(), Witness.Adopt.NONE, Generations.NONE));
            orders.handOver(this::audit);
        }
        return rosters.heartbeat().dividedBy(rosters.confirmed() ? 2 : 5);
    }

    /** No view makes a witness vouch, since a leader that was paused hands out old ones. */
    private Duration adoptWitness() throws InterruptedException {
        Placement controller = rosters.current().controller();
        if (!witness.vouches() && rosters.confirmed() && controller.heldBy(self)) {
            witnesses.adoptOwn(witness, controller.members());
        }
        return rosters.heartbeat();
    }
}
