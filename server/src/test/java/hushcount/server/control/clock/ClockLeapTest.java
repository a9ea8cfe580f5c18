package hushcount.server.control.clock;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.formats.Json;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three running nodes, whose clocks are set while they sample each other. */
class ClockLeapTest {
    private static final long START = 1_800_000_000_000L;
    private static final long DAY = 86_400_000;
    private static final List<String> GROUP = List.of("a", "b", "c");

    private final Map<String, Machine> machines = new HashMap<>();
    private final Set<String> setByDaemon = new HashSet<>();
    private long elapsedMillis;

    ClockLeapTest() {
        GROUP.forEach(node -> machines.put(node, new Machine(node, 0)));
        letTimePass();
    }

    @Test
    void twoClocksThatLeapAheadBesideASteadyOneAreNamedAndMoveNoTime() {
        machines.get("a").errorMillis = DAY;
        machines.get("b").errorMillis = DAY;
        letTimePass();

        assertAllAgreeOn(0);
        assertThat(GROUP)
                .map(node -> machines.get(node).clock.offsetFrom(GROUP).seconds())
                .containsExactly(DAY / 1000, DAY / 1000, 0L);
    }

    @Test
    void aLeapThatAllMakeInTurnIsFollowed() {
        for (String node : GROUP) {
            machines.get(node).errorMillis = DAY;
            letTimePass();
        }
        assertAllAgreeOn(DAY);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 4000})
    void theOldTimeIsDisputedAtOnceWhenAllLeapTogether(long firstAheadMillis) {
        machines.get("a").errorMillis = firstAheadMillis;
        letTimePass();
        machines.values().forEach(machine -> machine.errorMillis += DAY);
        assertThat(machines.values()).allMatch(machine -> machine.clock.isDisputed(START + elapsedMillis, GROUP));

        letTimePass();
        assertAllAgreeOn(DAY);
        assertThat(machines.values())
                .noneMatch(machine -> machine.clock.isDisputed(START + elapsedMillis + DAY, GROUP));
    }

    @Test
    void theOldTimeIsDisputedAtOnceWhenTheOthersFollowALeap() {
        SampledClock first = machines.get("a").clock;
        machines.get("a").errorMillis = DAY;
        letTimePass();
        var disputed = first.laterDispute(START + elapsedMillis, GROUP);
        letASecondPass();
        assertThat(disputed.get()).isCompletedWithValue(false);

        machines.values().forEach(machine -> machine.errorMillis = DAY);
        assertThat(disputed.get()).isCompletedWithValue(true);
    }

    @Test
    void oneClocksLeapLeavesNoLastingDispute() {
        machines.get("a").errorMillis = DAY;
        letTimePass();
        assertThat(machines.values()).noneMatch(machine -> machine.clock.isDisputed(START + elapsedMillis, GROUP));
    }

    @Test
    void aSlowClockThatLeapsWithAllOthersHoldsNobodyBack() {
        machines.get("a").errorMillis = -DAY;
        letTimePass();
        machines.get("a").errorMillis += DAY;
        letASecondPass();
        machines.get("b").errorMillis += DAY;
        machines.get("c").errorMillis += DAY;
        letTimePass();
        assertAllAgreeOn(DAY);
    }

    @Test
    void aMachineThatWasSuspendedTakesTheOthersTime() {
        elapsedMillis += DAY;
        machines.get("a").suspendedMillis = DAY;
        machines.get("a").errorMillis = -DAY;
        letTimePass();
        assertAllAgreeOn(0);
    }

    @Test
    void twoNodesThatRestartWithClocksAheadMoveNoTime() {
        machines.put("a", new Machine("a", DAY));
        machines.put("b", new Machine("b", DAY));
        letTimePass();
        assertAllAgreeOn(0);
        assertThat(machines.values()).allMatch(machine -> machine.clock.isDisputed(START + elapsedMillis, GROUP));

        machines.remove("c");
        letTimePass();
        assertAllAgreeOn(0);
    }

    @Test
    void nodesThatRestartAheadWaitForTheThirdNodesFirstAnswer() {
        Machine slowToAnswer = machines.remove("c");
        machines.put("a", new Machine("a", DAY));
        machines.put("b", new Machine("b", DAY));
        letASecondPass();
        letASecondPass();
        assertThat(machines.get("a").clock.agreedMillis(GROUP)).isEmpty();

        machines.put("c", slowToAnswer);
        letTimePass();
        assertAllAgreeOn(0);
    }

    @Test
    void aClockThatFellBackHoldsBackNoNodesThatRestart() {
        machines.keySet().retainAll(List.of("c"));
        machines.get("c").errorMillis = -DAY;
        machines.put("a", new Machine("a", 0));
        machines.put("b", new Machine("b", 0));
        letTimePass();
        assertAllAgreeOn(0);
    }

    @Test
    void aClockThatStartsSlowHoldsNobodyBack() {
        GROUP.forEach(node -> machines.put(node, new Machine(node, node.equals("c") ? -DAY : 0)));
        letTimePass();
        machines.put("a", new Machine("a", 0));
        machines.put("b", new Machine("b", 0));
        letTimePass();
        assertAllAgreeOn(0);
        assertThat(machines.values()).noneMatch(machine -> machine.clock.allHaveReached(START, GROUP));
    }

    @Test
    void aSlowClockHoldsNobodyBackOnceARestartedNodeHasReturned() {
        machines.get("c").errorMillis = -DAY;
        letTimePass();
        for (String node : List.of("a", "b")) {
            machines.remove(node);
            letTimePass();
            machines.put(node, new Machine(node, 0));
            letTimePass();
            assertAllAgreeOn(0);
        }
    }

    @Test
    void aSlowClockHoldsNobodyBackOnceTheThirdNodeHasStartedLate() {
        machines.clear();
        machines.put("b", new Machine("b", 0));
        machines.put("c", new Machine("c", -DAY));
        letTimePass();
        machines.put("a", new Machine("a", 0));
        letTimePass();
        assertAllAgreeOn(0);
    }

    @Test
    void twoClocksThatStartAheadAndWereNeverSetDoNotOutvoteOneThatWas() {
        setByDaemon.add("c");
        GROUP.forEach(node -> machines.put(node, new Machine(node, node.equals("c") ? 0 : DAY)));
        letTimePass();
        assertAllAgreeOn(0);
    }

    @Test
    void oneSlowClockAmongThoseThatWereSetHoldsNobodyBack() {
        setByDaemon.addAll(List.of("a", "c"));
        GROUP.forEach(node -> machines.put(node, new Machine(node, node.equals("c") ? -DAY : 0)));
        letTimePass();
        assertAllAgreeOn(0);
    }

    @Test
    void twoOfThreeNodesThatAllStartWithClocksAheadMoveNoTime() {
        GROUP.forEach(node -> machines.put(node, new Machine(node, node.equals("c") ? 0 : DAY)));
        letTimePass();
        assertAllAgreeOn(0);
        assertThat(machines.values()).allMatch(machine -> machine.clock.isDisputed(START + elapsedMillis, GROUP));

        machines.remove("c");
        letTimePass();
        assertAllAgreeOn(0);
    }

    @Test
    void norIfTheRightClockStartsLast() {
        machines.clear();
        List.of("a", "b").forEach(node -> machines.put(node, new Machine(node, DAY)));
        letTimePass();
        machines.put("c", new Machine("c", 0));
        letTimePass();
        assertAllAgreeOn(0);
    }

    @Test
    void aClockThatStartsSlowAfterALongOutageHoldsTheOthersBackUntilItIsSetRight() {
        startWithOneClockSlowByLessThanTheOutage();
        machines.get("c").errorMillis = 0;
        letTimePass();
        assertAllAgreeOn(0);
    }

    @Test
    void orUntilTheOperatorConfirmsTheTime() {
        startWithOneClockSlowByLessThanTheOutage();
        assertThat(confirm(START + elapsedMillis + DAY)).containsOnly(false);
        letTimePass();
        assertAllAgreeOn(-DAY);

        assertThat(confirm(START + elapsedMillis - 30_000)).containsExactly(true, true, false);
        letTimePass();
        assertAllAgreeOn(0);
    }

    @Test
    void aClusterIsCreatedAtTheTimeOfMostClocks() {
        startWithOneClockSlowByLessThanTheOutage();
        assertThat(machines.get("c").clock.foundingMillis(GROUP)).hasValue(START + elapsedMillis);
    }

    private void startWithOneClockSlowByLessThanTheOutage() {
        elapsedMillis += 2 * DAY;
        GROUP.forEach(node -> machines.put(node, new Machine(node, node.equals("c") ? -DAY : 0)));
        letTimePass();
        assertAllAgreeOn(-DAY);
    }

    private List<Boolean> confirm(long millis) {
        return GROUP.stream()
                .map(node -> machines.get(node).handlers.get(PeerMethod.CONFIRM_TIME))
                .map(handler -> Json.read(handler.handle(Json.write(millis)).join(), Boolean.class))
                .toList();
    }

    @Test
    void aLeapIsFollowedOnceTheNodeThatContradictedItIsRemoved() {
        machines.get("a").errorMillis = DAY;
        machines.get("b").errorMillis = DAY;
        letTimePass();
        machines.remove("c");
        machines.values().forEach(machine -> machine.clock.forget("c"::equals));
        letTimePass();
        assertAllAgreeOn(DAY);
    }

    @Test
    void aNodeThatDiedBeforeALeapDoesNotHoldItBack() {
        machines.remove("c");
        machines.values().forEach(machine -> machine.errorMillis = DAY);
        letTimePass();
        assertAllAgreeOn(DAY);
    }

    @Test
    void aTimeThatOneSlowClockHoldsBackIsDisputedUntilItIsSetRightToo() {
        GROUP.forEach(node -> machines.put(node, new Machine(node, -DAY)));
        letTimePass();
        machines.get("a").errorMillis = 0;
        machines.get("b").errorMillis = 0;
        letTimePass();

        assertAllAgreeOn(-DAY);
        assertThat(machines.values()).allMatch(machine -> machine.clock.isDisputed(START + elapsedMillis - DAY, GROUP));

        machines.get("c").errorMillis = 0;
        letTimePass();
        assertAllAgreeOn(0);
        assertThat(machines.values()).noneMatch(machine -> machine.clock.isDisputed(START + elapsedMillis, GROUP));
    }

    @Test
    void aLeapStaysLeftOutWhenTheSteadyNodePauses() {
        machines.get("a").errorMillis = DAY;
        machines.get("b").errorMillis = DAY;
        letTimePass();
        assertAllAgreeOn(0);

        Machine paused = machines.remove("c");
        letTimePass();
        assertAllAgreeOn(0);
        machines.put("c", paused);
        letTimePass();
        assertThat(paused.clock.agreedMillis(GROUP).orElse(0))
                .as("the time after the pause")
                .isLessThanOrEqualTo(START + elapsedMillis);
    }

    private void assertAllAgreeOn(long errorMillis) {
        assertThat(machines.values())
                .allSatisfy(machine ->
                        assertThat(machine.clock.agreedMillis(GROUP)).hasValue(START + elapsedMillis + errorMillis));
    }

    private void letTimePass() {
        for (int second = 0; second < 10; second++) {
            letASecondPass();
        }
    }

    private void letASecondPass() {
        elapsedMillis += 1001;
        machines.values().forEach(machine -> machine.clock.agreedMillis(GROUP));
    }

    private final class Machine implements Clock, Peers {
        final String id;
        final SampledClock clock;
        long errorMillis;
        long suspendedMillis;
        private final Map<Integer, RpcHandler> handlers = new HashMap<>();

        Machine(String id, long errorMillis) {
            this.id = id;
            this.errorMillis = errorMillis;
            clock = new SampledClock(this, () -> setByDaemon.contains(self()), () -> START, this);
        }

        @Override
        public long nanoTime() {
            return (elapsedMillis - suspendedMillis) * 1_000_000;
        }

        @Override
        public long currentTimeMillis() {
            return START + elapsedMillis + errorMillis;
        }

        @Override
        public String self() {
            return id;
        }

        @Override
        public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
            Machine peer = machines.get(node);
            return peer == null
                    ? new CompletableFuture<>()
                    : peer.handlers.get(method).handle(request);
        }

        @Override
        public void register(int method, RpcHandler registered) {
            handlers.put(method, registered);
        }
    }
}
