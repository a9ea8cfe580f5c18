package hushcount.simulation.shuffle;

import hushcount.server.identity.NodeAddress;
import hushcount.server.view.ClusterView;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import hushcount.wire.HashRange;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** A view that never changes. Nodes form triples, in which each leads two ledgers and all share three counter shards. */
record Layout(View current) implements ClusterView {
    static Layout of(int nodes, int cellSize, int firstMinute) {
        if (nodes % 3 != 0 || cellSize % 3 != 0 || Math.min(nodes, cellSize) <= 0) {
            throw new IllegalArgumentException("the nodes and a cell's size must be positive multiples of 3");
        }
        List<String> names = IntStream.range(0, nodes).mapToObj(Layout::name).toList();
        Roster roster = new Roster(
                1,
                names.stream()
                        .map(name -> new NodeAddress(name, name, 7000, ""))
                        .toList(),
                Placement.on(List.of()),
                names.stream().gather(Gatherers.windowFixed(cellSize)).toList());
        List<HashRange> ranges = HashRange.ALL.split(2 * nodes);
        List<LedgerShard> ledgers = IntStream.range(0, ranges.size())
                .mapToObj(index -> new LedgerShard(index + 1, ranges.get(index), tripleFrom(index / 2), 0, 0, null))
                .toList();
        List<Placement> counters =
                IntStream.range(0, nodes).mapToObj(Layout::tripleFrom).toList();
        Topology topology =
                new Topology(1, roster, new Origin(firstMinute, 0, List.of()), ledgers, counters, List.of());
        return new Layout(new View(
                1, topology, new Schedule(1, firstMinute, 0, List.of()), new Progress(null, firstMinute, 0, 0, 0)));
    }

    static String name(int node) {
        return "n" + node;
    }

    Topology topology() {
        return current.topology();
    }

    int[] counterShardsOf(String node) {
        return IntStream.range(0, topology().counters().size())
                .filter(shard -> topology().counters().get(shard).heldBy(node))
                .toArray();
    }

    @Override
    public void onChange(Runnable listener) {}

    @Override
    public Duration age() {
        return Duration.ZERO;
    }

    @Override
    public void reportSoon() {}

    private static Placement tripleFrom(int node) {
        return Placement.on(IntStream.range(node, node + 3)
                .mapToObj(member -> name(node - node % 3 + member % 3))
                .toList());
    }
}
