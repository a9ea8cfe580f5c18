package hushcount.server.ledger.leader;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.env.Environment;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.store.MemoryNetwork;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.wire.HashRange;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PlacementReconcilerTest {
    private static final List<String> NODES = List.of("a", "b", "c");
    private static final LedgerShard SHARD = new LedgerShard(1, HashRange.ALL, Placement.on(NODES), 0, 0, null);

    private static final class StandingClock implements Clock {
        volatile long nanos;

        @Override
        public long nanoTime() {
            return nanos;
        }

        @Override
        public long currentTimeMillis() {
            return 0;
        }
    }

    private final StandingClock clock = new StandingClock();
    private final Map<String, LeadLoad> loads = new ConcurrentHashMap<>();
    private final MemoryNetwork network = new MemoryNetwork();
    private final BlockingQueue<String> commands = new LinkedBlockingQueue<>();
    private final LeaderFitness a = node("a", 0);
    private final LeaderFitness b = node("b", 50);
    private final LeaderFitness c = node("c", 1);
    private volatile boolean missesAVoter;
    private volatile long term = 1;
    private volatile Heirs.Warmth warmth = Heirs.Warmth.SMALL;

    @Test
    void aStrainedLeaderHandsOverToAFollowerThatKeepsUpAndIsNotHandedBack() throws InterruptedException {
        assertThat(c.isFit("a", 1, 100, Duration.ofMinutes(5)).join()).isTrue();
        new PlacementReconciler(Environment.SYSTEM, replica(0), a).seekRelief(SHARD, true);
        assertThat(commands.poll(30, TimeUnit.SECONDS)).isEqualTo("transferLeadership c");
        assertThat(c.isFit("a", 1, 100, Duration.ofMinutes(5)).join()).isFalse();
    }

    @Test
    void aNodeTakesMoreThanItsShareOfLeadsOnlyWithProcessorTimeToSpare() {
        loads.put("c", new LeadLoad(1, 3, 0.75));
        assertThat(a.canRelieve("c", SHARD, 100).join()).isFalse();

        loads.put("c", new LeadLoad(1, 3, 0.5));
        assertThat(a.canRelieve("c", SHARD, 100).join()).isTrue();
    }

    @Test
    void aLeadThatIsTooMuchForItsHeirGoesBackWithoutARest() {
        a.strained();
        a.relieved();
        loads.put("a", new LeadLoad(0, 3, 0.9));
        assertThat(c.canRelieve("a", SHARD, 100).join()).isFalse();

        loads.put("c", new LeadLoad(2, 3, 1));
        assertThat(c.canRelieve("a", SHARD, 100).join()).isTrue();
    }

    @Test
    void aBusyNodeThatTheControllerLeftWithoutLeadsTakesNoneBack() {
        loads.put("c", new LeadLoad(0, 3, 0.9));
        loads.put("a", new LeadLoad(2, 3, 1));

        assertThat(a.canRelieve("c", SHARD, 100).join()).isFalse();
    }

    @Test
    void aNodeThatTakesNoEventsSharesItsLeadsOut() throws InterruptedException {
        node("d", 0);
        LedgerShard shard = SHARD.with(Placement.on(List.of("a", "c", "d")));
        new PlacementReconciler(clock, replica(0), a).seekRelief(shard, false);
        new PlacementReconciler(clock, replica(0), a).seekRelief(shard, false);

        assertThat(List.of(commands.take(), commands.take()))
                .containsExactlyInAnyOrder("transferLeadership c", "transferLeadership d");
    }

    @Test
    void aFollowerThatLatelySetThePaceIsAskedForNoRelief() {
        a.noteLaggard("c");
        assertThat(a.canRelieve("c", SHARD, 100).join()).isFalse();

        clock.nanos = Duration.ofMinutes(6).toNanos();
        assertThat(a.canRelieve("c", SHARD, 100).join()).isTrue();
    }

    /** A node whose host takes most of its core seems to have time to spare, so slow nodes would pass their leads round. */
    @Test
    void aNodeThatHasJustGivenUpALeadRelievesNoOtherOfItsOnlyOne() {
        c.relieved();
        loads.put("c", new LeadLoad(0, 3, 0.3));
        clock.nanos = Duration.ofSeconds(15).toNanos();
        assertThat(a.canRelieve("c", SHARD, 100).join()).isFalse();

        clock.nanos = Duration.ofSeconds(31).toNanos();
        assertThat(a.canRelieve("c", SHARD, 100).join()).isTrue();
    }

    @Test
    void aNodeThatNeededReliefTakesItsLeadBackOnlyWithProcessorTimeToSpare() {
        c.relieved();
        clock.nanos = Duration.ofMinutes(1).toNanos();
        loads.put("c", new LeadLoad(0, 3, 0.75));
        assertThat(a.isFit("c", 1, 100, LeaderFitness.REST_BEFORE_RETURN).join())
                .isFalse();

        loads.put("c", new LeadLoad(0, 3, 0.5));
        assertThat(a.isFit("c", 1, 100, LeaderFitness.REST_BEFORE_RETURN).join())
                .isTrue();
    }

    @Test
    void aNodeTakesOneLeadAtATime() {
        var other = new LedgerShard(2, HashRange.ALL, Placement.on(NODES), 0, 0, null);
        assertThat(a.canRelieve("c", SHARD, 100).join()).isTrue();
        assertThat(b.canRelieve("c", other, 100).join()).isFalse();

        clock.nanos = Duration.ofSeconds(3).toNanos();
        assertThat(b.canRelieve("c", other, 100).join()).isTrue();
    }

    @Test
    void aFollowerWhoseSlowDiskKeepsItsLogShortIsNotFit() {
        assertThat(c.isFit("a", 1, 120, Duration.ZERO).join()).isFalse();
    }

    @Test
    void aNodeThatIsStrainedItselfRelievesNobodyUntilItIsAtEase() {
        a.strained();
        assertThat(c.isFit("a", 1, 100, Duration.ZERO).join()).isFalse();
        clock.nanos = Duration.ofSeconds(11).toNanos();
        assertThat(c.isFit("a", 1, 100, Duration.ofMinutes(5)).join()).isTrue();
    }

    @Test
    void aNodeThatKeepsNeedingReliefRestsEverLonger() {
        a.relieved();
        clock.nanos = Duration.ofSeconds(6).toNanos();
        assertThat(c.isFit("a", 1, 100, Duration.ZERO).join()).isTrue();
        a.relieved();
        clock.nanos = Duration.ofSeconds(25).toNanos();
        assertThat(c.isFit("a", 1, 100, Duration.ZERO).join()).isFalse();
        clock.nanos = Duration.ofSeconds(27).toNanos();
        assertThat(c.isFit("a", 1, 100, Duration.ZERO).join()).isTrue();
    }

    @Test
    void aLeaderThatTakesNoEventsHandsOverEvenToANodeThatRests() throws InterruptedException {
        c.strained();
        c.relieved();
        new PlacementReconciler(Environment.SYSTEM, replica(0), a).seekRelief(SHARD, false);
        assertThat(commands.poll(30, TimeUnit.SECONDS)).isEqualTo("transferLeadership c");
    }

    @Test
    void aLeaderLeavesOnlyAwayFromTheMinutesEnd() {
        LedgerShard moving = SHARD.with(new Placement(NODES, List.of("b", "c", "d")));
        PlacementReconciler reconciler = new PlacementReconciler(Environment.SYSTEM, replica(0), a);
        reconciler.tend(moving, Duration.ZERO, at(58_000));
        assertThat(commands).isEmpty();
        reconciler.tend(moving, Duration.ZERO, at(70_000));
        assertThat(commands).containsExactly("changeMembers [b, c, d]");
    }

    @Test
    void theLeaderOfALargeShardLeavesToAWarmHeirUnlessNoneComes() throws InterruptedException {
        warmth = Heirs.Warmth.WARM;
        LedgerShard moving = SHARD.with(new Placement(NODES, List.of("b", "c", "d")));
        PlacementReconciler reconciler = new PlacementReconciler(clock, replica(0), a);

        reconciler.tend(moving, Duration.ZERO, true);
        assertThat(commands.take()).isEqualTo("transferLeadership c");

        clock.nanos = Duration.ofSeconds(21).toNanos();
        reconciler.tend(moving, Duration.ZERO, true);
        assertThat(commands).containsExactly("changeMembers [b, c, d]");
    }

    @Test
    void aLeavingLeaderWhoseLeadCameBackAsksWhoCanTakeIt() throws InterruptedException {
        LedgerShard moving = SHARD.with(new Placement(NODES, List.of("b", "c", "d")));
        var reconciler = new PlacementReconciler(clock, replica(0), a);
        reconciler.tend(moving, Duration.ZERO, true);
        assertThat(commands.take()).isEqualTo("changeMembers [b, c, d]");

        term = 3;
        clock.nanos = Duration.ofMinutes(1).toNanos();
        reconciler.tend(moving, Duration.ZERO, true);
        assertThat(commands.take()).isEqualTo("transferLeadership c");
    }

    @Test
    void aLeaderDropsAVoterOnlyByAViewThatWasConfirmedInItsTerm() {
        LedgerShard withoutC = SHARD.with(Placement.on(List.of("a", "b", "d")));
        var reconciler = new PlacementReconciler(clock, replica(0), a);
        reconciler.tend(withoutC, Duration.ofSeconds(2), true);
        clock.nanos = Duration.ofSeconds(10).toNanos();
        reconciler.tend(withoutC, Duration.ofSeconds(12), true);
        assertThat(commands).isEmpty();

        reconciler.tend(withoutC, Duration.ofSeconds(2), true);
        assertThat(commands).containsExactly("changeMembers [a, b, d]");
    }

    @Test
    void aLeaderWithoutAControllerStillWatchesItsVoters() {
        new PlacementReconciler(clock, replica(0), a).tend(SHARD, Duration.ofHours(1), true);
        assertThat(commands).containsExactly("changeMembers [a, b, c]");
    }

    @Test
    void aColdCopyRelievesNobodyAndTakesAPlannedLeadOnlyAfterOthersHadTimeToWarm() {
        warmth = Heirs.Warmth.COLD;
        assertThat(a.isAble("c", 1, 100, LeaderFitness.TIME_TO_WARM).join()).isFalse();
        assertThat(a.isAble("c", 1, 100, Duration.ZERO).join()).isTrue();

        clock.nanos = LeaderFitness.TIME_TO_WARM.toNanos();
        assertThat(a.isAble("c", 1, 100, LeaderFitness.TIME_TO_WARM).join()).isTrue();
        assertThat(a.canRelieve("c", SHARD, 100).join()).isFalse();

        warmth = Heirs.Warmth.WARMING;
        assertThat(a.isAble("c", 1, 100, LeaderFitness.TIME_TO_WARM).join()).isFalse();
    }

    @Test
    void aColdWinnerDefersOnlyToNodesBeforeItInThePlacement() throws InterruptedException {
        warmth = Heirs.Warmth.WARMING;
        node("d", 0);
        var reconciler = new PlacementReconciler(clock, replica(0), a);

        reconciler.deferToPreferred(SHARD.with(Placement.on(List.of("dead", "a", "d"))));
        clock.nanos = Duration.ofSeconds(1).toNanos();
        reconciler.deferToPreferred(SHARD.with(Placement.on(List.of("dead", "c", "a"))));

        assertThat(commands.poll(30, TimeUnit.SECONDS)).isEqualTo("transferLeadership c");
    }

    @Test
    void aCopyWarmsUpOnlyOnceTheOffersHaveLasted() {
        var heirs = new Heirs(clock, _ -> Heirs.Warmth.COLD);
        Duration lasting = Duration.ofSeconds(10);
        heirs.accepts(1, Duration.ofDays(1), lasting);
        clock.nanos = lasting.toNanos();
        assertThat(heirs.isOffered(1)).isFalse();

        heirs.accepts(1, Duration.ofDays(1), lasting);
        assertThat(heirs.isOffered(1)).isTrue();
    }

    @Test
    void largeShardsReturnOneByOne() {
        warmth = Heirs.Warmth.WARM;
        assertThat(a.isFit("c", 1, 100, Duration.ZERO).join()).isTrue();
        assertThat(a.isFit("c", 2, 100, Duration.ZERO).join()).isFalse();

        clock.nanos = Duration.ofSeconds(5).toNanos();
        assertThat(a.isFit("c", 2, 100, Duration.ZERO).join()).isTrue();
    }

    @Test
    void oneThatStaysChangesTheMembersAtAnyTime() {
        new PlacementReconciler(Environment.SYSTEM, replica(0), b).tend(SHARD, Duration.ZERO, at(58_000));
        assertThat(commands).containsExactly("changeMembers [a, b, c]");
    }

    @Test
    void theLeadDoesNotGoBackWhileAVoterIsSilent() throws InterruptedException {
        var reconciler = new PlacementReconciler(Environment.SYSTEM, replica(0), b);
        missesAVoter = true;
        reconciler.tend(SHARD, Duration.ZERO, true);
        missesAVoter = false;
        reconciler.tend(SHARD.with(Placement.on(List.of("c", "b", "a"))), Duration.ZERO, true);

        assertThat(List.of(commands.take(), commands.take())).allMatch(command -> command.startsWith("changeMembers"));
        assertThat(commands.poll(30, TimeUnit.SECONDS)).isEqualTo("transferLeadership c");
    }

    private static boolean at(long millis) {
        return PlacementReconciler.isCalm(millis);
    }

    private LeaderFitness node(String id, int unapplied) {
        return new LeaderFitness(
                clock,
                network.join(id),
                _ -> Optional.of(replica(unapplied)),
                new Heirs(clock, _ -> warmth),
                new LeadRoom(clock, () -> 0, List::of),
                () -> loads.getOrDefault(id, new LeadLoad(1, 3, 0)));
    }

    private Replica replica(int unapplied) {
        return (Replica) Proxy.newProxyInstance(
                Replica.class.getClassLoader(), new Class<?>[] {Replica.class}, (_, method, arguments) -> {
                    if (method.getName().equals("missesAVoter")) {
                        return missesAVoter;
                    }
                    if (arguments != null) {
                        commands.add(method.getName() + " " + arguments[0]);
                    }
                    return new ReplicaStatus(
                            ReplicaStatus.Role.FOLLOWER, term, NODES, true, 100, 100L - unapplied, 0, "");
                });
    }
}
