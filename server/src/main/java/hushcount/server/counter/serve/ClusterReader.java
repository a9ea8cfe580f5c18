package hushcount.server.counter.serve;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.catalogue.PriceTables;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.counter.serve.ReadRequest.Part;
import hushcount.server.identity.Genesis;
import hushcount.server.peer.Peers;
import hushcount.server.store.LruCache;
import hushcount.server.view.Publication;
import hushcount.server.view.Topology;
import hushcount.server.view.View.Published;
import hushcount.wire.ByteReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The asking end of reads. Large answers are put together on virtual threads, off the network's own. */
public final class ClusterReader implements CounterReader {
    private static final int PAGE_ROWS = 1 << 16;
    private static final int MOST_SMALL_KEYS = 500;
    private static final int MOST_SMALL_VALUES = 8 * Minutes.PER_DAY;
    private static final int MOST_SMALL_TOP_ROWS = 32;
    private static final int MINUTES_WITH_GROUPS = 128;

    /** Short enough for a second copy to answer within a look-up's first deadline. */
    private static final Duration EAGER_HEDGE = Duration.ofMillis(3);

    /** With more in hand than this the nodes may be overloaded, and eager hedges would triple the load. */
    private static final int MOST_EAGER_READS = 8;

    /** A node whose look-ups keep coming closer together than this is busy, and a slow answer then says little about a copy. */
    private static final long CALM_GAP_NANOS = 5_000_000;

    private static final long CALM_BURST_NANOS = 500_000_000;
    private static final Duration BUSY_HEDGE = Duration.ofMillis(100);

    private static final int MOST_EAGER_VALUES = 64;
    private static final Duration SMALL_HEDGE = Duration.ofMillis(20);
    private static final Duration LONG_HEDGE = Duration.ofMillis(250);

    private final Environment env;

    private final KeyHasher hasher;
    private final Peers peers;
    private final PriceTables priceTables;
    private final Preference preference;
    private final RecentTallies tallies;
    private final LruCache<Integer, CompletableFuture<List<List<String>>>> groupsByMinute;
    private final AtomicInteger lookUpsInHand;
    private final AtomicLong calmAgainNanos;
    private final long rank;

    public ClusterReader(Environment env, Genesis genesis, Peers peers, PriceTables priceTables) {
        this.priceTables = priceTables;
        this.env = env;

        this.hasher = new KeyHasher(genesis.countKey());
        this.peers = peers;
        this.preference = new Preference(env, peers.self());
        tallies = new RecentTallies();
        groupsByMinute = new LruCache<>(MINUTES_WITH_GROUPS);
        lookUpsInHand = new AtomicInteger();
        calmAgainNanos = new AtomicLong(env.nanoTime());
        rank = Long.MAX_VALUE;
    }

    private ClusterReader(ClusterReader shared, long rank) {
        env = shared.env;
        hasher = shared.hasher;
        peers = shared.peers;
        priceTables = shared.priceTables;
        preference = shared.preference;
        tallies = shared.tallies;
        groupsByMinute = shared.groupsByMinute;
        lookUpsInHand = shared.lookUpsInHand;
        calmAgainNanos = shared.calmAgainNanos;
        this.rank = rank;
    }

    @Override
    public PriceTables priceTables() {
        return priceTables;
    }

    @Override
    public CounterReader forRequest(int minute) {
        return new ClusterReader(
                this, ((long) minute << Integer.SIZE) + env.random().nextInt(Integer.MAX_VALUE));
    }

