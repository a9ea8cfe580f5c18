package hushcount.server.raft.run;

import hushcount.env.Environment;
import hushcount.env.Signal;
import hushcount.server.raft.FollowerLag;
import hushcount.server.raft.Health;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.link.Terms;
import hushcount.server.raft.log.EntryLog;
import hushcount.server.raft.standing.GateState;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.MemberChange;
import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a replica in Ratis, from a start on recovered files until a stop. Each group has a server to itself. */
public final class RatisRun implements MachineDriver.Run {
    private static final Logger LOGGER = LoggerFactory.getLogger(RatisRun.class);
    /** Writes wait until a successor has applied the whole log, which a newcomer does long after it has received it. */
    public static final int HANDOVER_LAG_ENTRIES = 16;

    private final ReplicaParts parts;
    private final GroupLink link;
    private final Health health = new Health();
    private final Followers followers;
    private final MemberChange change;
    private final Proposals proposals;
    private final MachineDriver driver;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final EntryLog log;
    private final ElectionTimeouts timeouts;
    private final Inbox inbox;
    private final ReadBarriers barriers;
    private final Loader loader;
    private final Backlog backlog;

    private final Signal loaderMayGoOn = new Signal(Environment.SYSTEM);
    private final ClientId adminId = ClientId.randomId();
    private final AtomicBoolean administering = new AtomicBoolean();
    /** The last term in which this run was the leader. */
    private volatile long ledTerm = -1;

