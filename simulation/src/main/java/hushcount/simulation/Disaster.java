package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.identity.NodeAddress;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.View;
import hushcount.simulation.disk.Disk;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What stops releases until the operator takes one of the ways out in docs/reference/recovery.md. It needs a test clock. */
public enum Disaster {
    /** Two nodes lose all their ledgers and counters at once. */
    TWO_COPIES_LOST {
        @Override
        void strike(Stage stage) throws InterruptedException {
            Cluster cluster = stage.cluster();
            // Unseen damage on the survivor would make it three copies of a shard that are lost.
            List<SimulatedNode> victims = stage.shuffled().stream()
                    .sorted(Comparator.comparing(node -> !node.hasDamagedFile()))
                    .limit(2)
                    .toList();
            View view = awaitSealsInEveryLog(cluster);
            victims.forEach(SimulatedNode::kill);
            stage.workload().mayLoseFrom(view.progress().nextMinute());
            stage.interrupt(victims, node -> node.deleteData(path -> !path.startsWith(CONTROLLER_FILES)));
            for (LedgerShard shard : view.topology().ledgers()) {
                List<String> left = new ArrayList<>(shard.placement().members());
                left.removeAll(Cluster.ids(victims));
                if (left.size() == 1) {
                    cluster.order(new AdminRequest.DeclareLost(shard.id(), left.getFirst()));
                }
            }
            cluster.settle();
        }
    },
    /** Every data directory is put back to a copy from before a release. */
    ROLLBACK {
        @Override
        void strike(Stage stage) throws InterruptedException {
            List<SimulatedNode> nodes = stage.all();
            List<Disk.Image> images =
                    nodes.stream().map(SimulatedNode::copyData).toList();
            int first = stage.cluster().freshView().progress().nextMinute();
            stage.world().await(Cluster.PATIENCE, () -> stage.publications().nextMinute() > first + 1);
            stage.interrupt(nodes, node -> node.replaceData(images.get(nodes.indexOf(node))));
            abandon(stage, stage.publications().nextMinute());
            giveUpLostDays(stage.cluster());
        }
    },
    /** Every disk is put back to an image from before a release. Only the producers can tell that from a power cut. */
    IMAGES_PUT_BACK {
        @Override
        void strike(Stage stage) throws InterruptedException {
            Map<SimulatedNode, Disk.Image> images = imagesOf(stage.all());
            int first = stage.cluster().freshView().progress().nextMinute();
            stage.awaitPublished(first + 1);
            stopTheClock(stage);
            putBack(stage, images, first);
        }
    },
    /** The same, where no minute has ended since the images, so that only acknowledged events are lost. */
    OPEN_MINUTE_PUT_BACK {
        @Override
        void strike(Stage stage) throws InterruptedException {
            int open = stopTheClock(stage);
            stage.cluster().settle();
            Map<SimulatedNode, Disk.Image> images = imagesOf(stage.all());
            stage.producers().sendAndAwait(200);
            putBack(stage, images, open);
        }
    },
    /** Every data directory is emptied, and the closed days come back from a backup. */
    ALL_DISKS_LOST {
        @Override
        void strike(Stage stage) throws InterruptedException {
            Backup backup = Backup.take(stage.cluster());
            stage.interrupt(stage.all(), node -> node.replaceData(null));
            awaitHalt(stage);
            backup.restoreController(stage.cluster());
            abandon(stage, stage.publications().nextMinute());
            backup.restore(stage.cluster());
            giveUpLostDays(stage.cluster());
        }
    },
    /** Most of the controller's nodes lose its log. */
    CONTROLLER_LOST {
        @Override
        void strike(Stage stage) throws InterruptedException {
            Cluster cluster = stage.cluster();
            List<String> members =
                    cluster.freshView().topology().roster().controller().members();
            List<SimulatedNode> holders = members.stream().map(cluster::named).toList();
            holders.forEach(SimulatedNode::kill);
            holders.subList(1, holders.size())
                    .forEach(node -> node.deleteData(path -> path.startsWith(CONTROLLER_FILES)));
            holders.getFirst().declareControllerLost();
            stage.interrupt(holders, _ -> {});
            abandon(stage, stage.publications().nextMinute());
            giveUpLostDays(stage.cluster());
        }
    },
    /** A ledger's leader logs an entry's rows twice. */
    ROWS_WITHOUT_EFFECTS {
        @Override
        void strike(Stage stage) throws InterruptedException {
            plant(stage, new FaultyLeader(false));
        }
    },
    /** It logs the effects twice too, so that the rows match them. */
    EVENTS_CHARGED_ONCE_AND_COUNTED_TWICE {
        @Override
        void strike(Stage stage) throws InterruptedException {
            plant(stage, new FaultyLeader(true));
        }
    };

    /** Those that need no planted bug, from which seeds draw. */
    static final List<Disaster> OF_MACHINES = List.of(TWO_COPIES_LOST, ROLLBACK, ALL_DISKS_LOST, CONTROLLER_LOST);

    private static final Duration FOR_RECEIPTS = Duration.ofSeconds(2);
    private static final String CONTROLLER_FILES = "raft/0/";

    /** Strikes a settled cluster, and returns once the operator has done all that is needed. */
    abstract void strike(Stage stage) throws InterruptedException;

