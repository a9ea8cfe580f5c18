package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.server.admin.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Verdicts and releases must go on with no operator while a defect lasts, and {@code status} must not advise giving up data. */
record Ordeal(Defect defect, Beside beside) {
    /** What else happens. A restart is a clean one, of another node. */
    enum Beside {
        NOTHING,
        MIDNIGHT,
        MOVE,
        /** At a random moment, and again after a release, by when every group has met the defect. */
        RESTART,
        /** The defect begins while the other node is down. */
        RESTART_UNDER_WAY
    }

    static final List<Ordeal> ALL = Stream.of(Defect.values())
            .flatMap(defect -> Stream.of(Beside.values()).map(beside -> new Ordeal(defect, beside)))
            .toList();

    /** Past the end of every lease, and the minute after which a node is given up. */
    private static final Duration LENGTH = Duration.ofSeconds(80);

    static Ordeal of(long seed) {
        return ALL.get(Math.floorMod(seed, ALL.size()));
    }

    void strike(Stage stage) throws InterruptedException {
        World world = stage.world();
        Cluster cluster = stage.cluster();
        cluster.settle();
        if (beside == Beside.MOVE) {
            cluster.addNode();
            cluster.awaitMove();
        }
        world.note("ORDEAL " + this);
        List<SimulatedNode> nodes = stage.shuffled();
        SimulatedNode restarting = nodes.get(world.random.nextInt(1, nodes.size()));
        if (beside == Beside.RESTART_UNDER_WAY) {
            restarting.stop();
        }
        SimulatedNode victim = defect.begin(stage, nodes);
        CompletableFuture<Void> over = new CompletableFuture<>();
        var _ = world.fork(() -> watchAdvice(stage, over));
        if (beside == Beside.MIDNIGHT) {
            int today = Minutes.day(Minutes.of(world.scenario.start().toEpochMilli()));
            stage.time().reach(Minutes.startMillis(Minutes.firstOf(today + 1)));
        }
        if (beside == Beside.RESTART_UNDER_WAY) {
            world.sleep(Duration.ofSeconds(3));
            restarting.start();
        } else if (beside == Beside.RESTART) {
            world.sleepUpTo(LENGTH);
            restart(world, restarting);
        }
        stage.awaitService();
        if (beside == Beside.RESTART) {
            restart(world, restarting);
        }
        world.sleep(LENGTH);
        stage.awaitService();
        world.note("The defect is mended");
        Defect.end(world, victim);
        cluster.settle();
        over.complete(null);
    }

    private static void restart(World world, SimulatedNode node) throws InterruptedException {
        world.note("RESTART of " + node.id());
        node.stop();
        node.start();
    }

    private static void watchAdvice(Stage stage, CompletableFuture<Void> over) throws InterruptedException {
        while (!over.isDone()) {
            stage.cluster().status().stream()
                    .flatMap(Ordeal::advice)
                    .forEach(advice ->
                            stage.world().check(!Advice.givesUpData(advice), Promise.SOUND_ADVICE, () -> advice));
            stage.world().sleep(Duration.ofSeconds(1));
        }
    }

    private static Stream<String> advice(Status status) {
        return Stream.concat(
                status.problems().stream(), Stream.ofNullable(status.withheld()).map(Status.Withheld::remedy));
    }
}
