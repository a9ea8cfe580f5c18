package hushcount.simulation;

import hushcount.formats.Minutes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** What a fault acts on. */
record Stage(
        World world,
        Cluster cluster,
        Timekeeper time,
        Workload workload,
        Producers producers,
        Publications publications) {
    private static final Duration LONGEST_FAULT = Duration.ofSeconds(15);

    /** Long enough for the controller to give a node up. */
    private static final Duration LONG_ABSENCE = Duration.ofSeconds(75);

    /** For as long as a fault lasts. */
    void linger() throws InterruptedException {
        if (world.random.nextInt(25) == 0) {
            world.sleep(LONG_ABSENCE);
        } else {
            world.sleepUpTo(LONGEST_FAULT);
        }
    }

    /** Takes nodes down, and starts them again after a while. */
    void interrupt(List<SimulatedNode> victims, Consumer<SimulatedNode> takeDown) throws InterruptedException {
        world.note("  on " + Cluster.ids(victims));
        victims.forEach(takeDown);
        linger();
        victims.stream().filter(cluster.nodes::contains).forEach(SimulatedNode::start);
    }

    /** Changes one machine, and changes it back after a while. */
    void afflict(Consumer<SimulatedNode> begin, Consumer<SimulatedNode> end) throws InterruptedException {
        SimulatedNode victim = cluster.any();
        world.note("  on " + victim.id());
        begin.accept(victim);
        linger();
        end.accept(victim);
    }

    /** Waits for the verdicts of new events, and for the release of the present minute. */
    void awaitService() throws InterruptedException {
        producers.sendAndAwait(200);
        awaitPublished(Minutes.of(time.mostMillis()));
    }

    void awaitPublished(int minute) throws InterruptedException {
        if (!world.await(Cluster.PATIENCE, () -> publications.nextMinute() > minute)) {
            throw new Stuck(Minutes.format(minute) + " is not published: " + cluster.status());
        }
    }

    List<SimulatedNode> one() {
        return List.of(cluster.any());
    }

    List<SimulatedNode> all() {
        return List.copyOf(cluster.nodes);
    }

    List<SimulatedNode> shuffled() {
        List<SimulatedNode> nodes = new ArrayList<>(cluster.nodes);
        Collections.shuffle(nodes, world.random);
        return nodes;
    }
}
