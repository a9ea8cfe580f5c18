package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.server.peer.PeerMethod;
import hushcount.server.store.MemoryShares;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A cluster lacks memory, or cannot publish. It must do what it still can, and all the rest once that is over. */
enum Shortage {
    /** No node has room for a slot, so every event is judged on excerpts, also after a leader's death. */
    NO_SLOT_FITS {
        @Override
        void strike(Stage stage, List<SimulatedNode> nodes) throws InterruptedException {
            for (SimulatedNode node : nodes) {
                var shares = new MemoryShares(node.machine.memoryBytes);
                node.machine.residentBytes = shares.wholeNode() - (shares.margin() - shares.lentToLeaders()) / 2;
            }
            stage.awaitService();
            nodes.getFirst().losePower();
            stage.awaitService();
            nodes.getFirst().start();
        }
    },
    /** Two nodes are full beside one of four times their size. Events wait, since a release needs the counters of two. */
    ONLY_A_LARGER_NODE_HAS_ROOM {
        @Override
        void strike(Stage stage, List<SimulatedNode> nodes) throws InterruptedException {
            SimulatedNode larger = nodes.getFirst();
            larger.stop();
            larger.machine.memoryBytes *= 4;
            larger.start();
            stage.awaitService();
            nodes.subList(1, nodes.size()).forEach(node -> node.machine.residentBytes = node.machine.memoryBytes);
            stage.world().sleep(TIME_TO_BE_KNOWN);

            CompletableFuture<Void> verdicts = stage.producers().send(50);
            stage.awaitPublished(Minutes.of(stage.time().mostMillis()));
            if (verdicts.isDone()) {
                throw new Stuck("events were taken that no majority of counters had room for");
            }
        }
    },
    /** No rows pass between nodes. Events go on for minutes, since the counters have room for all that wait. */
    WITHHELD_RELEASE {
        @Override
        int nodes() {
            // With three, each node's counters would get all rows from its own ledgers.
            return 6;
        }

        @Override
        void strike(Stage stage, List<SimulatedNode> nodes) throws InterruptedException {
            stage.world().network.dropCalls(Cluster.ids(nodes), PeerMethod.ROWS);
            stage.world().sleep(TIME_TO_BE_KNOWN);

            int withheldMinute = Minutes.of(stage.time().mostMillis());
            stage.world().sleep(Duration.ofMinutes(4));
            stage.producers().sendAndAwait(200);
            if (stage.publications().nextMinute() > withheldMinute) {
                throw new Stuck("a minute was published without all of its rows");
            }
            stage.world().network.heal();
        }
    };

    private static final Duration TIME_TO_BE_KNOWN = Duration.ofSeconds(10);

    static Shortage of(long seed) {
        return values()[Math.floorMod(seed, values().length)];
    }

    int nodes() {
        return 3;
    }

    abstract void strike(Stage stage, List<SimulatedNode> nodes) throws InterruptedException;

    void strike(Stage stage) throws InterruptedException {
        stage.awaitService();
        stage.cluster().settle();
        List<SimulatedNode> nodes = stage.shuffled();
        stage.world().note("  " + this + " on " + Cluster.ids(nodes));
        strike(stage, nodes);
        nodes.forEach(node -> node.machine.residentBytes = 0);
        stage.awaitService();
    }
}
