package hushcount.simulation;

import hushcount.simulation.disk.Disk;
import java.time.Duration;
import java.util.List;

/** A fault of one node or link that lasts, while the node goes on answering. */
enum Defect {
    HUNG_DISK,
    FAILING_WRITES,
    FAILING_READS,
    /** To one other node, both ways. */
    CUT_LINK,
    /** The other nodes' calls to it are lost, while its own get their answers. */
    DROPPED_DIALS,
    /** It joins, and then its disk is so slow that no copy arrives. */
    STUCK_NEWCOMER;

    /** Strikes the first of these nodes, or a new one, and returns it. */
    SimulatedNode begin(Stage stage, List<SimulatedNode> nodes) throws InterruptedException {
        World world = stage.world();
        SimulatedNode victim = nodes.getFirst();
        switch (this) {
            case HUNG_DISK -> victim.disk.condition = Disk.Condition.HANGS;
            case FAILING_WRITES -> victim.disk.condition = Disk.Condition.FAILS_WRITES;
            case FAILING_READS -> victim.disk.condition = Disk.Condition.FAILS_READS;
            case CUT_LINK -> {
                List<String> ends = Cluster.ids(nodes.subList(0, 2));
                world.network.cut(ends, ends);
                world.note("  to " + ends.getLast());
            }
            case DROPPED_DIALS -> world.network.dropDials(Cluster.ids(nodes), victim.id());
            case STUCK_NEWCOMER -> {
                stage.cluster().addNode();
                victim = stage.cluster().nodes.getLast();
                stage.cluster().awaitMove();
                victim.disk.syncTime = Duration.ofSeconds(30);
            }
        }
        world.note("  on " + victim.id());
        return victim;
    }

    static void end(World world, SimulatedNode victim) {
        victim.disk.condition = Disk.Condition.SOUND;
        victim.disk.syncTime = Disk.USUAL_SYNC_TIME;
        world.network.heal();
    }
}
