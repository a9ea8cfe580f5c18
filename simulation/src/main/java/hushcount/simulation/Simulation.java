package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.rpc.RpcException;
import hushcount.simulation.machine.Log;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One run: load and reads go on while the faults strike, then the cluster must recover, and all that it ever said is
 * checked. A JVM can do one run at a time.
 */
public final class Simulation {
    /** Failures that the faults explain. Any other that a node logs is a bug. */
    private static final List<Class<? extends Throwable>> EXPECTED =
            List.of(IOException.class, UncheckedIOException.class, RpcException.class, InterruptedException.class);

    static {
        HostProcess.prepare();
    }

    private final World world;
    private final Publications publications;
    private final Cluster cluster;
    private final Timekeeper time;
    private final Workload workload;
    private final Analyst analyst;
    private List<Meter.Reading> readings = List.of();
    private boolean loaded = true;
    private boolean running = true;

    private Simulation(World world) {
        this.world = world;
        publications = new Publications(world);
        cluster = new Cluster(world, publications::see);
        time = new Timekeeper(world, cluster);
        publications.learnSaltsFrom(cluster.nodes);
        publications.boundBy(time::mostMillis);
        workload = new Workload(world, time, cluster.genesis.settings());
        analyst = new Analyst(world, cluster, publications);
    }

    /** The journal gets the faults, the violations and the nodes' logs, dated by simulated time. */
    public static Outcome run(Scenario scenario, Consumer<String> journal) {
        World world = new World(scenario, journal);
        Simulation simulation = new Simulation(world);
        try (var _ = new Log(world.scheduler, line -> simulation.read(line, journal))) {
            world.scheduler.run(world.outside, simulation::play);
        } catch (CompletionException e) {
            Throwable cause = RpcException.unwrap(e);
            StringWriter trace = new StringWriter();
            cause.printStackTrace(new PrintWriter(trace));
            world.check(
                    false,
                    cause instanceof Stuck ? Promise.RECOVERY : Promise.NO_ERROR,
                    cause instanceof Stuck ? cause::toString : trace::toString);
        }
        Outcome outcome = simulation.judge();
        world.scheduler.run(world.outside, simulation::end);
        return outcome;
    }

    private void read(Log.Line line, Consumer<String> journal) {
        journal.accept(line.toString());
        Throwable cause = line.cause();
        world.check(
                cause == null
                        || Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
                                .anyMatch(link -> EXPECTED.stream().anyMatch(type -> type.isInstance(link))),
                Promise.NO_ERROR,
                () -> line + " at "
                        + Arrays.toString(Objects.requireNonNull(cause).getStackTrace()));
    }

    private boolean play() throws InterruptedException {
        Scenario scenario = world.scenario;
        cluster.nodes.forEach(SimulatedNode::start);
        try (Producers producers = new Producers(
                world, cluster, workload, new VerdictJudge(world, time, cluster.genesis.settings(), publications))) {
            Stage stage = new Stage(world, cluster, time, workload, producers, publications);
            var _ = world.fork(() -> time.run(() -> running));
            var _ = world.fork(() -> analyst.run(() -> loaded));
            var _ = world.fork(() -> producers.run(() -> loaded));
            Fleet fleet = scenario.fleet();
            CompletableFuture<Void> measured =
                    fleet == null ? CompletableFuture.completedFuture(null) : world.fork(() -> measure(stage, fleet));
            for (Fault fault : scenario.faults()) {
                world.sleepUpTo(scenario.length().dividedBy(scenario.faults().size()));
                strike(stage, fault);
            }
            world.sleep(scenario.length().minusNanos(world.scheduler.nowNanos()));
            measured.join();
            Disaster disaster = scenario.disaster();
            if (disaster != null) {
                awaitRelease();
                if (analyst.values.isEmpty()) {
                    // The disaster may take every listed key, and leave nothing to check.
                    analyst.readAllAgain();
                }
                world.note("DISASTER " + disaster);
                disaster.strike(stage);
                world.sleep(Duration.ofSeconds(3));
            }
            loaded = false;
            world.note("The load ends");
            producers.awaitVerdicts();
            awaitRelease();
            running = false;
            analyst.readAllAgain();
            analyst.readEveryCopy();
        }
        return true;
    }

    private void measure(Stage stage, Fleet fleet) throws InterruptedException {
        Meter meter = new Meter(stage);
        readings = meter.readings;
        Duration until = Fleet.WARM_UP;
        meter.readUntil(until);
        Meter.Reading calm = readings.getLast();
        if (publications.nextMinute() == 0) {
            throw new Stuck("the cluster has not published its first minute: " + calm);
        }
        for (Incident incident : fleet.incidents()) {
            world.note("INCIDENT " + incident);
            var _ = world.fork(() -> incident.strike(stage));
            until = until.plus(Fleet.INCIDENT_GAP);
            meter.readUntil(until);
            meter.checkNoWorseThan(calm, incident);
        }
        while (until.plusMinutes(1).compareTo(world.scenario.length()) <= 0) {
            until = until.plusMinutes(1);
        }
        meter.readUntil(until);
    }

    private void strike(Stage stage, Fault fault) throws InterruptedException {
        Fault mishap = world.pick(fault.mishaps());
        CompletableFuture<Void> meanwhile = world.fork(() -> {
            if (world.random.nextBoolean()) {
                world.sleepUpTo(Duration.ofSeconds(5));
                world.note("MEANWHILE " + mishap);
                mishap.strike(stage);
            }
        });
        world.note("FAULT " + fault);
        fault.strike(stage);
        meanwhile.join();
    }

    /** Until the cluster has settled, and has published a minute that is not over yet, or has just ended. */
    private void awaitRelease() throws InterruptedException {
        int wanted = Minutes.of(time.mostMillis() - 5000);
        if (!world.await(Cluster.PATIENCE, () -> publications.nextMinute() > wanted)) {
            throw new Stuck(Minutes.format(wanted) + " is not published: " + cluster.status());
        }
        cluster.settle();
    }

    private Outcome judge() {
        CountJudge judge = new CountJudge(world, workload.plays, publications);
        analyst.values.forEach(judge::judge);
        analyst.downloads.forEach(judge::judge);
        double seconds = world.scheduler.nowNanos() / 1e9;
        return new Outcome(
                world.scheduler.trace(),
                new EnumMap<>(world.violations),
                world.scheduler.steps(),
                seconds,
                workload.plays.stream().filter(Play::isSurelyCounted).count(),
                publications.minutes().size(),
                analyst.values.size(),
                publications.maxLagSeconds(),
                cluster.everyNode.stream()
                                .mapToLong(node -> node.machine.traffic.messages())
                                .max()
                                .orElse(0)
                        / seconds,
                cluster.everyNode.stream()
                        .mapToInt(node -> node.machine.traffic.peers())
                        .max()
                        .orElse(0),
                publications.hasSplit(),
                publications.mostSalts(),
                readings);
    }

    /** Lets the nodes free their native memory. */
    private boolean end() throws InterruptedException {
        loaded = false;
        running = false;
        world.outside.markDead();
        cluster.everyNode.forEach(SimulatedNode::kill);
        return world.await(
                Duration.ofSeconds(30), () -> cluster.everyNode.stream().allMatch(SimulatedNode::isCleanedUp));
    }
}
