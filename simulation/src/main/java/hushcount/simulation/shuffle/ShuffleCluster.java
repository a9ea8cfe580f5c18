package hushcount.simulation.shuffle;

import hushcount.formats.Minutes;
import hushcount.server.peer.Peers;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.view.LedgerShard;
import hushcount.simulation.HostProcess;
import hushcount.simulation.disk.Disk;
import hushcount.simulation.machine.Costs;
import hushcount.simulation.machine.Endpoint;
import hushcount.simulation.machine.Log;
import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.Network;
import hushcount.simulation.machine.Scheduler;
import hushcount.simulation.machine.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One-core machines that only carry rows. Ledgers cut their chunks when real ones do, each up to a tenth of a second late.
 * A script lets time pass, and reads what that cost.
 */
public final class ShuffleCluster {
    private static final Instant START = Instant.parse("2027-03-01T12:00:00Z");
    private static final int FIRST_MINUTE = Minutes.of(START.toEpochMilli());
    private static final int CUT_MILLIS = 2_000;
    private static final int CLOSING_CUT_MILLIS = 500;
    private static final int SPREAD_MILLIS = 100;

    /** A cluster, and the events that each of its nodes takes. */
    public record Shape(int nodes, int cellSize, int eventsPerSecond) {}

    public interface Script<T> {
        T run(ShuffleCluster cluster) throws IOException, InterruptedException;
    }

    final Network network;
    final Map<String, ShuffleNode> nodes = new LinkedHashMap<>();
    final List<StandInLedger> ledgers = new ArrayList<>();
    final List<String> logged = new ArrayList<>();

    private final Shape shape;
    private final Scheduler scheduler = new Scheduler(1, START);
    private final SimulatedProcess outside;
    private final Layout layout;
    /** By minute and counter shard. */
    private final Map<Integer, long[]> expected = new HashMap<>();

    private long cutMillis = START.toEpochMilli();

    private ShuffleCluster(Shape shape) {
        this.shape = shape;
        network = new Network(scheduler);
        outside = new SimulatedProcess(scheduler, new Machine("outside", 8, 10));
        layout = Layout.of(shape.nodes(), shape.cellSize(), FIRST_MINUTE);
    }

    public static <T> T run(Shape shape, Script<T> script) {
        HostProcess.prepare();
        ShuffleCluster cluster = new ShuffleCluster(shape);
        try (var _ = new Log(cluster.scheduler, line -> cluster.logged.add(line.text()))) {
            return cluster.scheduler.run(cluster.outside, () -> {
                cluster.open();
                try {
                    return script.run(cluster);
                } finally {
                    for (StandInLedger ledger : cluster.ledgers) {
                        ledger.outbox.close();
                    }
                }
            });
        }
    }

    /** Runs the load until that many seconds after the start, which is a minute's. */
    public void runUntil(double seconds) throws IOException, InterruptedException {
        long endMillis = START.toEpochMilli() + Math.round(seconds * 1000);
        for (int gap = nextGap(); cutMillis + gap < endMillis; gap = nextGap()) {
            cutMillis += gap;
            Collections.shuffle(ledgers, scheduler.random());
            for (int index = 0; index < ledgers.size(); index++) {
                sleepUntil(cutMillis + (long) index * SPREAD_MILLIS / ledgers.size());
                cut(ledgers.get(index), gap);
            }
        }
        sleepUntil(endMillis);
    }

    /** How long after a minute's end the last living node had all its rows, and no others. The first minute is 0. */
    public double lagSeconds(int minute) {
        long[] events = expected.getOrDefault(FIRST_MINUTE + minute, new long[shape.nodes()]);
        long worst = 0;
        for (ShuffleNode node : living().toList()) {
            if (minute >= node.counters.closed.size()) {
                return Double.POSITIVE_INFINITY;
            }
            StandInCounters.Closed closed = node.counters.closed.get(minute);
            long right = Arrays.stream(node.counters.shards)
                    .mapToLong(shard -> events[shard])
                    .sum();
            if (closed.events() != right) {
                throw new IllegalStateException(
                        node.endpoint.self() + " counted " + closed.events() + " events, not " + right);
            }
            worst = Math.max(worst, closed.lagMillis());
        }
        return worst / 1000.0;
    }

    /** Sent and received so far, by the mean node. */
    public double messages() {
        return living().mapToLong(node -> node.endpoint.messages()).average().orElseThrow();
    }

    /** Of the mean node, so far. */
    public double busySeconds() {
        return living().mapToLong(node -> node.process.busyNanos()).average().orElseThrow() / 1e9;
    }

    public int mostPeers() {
        return living().mapToInt(node -> node.endpoint.peers()).max().orElseThrow();
    }

    /** Its ledgers' other copies lead at once. */
    void fail(String node, boolean machineIsUp) {
        Objects.requireNonNull(nodes.get(node)).end(machineIsUp);
        for (StandInLedger ledger : ledgers) {
            if (ledger.leader.equals(Optional.of(node))) {
                ledger.leader = ledger.nodes.stream()
                        .filter(other -> !other.equals(node))
                        .findFirst();
            }
        }
    }

    /** Its counters begin at the first minute. */
    void start(String node, UnaryOperator<Peers> wrapper) {
        SimulatedProcess process = new SimulatedProcess(scheduler, new Machine(node, 1, 1, Costs.SMALL_MACHINE));
        Endpoint endpoint = network.attach(process);
        Map<Integer, StandInLedger> held = new HashMap<>();
        ledgers.stream()
                .filter(ledger -> ledger.nodes.contains(node))
                .forEach(ledger -> held.put(ledger.end().shard(), ledger));
        List<Cursor> starts = layout.topology().ledgers().stream()
                .map(shard -> Cursor.first(shard.id(), FIRST_MINUTE))
                .toList();
        nodes.put(node, new ShuffleNode(process, endpoint, wrapper.apply(endpoint), layout, held, starts));
    }

    private void open() throws IOException {
        for (LedgerShard shard : layout.topology().ledgers()) {
            Outbox outbox = new Outbox(outside, new Disk(scheduler).mount().resolve("outbox"));
            ledgers.add(new StandInLedger(shard, outbox, FIRST_MINUTE));
        }
        for (int node = 0; node < shape.nodes(); node++) {
            start(Layout.name(node), UnaryOperator.identity());
        }
    }

    private Stream<ShuffleNode> living() {
        return nodes.values().stream().filter(node -> !node.process.isDead());
    }

    private int nextGap() {
        return cutMillis % Minutes.MILLIS >= Minutes.MILLIS - CUT_MILLIS ? CLOSING_CUT_MILLIS : CUT_MILLIS;
    }

    /** A ledger that has been without a leader seals one minute with each cut, so that no seal covers two. */
    private void cut(StandInLedger ledger, int gapMillis) throws IOException {
        if (ledger.leader.isPresent()) {
            int open = ledger.end().openMinute();
            ledger.cut(
                    Math.ceilDiv(shape.eventsPerSecond() * gapMillis, 2 * 1000),
                    Math.min(open, Minutes.of(cutMillis) - 1),
                    expected.computeIfAbsent(open, _ -> new long[shape.nodes()]),
                    scheduler.random());
            ledger.nodes.forEach(
                    node -> Objects.requireNonNull(nodes.get(node)).server.wake());
        }
    }

    private void sleepUntil(long millis) throws InterruptedException {
        if (millis > scheduler.nowMillis()) {
            outside.sleep(Duration.ofMillis(millis - scheduler.nowMillis()));
        }
    }
}
