package hushcount.client;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.wire.RouteTable.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer and 36 nodes in four cells. Times are the simulation's. */
class DoorTest {
    private final Simulation sim = new Simulation(1, 36, 36, null);

    DoorTest() {
        sim.formCells(9);
    }

    @Test
    void aProducerSendsOneRequestToEachCell() {
        sim.await(sim.send(2000));
        assertThat(sim.ledgers.counted).hasSize(2000);
        assertThat(sim.doors).hasSize(4);
        assertThat(sim.requests).isZero();
    }

    @Test
    void aHeavyLoadGoesStraightToItsLeaderAndALightOneThroughTheDoorsAgain() {
        sim.await(sendToOneShard(0, 12_000));

        assertThat(sim.doors).isEmpty();
        assertThat(sim.requests).isOne();

        sim.await(sim.send(2000));

        assertThat(sim.doors).hasSize(4);
        assertThat(sim.requests).isOne();

        sim.await(sendToOneShard(12_000, 1200));

        assertThat(sim.requests).as("the connection is open by now").isEqualTo(2);
        assertThat(sim.ledgers.counted).hasSize(15_200);
    }

    @Test
    void theBacklogOfAShortStallOpensNoConnectionButALastingOneDoes() {
        for (int stall = 0; stall < 20; stall++) {
            sim.await(sendToOneShard(1200 * stall, 1200));
            sim.await(sim.send(2000));
        }
        assertThat(sim.requests).isZero();

        for (int round = 20; round < 40; round++) {
            sim.await(sendToOneShard(1200 * round, 1200));
        }
        assertThat(sim.requests).isGreaterThanOrEqualTo(10);
    }

    private Submission sendToOneShard(int first, int events) {
        EventBuffer heavy = sim.buffer(false, "track", "region");
        for (int event = first; event < first + events; event++) {
            heavy.set(EventBuffer.EVENT_ID, "heavy" + event).set(EventBuffer.USER, "u");
            heavy.set(2, "t").set(3, "US").add(1_772_000_000_000L + event * 60_000L);
        }
        return sim.send(heavy);
    }

    @Test
    void aSlowShardHoldsUpNoOtherOfItsCell() {
        sim.latencyMillis = part -> part.shard() == 0 ? 2500 : 20;
        Submission first = sim.send(2000);
        sim.run(500);
        int counted = sim.ledgers.counted.size();
        sim.send(2000);
        sim.run(200);
        assertThat(first.isDone()).isFalse();
        assertThat(sim.ledgers.counted.size() - counted).isGreaterThan(1700);
        assertThat(sim.await(first)).isBetween(2500L, 2600L);
        assertThat(Set.copyOf(sim.doors)).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostDoorIsReplacedAndTakenAgainOnceItIsBack(boolean paused) {
        sim.await(sim.send(2000));
        Set<Node> homes = Set.copyOf(sim.doors);
        Node lost = sim.doors.getFirst();
        (paused ? sim.paused : sim.killed).add(lost);
        sim.ledgers.depose(lost);
        assertThat(sim.await(sim.send(2000))).isLessThan(paused ? 3500 : 1000);
        assertThat(Set.copyOf(sim.doors)).hasSizeLessThanOrEqualTo(6);

        sim.paused.clear();
        sim.killed.clear();
        sendFor(25);
        sim.doors.clear();
        sendFor(1);
        assertThat(Set.copyOf(sim.doors)).isEqualTo(homes);
        assertThat(sim.ledgers.counted).hasSize(4000 + 26 * 500);
    }

    @Test
    void aCellThatIsDownIsAskedLessThanAHealthyOneAndThroughFewDoors() {
        List<Node> cell = sim.nodes.subList(9, 18);
        sim.killed.addAll(cell);
        List<Submission> sent = new ArrayList<>();
        for (int tenth = 0; tenth < 200; tenth++) {
            sent.add(sim.send(100));
            sim.run(100);
        }
        List<Node> asked = sim.doors.stream().filter(cell::contains).toList();
        assertThat(asked.size()).isLessThan((sim.doors.size() - asked.size()) / 3 / 2);
        assertThat(Set.copyOf(asked)).hasSizeLessThanOrEqualTo(5);
        sim.killed.clear();
        sent.forEach(sim::await);
        assertThat(sim.ledgers.counted).hasSize(20_000);
    }

    private void sendFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            sim.await(sim.send(500));
            sim.run(1000);
        }
    }
}
