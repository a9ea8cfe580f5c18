package hushcount.server.control;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Trouble;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.control.link.ForgottenNodes;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.control.link.RosterOffers;
import hushcount.server.control.orders.Administration;
import hushcount.server.control.orders.Auditing;
import hushcount.server.control.orders.HaltRules;
import hushcount.server.control.orders.LeaseBook;
import hushcount.server.control.orders.OrderEnvelope;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.orders.Protocol.Order;
import hushcount.server.control.orders.ReceiptHalts;
import hushcount.server.control.orders.StoreOrders;
import hushcount.server.control.orders.SurvivorCheck;
import hushcount.server.control.plan.KnownKeysDrafter;
import hushcount.server.control.reports.CounterRoom;
import hushcount.server.control.reports.Heartbeat;
import hushcount.server.control.reports.HeartbeatInbox;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.reports.WatermarkInbox;
import hushcount.server.control.salt.SaltKeeper;
import hushcount.server.control.state.ControllerCopies;
import hushcount.server.control.state.ControllerMachine;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.witness.ReceiptWait;
import hushcount.server.control.witness.Succession;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.settings.Settings;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.Roster;
import hushcount.server.view.RowAllowance;
import hushcount.server.view.TestClock;
import hushcount.server.view.Worker;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's replica of the controller, if the roster gives it one, and the thread that acts while it leads. */
public final class ControllerService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerService.class);
    private static final Set<ReplicaStatus.Role> WORKING =
            Set.of(ReplicaStatus.Role.FOLLOWER, ReplicaStatus.Role.LEADER);
    private static final int MOST_WAITING_QUESTIONS = 256;
    private static final Duration IDLE_STEP = Duration.ofMillis(100);
    private static final Duration FOR_FRESH_VIEW = Duration.ofSeconds(3);

    /** How long a proof stands in for a token. A node of 6.0.0 would remember it for any longer time. */
    private static final Duration FOR_ONE_REQUEST = Duration.ofNanos(1);

    private interface Answering {
        Object answer(ControllerLeader leadership) throws ExecutionException, InterruptedException, TimeoutException;
    }

    /** Fetches what the controller's members keep beside its log. */
    public interface Preparation {
        void prepareFor(Roster roster) throws InterruptedException;
    }

    private record Question(Answering answering, CompletableFuture<byte[]> answer) {}

    private final Environment env;
    private final Founding founding;
    private final Peers peers;
    private final RaftHost raft;
    private final ControllerCopies stored;
    private final RosterKeeper rosters;
    private final ClusterClock clock;
    private final SurvivorCheck survivorCheck;
    private final CounterReader counters;
    private final KnownKeysDrafter drafter;
    private final LocalFiles files;
    private final Succession.Witness store;
    private volatile StoreNews storeNews = StoreNews.NONE;
    private volatile Preparation beforeJoining = _ -> {};
    private final ControllerMachine machine = new ControllerMachine(this::eraseExpiredSecrets);
    private final ViewBoard board = new ViewBoard();
    private final LeaseBook leases;
    private final HeartbeatInbox heartbeats = new HeartbeatInbox();
    private final WatermarkInbox watermarks = new WatermarkInbox();
    private final BlockingQueue<Question> questions = new ArrayBlockingQueue<>(MOST_WAITING_QUESTIONS);
    private final CopiedFolders copies;
    private final RosterOffers offers;
    private final ForgottenNodes forgotten;
    private final JoinDesk joins;
    private final OwnersDesk owners;
    private final SaltKeeper saltKeeper;
    private final Worker worker;
    private volatile @Nullable Replica replica;
    private @Nullable ControllerLeader leadership;
    private NodeReports nodeReports = new NodeReports();
    /** The last term in which this node led, and had asked the witnesses. */
    private volatile long tenureTerm;

    private volatile RowAllowance rowAllowance = RowAllowance.UNKNOWN;
    private long followedRoster;
    private final StuckWarnings warnings = new StuckWarnings();

    public ControllerService(
            Environment env,
            Founding founding,
            Peers peers,
            RaftHost raft,
            ControllerCopies stored,
            RosterKeeper rosters,
            ClusterClock wallClock,
            SurvivorCheck survivorCheck,
            CounterReader counters,
            KnownKeysDrafter drafter,
            LocalFiles files,
            Succession.Witness store) {
        this.store = store;
        this.env = env;
        warnings.noteWorking(env.nanoTime());
        this.survivorCheck = survivorCheck;
        this.counters = counters;
        this.drafter = drafter;
        this.files = files;
        this.founding = founding;
        this.peers = peers;
        this.raft = raft;
        this.stored = stored;
        this.rosters = rosters;
        this.clock = TestClock.orElse(
                wallClock,
                founding.genesis(),
                () -> Optional.ofNullable(machine.state())
                        .map(ControllerState::progress)
                        .orElse(null));
        leases = new LeaseBook(env);
        copies = new CopiedFolders(peers, raft);
        offers = new RosterOffers(env, rosters, founding.genesis());
        forgotten = new ForgottenNodes(env, peers);
        saltKeeper = new SaltKeeper(env);
        joins = new JoinDesk(peers, founding, (operator, judge) -> ask(leader -> leader.enact(operator, judge)));
        owners = new OwnersDesk(founding.genesis().clusterId(), founding.authority());
        this.worker = new Worker(env, "controller", Urgency.RELEASE, this::step);
        peers.register(PeerMethod.REPORT, this::hear);
        peers.register(PeerMethod.WATERMARK, request -> asLeader(_ -> watermarks.add(request)));
        peers.register(PeerMethod.WATCH_VIEW, this::watch);
        peers.registerForNamedMembers(PeerMethod.FRESH_VIEW, this::freshView);
        peers.register(PeerMethod.VOUCH, this::vouch);
        peers.register(
                PeerMethod.CLAIM_SALT,
                request -> CompletableFuture.completedFuture(
                        Json.write(saltKeeper.answer(Json.read(request, SaltKeeper.Request.class)))));
        peers.registerForAnyCertificate(PeerMethod.STATUS, _ -> status());
        peers.register(PeerMethod.ADMIN, request -> carryOut(Json.read(request, Order.class)));
        peers.register(
                PeerMethod.CHALLENGE,
                _ -> askOwnersDesk(() -> owners.challenge()
                        .orElseThrow(() ->
                                new Refusal(409, "The cluster knows its tokens, so no key stands in for them."))));
        peers.register(
                PeerMethod.STAND_IN,
                request -> askOwnersDesk(
                        () -> owners.standsIn(Json.read(request, String.class)) ? FOR_ONE_REQUEST : Duration.ZERO));
        peers.register(PeerMethod.RESTORE_DAY, request -> restore(Json.read(request, Protocol.Restoration.class)));
        peers.register(PeerMethod.STORE_CATALOGUE, request -> store(Json.read(request, Protocol.NewCatalogue.class)));
        peers.register(PeerMethod.HALT_AS_COPIED, request -> haltAsCopied(Json.read(request, Long.class)));
        peers.register(
                PeerMethod.HALT_FOR_RECEIPT, request -> halt(Json.read(request, Protocol.UnhonouredReceipt.class)));
        peers.register(PeerMethod.AUDIT, request -> audit(Json.read(request, ControllerState.AuditEntry.class)));
        peers.register(PeerMethod.OFFLOAD_DAYS, request -> offload(Json.read(request, Protocol.Offload.class)));
        peers.register(PeerMethod.BACK_UP_CONTROLLER, _ -> backUp());
        peers.register(
                PeerMethod.RESTORE_CONTROLLER,
                request -> restore(Json.read(request, Protocol.ControllerRestoration.class)));
        worker.start();
    }

    /** Whether this node runs a replica that is past the restart gate. */
    public boolean ready() {
        Replica local = replica;
        return local != null && WORKING.contains(local.status().role());
    }

    /** Empty unless this node leads. */
    public Optional<ControllerState> ledState() {
        return Optional.ofNullable(replica).filter(Replica::isLeader).map(_ -> machine.state());
    }

    public void heed(StoreNews news) {
        storeNews = news;
    }

    /** It runs before a newcomer opens its replica, and so before the member that it replaces can leave. */
    public void beforeJoining(Preparation preparation) {
        beforeJoining = preparation;
    }

    /** Why this node's replica, if it has one, does not work. */
    public Optional<String> trouble() {
        return Optional.ofNullable(replica)
                .map(local -> local.status().problem())
                .filter(problem -> !problem.isEmpty());
    }

    /** What deciding has cost on this node. Messages are read and answered on other threads. */
    public Duration cpuTime() {
        return worker.cpuTime();
    }

    @Override
    public void close() {
        worker.close();
    }

    private CompletableFuture<byte[]> hear(byte[] request) {
        return asLeader(leader -> {
            for (ByteReader in = new ByteReader(request); in.hasRemaining(); ) {
                heartbeats.add(Json.read(in.readBytes(), Heartbeat.class));
            }
            worker.wake();
            return CompletableFuture.completedFuture(rowAllowance
                    .writeTo(new ByteWriter().writeLong(leader.status().term()))
                    .toByteArray());
        });
    }

    private CompletableFuture<byte[]> watch(byte[] request) {
        long known = Json.read(request, Long.class);
        return asCheckedLeader(_ ->
                env.within(rosters.heartbeat(), board.reach(known + 1), null).thenCompose(_ -> patchFrom(known)));
    }

    private CompletableFuture<byte[]> freshView(String caller, byte[] request) {
        long known = Json.read(request, Long.class);
        return asCheckedLeader(leader -> env.within(
                        FOR_FRESH_VIEW, leader.readBarrier().thenCompose(_ -> {
                            ControllerState state = machine.state();
                            long least = Math.max(leases.renew(caller), state == null ? 1 : state.version());
                            // A node that is ahead must wait until its heartbeat has halted the cluster.
                            return env.within(FOR_FRESH_VIEW, board.reach(Math.max(known, least)));
                        }))
                .thenCompose(_ -> patchFrom(known)));
    }

    /** A whole view is packed on a thread of its own, since this one may be publishing, or serving the network. */
    private CompletableFuture<byte[]> patchFrom(long known) {
        return CompletableFuture.supplyAsync(
                () -> board.patchFrom(known), board.remembers(known) ? Runnable::run : env::spawn);
    }

    private CompletableFuture<byte[]> vouch(byte[] request) {
        Replica local = replica;
        return local != null && isNewest(Json.read(request, Long.class), machine::state, local::status)
                ? CompletableFuture.completedFuture(Protocol.NOTHING)
                : CompletableFuture.failedFuture(new IOException(peers.self() + " cannot vouch for that view"));
    }

    /**
     * Whether a replica has nothing beyond a view. Its voters must be the view's members too: a move that was called off can still
     * commit, and then a majority of the view's members need not see the next change.
     */
    public static boolean isNewest(
            long version, Supplier<@Nullable ControllerState> states, Supplier<ReplicaStatus> logs) {
        // Read on both sides of the log, as an entry or a restart may come in between.
        ControllerState state = states.get();
        ReplicaStatus log = logs.get();
        ControllerState after = states.get();
        return state != null
                && after != null
                && state.version() == version
                && after.version() == version
                && WORKING.contains(log.role())
                && log.appliedIndex() >= log.lastIndex()
                && isAllButOne(
                        log.members(), state.topology().roster().controller().members());
    }

    /** Any majority of such voters meets any majority of the members. */
    private static boolean isAllButOne(List<String> voters, List<String> members) {
        return members.containsAll(voters) && voters.size() >= members.size() - 1;
    }

    /** A leader that has just lost its majority must not report that all is well. */
    private CompletableFuture<byte[]> status() {
        return asLeader(leader -> leader.readBarrier()
                .thenCompose(_ -> ask(term -> storeNews.addTo(
                        forgotten.addTo(term.status(), term.state().topology().roster())))));
    }

    private CompletableFuture<byte[]> carryOut(Order order) {
        if (order.request() instanceof AdminRequest.RetireJoinSecrets retirement) {
            return joins.retire(
                    order.operator(),
                    OrderEnvelope.of(order),
                    retirement,
                    rosters.current().nodes());
        }
        return ask(leader -> carryOut(leader, order))
                .thenCompose(answer -> vouchesForCopies(order, answer)
                        ? copies.adoptOn(rosters.current().nodes()).thenApply(_ -> answer)
                        : CompletableFuture.completedFuture(answer));
    }

    /** A repeat finishes what a leader that died has left undone, but does not answer a later doubt. */
    private boolean vouchesForCopies(Order order, byte[] answer) {
        ControllerState state = machine.state();
        return order.request() instanceof AdminRequest.DeclareMoved
                && Json.read(answer, Protocol.Outcome.class).status() == 200
                && state != null
                && !state.progress().copied()
                && (order.ticket() == null || !OrderEnvelope.of(order).hasExpiredIn(state));
    }

    private Protocol.Outcome carryOut(ControllerLeader leader, Order order)
            throws ExecutionException, InterruptedException, TimeoutException {
        if (order.request() instanceof AdminRequest.SetClock
                && founding.genesis().onTestClock()) {
            leader.prepareToMoveClock();
        }
        boolean skips = order.request() instanceof AdminRequest.SkipStoreCheck;
        long before = leader.state().version();
        Protocol.Outcome outcome = leader.carryOut(order.operator(), OrderEnvelope.of(order), admin -> {
            TimeConfirmation time = new TimeConfirmation(peers, clock);
            if (order.request() instanceof AdminRequest.SetClock(Instant now) && time.isNeededBy(admin)) {
                return time.confirm(admin.state(), now);
            }
            if (skips && leader.waitsForStore().isEmpty()) {
                throw new Refusal(409, "No release waits for the object store.");
            }
            if (skips && leader.isReplaced()) {
                throw new Refusal(409, "The store does answer: " + Succession.ReplacedException.REASON + ".");
            }
            if (order.request() instanceof AdminRequest.AbandonDay) {
                leader.requireKnownPunctuality();
                // Its own refusal comes first, since the claim that it may lack makes the first tokens work.
                var _ = admin.decide(order.request());
            }
            if (!(order.request() instanceof AdminRequest.CreateToken && admin.isOwnerWithoutToken(order.operator()))) {
                founding.admit(order.request(), admin.state().progress(), owners::provesClaim);
            }
            Administration.Decision decision = rulesFor(admin).decide(order.operator(), order.request());
            if (order.request() instanceof AdminRequest.ApplyConfig(Settings next)) {
                new StoreOrders(admin.state(), admin.nodeReports()).requireFitStore(next, storeNews::requireDaysIn);
            }
            if (order.request() instanceof AdminRequest.GiveUpDays
                    && decision.action() == null
                    && leader.waitsForStore().isPresent()) {
                new StoreOrders(admin.state(), admin.nodeReports()).requireNoDayIsOffloaded();
            }
            return decision.answer() instanceof Trouble found
                    ? new Administration.Decision(decision.next(), null, completed(found, leader))
                    : decision;
        });
        boolean isRepeat = leader.state().version() == before;
        if (skips && outcome.status() == 200 && !isRepeat) {
            leader.goOnWithoutStore();
        }
        return outcome;
    }

    private HaltRules rulesFor(Administration admin) {
        return new HaltRules(admin, admin.state().schedule().store() != null && !storeNews.hasCheckedStart());
    }

    /** With what only the leader's own memory holds. */
    private Trouble completed(Trouble found, ControllerLeader leader) {
        return found.kind() == Trouble.Kind.DELAYED && leader.waitsForStore().isPresent()
                ? Trouble.of(leader.isReplaced() ? Trouble.Kind.REPLACED : Trouble.Kind.AWAITS_STORE)
                : forgotten.addTo(found, leader.state().topology().roster());
    }

    /** Strangers may ask, so this takes no turn on the leader's thread. */
    private CompletableFuture<byte[]> askOwnersDesk(Supplier<Object> question) {
        return asCheckedLeader(_ -> CompletableFuture.supplyAsync(
                () -> {
                    updateOwnersDesk();
                    return Json.write(Protocol.Outcome.of(question));
                },
                env::spawn));
    }

    private void updateOwnersDesk() {
        Optional.ofNullable(machine.state()).ifPresent(state -> owners.follow(state.progress()));
    }

    private CompletableFuture<byte[]> haltAsCopied(long indexAtStart) {
        return ask(leader -> leader.carryOut("", admin -> CopiedFolders.halt(admin.state(), indexAtStart)));
    }

    private CompletableFuture<byte[]> halt(Protocol.UnhonouredReceipt receipt) {
        return ask(leader -> leader.carryOut(receipt.producer(), admin -> ReceiptHalts.decide(admin.state(), receipt)));
    }

    private CompletableFuture<byte[]> restore(Protocol.Restoration order) {
        return ask(leader -> leader.carryOut(order.operator(), admin -> admin.restore(order)));
    }

    private CompletableFuture<byte[]> restore(Protocol.ControllerRestoration order) {
        return ask(leader -> leader.carryOut(order.caller().name(), admin -> admin.restore(order)));
    }

    private CompletableFuture<byte[]> store(Protocol.NewCatalogue order) {
        return ask(leader -> leader.carryOut(
                order.operator(),
                OrderEnvelope.of(order),
                admin -> rulesFor(admin).store(order)));
    }

    private CompletableFuture<byte[]> audit(ControllerState.AuditEntry entry) {
        return ask(leader -> leader.carryOut("", admin -> Auditing.add(admin.state(), entry)));
    }

    private CompletableFuture<byte[]> offload(Protocol.Offload order) {
        return ask(leader ->
                leader.carryOut("", admin -> new StoreOrders(admin.state(), admin.nodeReports()).offload(order)));
    }

    private CompletableFuture<byte[]> backUp() {
        return ask(leader -> leader.carryOut("", admin -> admin.backUp(founding.genesis())));
    }

    private CompletableFuture<byte[]> ask(Answering answering) {
        return asLeader(_ -> {
            Question question = new Question(answering, new CompletableFuture<>());
            if (!questions.offer(question)) {
                return CompletableFuture.failedFuture(new IOException("the controller is busy"));
            }
            worker.wake();
            return question.answer();
        });
    }

    /** Until then the board has the views of an earlier term, beyond which others may have published. */
    private CompletableFuture<byte[]> asCheckedLeader(Function<Replica, CompletableFuture<byte[]>> action) {
        return asLeader(leader -> leader.status().term() == tenureTerm
                ? action.apply(leader)
                : CompletableFuture.failedFuture(notLeading()));
    }

    private CompletableFuture<byte[]> asLeader(Function<Replica, CompletableFuture<byte[]>> action) {
        Replica local = replica;
        return local != null && local.isLeader() ? action.apply(local) : CompletableFuture.failedFuture(notLeading());
    }

    private Duration step() throws IOException, InterruptedException {
        saltKeeper.watchClock();
        updateOwnersDesk();
        followRoster();
        stored.review(rosters.current().version());
        warnIfStuck();
        Replica local = replica;
        if (local != null) {
            copies.haltIfCopied(local);
            offers.makeIfDue(local.isLeader());
        }
        if (local != null && local.isLeader()) {
            try {
                lead(local);
                return IDLE_STEP;
            } catch (ExecutionException | TimeoutException e) {
                LOG.info(
                        "The controller's leader starts over: {}",
                        String.valueOf(e.getCause() == null ? e : e.getCause()));
                // Any caller ends the usual rest, so a lasting failure would spin.
                env.sleep(IDLE_STEP);
            }
        }
        leadership = null;
        rowAllowance = RowAllowance.UNKNOWN;
        heartbeats.takeAll();
        watermarks.takeAll().close();
        for (Question question = questions.poll(); question != null; question = questions.poll()) {
            question.answer().completeExceptionally(notLeading());
        }
        return local == null && rosters.confirmed() ? rosters.heartbeat().dividedBy(4) : IDLE_STEP;
    }

    private void eraseExpiredSecrets() {
        Optional.ofNullable(replica).ifPresent(Replica::snapshotSoon);
    }

    /** Without a controller there is no status, so the log has to say why. */
    private void warnIfStuck() {
        Replica local = replica;
        long now = env.nanoTime();
        if (rosters.confirmed() && (local == null || ready())) {
            warnings.noteWorking(now);
            return;
        }
        String reason = local == null
                ? "it has no leader, or most of those nodes do not answer"
                : String.valueOf(local.status().problem());
        if (warnings.take(reason, now)) {
            LOG.warn(
                    "This node cannot join the controller of {}: {}",
                    rosters.current().controller().members(),
                    reason);
        }
    }

    private void lead(Replica local) throws ExecutionException, InterruptedException, TimeoutException {
        long term = local.status().term();
        ControllerLeader current = leadership;
        leadership = null;
        if (current == null || term != tenureTerm) {
            NodeReports reports = term <= tenureTerm + 1 ? nodeReports.forNextTerm() : new NodeReports();
            current = new ControllerLeader(
                    env,
                    new ControllerLeader.Office(
                            founding,
                            peers,
                            local,
                            machine,
                            board,
                            leases,
                            clock,
                            survivorCheck,
                            counters,
                            drafter,
                            files,
                            store,
                            ReceiptWait.USUAL,
                            view -> storeNews.mark(view).whenComplete((_, _) -> worker.wake())),
                    rosters.current(),
                    reports);
            nodeReports = reports;
            tenureTerm = term;
            LOG.info("Leading the controller in term {}", term);
        }
        List<Heartbeat> heard = heartbeats.takeAll();
        offers.note(heard);
        current.step(heard);
        try (WatermarkInbox.Taken taken = watermarks.takeAll()) {
            current.watchSources(taken);
        }
        ControllerState state = machine.state();
        if (state != null && !heard.isEmpty()) {
            rowAllowance = CounterRoom.allowance(state.topology(), nodeReports);
        }
        Question question = questions.poll();
        if (question != null) {
            try {
                question.answer().complete(Json.write(question.answering().answer(current)));
            } finally {
                question.answer().completeExceptionally(notLeading());
            }
            worker.wake();
        }
        leadership = current;
    }

    private void followRoster() throws IOException, InterruptedException {
        Roster roster = rosters.current();
        if (!rosters.confirmed() || roster.version() == followedRoster) {
            return;
        }
        if (roster.controller().heldBy(peers.self())) {
            if (replica == null && roster.controller().arriving().contains(peers.self())) {
                beforeJoining.prepareFor(roster);
            }
            // A log that begins again from nothing is a rollback like any other, which the witnesses then show.
            Replica local =
                    raft.open(ControllerMachine.GROUP, roster.controller().members(), true, machine);
            local.allowCopies();
            replica = local;
            if (rosters.isOrderedAlone(roster)) {
                continueAlone(local);
                rosters.forgetOrder();
            }
        } else {
            replica = null;
            raft.stop(ControllerMachine.GROUP);
            stored.setAside(roster.version());
        }
        followedRoster = roster.version();
    }

    private void continueAlone(Replica local) throws IOException, InterruptedException {
        try {
            env.await(local.continueAlone(), Duration.ofMinutes(1));
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("the controller cannot go on from this node", e);
        }
    }

    private IOException notLeading() {
        return new IOException(peers.self() + " does not lead the controller");
    }
}
