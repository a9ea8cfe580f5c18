package hushcount.server.counter.serve;

import hushcount.server.cluster.Publication;
import hushcount.server.cluster.Topology;
import hushcount.server.cluster.View.Published;
import hushcount.server.config.Genesis;
import hushcount.server.config.Minutes;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.counter.serve.ReadRequest.Part;
import hushcount.server.peer.Peers;
import hushcount.wire.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** The asking end of reads. Each read runs on a virtual thread of its own. */
public final class ClusterReader implements CounterReader {
    private static final int PAGE_ROWS = 1 << 16;
    private static final int MOST_SMALL_KEYS = 500;
    private static final int MOST_SMALL_VALUES = 8 * Minutes.PER_DAY;
    private static final Executor THREADS =
            task -> Thread.ofVirtual().name("counter-reader").start(task);

    private final Genesis genesis;
    private final KeyHasher hasher;
    private final Peers peers;
    private final Preference preference;

    public ClusterReader(Genesis genesis, Peers peers) {
        this.genesis = genesis;
        this.hasher = new KeyHasher(genesis.countKey());
        this.peers = peers;
        this.preference = new Preference(peers.self());
    }

    @Override
    public CompletableFuture<List<KeyCounts>> lookUp(
            Topology topology, Published day, List<byte[]> keys, int[] minutes) {
        Arrays.stream(minutes).forEach(minute -> minuteOfDay(day, minute));
        long values = (long) keys.size() * minutes.length;
        if (minutes.length == 0 || values > MOST_VALUES) {
            throw new IllegalArgumentException("a look-up needs a minute, and has at most " + MOST_VALUES + " values");
        }
        boolean bulk = keys.size() > MOST_SMALL_KEYS || values > MOST_SMALL_VALUES;
        return CompletableFuture.supplyAsync(() -> lookUp(topology, day.proof(), keys, minutes, bulk), THREADS);
    }

    @Override
    public CompletableFuture<Page> listed(
            Topology topology, Published day, int minute, KeyFilter filter, byte[] after) {
        int limit = Math.ceilDiv(PAGE_ROWS, genesis.counterShards());
        Scan scan = new Scan(minuteOfDay(day, minute), Scan.NO_MINUTE, filter, false, new Row(after, 0, 0), limit);
        return CompletableFuture.supplyAsync(() -> page(topology, day.proof(), scan), THREADS);
    }

    @Override
    public CompletableFuture<List<Row>> top(Topology topology, Published day, int minute, KeyFilter filter, int n) {
        return largest(topology, day, Scan.NO_MINUTE, minute, filter, n);
    }

    @Override
    public CompletableFuture<List<Row>> risers(
            Topology topology, Published day, int since, int minute, KeyFilter filter, int n) {
        return largest(topology, day, minuteOfDay(day, since), minute, filter, n);
    }

    private List<KeyCounts> lookUp(
            Topology topology, Publication proof, List<byte[]> keys, int[] minutes, boolean bulk) {
        int[] shards = keys.stream()
                .mapToInt(key -> genesis.counterShardOf(hasher.hash(key)))
                .toArray();
        Map<Integer, List<byte[]>> byShard = new HashMap<>();
        for (int i = 0; i < shards.length; i++) {
            byShard.computeIfAbsent(shards[i], _ -> new ArrayList<>()).add(keys.get(i));
        }
        List<Part> parts = new ArrayList<>();
        byShard.forEach((shard, own) -> parts.add(part(proof, shard, LookUp.question(minutes, own))));
        Map<Integer, ByteReader> answers = new HashMap<>();
        gather(topology, new ReadRequest(false, bulk, proof.minute(), parts))
                .forEach((shard, answer) -> answers.put(shard, new ByteReader(answer)));
        return Arrays.stream(shards)
                .mapToObj(shard -> LookUp.readNext(Objects.requireNonNull(answers.get(shard)), minutes.length))
                .toList();
    }

    private CompletableFuture<List<Row>> largest(
            Topology topology, Published day, int since, int minute, KeyFilter filter, int n) {
        if (n < 1 || n > MOST_TOP_ROWS) {
            throw new IllegalArgumentException("a top has 1 to " + MOST_TOP_ROWS + " rows");
        }
        // Keys are spread evenly, so one page of this many rows a shard nearly always holds the first n.
        int limit = Math.min(n, 2 * n / genesis.counterShards() + 16);
        Scan first = new Scan(minuteOfDay(day, minute), since, filter, true, null, limit);
        return CompletableFuture.supplyAsync(
                () -> {
                    Page page = page(topology, day.proof(), first);
                    List<Row> rows = new ArrayList<>(page.rows());
                    while (rows.size() < n && !page.last()) {
                        page = page(topology, day.proof(), first.continuedAfter(rows.getLast()));
                        rows.addAll(page.rows());
                    }
                    return List.copyOf(rows.subList(0, Math.min(n, rows.size())));
                },
                THREADS);
    }

    /** Every shard's next rows, merged, as far as no shard can have another in between. */
    private Page page(Topology topology, Publication proof, Scan scan) {
        byte[] question = scan.encode();
        List<Part> parts = IntStream.range(0, genesis.counterShards())
                .mapToObj(shard -> part(proof, shard, question))
                .toList();
        List<Row> rows = new ArrayList<>();
        Row frontier = null;
        for (byte[] bytes : gather(topology, new ReadRequest(true, true, proof.minute(), parts))
                .values()) {
            Scan.Answer answer = Scan.Answer.decode(bytes);
            rows.addAll(answer.rows());
            if (answer.more() && (frontier == null || scan.order().compare(rows.getLast(), frontier) < 0)) {
                frontier = rows.getLast();
            }
        }
        rows.sort(scan.order());
        return frontier == null
                ? new Page(rows, true)
                : new Page(rows.subList(0, Collections.binarySearch(rows, frontier, scan.order()) + 1), false);
    }

    private Map<Integer, byte[]> gather(Topology topology, ReadRequest request) {
        return new ClusterRead(peers, preference, topology, request).gather();
    }

    private static Part part(Publication proof, int shard, byte[] question) {
        return new Part(shard, proof.digests().get(shard), question);
    }

    private static int minuteOfDay(Published day, int minute) {
        if (minute > day.proof().minute()
                || Minutes.day(minute) != Minutes.day(day.proof().minute())) {
            throw new IllegalArgumentException(Minutes.format(minute) + " is not a published minute of the day");
        }
        return Minutes.ofDay(minute);
    }
}
