package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.settings.SettingsToml;
import hushcount.simulation.disk.Disk;
import java.time.Duration;
import java.util.List;

/** What a cluster must ride out by itself, within the fault model of docs/internals/faults.md, and its operator's routine. */
public enum Fault {
    KILL {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.interrupt(stage.one(), SimulatedNode::kill);
        }
    },
    POWER_LOSS {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.interrupt(stage.one(), SimulatedNode::losePower);
        }
    },
    PAUSE {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.afflict(node -> node.setPaused(true), node -> node.setPaused(false));
        }
    },
    /** Of one node or of several, and one way or both. Producers reach every side. */
    PARTITION {
        @Override
        void strike(Stage stage) throws InterruptedException {
            World world = stage.world();
            List<String> nodes = Cluster.ids(stage.shuffled());
            List<String> some = nodes.subList(0, world.random.nextInt(1, nodes.size()));
            List<String> others = nodes.subList(some.size(), nodes.size());
            world.network.cut(some, others);
            if (world.random.nextBoolean()) {
                world.network.cut(others, some);
            }
            world.note("  between " + some + " and " + others);
            stage.linger();
            world.network.heal();
        }
    },
    SLOW_LINK {
        @Override
        void strike(Stage stage) throws InterruptedException {
            World world = stage.world();
            String machine = world.random.nextBoolean() ? stage.cluster().any().id() : "p1";
            world.network.delay(machine, Duration.ofMillis(1L << world.random.nextInt(5, 13)));
            stage.linger();
            world.network.heal();
        }
    },
    LOST_MESSAGES {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.world().network.lose(stage.world().random.nextDouble(0.2));
            stage.linger();
            stage.world().network.heal();
        }
    },
    SLOW_DISK {
        @Override
        void strike(Stage stage) throws InterruptedException {
            Duration slow = Duration.ofMillis(1L << stage.world().random.nextInt(4, 11));
            stage.afflict(node -> node.disk.syncTime = slow, node -> node.disk.syncTime = Disk.USUAL_SYNC_TIME);
        }
    },
    /** So slow that its heartbeats starve. */
    SLOW_PROCESSOR {
        @Override
        void strike(Stage stage) throws InterruptedException {
            int factor = 1 << stage.world().random.nextInt(4, 11);
            stage.afflict(node -> node.machine.speed /= factor, node -> node.machine.speed *= factor);
        }
    },
    SPIKE {
        @Override
        void strike(Stage stage) throws InterruptedException {
            for (int batch = 0; batch < 10; batch++) {
                var _ = stage.producers().send(stage.world().scenario.eventsPerSecond() * 2);
                stage.world().sleepUpTo(Duration.ofMillis(200));
            }
        }
    },
    KILL_ALL {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.interrupt(stage.all(), SimulatedNode::kill);
        }
    },
    BLACKOUT {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.interrupt(stage.all(), SimulatedNode::losePower);
        }
    },
    STOP {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.interrupt(stage.one(), SimulatedNode::stop);
        }
    },
    FULL_DISK {
        @Override
        void strike(Stage stage) throws InterruptedException {
            long free = stage.world().pick(List.of(0L, 3000L, 50_000L, 10_000_000L));
            stage.afflict(node -> node.disk.leaveFree(free), node -> node.disk.leaveFree(Long.MAX_VALUE));
        }
    },
    /** The memory stays full until events that were sent after it filled have their verdicts. */
    FULL_MEMORY {
        @Override
        void strike(Stage stage) throws InterruptedException {
            SimulatedNode victim = stage.cluster().any();
            stage.world().note("  on " + victim.id());
            victim.machine.residentBytes = victim.machine.memoryBytes;
            // Leaders learn of it within this time.
            stage.world().sleep(Duration.ofSeconds(2));
            stage.producers().sendAndAwait(200);
            stage.linger();
            victim.machine.residentBytes = 0;
        }
    },
    WRONG_CLOCK {
        @Override
        void strike(Stage stage) throws InterruptedException {
            long error = (1L << stage.world().random.nextInt(10, 32))
                    * (stage.world().random.nextBoolean() ? 1 : -1);
            stage.afflict(node -> node.machine.clockErrorMillis = error, node -> node.machine.clockErrorMillis = 0);
            // Other nodes keep a reading for some seconds, and only one clock may be wrong at a time.
            stage.world().sleep(Duration.ofSeconds(6));
        }
    },
    EMPTY_DISK {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.cluster().settle();
            stage.interrupt(stage.one(), node -> node.replaceData(null));
        }
    },
    OLD_DISK {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.cluster().settle();
            SimulatedNode victim = stage.cluster().any();
            Disk.Image image = victim.copyData();
            stage.linger();
            stage.cluster().settle();
            stage.interrupt(List.of(victim), node -> node.replaceData(image));
        }
    },
    /** A node that is cut off misses entries, and then one that has them forgets them, while the third is away. */
    FORGETFUL_MAJORITY {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.cluster().settle();
            List<SimulatedNode> nodes = stage.shuffled();
            leaveForgetfulMajority(stage.world(), nodes, nodes.get(1).copyData());
        }
    },
    /** One node is dead, and another restarts: at once if it is told to stop, or else once the groups have shrunk. */
    RESTART_BESIDE_DEAD {
        @Override
        void strike(Stage stage) throws InterruptedException {
            World world = stage.world();
            stage.cluster().settle();
            List<SimulatedNode> nodes = stage.shuffled();
            world.note("  on " + Cluster.ids(nodes.subList(0, 2)));
            nodes.get(0).losePower();
            if (world.random.nextBoolean()) {
                world.sleepUpTo(Duration.ofSeconds(3));
                nodes.get(1).stop();
            } else {
                world.sleep(Duration.ofSeconds(20));
                nodes.get(1)
                        .replaceData(
                                world.random.nextBoolean() ? null : nodes.get(1).copyData());
            }
            nodes.get(1).start();
            stage.producers().sendAndAwait(200);
            nodes.get(0).start();
        }

        @Override
        List<Fault> mishaps() {
            return List.of(SPIKE);
        }
    },
    /** One node does not survive a blackout, and the operator says so. */
    DECLARED_DEAD {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.cluster().settle();
            List<SimulatedNode> nodes = stage.shuffled();
            nodes.getFirst().losePower();
            stage.interrupt(nodes.subList(1, nodes.size()), SimulatedNode::losePower);
            stage.cluster().declareDead(nodes.getFirst());
            stage.producers().sendAndAwait(200);
            nodes.getFirst().start();
        }

        @Override
        List<Fault> mishaps() {
            return List.of(SPIKE);
        }
    },
    /** The same as a forgetful majority, but the old disk is from a time when the third was left out. */
    OLD_VOTERS {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.cluster().settle();
            List<SimulatedNode> nodes = stage.shuffled();
            nodes.get(2).kill();
            nodes.get(1).stop();
            Disk.Image image = nodes.get(1).copyData();
            nodes.forEach(SimulatedNode::start);
            stage.cluster().settle();
            leaveForgetfulMajority(stage.world(), nodes, image);
        }
    },
    DAMAGED_DISK {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.cluster().settle();
            SimulatedNode victim = stage.cluster().any();
            for (int bits = stage.world().random.nextInt(1, 6); bits > 0; bits--) {
                victim.damageData().ifPresent(file -> stage.world().note("  " + file + " on " + victim.id()));
            }
            stage.world().sleepUpTo(Duration.ofSeconds(8));
            // A replica reads its log only when it starts, and damage that piles up unseen is beyond the fault model.
            stage.interrupt(List.of(victim), SimulatedNode::kill);
        }
    },
    /** One node counts under another secret until it is restarted, so its copies' digests differ from the others'. */
    DISAGREEING_COPY {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.cluster().settle();
            stage.afflict(node -> restart(node, true), node -> restart(node, false));
        }

        private static void restart(SimulatedNode node, boolean withWrongSecret) {
            node.kill();
            node.hasWrongSecret = withWrongSecret;
            node.start();
        }
    },
    /** Copies move. */
    ADD_NODE {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.cluster().addNode();
        }
    },
    /** The cluster grows by over a third of its first size, so that its ledgers split. */
    GROW {
        @Override
        void strike(Stage stage) throws InterruptedException {
            while (3 * stage.cluster().nodes.size()
                    <= 4 * stage.world().scenario.nodes()) {
                stage.cluster().addNode();
            }
        }
    },
    /** A live node is drained. */
    DRAIN_NODE {
        @Override
        void strike(Stage stage) throws InterruptedException {
            stage.cluster().remove(spareNode(stage.cluster()));
        }
    },
    /** A dead node is drained. */
    REPLACE_NODE {
        @Override
        void strike(Stage stage) throws InterruptedException {
            SimulatedNode victim = spareNode(stage.cluster());
            victim.losePower();
            stage.cluster().remove(victim);
        }

        // A crash before the groups have shrunk would need the operator, as in DECLARED_DEAD.
        @Override
        List<Fault> mishaps() {
            return super.mishaps().stream()
                    .filter(mishap -> mishap != KILL && mishap != POWER_LOSS)
                    .toList();
        }
    },
    /** Takes minutes, so it has seeds of its own. */
    ORDEAL {
        @Override
        void strike(Stage stage) throws InterruptedException {
            Ordeal.of(stage.world().scenario.seed()).strike(stage);
        }

        @Override
        List<Fault> mishaps() {
            return List.of(SPIKE);
        }
    },
    /** Takes minutes too. */
    LAST_RESORT {
        @Override
        void strike(Stage stage) throws InterruptedException {
            LastResort.of(stage.world().scenario.seed()).strike(stage);
        }

        @Override
        List<Fault> mishaps() {
            return List.of(SPIKE);
        }
    },
    SPARING {
        @Override
        void strike(Stage stage) throws InterruptedException {
            Sparing.of(stage.world().scenario.seed()).strike(stage);
        }

        @Override
        List<Fault> mishaps() {
            return List.of(SPIKE);
        }
    },
    /** Needs its number of nodes, so it has seeds of its own. */
    SHORTAGE {
        @Override
        void strike(Stage stage) throws InterruptedException {
            Shortage.of(stage.world().scenario.seed()).strike(stage);
        }

        @Override
        List<Fault> mishaps() {
            return List.of(SPIKE);
        }
    },
    /** Needs its time of day, so it has seeds of its own. */
    STALE_NODE {
        @Override
        void strike(Stage stage) throws InterruptedException {
            StaleNode.of(stage.world().scenario.seed()).strike(stage);
        }

        @Override
        List<Fault> mishaps() {
            return List.of(SPIKE, SLOW_DISK, SLOW_PROCESSOR);
        }
    },
    /** Each node stays dead for a release, and the cluster is whole again before the next one dies. No seed draws it. */
    KILL_EACH_IN_TURN {
        @Override
        void strike(Stage stage) throws InterruptedException {
            for (SimulatedNode node : stage.all()) {
                stage.cluster().settle();
                stage.world().sleep(Duration.ofSeconds(5));
                node.kill();
                stage.awaitPublished(Minutes.of(stage.time().mostMillis()));
                node.start();
            }
        }

        @Override
        List<Fault> mishaps() {
            return List.of(SPIKE);
        }
    },
    ADMINISTER {
        @Override
        void strike(Stage stage) throws InterruptedException {
            Cluster cluster = stage.cluster();
            String name = "analyst" + stage.world().random.nextInt(1 << 20);
            cluster.order(new AdminRequest.CreateToken(Token.of(name, Role.ANALYST, name)));
            cluster.order(
                    new AdminRequest.ApplyConfig(SettingsToml.parse(SettingsToml.format(cluster.genesis.settings()))));
            cluster.any()
                    .tryAsk(api -> Cluster.give(api.services().link, new AdminRequest.RevokeToken(name))
                            .get());
            cluster.order(new AdminRequest.AuditLog());
            cluster.any()
                    .tryAsk(api ->
                            api.services().ingest.totals(api.services().ingest.today()));
        }
    };

    /** The first node lags, the second gets the old disk, and the third is away. */
    private static void leaveForgetfulMajority(World world, List<SimulatedNode> nodes, Disk.Image image)
            throws InterruptedException {
        nodes.get(0).setPaused(true);
        world.network.cut(Cluster.ids(nodes), List.of(nodes.get(0).id()));
        world.sleep(Duration.ofSeconds(4));
        nodes.get(2).setPaused(true);
        nodes.get(1).replaceData(image);
        nodes.get(1).start();
        nodes.get(0).setPaused(false);
        world.network.heal();
        world.sleep(Duration.ofSeconds(8));
        nodes.get(2).setPaused(false);
    }

    /** Picks a node of a settled cluster, and adds another if the cluster is small. */
    private static SimulatedNode spareNode(Cluster cluster) throws InterruptedException {
        cluster.settle();
        SimulatedNode node = cluster.any();
        if (cluster.nodes.size() < 5) {
            cluster.addNode();
        }
        return node;
    }

    /** Those that lose nothing that was synced, and so may strike during this one. */
    List<Fault> mishaps() {
        return List.of(KILL, POWER_LOSS, PAUSE, PARTITION, SLOW_LINK, LOST_MESSAGES, SLOW_DISK, SLOW_PROCESSOR, SPIKE);
    }

    /** Returns once the fault is over, which may be before the cluster has recovered. */
    abstract void strike(Stage stage) throws InterruptedException;
}
