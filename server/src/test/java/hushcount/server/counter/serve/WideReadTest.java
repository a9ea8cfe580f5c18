package hushcount.server.counter.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.fixtures.Eventually;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.rpc.RpcHandler;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.PriceTables;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.OverloadException;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.counter.query.UnavailableException;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Genesis.HashKey;
import hushcount.server.peer.Peers;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import hushcount.server.view.Day;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Publication;
import hushcount.server.view.Roster;
import hushcount.server.view.Topology;
import hushcount.server.view.View.Published;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads of 800 scripted shards on 800 nodes. Key n has the count n. A node answers only once all were asked. */
class WideReadTest implements Peers {
    private static final int SHARDS = 800;
    private static final int KEYS = 200_000;
    private static final int[] MINUTE = {0};
    private static final HashKey SECRET = new HashKey(1, 2);
    private static final List<List<Row>> ROWS = rowsByShard();

    private final Topology topology = new Topology(
            1,
            new Roster(1, List.of(), holders(0)),
            new Origin(0, 0, List.of()),
            List.of(),
            IntStream.range(0, SHARDS).mapToObj(WideReadTest::holders).toList(),
            List.of());
    private final Published day = new Published(
            new Day(
                    new DayPlan(0, Calibration.of(Parameters.DEFAULT), new DaySecret("1".repeat(64))),
                    Lateness.of(Duration.ZERO),
                    Duration.ZERO,
                    false,
                    null),
            new Publication(0, Collections.nCopies(SHARDS, 0L)));
    private final ClusterReader reader = new ClusterReader(
            Environment.SYSTEM,
            new Genesis("test", SECRET, SECRET, SECRET, SHARDS, List.of(), Settings.DEFAULT, List.of(), 1L),
            this,
            PriceTables.NONE);
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicInteger parts = new AtomicInteger();
    private final Set<ByteBuffer> questions = ConcurrentHashMap.newKeySet();
    private volatile List<List<Row>> shardRows = ROWS;
    private final CopyOnWriteArrayList<Long> ranks = new CopyOnWriteArrayList<>();
    private volatile boolean overloaded;
    private volatile int lostShard = -1;

    @Test
    void aTopAndASearchAskEachShardOnceAndAllAtOnce() {
        assertThat(inOneRound(reader.top(topology, day, 0, KeyFilter.all(0), 3)))
                .map(Row::count)
                .containsExactly(KEYS - 1L, KEYS - 2L, KEYS - 3L);
        assertThat(inOneRound(reader.top(topology, day, 0, KeyFilter.all(0), 10_000)))
                .hasSize(10_000);
        assertThat(inOneRound(reader.top(topology, day, 0, new KeyFilter(0, Map.of(), "t12345"), 20)))
                .hasSize(11);
    }

    @Test
    void aTopOfLongKeysTakesTwoRounds() {
        shardRows = IntStream.range(0, SHARDS)
                .mapToObj(shard -> ROWS.get(shard).reversed().stream()
                        .limit(20)
                        .map(row -> new Row(
                                KeyCodec.encode(0, List.of("%01024d".formatted(row.count()), "US")), row.count(), 0))
                        .toList())
                .toList();
        CompletableFuture<List<Row>> top = reader.top(topology, day, 0, KeyFilter.all(0), 100);
        answerUntilDone(top);

        assertThat(top.join()).hasSize(100).last().extracting(Row::count).isEqualTo(KEYS - 100L);
        assertThat(questions).hasSize(2);
    }

    @Test
    void aDownloadTakesAFewRounds() {
        List<Row> rows = new ArrayList<>();
        int rounds = 0;
        for (Page page = null; page == null || !page.last(); rounds++) {
            page = inOneRound(
                    reader.listed(topology, day, 0, KeyFilter.all(0), page == null ? new byte[0] : page.next()));
            rows.addAll(page.rows());
        }
        assertThat(rows).hasSize(KEYS).isSortedAccordingTo(Row.BY_KEY);
        assertThat(rounds).isLessThanOrEqualTo(6);
    }

    @Test
    void aLargeLookUpTakesOneRound() {
        List<KeyCounts> found = inOneRound(reader.lookUp(
                topology,
                day,
                IntStream.range(0, 100_000).mapToObj(WideReadTest::key).toList(),
                MINUTE));
        assertThat(IntStream.range(0, 100_000).filter(n -> found.get(n).count(0) != n))
                .isEmpty();
    }

    @Test
    void aSilentCopyIsPassedOverAndTalliesAreFetchedOnce() {
        List<byte[]> tally = Tallies.keys(Parameters.DEFAULT, 0, List.of()).subList(0, 1);
        CompletableFuture<List<KeyCounts>> first = reader.lookUp(topology, day, tally, MINUTE);
        waiting.remove();
        Eventually.obtain("another copy is asked", () -> Optional.ofNullable(waiting.poll()))
                .run();
        assertThat(reader.lookUp(topology, day, tally, MINUTE)).isCompletedWithValue(first.join());
    }

