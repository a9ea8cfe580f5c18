package hushcount.server.control;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.DayPlan;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.control.orders.Administration;
import hushcount.server.control.orders.Fencing;
import hushcount.server.control.orders.LeaseBook;
import hushcount.server.control.orders.Maintenance;
import hushcount.server.control.orders.OrderEnvelope;
import hushcount.server.control.orders.Outages;
import hushcount.server.control.orders.Protocol.Outcome;
import hushcount.server.control.orders.ReceiptHalts;
import hushcount.server.control.orders.Ruling;
import hushcount.server.control.orders.SourceWatch;
import hushcount.server.control.orders.StoreOrders;
import hushcount.server.control.orders.SurvivorCheck;
import hushcount.server.control.orders.Upgrade;
import hushcount.server.control.placement.CounterPlanner;
import hushcount.server.control.placement.PriceCopies;
import hushcount.server.control.placement.SharedFileCopies;
import hushcount.server.control.plan.CapPlanner;
import hushcount.server.control.plan.CataloguePlanner;
import hushcount.server.control.plan.CeilingGuard;
import hushcount.server.control.plan.DayPlanner;
import hushcount.server.control.plan.KnownKeysDrafter;
import hushcount.server.control.plan.KnownKeysPlanner;
import hushcount.server.control.plan.RisePlanner;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.release.CutOffEnds;
import hushcount.server.control.release.ExpiryGuard;
import hushcount.server.control.release.FirstMinutes;
import hushcount.server.control.release.GivenUpShards;
import hushcount.server.control.release.Punctuality;
import hushcount.server.control.release.Retention;
import hushcount.server.control.reports.Heartbeat;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.reports.WatermarkInbox;
import hushcount.server.control.salt.SaltGuard;
import hushcount.server.control.state.Change;
import hushcount.server.control.state.ControllerMachine;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.control.status.ClockWatch;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.control.status.ShrunkGroups;
import hushcount.server.control.witness.MarkWait;
import hushcount.server.control.witness.ReceiptWait;
import hushcount.server.control.witness.StoreCheck;
import hushcount.server.control.witness.StoreScouts;
import hushcount.server.control.witness.Succession;
import hushcount.server.counter.copy.DayOrigins;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.peer.Peers;
import hushcount.server.raft.Replica;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.Publication;
import hushcount.server.view.Roster;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term as the controller's leader, run by one thread: it publishes minutes, freezes days, and answers operators. */
final class ControllerLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerLeader.class);
    private static final long HAND_OVER_GAP_MILLIS = 1000;

    /** What outlasts a term. */
    record Office(
            Founding founding,
            Peers peers,
            Replica replica,
            ControllerMachine machine,
            ViewBoard board,
            LeaseBook leases,
            ClusterClock clock,
            SurvivorCheck survivorCheck,
            CounterReader counters,
            KnownKeysDrafter drafter,
            LocalFiles files,
            Succession.Witness store,
            Duration receiptWait,
            MarkWait.Marker marker) {}

    private final Environment env;
    private final Office office;
    private final NodeReports nodeReports;
    private final ClockWatch clockWatch;
    private final ExpiryGuard expiry;
    private final FirstMinutes firstMinutes;
    private final CutOffEnds cutOffEnds;
    private final RisePlanner rises;
    private final DayPlanner days;
    private final CeilingGuard ceiling;
    private final WitnessedLog log;
    private final SaltGuard salts;
    private final Succession succession;
    private final StoreCheck storeCheck;
    private final MarkWait markWait;
    private final ReceiptWait receiptWait;
    private final StoreScouts scouts;
    private final PlanningRounds planning;
    private final Punctuality punctuality;
    private final Outages outages = new Outages();
    private final SourceWatch sources = new SourceWatch(outages);
    private @Nullable Double lastReleaseLagSeconds;
    private long handOverAtMillis;
    private int handOvers;
    private boolean owesPlan;

    ControllerLeader(Environment env, Office office, Roster roster, NodeReports nodeReports)
            throws ExecutionException, InterruptedException, TimeoutException {
        this.env = env;
        this.office = office;
        this.nodeReports = nodeReports;
        handOverAtMillis = steadyMillis();
        clockWatch = new ClockWatch(office.clock());
        expiry = new ExpiryGuard(office.clock(), steadyMillis());
        firstMinutes = new FirstMinutes(office.peers());
        cutOffEnds = new CutOffEnds(
                (holders, shard, end) -> DayOrigins.areEnoughReaching(office.peers(), holders, shard, end));
        CapPlanner caps = new CapPlanner(env, office.counters(), nodeReports);
        rises = new RisePlanner(env, office.counters(), caps);
        punctuality = new Punctuality(steadyMillis());
        receiptWait = new ReceiptWait(office.machine().state() == null ? Duration.ZERO : office.receiptWait());
        log = new WitnessedLog(env, office, nodeReports, roster);
        days = new DayPlanner(
                env,
                caps,
                new KnownKeysPlanner(env, office.drafter()),
                new CataloguePlanner(env, office.files(), nodeReports),
                state().progress().nextMinute());
        ceiling = new CeilingGuard(office.founding().genesis().ceiling());
        succession = new Succession(office.store(), office.marker());
        storeCheck = new StoreCheck(env, store -> succession.newestMinute(store, state().view()));
        markWait = new MarkWait(env, succession::mark);
        scouts = new StoreScouts(env, office.peers());
        salts = new SaltGuard(
                env,
                office.peers(),
                state -> storeCheck.allowsNewSalt(state.policy().settings().store(), state.progress()));
        planning = new PlanningRounds(env, office.replica(), log, nodeReports);
    }

    /** Any exception ends this leadership. */
    void step(Collection<Heartbeat> heartbeats) throws ExecutionException, InterruptedException, TimeoutException {
        nodeReports.advance(steadyMillis(), state().topology().roster());
        heartbeats.forEach(nodeReports::date);
        nodeReports.noteControllerVoters(office.replica().status().members());
        for (Heartbeat heartbeat : heartbeats) {
            log.commit(Calendar.noticeRollback(state(), heartbeat.seenMinute(), heartbeat.seenVersion()));
            NodeReport report = heartbeat.report();
            if (nodeReports.hear(
                    heartbeat.seenVersion() > state().topology().newestRescue() ? report : report.withoutCounters(),
                    heartbeat.seenVersion())) {
                planning.noteNewReport();
            }
            log.commit(Calendar.noticeFailedAudit(state(), report));
        }
        for (Heartbeat heartbeat : heartbeats) {
            log.commit(Fencing.lift(state(), heartbeat).filter(_ -> hasHeardAllThatRun()));
        }
        log.commit(Fencing.lift(state(), office.leases()).filter(_ -> hasHeardAllThatRun()));
        log.commit(Fencing.reinstate(state(), nodeReports).filter(_ -> hasHeardAllThatRun()));
        OptionalLong now = now();
        log.commit(outages.mark(state(), nodeReports, now));
        log.commit(expiry.observe(state(), lagMillis(now), steadyMillis()));
        sendMark();
        if (log.commit(Calendar.publish(state(), nodeReports)
                .filter(_ -> markWait.waitsBecause(state().view()).isEmpty() && !isReplaced())
                .map(next -> expiry.review(state(), next)))) {
            punctuality.noteOnTime(steadyMillis());
            lastReleaseLagSeconds = Math.max(
                            0,
                            now().orElse(0)
                                    - Minutes.startMillis(state().progress().nextMinute()))
                    / 1000.0;
        } else if (lagMillis(now) < 0 && now.isPresent()) {
            punctuality.noteOnTime(steadyMillis());
        }
        agree();
        handOverToOneOf(scouts.betterLeaders(state().view(), waitsForStore().isPresent()));
        log.commit(rises.next(state()));
        clockWatch.observe(state(), steadyMillis());
        log.commit(firstMinutes.correct(state(), steadyMillis()));
        log.commit(cutOffEnds.bringBack(state(), steadyMillis()).filter(_ -> hasHeardAllThatRun()));
        log.commit(expiry.catchUp(state(), steadyMillis()));
        log.commit(new GivenUpShards(state(), nodeReports).takeBackFound());
        log.commit(new PriceCopies(state(), nodeReports).takeBackFound());
        log.commit(Retention.erase(state(), nodeReports));
        finishUpgrade();
        log.commit(new StoreOrders(state(), nodeReports)
                .nameWriter(env::secureRandom)
                .filter(_ -> hasHeardAllThatRun()));
        if (now.isPresent()) {
            log.commit(new Maintenance(state(), nodeReports).expire(now.getAsLong()));
            log.commit(Calendar.freeze(state(), now.getAsLong(), _ -> planOrHandOver(now.getAsLong()))
                    .map(next -> CounterPlanner.avoidSilentNodes(state(), next, nodeReports)));
        }
        long awaitedMillis = Math.max(lagMillis(now), punctuality.waitedMillis(steadyMillis()));
        planning.runIfDue(lagMillis(now) >= 0 ? OptionalLong.of(awaitedMillis) : OptionalLong.empty());
        if (lagMillis(now) < 0) {
            standDownIfUnderMaintenance();
        }
    }

    /** Confirms the watermarks unless nothing may be logged now, in which case their producers try again. */
    void watchSources(WatermarkInbox.Taken watermarks)
            throws ExecutionException, InterruptedException, TimeoutException {
        OptionalLong now = now();
        if (now.isPresent()
                && !state().progress().halted()
                && !state().topology().roster().level().admitsRelease6()
                && hasHeardAllThatRun()) {
            log.commit(sources.look(state(), watermarks.heard(), now.getAsLong(), steadyMillis()));
            watermarks.confirm();
        }
    }

    private void finishUpgrade() throws ExecutionException, InterruptedException, TimeoutException {
        Optional<ControllerState> raised = new Upgrade(state(), nodeReports).finish();
        if (state().topology().roster().level().predatesRelease5()) {
            raised = raised.map(next -> Retention.recordFormer(state(), next));
        }
        log.commit(raised);
    }

    private void agree() throws ExecutionException, InterruptedException, TimeoutException {
        storeCheck.watch(state().schedule().store(), state().progress());
        log.commit(storeCheck
                .takeForgottenMinute(state().progress())
                .flatMap(minute -> Calendar.noticeRollback(state(), minute, 0)));
        Optional<ControllerState> agreeing = receiptWait.holdsBack(state(), nodeReports, steadyMillis())
                ? Optional.empty()
                : Calendar.agree(state(), nodeReports);
        if (agreeing.isPresent()) {
            log.commit(salts.admit(state(), agreeing.get()));
        } else if (hasHeardAllThatRun()) {
            log.commit(salts.review(state()));
        }
        if (agreeing.isPresent() && state().progress().agreed() != null) {
            storeCheck.cancel();
            sendMark();
        }
    }

    private void sendMark() throws ExecutionException, InterruptedException, TimeoutException {
        OptionalInt forgotten = markWait.follow(state().view());
        if (forgotten.isPresent()) {
            log.commit(Calendar.noticeRollback(state(), forgotten.getAsInt(), 0));
        } else if (isReplaced()) {
            log.commit(new StoreOrders(state(), nodeReports).haltAsReplaced());
        }
    }

    /** A node that is a version ahead shows a rollback, which logging anything before its first report would hide. */
    private boolean hasHeardAllThatRun() {
        return state().topology().roster().nodes().stream()
                .allMatch(node -> nodeReports.up(node.id()) || nodeReports.isSilent(node.id()));
    }

    private void standDownIfUnderMaintenance() {
        if (nodeReports.isUnderMaintenance(office.peers().self())) {
            // One that cannot make the plan would hand the lead straight back.
            List<String> able =
                    owesPlan ? new SharedFileCopies(state(), nodeReports).plannersWithCatalogue() : clockKeepers();
            handOverToOneOf(able.stream()
                    .filter(node -> nodeReports.up(node) && !nodeReports.isUnderMaintenance(node))
                    .toList());
        }
    }

    /** They take turns, since any of them may be behind. */
    private void handOverToOneOf(List<String> successors) {
        if (!successors.isEmpty() && steadyMillis() >= handOverAtMillis) {
            handOverAtMillis = steadyMillis() + HAND_OVER_GAP_MILLIS;
            office.replica().transferLeadership(successors.get(handOvers++ % successors.size()));
        }
    }

    Status status() throws ExecutionException, InterruptedException, TimeoutException {
        planning.runBeforeStatus();
        Diagnosis diagnosis = new Diagnosis(state(), nodeReports);
        Publication published = state().progress().published();
        OptionalLong now = now();
        Status status = new Status(
                office.founding().genesis().clusterId(),
                office.peers().self(),
                now.isPresent() ? Instant.ofEpochMilli(now.getAsLong()) : null,
                published == null ? null : Instant.ofEpochMilli(Minutes.startMillis(published.minute())),
                // A test clock may stand exactly at the end of an unpublished minute.
                lagMillis(now) < 0 ? 0 : Math.max(1, lagMillis(now)) / 1000.0,
                lastReleaseLagSeconds,
                overdue()
                        ? waitsForStore()
                                .filter(_ -> !state().progress().halted())
                                .map(failure -> isReplaced()
                                        ? diagnosis.withheldAsReplaced()
                                        : diagnosis.withheldForStore(failure))
                                .orElseGet(() -> diagnosis.withheld(salts.replacedSeed()))
                        : clockWatch.withheld(state(), steadyMillis()),
                diagnosis.nodes(),
                diagnosis.movingShards(),
                diagnosis.leaderlessShards(),
                nodeReports.oldestSeconds(state().topology().roster(), steadyMillis()),
                diagnosis.problems(),
                null,
                null);
        status = ReceiptHalts.addTo(diagnosis.withAbandonedDay(status), state());
        return new ShrunkGroups(
                        state().topology(),
                        nodeReports,
                        office.replica().status().members())
                .addTo(clockWatch.addTo(
                        days.addTo(ceiling.problem(state())
                                .map(status::withProblem)
                                .orElse(status)),
                        clockKeepers()));
    }

    /** Lets a day's caps rise as they would have in the time that a test clock is about to skip. */
    void prepareToMoveClock() throws ExecutionException, InterruptedException, TimeoutException {
        log.commit(rises.awaitNext(state()));
    }

    /** Carries out what the decider makes of the present state, unless it throws {@link Refusal}. */
    Outcome carryOut(String operator, Function<Administration, Administration.Decision> decider)
            throws ExecutionException, InterruptedException, TimeoutException {
        return enact(operator, admin -> Ruling.of(admin, decider));
    }

    /** The same, if the envelope lets the order in. */
    Outcome carryOut(String operator, OrderEnvelope envelope, Function<Administration, Administration.Decision> decider)
            throws ExecutionException, InterruptedException, TimeoutException {
        return enact(operator, admin -> envelope.open(admin, decider));
    }

    Outcome enact(String operator, Function<Administration, Ruling> judge)
            throws ExecutionException, InterruptedException, TimeoutException {
        log.confirmLead();
        long now = now().orElseThrow(() -> new TimeoutException("waiting for the other nodes' clocks"));
        Administration admin = new Administration(
                state(),
                nodeReports,
                now,
                overdue(),
                (shard, survivor) -> office.survivorCheck().examine(state(), nodeReports, shard, survivor));
        Ruling ruling =
                new Fencing(office.peers(), state(), nodeReports, office.leases()).guard(() -> judge.apply(admin));
        if (ruling.next().version() == state().version()) {
            return ruling.outcome();
        }
        if (log.commit(Change.firstPart(state(), ruling.next()))) {
            return enact(operator, judge);
        }
        AuditEntry entry =
                ruling.action() == null ? null : new AuditEntry(Instant.ofEpochMilli(now), operator, ruling.action());
        log.commitOrder(
                Calendar.namingNewRun(
                        state(), ruling.next(), () -> env.secureRandom().nextLong()),
                entry);
        if (entry != null) {
            LOG.info("Operator {}: {}", entry.operator(), entry.action());
        }
        return ruling.outcome();
    }

    /** Present while a release waits for the object store, with the reason. */
    Optional<String> waitsForStore() {
        return storeCheck
                .waitsBecause()
                .or(() -> markWait.waitsBecause(state().view()))
                .or(() -> Optional.of(Succession.ReplacedException.REASON).filter(_ -> isReplaced()));
    }

    /** Whether the store has told this leader that the cluster has a successor, and the cluster has not halted for that. */
    boolean isReplaced() {
        return !state().progress().halted() && succession.hasReplaced(state().view());
    }

    void goOnWithoutStore() {
        storeCheck.skip();
        markWait.excuse();
    }

    /** Throws {@link Refusal} while this leader is too new to tell whether a release is withheld. */
    void requireKnownPunctuality() {
        if (!overdue() && !punctuality.wasOnTime()) {
            throw new Refusal(
                    503, "The controller's new leader cannot tell yet whether a release is withheld. Ask again.");
        }
    }

    private Optional<DayPlan> planOrHandOver(long nowMillis) {
        Optional<DayPlan> plan = ceiling.admit(state(), asked -> days.next(asked, nowMillis));
        owesPlan = plan.isEmpty() && !ceiling.withholds(state());
        if (owesPlan) {
            handOverToOneOf(days.betterPlanners(state()));
        }
        return plan;
    }

    ControllerState state() {
        return log.state();
    }

    private boolean overdue() {
        return state().progress().halted() || punctuality.isOverdue(steadyMillis());
    }

    /** Since the end of the first unpublished minute; negative while it is open. */
    private long lagMillis(OptionalLong now) {
        return now.orElse(0) - Minutes.startMillis(state().progress().nextMinute() + 1);
    }

    private OptionalLong now() {
        return office.clock().agreedMillis(clockKeepers());
    }

    private List<String> clockKeepers() {
        return state().topology().roster().controller().members();
    }

    private long steadyMillis() {
        return env.nanoTime() / 1_000_000;
    }
}