    @Override
    public CompletableFuture<List<KeyCounts>> lookUp(
            Topology topology, Published day, List<byte[]> keys, int[] minutes) {
        Arrays.stream(minutes).forEach(minute -> minuteOfDay(day, minute));
        long values = (long) keys.size() * minutes.length;
        if (minutes.length == 0 || values > MOST_VALUES) {
            throw new IllegalArgumentException("a look-up needs a minute, and has at most " + MOST_VALUES + " values");
        }
        if (!RecentTallies.covers(keys, minutes)) {
            return ask(topology, day.proof(), keys, minutes);
        }
        return tallies.get(day, keys, minutes)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> ask(topology, day.proof(), keys, minutes)
                        .thenApply(counts -> tallies.put(day, keys, minutes, counts)));
    }

    @Override
    public CompletableFuture<List<List<String>>> largeGroups(Topology topology, Published day, int minute) {
        CompletableFuture<List<List<String>>> groups = groupsByMinute
                .get(minute)
                .filter(known -> !known.isCompletedExceptionally())
                .orElseGet(() -> CounterReader.super.largeGroups(topology, day, minute));
        groupsByMinute.put(minute, groups, 1);
        return groups.copy();
    }

    @Override
    public CompletableFuture<Page> listed(
            Topology topology, Published day, @Nullable Integer since, int minute, KeyFilter filter, byte[] after) {
        int earlier = since == null ? Scan.NO_MINUTE : minuteOfDay(day, since);
        Scan scan = new Scan(
                minuteOfDay(day, minute), earlier, filter, false, new Row(after, 0, 0), pageRowsOfShard(day.proof()));
        return page(topology, day.proof(), scan);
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

    private CompletableFuture<List<KeyCounts>> ask(
            Topology topology, Publication proof, List<byte[]> keys, int[] minutes) {
        int[] shards = keys.stream()
                .mapToInt(key -> Genesis.counterShardOf(hasher.hash(key), proof.counterShards()))
                .toArray();
        Map<Integer, List<byte[]>> byShard = new HashMap<>();
        for (int i = 0; i < shards.length; i++) {
            byShard.computeIfAbsent(shards[i], _ -> new ArrayList<>()).add(keys.get(i));
        }
        List<Part> parts = new ArrayList<>();
        byShard.forEach((shard, own) -> parts.add(part(proof, shard, LookUp.question(minutes, own))));
        int values = keys.size() * minutes.length;
        boolean bulk = keys.size() > MOST_SMALL_KEYS || values > MOST_SMALL_VALUES;
        boolean eager = lookUpsInHand.incrementAndGet() <= MOST_EAGER_READS && values <= MOST_EAGER_VALUES;
        Duration hedge = bulk ? LONG_HEDGE : noteLookUp() ? BUSY_HEDGE : eager ? EAGER_HEDGE : SMALL_HEDGE;
        return gather(topology, new ReadRequest(false, bulk, proof.minute(), rank, parts), hedge)
                .whenComplete((_, _) -> lookUpsInHand.decrementAndGet())
                .thenApplyAsync(found -> inOrder(found, shards, minutes), bulk ? env::spawn : Runnable::run);
    }

    /** Counts a look-up, and tells whether the node is busy. */
    private boolean noteLookUp() {
        long now = env.nanoTime();
        long lastCalm = now + CALM_BURST_NANOS;
        return calmAgainNanos.updateAndGet(
                        before -> now + Math.clamp(before - now + CALM_GAP_NANOS, CALM_GAP_NANOS, CALM_BURST_NANOS))
                == lastCalm;
    }

    private static List<KeyCounts> inOrder(Map<Integer, byte[]> found, int[] shards, int[] minutes) {
        Map<Integer, ByteReader> answers = new HashMap<>();
        found.forEach((shard, answer) -> answers.put(shard, new ByteReader(answer)));
        return Arrays.stream(shards)
                .mapToObj(shard -> LookUp.readNext(Objects.requireNonNull(answers.get(shard)), minutes.length))
                .toList();
    }

    private CompletableFuture<List<Row>> largest(
            Topology topology, Published day, int since, int minute, KeyFilter filter, int n) {
        if (n < 1 || n > MOST_TOP_ROWS) {
            throw new IllegalArgumentException("a top has 1 to " + MOST_TOP_ROWS + " rows");
        }
        Scan first = new Scan(minuteOfDay(day, minute), since, filter, true, null, topRowsOfShard(day.proof(), n));
        return largest(topology, day.proof(), first, n, new ArrayList<>());
    }

    private CompletableFuture<List<Row>> largest(
            Topology topology, Publication proof, Scan scan, int n, List<Row> rows) {
        return page(topology, proof, scan).thenCompose(page -> {
            rows.addAll(page.rows());
            return rows.size() < n && !page.last()
                    ? largest(topology, proof, nextScan(proof, scan, n, rows.getLast()), n, rows)
                    : CompletableFuture.completedFuture(List.copyOf(rows.subList(0, Math.min(n, rows.size()))));
        });
    }

    private static int pageRowsOfShard(Publication proof) {
        return Math.ceilDiv(PAGE_ROWS, proof.counterShards());
    }

    /** Keys are spread evenly, so this many rows a shard nearly always hold the first n. */
    private static int topRowsOfShard(Publication proof, int n) {
        return Math.min(n, 2 * n / proof.counterShards() + 16);
    }

    /** Leaves room for keys as long as the last, since a shard may have to work out its release anew for each round. */
    private static Scan nextScan(Publication proof, Scan scan, int n, Row last) {
        int wanted = topRowsOfShard(proof, n) * Math.ceilDiv(last.key().length, Scan.ROW_BYTES);
        return scan.continuedAfter(last, Math.max(scan.limit(), Math.min(wanted, pageRowsOfShard(proof))));
    }

    private CompletableFuture<Page> page(Topology topology, Publication proof, Scan scan) {
        byte[] question = scan.encode();
        List<Part> parts = IntStream.range(0, proof.counterShards())
                .mapToObj(shard -> part(proof, shard, question))
                .toList();
        boolean bulk = scan.limit() > MOST_SMALL_TOP_ROWS;
        return gather(topology, new ReadRequest(true, bulk, proof.minute(), rank, parts), LONG_HEDGE)
                .thenApplyAsync(answers -> merge(scan, answers.values()), env::spawn);
    }

    /** Every shard's next rows, as far as no shard can have another in between. */
    private static Page merge(Scan scan, Collection<byte[]> answers) {
        List<Row> rows = new ArrayList<>();
        Row frontier = null;
        for (byte[] bytes : answers) {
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

    private CompletableFuture<Map<Integer, byte[]>> gather(Topology topology, ReadRequest request, Duration hedge) {
        return new ClusterRead(env, peers, preference, topology, request, hedge)
                .gather()
                .exceptionallyCompose(failure -> failure instanceof SlowDayException slow
                        ? gather(topology, request.slowedBy(slow.slowdown), hedge)
                        : CompletableFuture.failedFuture(failure));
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
