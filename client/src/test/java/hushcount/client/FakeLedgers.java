package hushcount.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.IdHasher;
import hushcount.wire.Ingest;
import hushcount.wire.RouteTable;
import hushcount.wire.RouteTable.Node;
import hushcount.wire.RouteTable.Shard;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The ledgers as a client sees them: leaders, ranges and deduplication. An event is counted in its own minute. */
final class FakeLedgers {
    static final IdHasher HASHER = new IdHasher(11, 12, 13, 14);

    /** An event that was counted, with its values joined by '/'. */
    record Counted(long listener, long timeMillis, String key) {}

    final List<Counted> counted = new ArrayList<>();
    final Set<Integer> busyShards = ConcurrentHashMap.newKeySet();
    /** Refuses an event this time, though another try may count it. */
    BooleanSupplier refusesEvent = () -> false;

    long fenceFloor;
    BooleanSupplier shedsEvent = () -> false;

    private final List<Node> nodes;
    private final Map<Integer, Node> leaders = new HashMap<>();
    private final Map<Integer, Long> highestNumbers = new HashMap<>();
    private final Set<Long> fingerprints = new HashSet<>();
    private RouteTable route;

    FakeLedgers(List<Node> nodes, int shardCount) {
        this.nodes = nodes;
        List<HashRange> ranges = HashRange.ALL.split(shardCount);
        List<Shard> shards = IntStream.range(0, shardCount)
                .mapToObj(id -> place(id, ranges.get(id)))
                .toList();
        route = new RouteTable(1, HASHER, List.of("track"), shards);
    }

    private Shard place(int id, HashRange range) {
        List<Node> replicas = IntStream.range(id, id + 3)
                .mapToObj(i -> nodes.get(i % nodes.size()))
                .toList();
        leaders.put(id, replicas.getFirst());
        return new Shard(id, range, replicas);
    }

    synchronized RouteTable route() {
        return route;
    }

    synchronized void formCells(int size) {
        route = route.withCells(IntStream.range(0, nodes.size() / size)
                .mapToObj(cell -> nodes.subList(cell * size, (cell + 1) * size))
                .toList());
    }

    synchronized void needFields(String... fields) {
        route = new RouteTable(
                route.version(), HASHER, List.of(fields), route.shards(), route.cells(), route.lastRescue());
    }

    synchronized void split(int position) {
        List<Shard> shards = new ArrayList<>(route.shards());
        Shard parent = shards.get(position);
        List<HashRange> halves = parent.range().split(2);
        shards.set(position, new Shard(parent.id(), halves.getFirst(), parent.replicas()));
        shards.add(position + 1, place(shards.size(), halves.getLast()));
        route = new RouteTable(route.version() + 1, HASHER, route.fields(), shards, route.cells(), route.lastRescue());
    }

    /** Forgets all that was counted, as {@code abandon-day} does, or at worst {@code declare-lost}. */
    synchronized void writeOff(boolean abandons) {
        counted.clear();
        fingerprints.clear();
        busyShards.clear();
        List<Shard> shards = route.shards().stream()
                .map(shard -> abandons ? place(shard.id() + route.shards().size(), shard.range()) : shard)
                .toList();
        route = new RouteTable(
                route.version() + 1, HASHER, route.fields(), shards, route.cells(), abandons ? 0 : route.version());
    }

    /** Elects another leader for every shard that the node leads. */
    synchronized void depose(Node node) {
        for (Shard shard : route.shards()) {
            if (node.equals(leaders.get(shard.id()))) {
                leaders.put(shard.id(), shard.replicas().get((shard.replicas().indexOf(node) + 2) % 3));
            }
        }
    }

    synchronized byte[] answer(Node node, byte[] request) {
        return Ingest.encodeAnswer(Ingest.decodeRequest(request).stream()
                .map(part -> outcome(node, part))
                .toList());
    }

    private Ingest.Outcome outcome(Node node, Ingest.Part part) {
        EventBatch batch = part.batch();
        Shard shard = route.shards().stream()
                .filter(each -> each.id() == part.shard())
                .findAny()
                .orElse(null);
        if (shard == null || !batch.validate(shard.range()) || !batch.fields().containsAll(route.fields())) {
            return new Ingest.StaleRoute();
        }
        if (!node.equals(leaders.get(shard.id()))) {
            return new Ingest.NotLeader(leaders.get(shard.id()).id());
        }
        if (batch.count() > 0 && busyShards.contains(shard.id())) {
            return new Ingest.Busy();
        }
        long number = batch.stamp().number();
        if (batch.count() > 0 && number < fenceFloor) {
            return new Ingest.Fenced(fenceFloor);
        }
        Verdicts verdicts = new Verdicts(batch.count());
        if (number < highestNumbers.merge(shard.id(), number, Math::max)) {
            return new Ingest.Judged(verdicts);
        }
        for (EventBatch.Cursor event = batch.cursor(); event.next(); ) {
            if (!shedsEvent.getAsBoolean()) {
                verdicts.set(event.index(), judge(batch, event), (int) (event.timeMillis() / 60_000));
            }
        }
        return new Ingest.Judged(verdicts);
    }

    private Verdict judge(EventBatch batch, EventBatch.Cursor event) {
        if (!fingerprints.contains(event.fingerprint()) && refusesEvent.getAsBoolean()) {
            return Verdict.EARLY;
        }
        if (!fingerprints.add(event.fingerprint())) {
            return Verdict.DUPLICATE;
        }
        List<String> values = IntStream.range(0, batch.fields().size())
                .mapToObj(field -> new String(event.array(), event.valueOffset(field), event.valueLength(field), UTF_8))
                .toList();
        counted.add(new Counted(event.listenerHash(), event.timeMillis(), String.join("/", values)));
        return Verdict.COUNTED;
    }
}
