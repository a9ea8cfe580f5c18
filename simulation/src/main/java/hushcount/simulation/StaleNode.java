package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.privacy.WatchList;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Ticket;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.CatalogueWriter;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import hushcount.server.view.Day;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One node is wrong about something on which a day's erasure or its plan rests, and neither can be undone. */
enum StaleNode {
    /**
     * Its wall and monotonic clocks jump together while it hears no other. It is restarted with a right clock later. The second
     * time, no node hears another until it has taken the jump for a pause, so its log may still be the longest.
     */
    CLOCK_JUMP(Duration.ofHours(12)) {
        @Override
        void mislead(Stage stage, List<SimulatedNode> nodes) throws InterruptedException {
            jump(stage, nodes, 1, Duration.ofSeconds(2));
            stage.cluster().settle();
            stage.world().sleep(Duration.ofMinutes(1));
            jump(stage, nodes, 2, Duration.ofSeconds(90));
        }

        private void jump(Stage stage, List<SimulatedNode> nodes, int cutOff, Duration apart)
                throws InterruptedException {
            World world = stage.world();
            SimulatedNode victim = nodes.getFirst();
            Duration jump = Duration.ofHours(1L << world.random.nextInt(5, 13));
            for (int node = 0; node < cutOff; node++) {
                world.network.cut(List.of(nodes.get(node).id()), Cluster.ids(nodes.subList(node + 1, nodes.size())));
            }
            victim.machine.clockErrorMillis = jump.toMillis();
            victim.machine.jumpedNanos += jump.toNanos();
            world.sleep(apart);
            world.network.heal();
            stage.linger();
            victim.kill();
            victim.machine.clockErrorMillis = 0;
            victim.start();
        }
    },
    /** It is down when the lateness is raised. After a night's outage it hears another clock, but for minutes no controller. */
    LATENESS_RAISED_UNSEEN(Duration.ofHours(2)) {
        @Override
        void mislead(Stage stage, List<SimulatedNode> nodes) throws InterruptedException {
            World world = stage.world();
            long midnight = Minutes.startMillis(Minutes.firstOf(tomorrow(stage)));
            Settings raised = SettingsToml.parse("time.lateness = '6h'");
            nodes.getFirst().kill();
            stage.cluster().order(new AdminRequest.ApplyConfig(raised));
            stage.time().raiseLateness(midnight, raised.lateness());
            world.sleep(Duration.ofSeconds(10));
            nodes.forEach(SimulatedNode::kill);
            world.scheduler.skipTo(midnight + Duration.ofMinutes(90).toMillis());
            nodes.subList(0, 2).forEach(SimulatedNode::start);
            world.sleep(Duration.ofSeconds(90));
            nodes.forEach(SimulatedNode::start);
        }
    },
    /** It leads the controller, and its disk has no room for a catalogue that announces a release for tomorrow. */
    TIGHT_DISK_BEFORE_A_PLAN(Duration.ofMinutes(90)) {
        @Override
        void mislead(Stage stage, List<SimulatedNode> nodes) throws InterruptedException {
            Cluster cluster = stage.cluster();
            stage.time().hold(true);
            SimulatedNode leader = cluster.named(
                    cluster.insist("the status", () -> cluster.status().orElseThrow(StaleNode::notYet))
                            .controller());
            leader.disk.leaveFree(CATALOGUE_BYTES / 2);
            nodes.remove(leader);
            cluster.insist(
                    "storing the catalogue",
                    () -> nodes.getFirst().ask(api -> {
                        api.services()
                                .catalogue
                                .store(
                                        "operator",
                                        null,
                                        () -> Ticket.at(api.releases().freshView(), 0),
                                        file -> writeCatalogue(file, tomorrow(stage)));
                        return true;
                    }));
            stage.time().reach(Minutes.startMillis(Minutes.firstOf(tomorrow(stage)) - 9));
            Day day = cluster.insist(
                    "tomorrow's plan",
                    () -> nodes.getFirst()
                            .view()
                            .flatMap(view -> view.schedule().day(tomorrow(stage)))
                            .orElseThrow(StaleNode::notYet));
            stage.world().check(day.plan().catalogue() != null, Promise.WHOLE_PLAN, () -> "tomorrow has no catalogue");
            leader.disk.leaveFree(Long.MAX_VALUE);
            stage.time().hold(false);
        }
    };

    private static final int CATALOGUE_BYTES = 16 << 20;

    /** When the run begins. */
    final Duration beforeMidnight;

    StaleNode(Duration beforeMidnight) {
        this.beforeMidnight = beforeMidnight;
    }

    static StaleNode of(long seed) {
        return values()[Math.floorMod(seed, values().length)];
    }

    void strike(Stage stage) throws InterruptedException {
        stage.cluster().settle();
        stage.world().note("  " + this);
        mislead(stage, stage.shuffled());
        stage.cluster().settle();
        // The node gets its leads back, and would then pass its mistake on.
        stage.world().sleep(Duration.ofMinutes(1));
    }

    abstract void mislead(Stage stage, List<SimulatedNode> nodes) throws InterruptedException;

    private static int tomorrow(Stage stage) {
        return Minutes.day(Minutes.of(stage.world().scenario.start().toEpochMilli())) + 1;
    }

    private static Refusal notYet() {
        return new Refusal(503, "there is none yet");
    }

    private static void writeCatalogue(Path file, int releaseDay) throws IOException {
        String title = "x".repeat(1000);
        Map<String, String> details =
                Map.of("title", title, "released", WatchList.timeOf(Minutes.firstOf(releaseDay) + 720));
        try (CatalogueWriter writer = new CatalogueWriter(file, "track")) {
            for (int track = 0; track < CATALOGUE_BYTES / title.length(); track++) {
                writer.add(Stream.concat(
                                Stream.of("new" + track),
                                Catalogue.DETAILS.stream().map(column -> details.getOrDefault(column, "")))
                        .toList());
            }
            writer.finish();
        }
    }
}
