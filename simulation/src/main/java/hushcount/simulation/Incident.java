package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.server.view.Cells;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** What a large cluster must come through no worse off. Each is over within 75 s. */
public enum Incident {
    /** Every server starts at once, with the producers' backlogs waiting. */
    COLD_START {
        @Override
        void strike(Stage stage) throws InterruptedException {
            interrupt(stage, stage.all(), SimulatedNode::kill, Duration.ofSeconds(10));
        }
    },
    /** For a minute a cell's nodes cannot reach each other, while everybody else can reach them. */
    LEADERLESS_CELL {
        @Override
        void strike(Stage stage) throws InterruptedException {
            Cells cells = Cells.of(stage.cluster().freshView().topology().roster());
            List<String> cell = cells.relayed()
                    ? cells.members(cells.count() - 1)
                    : stage.cluster()
                            .freshView()
                            .topology()
                            .ledgers()
                            .getLast()
                            .placement()
                            .members();
            cut(stage, cell, cell, Duration.ofMinutes(1));
        }
    },
    /** One server in a hundred loses power as a minute ends, all in one zone, and for so long that it is given up. */
    ONE_PERCENT {
        @Override
        void strike(Stage stage) throws InterruptedException {
            awaitMinuteEnd(stage.world());
            List<SimulatedNode> victims = stage.shuffled().stream()
                    .filter(Incident::isInFirstZone)
                    .limit(Math.ceilDiv(stage.all().size(), 100))
                    .toList();
            interrupt(stage, victims, SimulatedNode::losePower, Duration.ofSeconds(70));
        }
    },
    /** For 45 s a zone reaches neither the other zones nor any producer. */
    ZONE_CUT {
        @Override
        void strike(Stage stage) throws InterruptedException {
            List<String> zone = Cluster.ids(
                    stage.all().stream().filter(Incident::isInFirstZone).toList());
            List<String> others = stage.world().network.machines().stream()
                    .filter(machine -> !zone.contains(machine))
                    .toList();
            cut(stage, zone, others, Duration.ofSeconds(45));
        }
    },
    /** The controller's leader loses power as a minute ends. */
    CONTROLLER_LOST {
        @Override
        void strike(Stage stage) throws InterruptedException {
            Cluster cluster = stage.cluster();
            SimulatedNode leader = cluster.named(cluster.insist(
                            "the controller's leader",
                            () -> cluster.any()
                                    .ask(api -> api.services().link.status().get()))
                    .controller());
            awaitMinuteEnd(stage.world());
            interrupt(stage, List.of(leader), SimulatedNode::losePower, Duration.ofSeconds(30));
        }
    };

    abstract void strike(Stage stage) throws InterruptedException;

    private static boolean isInFirstZone(SimulatedNode node) {
        return node.config
                .self()
                .zone()
                .equals(node.config.genesis().nodes().getFirst().zone());
    }

    private static void awaitMinuteEnd(World world) throws InterruptedException {
        long now = world.scheduler.nowMillis();
        world.sleep(Duration.ofMillis(Minutes.startMillis(Minutes.of(now) + 1) - now));
    }

    private static void interrupt(
            Stage stage, List<SimulatedNode> victims, Consumer<SimulatedNode> takeDown, Duration time)
            throws InterruptedException {
        victims.forEach(takeDown);
        stage.world().sleep(time);
        victims.forEach(SimulatedNode::start);
    }

    private static void cut(Stage stage, List<String> some, List<String> others, Duration time)
            throws InterruptedException {
        stage.world().network.cut(some, others);
        stage.world().network.cut(others, some);
        stage.world().sleep(time);
        stage.world().network.heal();
    }
}
