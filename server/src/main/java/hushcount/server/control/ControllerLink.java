package hushcount.server.control;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Json;
import hushcount.rpc.RpcException;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.ControllerClient;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.control.Protocol.Heartbeat;
import hushcount.server.control.Protocol.Order;
import hushcount.server.control.Protocol.Outcome;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A node's side of the controller: it follows the view, sends heartbeats, and bears witness to each release. */
public final class ControllerLink implements ClusterView, ControllerClient, AutoCloseable {
    private static final Duration QUICK = Duration.ofSeconds(1);
    private static final Duration SLOW = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofMillis(2500);
    private static final Duration BETWEEN_REPORTS = Duration.ofMillis(10);

    private final Environment env;
    private final RosterKeeper rosters;
    private final LeaderCaller leader;
    private final FreshViews fresh;
    private final Witness witness;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final List<Worker> workers = new CopyOnWriteArrayList<>();
    private final ExecutorService witnessWriter;

    private volatile @Nullable View view;
    private volatile @Nullable Worker reporter;

    public ControllerLink(Environment env, Peers peers, RosterKeeper rosters, NodeDirectory directory)
            throws IOException {
        this.env = env;
        witnessWriter = env.pool("witness", Urgency.RELEASE, 1);
        this.rosters = rosters;
        this.leader = new LeaderCaller(env, peers, rosters);
        this.fresh = new FreshViews(peers, () -> view, this::askLeader);
        this.witness = new Witness(directory);
        peers.register(
                PeerMethod.WITNESS,
                request -> CompletableFuture.supplyAsync(
                        () -> Json.write(witness.record(Json.read(request, Witness.Request.class))), witnessWriter));
    }

    public void start(Supplier<NodeReport> reports) {
        Worker reporting = new Worker(env, "reporter", Urgency.RELEASE, () -> report(reports));
        reporter = reporting;
        workers.addAll(List.of(
                reporting,
                new Worker(env, "view-watcher", Urgency.RELEASE, this::watch),
                new Worker(env, "roster", this::keepRoster)));
        workers.forEach(Worker::start);
    }

    @Override
    public @Nullable View current() {
        return view;
    }

    @Override
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public void reportSoon() {
        Worker reporting = reporter;
        if (reporting != null) {
            reporting.wake();
        }
    }

    @Override
    public CompletableFuture<View> freshView() {
        return fresh.read();
    }

    @Override
    public CompletableFuture<Status> status() {
        return leader.call(PeerMethod.STATUS, Protocol.NOTHING, PATIENCE, PATIENCE)
                .thenApply(answer -> Json.read(answer, Status.class));
    }

    @Override
    public CompletableFuture<JsonNode> admin(String operator, AdminRequest request) {
        return order(PeerMethod.ADMIN, new Order(operator, request));
    }

    CompletableFuture<JsonNode> restore(String operator, ClosedDay day) {
        return order(PeerMethod.RESTORE_DAY, new Protocol.Restoration(operator, day));
    }

    CompletableFuture<JsonNode> restore(Protocol.ControllerRestoration restoration) {
        return order(PeerMethod.RESTORE_CONTROLLER, restoration);
    }

    CompletableFuture<ControllerBackup> backUp() {
        return order(PeerMethod.BACK_UP_CONTROLLER, List.of())
                .thenApply(answer -> Json.MAPPER.treeToValue(answer, ControllerBackup.class));
    }

    private CompletableFuture<JsonNode> order(int method, Object order) {
        return leader.call(method, Json.write(order), PATIENCE, SLOW).thenApply(answer -> {
            Outcome outcome = Json.read(answer, Outcome.class);
            if (outcome.status() != 200) {
                throw new Refusal(outcome.status(), outcome.body().asString());
            }
            return outcome.body();
        });
    }

    @Override
    public void close() {
        workers.forEach(Worker::close);
        witnessWriter.shutdown();
    }

    private CompletableFuture<View> askLeader() {
        return fetch(PeerMethod.FRESH_VIEW, QUICK, PATIENCE).thenApply(_ -> Objects.requireNonNull(view));
    }

    private CompletableFuture<Void> fetch(int method, Duration attempt, Duration patience) {
        View base = view;
        return leader.call(method, Json.write(base == null ? 0 : base.version()), attempt, patience)
                .thenAccept(answer -> {
                    if (answer.length > 0) {
                        adopt(ViewPatch.unpack(answer).applyTo(base));
                    }
                });
    }

    private void adopt(View newer) {
        rosters.adoptFromController(newer.topology().roster());
        synchronized (this) {
            if (view != null && view.version() >= newer.version()) {
                return;
            }
            view = newer;
        }
        listeners.forEach(Runnable::run);
    }

    private Duration watch() throws InterruptedException {
        // The first view must be fresh: a node deletes the copies that its view does not give it.
        CompletableFuture<Void> next = view == null
                ? fetch(PeerMethod.FRESH_VIEW, SLOW, QUICK)
                : fetch(PeerMethod.WATCH_VIEW, heartbeat().plus(QUICK), QUICK);
        if (succeeds(next)) {
            return Duration.ZERO;
        }
        // A new leader can publish nothing until it has heard from the nodes.
        reportSoon();
        return leader.pause();
    }

    private Duration report(Supplier<NodeReport> reports) throws InterruptedException {
        // Read first, so that the report is made under this view or a newer one.
        View seen = view;
        byte[] heartbeat =
                Json.write(new Heartbeat(reports.get(), witness.minute(), seen == null ? 0 : seen.version()));
        Duration attempt = QUICK.plus(heartbeat()).dividedBy(2);
        boolean heard = succeeds(leader.call(PeerMethod.REPORT, heartbeat, attempt, heartbeat()));
        // Shards close their minute one after another; this merges their wake-ups.
        env.sleep(heard ? BETWEEN_REPORTS : leader.pause());
        return heard ? heartbeat() : Duration.ZERO;
    }

    private Duration keepRoster() throws IOException {
        if (!rosters.confirmed() || !leader.heardWithin(heartbeat().plus(QUICK))) {
            rosters.askAround();
        }
        rosters.save();
        View seen = view;
        if (seen != null) {
            // Unless a view says otherwise, most witnesses have vouched for it, so a copy can go on from it.
            witness.record(new Witness.Request(
                    seen.progress().accountedMinute(), !seen.progress().copied()));
        }
        return heartbeat().dividedBy(rosters.confirmed() ? 2 : 5);
    }

    private Duration heartbeat() {
        return NodeReports.heartbeat(rosters.current().nodes().size());
    }

    /** Failing is ordinary here: it means that the controller has no leader just now. */
    private static boolean succeeds(CompletableFuture<?> call) throws InterruptedException {
        try {
            call.get();
            return true;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException bug && !(bug instanceof RpcException)) {
                throw bug;
            }
            return false;
        }
    }
}
