package hushcount.server.control;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.catalogue.SharedFiles;
import hushcount.server.control.ControllerState.AuditEntry;
import hushcount.server.control.Protocol.Heartbeat;
import hushcount.server.control.Protocol.Outcome;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.identity.Genesis;
import hushcount.server.peer.Peers;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.view.Cells;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.Roster;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.SerializationFeature;

/**
 * One term as the controller's leader, run by one thread. Each change is decided, logged, witnessed and only then
 * posted, and nothing is decided until a majority of witnesses have shown that the log was not rolled back or copied.
 */
final class ControllerLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerLeader.class);
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(3);
    private static final long WITHHELD_AFTER_MILLIS = 3000;
    /** Every change goes to every node, so a large cluster plans as much more rarely as it reports. */
    private static final int PLANS_PER_HEARTBEAT = 4;
    /** After a minute's end, planning waits this long at most for the release. */
    private static final long RELEASE_FIRST_MILLIS = 2000;

    private static final int PLANNING_TIME_DIVISOR = 20;
    /** About what it takes a small leader to send one node a change and hear back. */
    private static final long TELLING_MILLIS_PER_NODE = 5;

    /** What outlasts a term. */
    record Office(
            Genesis genesis,
            Peers peers,
            Replica replica,
            ControllerMachine machine,
            ViewBoard board,
            ClusterClock clock,
            SurvivorCheck survivorCheck,
            CounterReader counters,
            SharedFiles files) {}

    private final Environment env;
    private final Office office;
    private final NodeReports nodeReports = new NodeReports();
    private final CapPlanner caps;
    private final KnownKeysPlanner knownKeys;
    private ControllerState state;
    private int witnessedMinute = -1;
    private long planAtMillis;
    private long listedMillis;

    /** Whether the state or a report has changed since the last round of planning. */
    private boolean unplannedNews;

    private long lastOnTimeMillis;
    private @Nullable Double lastReleaseLagSeconds;

    ControllerLeader(Environment env, Office office, Roster roster)
            throws ExecutionException, InterruptedException, TimeoutException {
        this.env = env;
        this.office = office;
        caps = new CapPlanner(env, office.counters(), nodeReports);
        knownKeys = new KnownKeysPlanner(
                env, new KeyHasher(office.genesis().countKey()), office.counters(), office.files());
        listedMillis = steadyMillis();
        lastOnTimeMillis = steadyMillis();
        await(office.replica().readBarrier());
        if (office.machine().state() == null) {
            long now = office.clock()
                    .agreedMillis(roster.controller().members())
                    .orElseThrow(() -> new TimeoutException("waiting for the other nodes' clocks"));
            await(office.replica()
                    .propose(ControllerMachine.encode(
                            Change.between(null, Calendar.create(office.genesis(), now), null))));
        }
        state = Objects.requireNonNull(office.machine().state());
        if (roster.version() > state.topology().roster().version()) {
            log(Calendar.rescue(state, roster), null);
        }
        reveal();
    }

    /** Any exception ends the tenure. */
    void step(Collection<Heartbeat> heartbeats) throws ExecutionException, InterruptedException, TimeoutException {
        nodeReports.advance(steadyMillis(), state.topology().roster());
        for (Heartbeat heartbeat : heartbeats) {
            commit(Calendar.noticeRollback(state, heartbeat.seenMinute(), heartbeat.seenVersion()));
            NodeReport report = heartbeat.report();
            unplannedNews |= nodeReports.hear(
                    heartbeat.seenVersion() > state.topology().newestRescue() ? report : report.withoutCounters());
        }
        OptionalLong now = now();
        if (commit(Calendar.publish(state, nodeReports))) {
            lastOnTimeMillis = steadyMillis();
            lastReleaseLagSeconds = Math.max(
                            0,
                            now().orElse(0)
                                    - Minutes.startMillis(state.progress().nextMinute()))
                    / 1000.0;
        } else if (lagMillis(now) < 0 && now.isPresent()) {
            lastOnTimeMillis = steadyMillis();
        }
        if (now.isPresent()) {
            commit(Calendar.freeze(state, now.getAsLong(), day -> planOf(day, now.getAsLong())));
        }
        long awaitedMillis = Math.max(lagMillis(now), steadyMillis() - lastOnTimeMillis);
        boolean releasing = lagMillis(now) >= 0 && awaitedMillis < RELEASE_FIRST_MILLIS;
        listChildren(releasing ? awaitedMillis : Long.MAX_VALUE);
        if (steadyMillis() >= planAtMillis && !releasing) {
            plan();
        }
    }

    Status status() throws ExecutionException, InterruptedException, TimeoutException {
        // Between two rounds of planning the cluster could look settled with moves still to come.
        if (unplannedNews && new Diagnosis(state, nodeReports).movingShards() == 0) {
            plan();
        }
        Diagnosis diagnosis = new Diagnosis(state, nodeReports);
        Publication published = state.progress().published();
        OptionalLong now = now();
        Status status = new Status(
                office.genesis().clusterId(),
                office.peers().self(),
                now.isPresent() ? Instant.ofEpochMilli(now.getAsLong()) : null,
                published == null ? null : Instant.ofEpochMilli(Minutes.startMillis(published.minute())),
                // A test clock may stand exactly at the end of an unpublished minute.
                lagMillis(now) < 0 ? 0 : Math.max(1, lagMillis(now)) / 1000.0,
                lastReleaseLagSeconds,
                overdue() ? diagnosis.withheld() : null,
                diagnosis.nodes(),
                diagnosis.movingShards(),
                diagnosis.leaderlessShards(),
                diagnosis.problems());
        return new ShrunkGroups(
                        state.topology(), nodeReports, office.replica().status().members())
                .addTo(status);
    }

    /** Carries out what the decider makes of the present state, unless it throws {@link Refusal}. */
    Outcome carryOut(String operator, Function<Administration, Administration.Decision> decider)
            throws ExecutionException, InterruptedException, TimeoutException {
        await(office.replica().readBarrier());
        long now = now().orElseThrow(() -> new TimeoutException("waiting for the other nodes' clocks"));
        Administration.Decision decision;
        try {
            decision = decider.apply(new Administration(
                    state,
                    nodeReports,
                    now,
                    overdue(),
                    (shard, survivor) -> office.survivorCheck().examine(state, nodeReports, shard, survivor)));
        } catch (Refusal refusal) {
            return new Outcome(refusal.status(), Json.MAPPER.valueToTree(refusal.getMessage()));
        }
        if (decision.next().version() != state.version()) {
            AuditEntry entry = decision.action() == null
                    ? null
                    : new AuditEntry(Instant.ofEpochMilli(now), operator, decision.action());
            Progress next = decision.next().progress();
            // Before the log: a leader that took over in between would find copies, and hold the cluster again.
            if (state.progress().copied() && !next.copied()) {
                witness(new Witness.Request(next.accountedMinute(), true));
            }
            log(decision.next(), entry);
            reveal();
            if (entry != null) {
                LOG.info("Operator {}: {}", entry.operator(), entry.action());
            }
        }
        return new Outcome(
                200,
                Json.MAPPER
                        .writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                        .valueToTree(decision.answer()));
    }

    private Optional<DayPlan> planOf(int day, long nowMillis) {
        // Both are asked every time, so that their waits run side by side.
        Optional<Parameters> parameters = caps.next(state, nowMillis);
        Optional<KnownKeysPlanner.Choice> known = knownKeys.next(state, nowMillis);
        return parameters.flatMap(chosen -> known.map(choice ->
                new DayPlan(day, Calibration.of(chosen), DaySecret.generate(env.secureRandom()), choice.file())));
    }

    /** Producers wait for this, but each change goes to every node, and a flurry of them would hold up the release. */
    private void listChildren(long releaseAwaitedMillis)
            throws ExecutionException, InterruptedException, TimeoutException {
        long gap = TELLING_MILLIS_PER_NODE
                * Cells.controllerCallers(state.topology().roster());
        if (Math.min(releaseAwaitedMillis, steadyMillis() - listedMillis) >= gap
                && commit(Planner.listChildren(state, nodeReports))) {
            listedMillis = steadyMillis();
        }
    }

    private void plan() throws ExecutionException, InterruptedException, TimeoutException {
        ReplicaStatus group = office.replica().status();
        long start = steadyMillis();
        unplannedNews = false;
        Optional<ControllerState> next =
                Planner.next(state, nodeReports, group.membersSettled() ? group.members() : List.of());
        long end = steadyMillis();
        Duration gap =
                NodeReports.heartbeat(state.topology().roster().nodes().size()).dividedBy(PLANS_PER_HEARTBEAT);
        planAtMillis = end + Math.max(gap.toMillis(), PLANNING_TIME_DIVISOR * (end - start));
        commit(next);
        office.replica().changeMembers(state.topology().roster().controller().target());
    }

    private boolean commit(Optional<ControllerState> next)
            throws ExecutionException, InterruptedException, TimeoutException {
        if (next.isPresent()) {
            log(next.get(), null);
            reveal();
        }
        return next.isPresent();
    }

    private void log(ControllerState next, @Nullable AuditEntry action)
            throws ExecutionException, InterruptedException, TimeoutException {
        byte[] took = await(office.replica().propose(ControllerMachine.encode(Change.between(state, next, action))));
        ControllerState applied = office.machine().state();
        if (took[0] == 0 || applied == null) {
            throw new TimeoutException("another leader has changed the state");
        }
        if (applied.progress().halted() && !state.progress().halted()) {
            Status.Withheld withheld = new Diagnosis(applied, nodeReports).withheld();
            LOG.error("Releases are withheld. {} {}", withheld.reason(), withheld.remedy());
        }
        if (applied.topology().newestRescue() > state.topology().newestRescue()) {
            nodeReports.forgetCounters();
        }
        state = applied;
        unplannedNews = true;
    }

    private void reveal() throws ExecutionException, InterruptedException, TimeoutException {
        while (witnessedMinute < state.progress().accountedMinute()
                && !state.progress().copied()) {
            int minute = state.progress().accountedMinute();
            Witness.Answer seen = witness(new Witness.Request(minute, false));
            if (!seen.vouches()) {
                log(state.with(state.progress().with(Progress.Hold.COPIED)), null);
            }
            witnessedMinute = minute;
            Optional<ControllerState> halted = Calendar.noticeRollback(state, seen.minute(), 0);
            if (halted.isPresent()) {
                log(halted.get(), null);
            }
        }
        office.board().post(state.view());
    }

    private Witness.Answer witness(Witness.Request request)
            throws ExecutionException, InterruptedException, TimeoutException {
        return await(WitnessQuorum.ask(office.peers(), state.topology().roster().controller(), request, STEP_TIMEOUT));
    }

    private boolean overdue() {
        return state.progress().halted() || steadyMillis() - lastOnTimeMillis > WITHHELD_AFTER_MILLIS;
    }

    /** Since the end of the first unpublished minute; negative while it is open. */
    private long lagMillis(OptionalLong now) {
        return now.orElse(0) - Minutes.startMillis(state.progress().nextMinute() + 1);
    }

    private OptionalLong now() {
        return office.clock()
                .agreedMillis(state.topology().roster().controller().members());
    }

    private <T> T await(CompletableFuture<T> future) throws ExecutionException, InterruptedException, TimeoutException {
        return env.await(future, STEP_TIMEOUT);
    }

    private long steadyMillis() {
        return env.nanoTime() / 1_000_000;
    }
}
