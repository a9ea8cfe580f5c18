package hushcount.server.control.placement;

import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.Topology;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells whether many nodes are still catching up after a restart. Their peers are busy with that too, and all report sizes that will soon
 * change. So nothing is split or moved to even the load meanwhile. Repairs go on.
 */
final class MassRestart {
    /** A copy that takes longer has another trouble, and holds up only its own shard. */
    private static final Duration LONGEST = Duration.ofMinutes(5);

    private static final int FEWEST_NODES = 2;
    private static final int LEAST_PART_OF_NODES = 5;

    private MassRestart() {}

    static boolean isUnderWay(Topology topology, NodeReports reports) {
        Stream<String> withLedgerBehind = topology.ledgers().stream()
                .flatMap(shard -> shard.placement().members().stream()
                        .filter(node -> reports.ledger(node, shard.id())
                                .filter(copy -> !copy.ready())
                                .isPresent()));
        Stream<String> withCounterBehind = IntStream.range(
                        0, topology.counters().size())
                .boxed()
                .flatMap(shard -> topology.counters().get(shard).members().stream()
                        .filter(node -> reports.counter(node, shard)
                                .filter(copy -> !copy.current())
                                .isPresent()));
        long catchingUp = Stream.concat(withLedgerBehind, withCounterBehind)
                .distinct()
                .filter(node -> reports.isUpForLessThan(LONGEST, node))
                .count();
        return catchingUp >= FEWEST_NODES
                && LEAST_PART_OF_NODES * catchingUp >= topology.roster().nodes().size();
    }
}
