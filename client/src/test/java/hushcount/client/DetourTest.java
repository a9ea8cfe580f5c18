package hushcount.client;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.wire.RouteTable.Node;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A leader keeps its shards, but the producer's usual way to it is cut. Times are the simulation's. */
class DetourTest {
    @Test
    void aNodeThatTheProducerCannotReachGetsItsEventsThroughAnotherUntilTheCutEnds() {
        Simulation sim = new Simulation(1, 3, 6, null);
        sim.cutFromProducer.add(sim.nodes.get(1));

        assertThat(sim.await(sim.send(2000))).isLessThan(5_000);
        assertThat(sim.await(sim.send(2000))).isLessThan(500);
        assertThat(sim.ledgers.counted).hasSize(4000);

        sim.cutFromProducer.clear();
        for (int second = 0; second < 25; second++) {
            sim.await(sim.send(100));
            sim.run(1000);
        }
        sim.doors.clear();
        sim.await(sim.send(2000));
        assertThat(sim.doors).isEmpty();
    }

    @Test
    void aCutLinkBehindADoorIsGoneRound() {
        Simulation sim = new Simulation(1, 12, 12, null);
        sim.formCells(6);
        sim.await(sim.send(2000));
        Node door = sim.doors.getFirst();
        int place = sim.nodes.indexOf(door);
        sim.cutLinks.add(Set.of(door, sim.nodes.get(place / 6 * 6 + (place + 1) % 6)));

        assertThat(sim.await(sim.send(2000))).isLessThan(8_000);
        assertThat(sim.ledgers.counted).hasSize(4000);
    }

    @Test
    void aLeaderThatIsOnlySlowIsReachedAsUsual() {
        Simulation sim = new Simulation(1, 3, 6, null);
        sim.latencyMillis = _ -> 6_000;

        sim.await(sim.send(2000));

        assertThat(sim.doors).isEmpty();
    }
}