    @Test
    void aRequestKeepsItsRankWhichIsBelowThoseOfNewerMinutesAndOfTheClustersOwnReads() {
        CounterReader older = reader.forRequest(1);
        for (CounterReader each : List.of(older, older, reader.forRequest(2), reader)) {
            inOneRound(each.top(topology, day, 0, KeyFilter.all(0), 3));
        }

        assertThat(List.copyOf(ranks)).hasSize(3).isSorted();
    }

    /** Three equal lots of 2^31 have a chance below 1e-18. */
    @Test
    void requestsForOneMinuteDrawLots() {
        for (int request = 0; request < 3; request++) {
            inOneRound(reader.forRequest(1).top(topology, day, 0, KeyFilter.all(0), 3));
        }

        assertThat(ranks).hasSizeGreaterThan(1);
    }

    @Test
    void aReadThatEveryCopyRefusesForOverloadSaysSo() {
        overloaded = true;

        assertThatThrownBy(reader.top(topology, day, 0, KeyFilter.all(0), 3)::join)
                .hasCauseInstanceOf(OverloadException.class);
    }

    @Test
    void aTopFailsWholeIfNoCopyServesOneShard() {
        lostShard = 7;
        CompletableFuture<List<Row>> top = reader.top(topology, day, 0, KeyFilter.all(0), 3);
        answerUntilDone(top);

        assertThatThrownBy(top::join).hasCauseInstanceOf(UnavailableException.class);
    }

    private void answerUntilDone(CompletableFuture<?> read) {
        Eventually.await("the read", () -> {
            for (Runnable answer; (answer = waiting.poll()) != null; ) {
                answer.run();
            }
            return read.isDone();
        });
    }

    private <T> T inOneRound(CompletableFuture<T> read) {
        assertThat(parts).hasValue(SHARDS);
        for (Runnable answer; (answer = waiting.poll()) != null; ) {
            answer.run();
        }
        T answer = read.join();
        assertThat(parts.getAndSet(0)).isEqualTo(SHARDS);
        return answer;
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] bytes, Duration timeout) {
        ReadRequest request = ReadRequest.decode(bytes);
        if (overloaded) {
            return CompletableFuture.completedFuture(ReadRequest.encodeOverload());
        }
        if (!request.parts().isEmpty()) {
            ranks.addIfAbsent(request.rank());
        }
        parts.addAndGet(request.parts().size());
        return new CompletableFuture<byte[]>()
                .completeAsync(
                        () -> ReadRequest.encodeAnswers(request.parts().stream()
                                .map(part -> Optional.of(request.scan() ? scan(part) : lookUp(part))
                                        .filter(_ -> part.shard() != lostShard))
                                .toList()),
                        request.parts().isEmpty() ? Runnable::run : waiting::add);
    }

    private byte[] scan(ReadRequest.Part part) {
        questions.add(ByteBuffer.wrap(part.question()));
        Scan scan = Scan.decode(new ByteReader(part.question()));
        List<Row> rows = shardRows.get(part.shard()).stream()
                .filter(row -> scan.filter().matches(row.key(), 0, row.key().length, Catalogue.EMPTY))
                .filter(row -> scan.after() == null || scan.order().compare(row, scan.after()) > 0)
                .sorted(scan.order())
                .toList();
        int size = scan.rowsThatFit(rows);
        return new Scan.Answer(rows.subList(0, size), rows.size() > size).encode();
    }

    private static byte[] lookUp(ReadRequest.Part part) {
        ByteReader question = new ByteReader(part.question());
        question.skip(2);
        ByteWriter answer = new ByteWriter();
        while (question.hasRemaining()) {
            List<String> key = KeyCodec.decode(question.readBytes());
            answer.writeVarint(0)
                    .writeVarint(0)
                    .writeSignedVarint(
                            key.isEmpty() ? 0 : Long.parseLong(key.getFirst().substring(1)));
        }
        return answer.toByteArray();
    }

    private static List<List<Row>> rowsByShard() {
        List<List<Row>> rows = IntStream.range(0, SHARDS)
                .<List<Row>>mapToObj(_ -> new ArrayList<>())
                .toList();
        Random random = new Random(1);
        IntStream.range(0, KEYS).forEach(n -> rows.get(random.nextInt(SHARDS)).add(new Row(key(n), n, 0)));
        return rows;
    }

    private static byte[] key(int n) {
        return KeyCodec.encode(0, List.of("t" + n, "US"));
    }

    private static Placement holders(int shard) {
        return Placement.on(IntStream.range(shard, shard + 3)
                .mapToObj(n -> "n" + n % SHARDS)
                .toList());
    }

    @Override
    public String self() {
        return "n0";
    }

    @Override
    public void register(int method, RpcHandler handler) {}
}
