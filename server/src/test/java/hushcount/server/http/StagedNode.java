package hushcount.server.http;

import hushcount.env.Environment;
import hushcount.fixtures.Loopback;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.rpc.RpcHandler;
import hushcount.server.admin.Impairment;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.ingest.IngestService;
import hushcount.server.ingest.ReceiptDesk;
import hushcount.server.node.ProducerPort;
import hushcount.server.peer.PeerNetwork;
import hushcount.server.peer.Peers;
import hushcount.server.settings.Settings;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.TlsFiles;
import hushcount.wire.EventBatch;
import hushcount.wire.Ingest;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import tools.jackson.databind.JsonNode;

/**
 * The real HTTP server and ingest port, on real sockets, in front of a staged controller, ledger and counters. Each
 * role's token is its name. Every answer that {@link #send} gets is held against the OpenAPI document.
 */
final class StagedNode implements AutoCloseable {
    static final Parameters WITH_ROLLUP =
            parameters(List.of("track", "region"), List.of(new KeySpec(List.of("track"), 0.2)));

    record Answer(HttpResponse<byte[]> response) {
        int status() {
            return response.statusCode();
        }

        String text() {
            return new String(response.body(), StandardCharsets.UTF_8);
        }

        JsonNode json() {
            return Json.MAPPER.readTree(response.body());
        }

        List<JsonNode> lines() {
            return text().lines()
                    .filter(line -> !line.isEmpty())
                    .map(Json.MAPPER::readTree)
                    .toList();
        }

        String header(String name) {
            return response.headers().firstValue(name).orElse(null);
        }

        /** The status and the problem's detail. */
        String refusal() {
            return status() + " " + json().path("detail").asString();
        }
    }

    final StagedController controller;
    final StagedCatalogue catalogue;
    final StagedCounters counters;
    final Set<Long> countedIds = ConcurrentHashMap.newKeySet();
    final List<Long> awaitedTimes = new CopyOnWriteArrayList<>();
    final List<String> problems = new CopyOnWriteArrayList<>();
    volatile Set<Impairment> impairments = Set.of();
    volatile boolean hasStoppedLedger;
    final NodeAddress address;
    final String url;
    final HttpClient client;
    final HttpApi api;
    volatile boolean ledgerBusy;
    volatile Runnable whenJudging = () -> {};
    /** Calls to peers hold up their thread until this completes. */
    volatile CompletableFuture<?> callsMayBegin = CompletableFuture.completedFuture(null);
    /** Calls to peers throw, as they would on a full heap. */
    volatile boolean callsThrow;

    private final PeerNetwork peers;
    private final IngestService ingest;
    private final ProducerPort producers;

    /** A port that was probed as free can be taken before it is used, so the whole start is what is tried again. */
    static StagedNode start(Path directory, Parameters parameters, boolean plain) throws Exception {
        return Loopback.bind(free -> new StagedNode(free.getPort(), directory, parameters, plain));
    }

    private StagedNode(int port, Path directory, Parameters parameters, boolean plain) throws Exception {
        address = new NodeAddress("n1", "127.0.0.1", port, "");
        controller = new StagedController(address, parameters);
        catalogue = new StagedCatalogue(controller, directory);
        counters = new StagedCounters(catalogue);
        for (Role role : Role.values()) {
            String name = role.name().toLowerCase(Locale.ROOT);
            controller.tokens.add(Token.of(name, role, name));
        }
        controller.announce();
        Certificates.create("c").issue(directory.resolve("tls"), address.id(), List.of(address.host()));
        SSLContext tls = TlsFiles.load(directory.resolve("tls"));
        NodeConfig config = new NodeConfig(
                address, List.of(), plain, Genesis.create(List.of(address), Settings.DEFAULT, List.of(), 1L));
        PrometheusRegistry registry = new PrometheusRegistry();
        peers = new PeerNetwork(address.id(), new InetSocketAddress(address.host(), address.peerPort()), tls);
        peers.register(Ingest.METHOD, this::judge);
        ingest = new IngestService(
                Environment.SYSTEM,
                config.genesis(),
                new NodeDirectory(directory),
                controller,
                new FalliblePeers(),
                this::judge,
                _ -> CompletableFuture.completedFuture(new byte[0]),
                new ReceiptDesk(
                        Environment.SYSTEM.secureRandom(),
                        config.genesis(),
                        controller,
                        peers,
                        new ReceiptDesk.Ledgers(List::of, _ -> new CompletableFuture<>()),
                        new ReceiptDesk.Controller(controller::freshView, _ -> new CompletableFuture<>()),
                        registry),
                registry);
        producers = new ProducerPort(config, address.host(), tls, ingest);
        api = new HttpApi(
                config,
                address.host(),
                tls,
                controller,
                controller,
                counters,
                ingest,
                new StagedBackups(),
                catalogue,
                directory.resolve("look-ups"),
                millis -> CompletableFuture.runAsync(() -> awaitedTimes.add(millis)),
                new StagedHealth(),
                new Lanes(),
                registry);
        url = (plain ? "http" : "https") + "://127.0.0.1:" + address.port();
        client = HttpClient.newBuilder()
                .sslContext(tls)
                .version(HttpClient.Version.HTTP_1_1)
                .build();
    }

