package hushcount.simulation;

import hushcount.simulation.machine.Costs;
import hushcount.simulation.machine.Machine;
import java.time.Duration;
import java.util.List;

/**
 * A cluster of one-core machines in three zones, whose producers each send all the time. The simulation cannot make millions
 * of events a second, so it sends few, and sets aside the part of each core that the real ones would take.
 *
 * @param cellSize 0 leaves it to the cluster
 * @param batchGap between two batches of one producer
 * @param incidents they strike three minutes apart, with a calm minute before and after each
 */
public record Fleet(
        int nodes, int cellSize, int producers, int eventsPerSecond, Duration batchGap, List<Incident> incidents) {
    static final int ZONES = 3;

    /** The calm minute before the first incident ends here. */
    static final Duration WARM_UP = Duration.ofSeconds(110);

    static final Duration INCIDENT_GAP = Duration.ofMinutes(3);

    /** Of a core: what judging, copying and counting its events took on a real server at full load. */
    private static final double EVENTS_SHARE = 0.5;

    static Machine server(String name, double speed) {
        return new Machine(name, 1, speed * (1 - EVENTS_SHARE), Costs.SMALL_MACHINE);
    }

    Duration shortestRun() {
        return WARM_UP.plus(INCIDENT_GAP.multipliedBy(incidents.size()));
    }
}
