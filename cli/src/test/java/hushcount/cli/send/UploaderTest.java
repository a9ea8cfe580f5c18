package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import hushcount.client.HushcountClient;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Loopback;
import hushcount.rpc.RpcServer;
import hushcount.wire.HashRange;
import hushcount.wire.IdHasher;
import hushcount.wire.Ingest;
import hushcount.wire.RouteTable;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploaderTest {
    /** Twice what the client's memory holds when all of them wait. */
    private static final int EVENTS = 3_000_000;

    private static final int SHARDS = 12;

    private final AtomicInteger counted = new AtomicInteger();
    private final AtomicInteger countedAfterWriteOff = new AtomicInteger();
    private volatile boolean stuck = true;
    private volatile int firstShard;
    private volatile Verdict verdict = Verdict.COUNTED;

    @Test
    void healthyShardsGetAWholeInputWhileOneIsStuckAndNothingIsLost() throws Exception {
        sendBesideAStuckShard(EVENTS, EVENTS);
    }

    @Test
    void eventsThatComeOneAtATimeAreNotHeldUpByAStuckShard() throws Exception {
        sendBesideAStuckShard(20_000, 1);
    }

    @Test
    void recordsThatAWriteOffMayHaveDroppedAreSentAgain() throws Exception {
        Totals totals = new Totals();
        try (RpcServer node = Loopback.bind(address -> new RpcServer(address, null, _ -> true))) {
            node.register(Ingest.METHOD, request -> completedFuture(answer(request)));
            HttpServer http = serveRoute(node.port());
            try (HushcountClient client = connect(http)) {
                Uploader uploader = new Uploader(client, totals, new RefusalSamples(""));
                CompletableFuture<?> done = CompletableFuture.runAsync(() -> upload(uploader, 1000, 1000));
                Eventually.await("the healthy shards' events", () -> counted.get() > 800);
                firstShard = SHARDS;
                done.join();
                assertThat(uploader.flush().join()).isEqualTo(Receipt.FINAL);
            } finally {
                http.stop(0);
            }
        }
        assertThat(countedAfterWriteOff).hasValue(1000);
        assertThat(totals.of(Verdict.COUNTED)).isEqualTo(1000);
    }

    @Test
    void eventsThatLackANewFieldAreNotFinalUntilSomeRecordHasIt() throws Exception {
        stuck = false;
        try (RpcServer node = Loopback.bind(address -> new RpcServer(address, null, _ -> true))) {
            node.register(Ingest.METHOD, request -> completedFuture(answer(request)));
            HttpServer http = serveRoute(node.port());
            try (HushcountClient client = connect(http)) {
                Uploader doubting = new Uploader(client, new Totals(), new RefusalSamples(""));
                doubting.add(eventThatLacksTheNewField());
                assertThat(doubting.flush().join()).isEqualTo(Receipt.NO_VERDICT);

                Uploader proven = new Uploader(client, new Totals(), new RefusalSamples(""));
                upload(proven, 1, 1);
                proven.add(eventThatLacksTheNewField());
                assertThat(proven.flush().join()).isEqualTo(Receipt.FINAL);
            } finally {
                http.stop(0);
            }
        }
    }

    @Test
    void manyEarlyEventsInARowAreNotFinalButAStrayOneIs(@TempDir Path work) throws Exception {
        try (Refusals byDefault = new LostRecords(work.resolve("refused"))) {
            assertThat(receiptAfter(1, Verdict.EARLY, byDefault)).isEqualTo(Receipt.FINAL);
            assertThat(receiptAfter(100, Verdict.EARLY, byDefault)).isNotEqualTo(Receipt.FINAL);
        }
    }

    @Test
    void aConnectorKeepsEveryRecordThatItPassesUncountedButNoCappedOne(@TempDir Path work) throws Exception {
        for (Verdict refusal : List.of(Verdict.EARLY, Verdict.LATE, Verdict.CAPPED_POINTS)) {
            Path kept = work.resolve(refusal.name());
            try (Refusals byDefault = new LostRecords(kept)) {
                assertThat(receiptAfter(50, refusal, byDefault)).isEqualTo(Receipt.FINAL);
            }
            if (refusal == Verdict.CAPPED_POINTS) {
                assertThat(kept).doesNotExist();
            } else {
                assertThat(Files.readAllLines(kept))
                        .hasSize(50)
                        .last()
                        .asString()
                        .contains("listener-49");
            }
        }
    }

    @Test
    void andNeitherStartsNorPassesOneIfItCannotKeepThem(@TempDir Path work) throws IOException {
        Path kept = work.resolve("folder/refused");
        assertThatThrownBy(() -> new LostRecords(kept)).hasMessageContaining("--refused");

        Files.createDirectory(kept.getParent());
        Refusals nowhere = new LostRecords(kept);
        Files.delete(kept.getParent());
        assertThatThrownBy(() -> receiptAfter(1, Verdict.LATE, nowhere)).hasMessageContaining("cannot write");
    }

    private Receipt receiptAfter(int events, Verdict refusal, Refusals refusals) throws Exception {
        stuck = false;
        verdict = refusal;
        try (RpcServer node = Loopback.bind(address -> new RpcServer(address, null, _ -> true))) {
            node.register(Ingest.METHOD, request -> completedFuture(answer(request)));
            HttpServer http = serveRoute(node.port());
            try (HushcountClient client = connect(http)) {
                Uploader uploader = new Uploader(client, new Totals(), refusals);
                upload(uploader, events, 10);
                return uploader.flush().join();
            } finally {
                http.stop(0);
            }
        }
    }

    private static Row eventThatLacksTheNewField() {
        Row row = new Row(List.of("album"));
        row.begin("plays", 1, 1_772_000_000_000L, () -> new byte[1]);
        row.setRereader((raw, fields) -> {
            Row again = new Row(fields);
            again.begin("plays", 1, 0, () -> raw);
            again.refuse("it has no track");
            return again;
        });
        return row;
    }

    private static HushcountClient connect(HttpServer http) throws Exception {
        return HushcountClient.builder()
                .url("http://127.0.0.1:" + http.getAddress().getPort())
                .token("any")
                .connect();
    }

    private void sendBesideAStuckShard(int events, int perFlush) throws Exception {
        Totals totals = new Totals();
        try (RpcServer node = Loopback.bind(address -> new RpcServer(address, null, _ -> true))) {
            node.register(Ingest.METHOD, request -> completedFuture(answer(request)));
            HttpServer http = serveRoute(node.port());
            HushcountClient client = connect(http);
            try {
                Uploader uploader = new Uploader(client, totals, new RefusalSamples(""));
                CompletableFuture<?> done = CompletableFuture.runAsync(() -> upload(uploader, events, perFlush));

                Eventually.await("the healthy shards' events", () -> counted.get() > events * 0.9);
                assertThat(done).isNotDone();
                stuck = false;
                done.join();
            } finally {
                client.abort();
                http.stop(0);
            }
        }
        assertThat(counted).hasValue(events);
        assertThat(totals.of(Verdict.COUNTED)).isEqualTo(events);
    }

    private static void upload(Uploader uploader, int events, int perFlush) {
        Row row = new Row(List.of("track"));
        for (int event = 0; event < events; event++) {
            byte[] text = ("listener-" + event).getBytes(UTF_8);
            uploader.add(fill(row, event, text));
            if ((event + 1) % perFlush == 0) {
                var _ = uploader.flush();
            }
        }
        uploader.flush().join();
    }

    private static Row fill(Row row, int line, byte[] text) {
        row.begin("plays", line, 1_772_000_000_000L, () -> text);
        row.setRereader((raw, fields) -> fill(new Row(fields), line, raw));
        for (int column = 0; column < row.columns(); column++) {
            row.set(column, text, 0, text.length);
        }
        return row;
    }

    private byte[] answer(byte[] request) {
        return Ingest.encodeAnswer(
                Ingest.decodeRequest(request).stream().map(this::judge).toList());
    }

    private Ingest.Outcome judge(Ingest.Part part) {
        if (part.shard() < firstShard) {
            return new Ingest.StaleRoute();
        }
        if (stuck && part.shard() == 0) {
            return new Ingest.Busy();
        }
        Verdicts verdicts = new Verdicts(part.batch().count());
        IntStream.range(0, verdicts.size()).forEach(event -> verdicts.set(event, verdict, 1));
        (part.shard() < SHARDS ? counted : countedAfterWriteOff).addAndGet(verdicts.size());
        return new Ingest.Judged(verdicts);
    }

    private byte[] route(int ingestPort) {
        int first = firstShard;
        List<HashRange> ranges = HashRange.ALL.split(SHARDS);
        List<RouteTable.Node> replicas = List.of(new RouteTable.Node("n1", "127.0.0.1", ingestPort));
        List<RouteTable.Shard> shards = IntStream.range(0, SHARDS)
                .mapToObj(id -> new RouteTable.Shard(first + id, ranges.get(id), replicas))
                .toList();
        return new RouteTable(1 + first, new IdHasher(1, 2, 3, 4), List.of("track"), shards).encode();
    }

    private HttpServer serveRoute(int ingestPort) throws IOException {
        HttpServer http = Loopback.bind(address -> HttpServer.create(address, 0));
        http.createContext(RouteTable.HTTP_PATH, exchange -> {
            try (exchange) {
                byte[] route = route(ingestPort);
                exchange.sendResponseHeaders(200, route.length);
                exchange.getResponseBody().write(route);
            }
        });
        http.start();
        return http;
    }
}