    static Parameters parameters(List<String> key, List<KeySpec> rollups) {
        Parameters usual = Parameters.DEFAULT;
        return Parameters.of(usual.epsilon(), usual.delta(), usual.lookups(), usual.caps(), key, rollups);
    }

    private final class StagedHealth implements NodeHealth {
        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public CompletableFuture<Set<Impairment>> impairmentsToDeclare() {
            return CompletableFuture.completedFuture(impairments);
        }

        @Override
        public boolean hasStoppedLedger() {
            return hasStoppedLedger;
        }

        @Override
        public List<String> warnings() {
            return problems;
        }

        @Override
        public List<String> problems() {
            return problems;
        }

        @Override
        public List<String> controllerMembers() {
            return List.of(address.id());
        }

        @Override
        public List<Token> lastKnownTokens() {
            return controller.tokens;
        }
    }

    private final class FalliblePeers implements Peers {
        @Override
        public String self() {
            return peers.self();
        }

        @Override
        public CompletableFuture<byte[]> call(
                Peers.Lane lane, String node, int method, byte[] request, Duration timeout) {
            callsMayBegin.join();
            if (callsThrow) {
                throw new OutOfMemoryError("staged");
            }
            return peers.call(lane, node, method, request, timeout);
        }

        @Override
        public void register(int method, RpcHandler handler) {
            peers.register(method, handler);
        }
    }

    /** Counts each id once, in its own minute, unless it is older than the cluster. */
    private CompletableFuture<byte[]> judge(byte[] request) {
        whenJudging.run();
        List<Ingest.Outcome> outcomes = new ArrayList<>();
        for (Ingest.Part part : Ingest.decodeRequest(request)) {
            Verdicts verdicts = new Verdicts(part.batch().count());
            for (EventBatch.Cursor event = part.batch().cursor(); !ledgerBusy && event.next(); ) {
                int minute = Minutes.of(event.timeMillis());
                boolean late = minute < StagedController.FIRST;
                verdicts.set(
                        event.index(),
                        late ? Verdict.LATE : countedIds.add(event.fingerprint()) ? Verdict.COUNTED : Verdict.DUPLICATE,
                        minute);
                if (minute < StagedController.FIRST - 100 * Minutes.PER_DAY) {
                    verdicts.markMayHaveCounted(event.index());
                }
            }
            outcomes.add(ledgerBusy ? new Ingest.Busy() : new Ingest.Judged(verdicts));
        }
        return CompletableFuture.completedFuture(Ingest.encodeAnswer(outcomes));
    }

    HttpRequest.Builder request(String token, String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
        return token == null ? request : request.header("Authorization", "Bearer " + token);
    }

    Answer send(HttpRequest.Builder request) throws IOException, InterruptedException {
        Answer answer = new Answer(client.send(request.build(), BodyHandlers.ofByteArray()));
        OpenApi.check(answer);
        return answer;
    }

    Answer get(String path) throws IOException, InterruptedException {
        return send(request("analyst", path));
    }

    Answer post(String token, String path, String mediaType, String body) throws IOException, InterruptedException {
        return send(request(token, path).header("Content-Type", mediaType).POST(BodyPublishers.ofString(body)));
    }

    /** The body is JSON with single quotes. */
    Answer lookUp(String body) throws IOException, InterruptedException {
        return ask("/v1/counts", body);
    }

    Answer ask(String path, String body) throws IOException, InterruptedException {
        return post("analyst", path, "application/json", body.replace('\'', '"'));
    }

    @Override
    public void close() {
        client.shutdownNow();
        api.close();
        producers.close();
        ingest.close();
        peers.close();
    }
}
