package hushcount.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Loopback;
import hushcount.rpc.RpcServer;
import hushcount.wire.Ingest;
import hushcount.wire.RouteTable;
import hushcount.wire.RouteTable.Node;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The whole client, over sockets, against {@link FakeLedgers}. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HushcountClientTest {
    private static final Instant TIME = Instant.parse("2026-03-06T05:00:07.120Z");
    private static final Map<String, String> TRACK = Map.of("track", "trk:77");

    private final List<RpcServer> servers = new ArrayList<>();
    private final List<Node> nodes = new ArrayList<>();
    private volatile String token = "secret";
    private volatile FakeLedgers ledgers;
    private HttpServer http;

    @BeforeEach
    void start() throws IOException {
        for (int i = 0; i < 3; i++) {
            RpcServer server = Loopback.bind(address -> new RpcServer(address, null, given -> given.equals(token)));
            Node node = new Node("n" + i, "127.0.0.1", server.port());
            server.register(Ingest.METHOD, request -> completedFuture(ledgers.answer(node, request)));
            server.register(
                    Ingest.ROUTE_METHOD, _ -> completedFuture(ledgers.route().encode()));
            servers.add(server);
            nodes.add(node);
        }
        ledgers = new FakeLedgers(nodes, 3);
        http = Loopback.bind(address -> HttpServer.create(address, 0));
        http.createContext(RouteTable.HTTP_PATH, exchange -> {
            try (exchange) {
                boolean known =
                        exchange.getRequestHeaders().getFirst("Authorization").equals("Bearer " + token);
                exchange.sendResponseHeaders(known ? 200 : 401, 0);
                exchange.getResponseBody().write(known ? ledgers.route().encode() : new byte[0]);
            }
        });
        http.start();
    }

    @AfterEach
    void stop() {
        http.stop(0);
        servers.forEach(RpcServer::close);
    }

    private String url() {
        return "http://127.0.0.1:" + http.getAddress().getPort();
    }

    private HushcountClient.Builder builder() {
        return HushcountClient.builder().url(url()).token("secret\n");
    }

    private static List<Event> events(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(i -> new Event("e", "u" + i, TIME, TRACK))
                .toList();
    }

    @Test
    void aBadEventIsNamedAndSpoilsNothing() throws Exception {
        try (HushcountClient client = builder().connect()) {
            Verdicts verdicts = client.send(List.of(
                            new Event("e1", "u", TIME, Map.of("track", "🎵", "unused", "")),
                            new Event("", "u", TIME, TRACK),
                            new Event("e2", "u\ud800", TIME, TRACK),
                            new Event("e3", "u", TIME, Map.of()),
                            new Event("e4", "u", TIME, Map.of("track", "é".repeat(513))),
                            new Event("e5", "u", Instant.MAX, TRACK),
                            new Event("e1", "u", TIME, TRACK)))
                    .join();

            assertThat(IntStream.range(1, 6).mapToObj(verdicts::reason))
                    .containsExactly(
                            "event_id is empty",
                            "user is not well-formed Unicode",
                            "track is missing",
                            "track is longer than 1,024 bytes",
                            "time is after 2999; was it given in microseconds or nanoseconds?");
            assertThat(verdicts.verdict(0)).isEqualTo(Verdict.COUNTED);
            assertThat(verdicts.verdict(6)).isEqualTo(Verdict.DUPLICATE);
            assertThat(verdicts.minuteStart(6)).isEqualTo("2026-03-06T05:00:00Z");
            assertThat(client.send(List.of()).join().size()).isZero();
        }
    }

    @Test
    void closeWaitsForVerdictsAndCallbacksThroughALostNodeAndASplit() throws Exception {
        AtomicInteger acknowledged = new AtomicInteger();
        try (HushcountClient client = builder().memoryBytes(50_000).connect()) {
            for (int round = 0; round < 30; round++) {
                if (round == 10) {
                    http.stop(0);
                    servers.getFirst().close();
                    ledgers.split(1);
                    ledgers.depose(nodes.getFirst());
                }
                var _ = client.send(events(round * 100, round * 100 + 100))
                        .thenAccept(verdicts -> acknowledged.addAndGet(
                                verdicts.count(Verdict.COUNTED) + verdicts.count(Verdict.DUPLICATE)));
            }
        }

        assertThat(acknowledged).hasValue(3000);
        assertThat(ledgers.counted).hasSize(3000);
    }

    @Test
    void closeWaitsForWhatACallbackSends() throws Exception {
        Thread closing = Thread.currentThread();
        ledgers.busyShards.addAll(List.of(0, 1, 2));
        CompletableFuture<Verdicts> sequel;
        try (HushcountClient client = builder().connect()) {
            sequel = client.send(events(0, 100)).thenCompose(_ -> {
                try {
                    Eventually.await("close", () -> closing.getState() == Thread.State.WAITING);
                    return client.send(events(100, 200));
                } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                }
            });
            ledgers.busyShards.clear();
        }

        assertThat(sequel.join().count(Verdict.COUNTED)).isEqualTo(100);
    }

    @Test
    void aClientGoesOnWithAClusterThatWasMadeAnewAndCountsItsRoutesFromTheStart() throws Exception {
        ledgers.split(0);
        try (HushcountClient client = builder().deadline(Duration.ofSeconds(50)).connect()) {
            ledgers = new FakeLedgers(nodes, 4);

            assertThat(client.send(events(0, 100)).join().count(Verdict.COUNTED))
                    .isEqualTo(100);
        }
    }

    @Test
    void callbacksThatBlockHoldUpNoOther() throws Exception {
        CountDownLatch allRunning = new CountDownLatch(20);
        ledgers.busyShards.addAll(List.of(0, 1, 2));
        try (HushcountClient client = builder().connect()) {
            for (int i = 0; i < 20; i++) {
                var _ = client.send(events(i, i + 1)).thenRun(() -> {
                    allRunning.countDown();
                    Eventually.await("the other callbacks", () -> allRunning.getCount() == 0);
                });
            }
            ledgers.busyShards.clear();
            Eventually.await("every callback", () -> allRunning.getCount() == 0);
        }
    }

    @Test
    void sendingWaitsWhileMemoryIsFull() throws Exception {
        try (HushcountClient client =
                builder().memoryBytes(1).deadline(Duration.ofMillis(300)).connect()) {
            servers.forEach(RpcServer::close);
            long start = System.nanoTime();
            CompletableFuture<Verdicts> first = client.send(events(0, 10));

            var _ = client.send(events(10, 20));

            assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(290));
            assertThat(first.join().count(Verdict.RETRY)).isEqualTo(10);
        }
    }

    @Test
    void abortingLeavesNobodyWaiting() throws Exception {
        HushcountClient client = builder().connect();
        servers.forEach(RpcServer::close);
        CompletableFuture<Verdicts> verdicts = client.send(events(0, 10));

        client.abort();

        assertThat(verdicts.join().count(Verdict.RETRY)).isEqualTo(10);
        assertThatThrownBy(() -> client.send(events(0, 1))).hasMessage("the client is closed");
    }

    @Test
    void aRevokedTokenFailsTheClient() throws Exception {
        try (HushcountClient client = builder().connect()) {
            client.send(events(0, 10)).join();
            token = "another";

            assertThatThrownBy(client.send(events(10, 20))::join).hasMessageContaining("no longer accepts the token");
            assertThatThrownBy(() -> client.send(events(20, 30))).isInstanceOf(IngestException.class);
        }
    }

    @Test
    void connectingNeedsOneGoodUrlAndSaysWhatIsWrong() throws Exception {
        servers.getFirst().close();
        URI dead = URI.create("http://127.0.0.1:" + servers.getFirst().port());

        builder().urls(List.of(dead, URI.create(url()))).connect().close();

        assertThatThrownBy(builder().urls(List.of(dead))::connect).hasMessage(dead + ": cannot connect");
        assertThatThrownBy(builder().token("wrong")::connect).hasMessage(url() + ": the token is not valid");
        assertThatThrownBy(builder().token("")::connect).hasMessageContaining("token is missing");
        assertThatThrownBy(builder().url("localhost:" + dead.getPort())::connect)
                .hasMessageContaining("is not a URL");
    }
}