    public RatisRun(ReplicaParts parts, ReplicatedMachine machine, GroupView view) throws IOException {
        this.parts = parts;
        this.link = parts.link();

        this.followers = new Followers(new RoundTrips(Environment.SYSTEM, link.tuning()));
        this.change = new MemberChange(link.tuning().patience());
        this.proposals = new Proposals(link, parts.pool(), health);
        this.driver = new MachineDriver(machine, parts, this, proposals, health);
        // Used until the log names members. Ratis wants none for a replica that is yet to be added.
        List<String> firstMembers = view.members().contains(link.self()) ? view.members() : List.of();
        boolean succeedsLeader = machine.succeedsLeader();
        this.backlog = new Backlog(parts, health, this, succeedsLeader || firstMembers.indexOf(link.self()) == 0);
        this.server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(link.self()))
                .setGroup(RaftGroup.valueOf(link.ratisId(), Membership.peers(firstMembers)))
                .setStateMachine(driver)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.of(parts.files().directory(), link.tuning()))
                .setParameters(new PeerTransport(parts, health, change, followers, this::timeouts).asParameters())
                .build();
        try {
            this.division = server.getDivision(link.ratisId());
            RatisInjector.plugStorageInto(division, parts.files().directory());
            this.log = RatisInjector.plugLogInto(division, parts, health);
            this.timeouts = RatisInjector.plugTimeoutsInto(division, link.tuning());
            RatisInjector.setElectionsPaused(division, true);
            RatisInjector.spareWakeUps(division);
            server.start();
            RatisInjector.stopPauseMonitor(server);
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
        this.inbox =
                new Inbox(division, parts, health, timeouts, () -> standing().last(), driver::loadedIndex);
        this.loader = new Loader(parts, driver, log, health, loaderMayGoOn, backlog::urgency);
        this.barriers = new ReadBarriers(this, link, parts.pool());
        backlog.watch();
        if (succeedsLeader) {
            earlyElection().succeedParent();
        }
    }

    public Inbox inbox() {
        return inbox;
    }

    @Override
    public EntryLog log() {
        return log;
    }

    @Override
    public void elected() {
        long term = term();
        if (division.getInfo().isLeader() && term() == term) {
            ledTerm = term;
        }
        parts.pool().execute(this::passOnLead);
    }

    @Override
    public void passed() {
        loaderMayGoOn.raise();
    }

    @Override
    public Backlog backlog() {
        return backlog;
    }

    public EarlyElection earlyElection() {
        return new EarlyElection(parts, this, division);
    }

    public Loader loader() {
        return loader;
    }

    public MachineDriver driver() {
        return driver;
    }

    public boolean isUp() {
        return health.isUp()
                && division.getInfo().isAlive()
                && division.getRaftLog().isOpened();
    }

    /** Ratis closes a replica that times out and finds that it is no member any more. */
    public boolean closedAsRemoved() {
        return health.isUp()
                && !division.getInfo().isAlive()
                && !members().current().contains(link.self());
    }

    public void check() throws IOException {
        health.check();
        if (!isUp()) {
            throw new IOException("Ratis has closed the replica");
        }
        // When a candidate cannot write its vote, Ratis ends the election's thread and leaves it a candidate for good.
        if (!division.getInfo().isCandidate() || !parts.gate().isOpen()) {
            health.canvassed();
        } else if (!health.hasCanvassedWithin(link.tuning().patience())) {
            throw new IOException("its election broke off");
        }
    }

    /** Whether it leads for its owner. One that does not decide may win an election, but only to pass on its log and the lead. */
    public boolean isLeader() {
        return isElected() && driver.decides();
    }

    /** Whether it decides, but has more left to apply than a whole log may hold. */
    public boolean lagsFarBehind() {
        return driver.decides()
                && !isLeader()
                && log.weightBetween(driver.loadedIndex(), commitIndex())
                        > parts.snapshotter().weightLimit();
    }

    public Map<String, FollowerLag> followerLags() {
        return followers.lags(members().all(), term(), link.tuning().longestAllowance(), log);
    }

    /** On the leader: whether that follower's log keeps growing, however late its answers are. */
    public boolean takesEntries(String node) {
        return followers.takesEntries(node, term(), link.tuning().longSilence());
    }

    private boolean isElected() {
        return isUp() && division.getInfo().isLeader() && division.getInfo().isLeaderReady();
    }

    public Optional<String> leaderHint() {
        return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
    }

    public long term() {
        return division.getInfo().getCurrentTerm();
    }

    /** How long a live member may take to answer, as things are. */
    Duration answerTime() {
        return Collections.max(
                List.of(link.tuning().electionTimeout(), timeouts.stalls().allowance()));
    }

    public long commitIndex() {
        return division.getRaftLog().getLastCommittedIndex();
    }

    public Membership members() {
        return Membership.logged(division.getRaftConf());
    }

    /** Whether these are the present members, committed, with no change logged after them. */
    public boolean isSettled(Membership members) {
        RaftConfiguration configuration = division.getRaftConf();
        long index = configuration.getLogEntryIndex();
        return index >= 0
                && index <= commitIndex()
                && !members.isChanging()
                && members.equals(Membership.logged(configuration));
    }

    public TermIndex lastSynced() {
        return orSnapshot(
                division.getRaftLog().getTermIndex(division.getRaftLog().getFlushIndex()));
    }

    /** Throws {@link IllegalStateException} if Ratis has closed the log. */
    public ReplicaStanding standing() {
        return standing(log::getLastEntryTermIndex);
    }

    private ReplicaStanding standing(Supplier<@Nullable TermIndex> lastEntry) {
        // The term comes first: entries that arrive from an earlier term after it is read are not acknowledged.
        long term = term();
        boolean leader = division.getInfo().isLeader() && term() == term;
        return new ReplicaStanding(
                Math.max(term, parts.gate().floorTerm()),
                orSnapshot(lastEntry.get()),
                members(),
                leader,
                parts.gate().state(),
                parts.files().markState(),
                parts.files().successions(),
                log.diskHangs(link.tuning().patience()),
                driver.appliedIndex(),
                parts.files().snapshotLabel().position().getIndex());
    }

    public Optional<ReplicaStanding> readableStanding() {
        try {
            return Optional.of(standing());
        } catch (IllegalStateException logClosed) {
            return Optional.empty();
        }
    }

    public ReplicaStanding standingFrom(long leastTerm) throws IOException {
        if (leastTerm > term()) {
            Terms.raise(division, link, leastTerm);
            parts.files().log().syncNames();
        }
        // Ratis moves no replica that its own log leaves out, although the others' logs may have taken it back.
        if (leastTerm > term()) {
            parts.gate().fence(leastTerm);
        }
        return standing();
    }

    public CompletableFuture<byte[]> propose(byte[] entry) {
        return proposals.propose(division, entry);
    }

    public CompletableFuture<Void> readBarrier() {
        return barriers.await();
    }

    /** A run begins behind the gate, with its elections paused. */
    public void allowElections() {
        loaderMayGoOn.raise();
        RatisInjector.setElectionsPaused(division, false);
        if (division.getInfo().isCandidate()) {
            // It timed out during the pause. A new term would restart its timer too, but spoil the others' election.
            RatisInjector.followAgain(division);
        }
        if (parts.gate().isFirstInLine()) {
            earlyElection().standAfterRestart();
        }
    }

    /** To be repeated while the gate is open. */
    public void standDuringChange() {
        RatisInjector.letStandDuringChange(division);
    }

    public void transferLeadership(String node) {
        if (isLeader()
                && otherVoters().contains(node)
                && (!isFar(node) || otherVoters().stream().allMatch(this::isFar))) {
            administer(() -> handOver(node, link.tuning().electionTimeout()));
        }
    }

    /** If it was elected but does not decide, offers the lead to whichever member first says that it could take it. */
    public boolean passOnLead() {
        if (!isElected() || driver.decides()) {
            return false;
        }
        for (String node : members().current()) {
            if (!node.equals(link.self())) {
                var _ = couldLead(node, link.tuning().electionTimeout()).thenAccept(could -> {
                    if (could && !driver.decides()) {
                        administer(() -> transferTo(node, link.tuning().electionTimeout()));
                    }
                });
            }
        }
        return true;
    }

    /** Gives up the lead if its own link is congested. The usual time-outs of a hand-over would then be too short. */
    public void resignIfFarFromAll() {
        if (!isElected()) {
            return;
        }
        List<String> others = otherVoters();
        if (others.size() < 2 || !others.stream().allMatch(this::isFar)) {
            return;
        }
        // The groups choose differently, so that one node does not get all the leads.
        Collections.rotate(others, (int) link.groupId());
        administer(() -> {
            // Otherwise all nodes are slow, and no other would lead better.
            if (link.areNear(others.getFirst(), others.getLast()).join()) {
                LOGGER.warn("This node's link to group {} is slow, so it gives up the lead", link.groupId());
                resignTo(others, link.tuning().patience());
            }
        });
    }

    private boolean isFar(String node) {
        return followers.roundTrips.isFar(node, term());
    }

    private List<String> otherVoters() {
        List<String> others = new ArrayList<>(members().current());
        others.remove(link.self());
        return others;
    }

    /** Offers the lead to each of these members in turn, until one has it. Blocks meanwhile. */
    public void resignTo(List<String> successors) {
        resignTo(successors, link.tuning().electionTimeout());
    }

    private void resignTo(List<String> successors, Duration timeout) {
        for (String node : successors) {
            if (isElected() && !node.equals(link.self())) {
                attempt(() -> handOver(node, timeout));
            }
        }
    }

    public void changeMembers(List<String> target) {
        Membership members = members();
        if (!isLeader() || !isSettled(members) || members.equals(Membership.of(target))) {
            return;
        }
        List<String> next = members.stepTowards(target);
        if (change.leadsTo(next)) {
            return;
        }
        if (next.contains(link.self())) {
            administer(() -> change.overtake(() -> {
                if (isSettled(members)) {
                    change.begun(
                            next,
                            server.setConfigurationAsync(new SetConfigurationRequest(
                                    adminId, division.getId(), link.ratisId(), 0, Membership.peers(next))));
                }
            }));
        } else {
            // Ratis lets a leader that removes itself stall the group for an election or two. Its successor goes on.
            // In the target's order, which puts the preferred leader first and recent newcomers last.
            resignSoon(next.stream().filter(members.current()::contains).toList());
        }
    }

    public void resignSoon(List<String> successors) {
        administer(() -> resignTo(successors));
    }

    /** Returns how far the replica had come, even if Ratis has closed it. Forgetting that would make it wait for a dead peer. */
    public ReplicaStanding stop() throws InterruptedException {
        driver.halt();
        loader.pause();
        proposals.failAll();
        ReplicaStanding reached = standing(log::lastEvenIfClosed);
        // The next run mends these files, so this one's writer must end even if Ratis does not.
        try (Closeable _ = log::releaseFiles) {
            // Ratis's close waits for all committed entries to be applied, and for good if the log fails meanwhile.
            awaitBriefly(() -> !division.getInfo().isAlive()
                    || driver.getLastAppliedTermIndex().getIndex() >= commitIndex());
            server.close();
            // That returns at once if Ratis had begun to close itself, while it may still be writing.
            awaitBriefly(() -> division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSED);
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOGGER.warn("Group {} did not close cleanly", link.groupId(), e);
        }
        return reached;
    }

    /** After {@link #stop}. See {@link EntryLog#lastAcknowledged}. */
    public TermIndex lastAcknowledged() {
        return log.lastAcknowledged(ledTerm);
    }

    private void awaitBriefly(BooleanSupplier condition) throws InterruptedException {
        long deadline = System.nanoTime() + link.tuning().patience().toNanos();
        while (!condition.getAsBoolean() && System.nanoTime() < deadline) {
            Thread.sleep(1);
        }
    }

    private void handOver(String node, Duration timeout) throws IOException {
        if (couldLead(node, timeout).join()) {
            transferTo(node, timeout);
        }
    }

    private CompletableFuture<Boolean> couldLead(String node, Duration timeout) {
        long nearEnough = Math.max(0, log.getNextIndex() - 1 - HANDOVER_LAG_ENTRIES);
        return link.standing(node, 0, timeout)
                .thenApply(answer -> answer.filter(
                                to -> !to.stuck() && to.gate() == GateState.OPEN && to.appliedIndex() >= nearEnough)
                        .isPresent());
    }

    /** Ratis lets no entry in meanwhile, and has the successor stand once it has the whole log. A slow link needs seconds for that. */
    private void transferTo(String node, Duration forElection) throws IOException {
        Duration forLog = followers.timeToLog(node, log.getNextIndex() - 1);
        Duration timeout =
                forElection.plus(Collections.min(List.of(forLog, link.tuning().patience())));
        change.overtake(() -> server.transferLeadership(new TransferLeadershipRequest(
                adminId, division.getId(), link.ratisId(), 0, RaftPeerId.valueOf(node), timeout.toMillis())));
    }

    /** One at a time. A failure needs no handling, since callers repeat their wish until the status shows it. */
    private void administer(CheckedRunnable<IOException> action) {
        if (administering.compareAndSet(false, true)) {
            parts.pool().execute(() -> {
                try {
                    attempt(action);
                } finally {
                    administering.set(false);
                }
            });
        }
    }

    private void attempt(CheckedRunnable<IOException> action) {
        try {
            action.run();
        } catch (IOException | IllegalStateException e) {
            LOGGER.debug("Group {} could not change now", link.groupId(), e);
        }
    }

    private ElectionTimeouts timeouts() {
        return timeouts;
    }

    private TermIndex orSnapshot(@Nullable TermIndex entry) {
        return entry == null ? parts.files().snapshotLabel().position() : entry;
    }
}