    /** A copy that was cut off a moment ago may lack a released minute, and would rightly be refused as a survivor. */
    private static View awaitSealsInEveryLog(Cluster cluster) throws InterruptedException {
        while (true) {
            View view = cluster.freshView();
            for (LedgerShard shard : view.topology().ledgers()) {
                long applied = cluster.insist(
                        "ledger " + shard.id(),
                        () -> copies(cluster, shard)
                                .mapToLong(ReplicaStatus::appliedIndex)
                                .max()
                                .orElse(0));
                cluster.insist(
                        "ledger " + shard.id(),
                        () -> Optional.of(shard)
                                .filter(_ -> copies(cluster, shard).allMatch(copy -> copy.lastIndex() >= applied))
                                .orElseThrow(() -> new Refusal(503, "a copy lags")));
            }
            if (cluster.freshView().progress().firstUnagreedMinute()
                    == view.progress().firstUnagreedMinute()) {
                return view;
            }
        }
    }

    private static Stream<ReplicaStatus> copies(Cluster cluster, LedgerShard shard) {
        return shard.placement().members().stream()
                .flatMap(node ->
                        cluster.named(node).ask(api -> api.services().ledger.replicaStatus(shard.id())).stream());
    }

    /** The clock stands still until the fault is found, and its minute must then stay unpublished. */
    private static void plant(Stage stage, FaultyLeader bug) throws InterruptedException {
        Cluster cluster = stage.cluster();
        stage.time().hold(true);
        int spoiled = Minutes.of(stage.time().mostMillis()) + 1;
        stage.time().reach(Minutes.startMillis(spoiled));
        stage.awaitPublished(spoiled - 1);
        stage.world().ledgerProposals = bug;
        awaitHalt(stage);
        stage.interrupt(stage.all(), SimulatedNode::losePower);
        awaitHalt(stage);
        Status status = cluster.insist(
                "the finding",
                () -> cluster.status()
                        .filter(told -> told.problems().stream()
                                .anyMatch(problem -> problem.contains("has failed its audit on")))
                        .orElseThrow(() -> new Refusal(503, "no node reports it")));
        Status.Withheld withheld = status.withheld();
        stage.world()
                .check(
                        withheld != null
                                && withheld.minute().toEpochMilli() == Minutes.startMillis(spoiled)
                                && withheld.reason().contains("failed its audit")
                                && withheld.shards().size() == 1
                                && withheld.remedy().contains("abandon-day"),
                        Promise.P5_BUDGET,
                        () -> "the failed audit is not what withholds the release: " + status);
        abandon(stage, spoiled);
    }

    /** Returns the open minute, once all before it are published. */
    private static int stopTheClock(Stage stage) throws InterruptedException {
        stage.time().hold(true);
        stage.time().reach(stage.time().mostMillis());
        int open = Minutes.of(stage.time().mostMillis());
        stage.awaitPublished(open - 1);
        return open;
    }

    private static Map<SimulatedNode, Disk.Image> imagesOf(List<SimulatedNode> nodes) {
        return nodes.stream().collect(Collectors.toMap(node -> node, node -> node.disk.wholeImage()));
    }

    private static void putBack(Stage stage, Map<SimulatedNode, Disk.Image> images, int firstLost)
            throws InterruptedException {
        stage.world().sleep(FOR_RECEIPTS);
        stage.workload().mayLoseFrom(firstLost);
        stage.world().isRollbackUnseen = true;
        stage.interrupt(stage.all(), node -> {
            node.kill();
            node.disk.putBack(Objects.requireNonNull(images.get(node)));
        });
        awaitHalt(stage);
        stage.world().isRollbackUnseen = false;
        Status status = stage.cluster()
                .insist("the status", () -> stage.cluster().status().orElseThrow(() -> new Refusal(503, "no leader")));
        stage.world()
                .check(
                        status.problems().stream().anyMatch(problem -> problem.contains("showed a receipt")),
                        Promise.P5_BUDGET,
                        () -> "no receipt names the loss: " + status);
        abandon(stage, firstLost);
        giveUpLostDays(stage.cluster());
    }

    private static void giveUpLostDays(Cluster cluster) throws InterruptedException {
        View view = cluster.freshView();
        if (view.newestDayInDoubt().isPresent()) {
            cluster.order(new AdminRequest.GiveUpDays());
        }
    }

    private static void awaitHalt(Stage stage) throws InterruptedException {
        Cluster cluster = stage.cluster();
        World world = stage.world();
        stage.time().hold(true);
        if (!world.await(
                Duration.ofMinutes(1),
                () -> cluster.nodes.stream()
                        .allMatch(node -> node.view()
                                .filter(view -> view.progress().halted())
                                .isPresent()))) {
            world.check(
                    false, Promise.P5_BUDGET, () -> "the cluster goes on as if nothing was lost: " + cluster.status());
            throw new Stuck("it has not halted");
        }
    }

    private static void abandon(Stage stage, int firstLost) throws InterruptedException {
        Cluster cluster = stage.cluster();
        awaitHalt(stage);
        long nowMillis = stage.time().mostMillis();
        cluster.insist(
                "the clock", () -> cluster.orderOnce(new AdminRequest.SetClock(Instant.ofEpochMilli(nowMillis))));
        int today = Minutes.day(Minutes.of(nowMillis));
        stage.workload().mayLoseFrom(firstLost);
        cluster.order(new AdminRequest.AbandonDay(LocalDate.ofEpochDay(today)));
        stage.time().reach(Minutes.startMillis(Minutes.firstOf(today + 1)));
        stage.time().hold(false);
        // A drain that ended just before the loss may not have reached the roster that the nodes keep outside their
        // data.
        for (NodeAddress listed : cluster.freshView().topology().roster().nodes()) {
            if (!Cluster.ids(cluster.nodes).contains(listed.id())) {
                cluster.order(new AdminRequest.Drain(listed.id()));
            }
        }
    }
}
