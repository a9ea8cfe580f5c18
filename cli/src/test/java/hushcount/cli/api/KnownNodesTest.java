package hushcount.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import hushcount.fixtures.Loopback;
import hushcount.server.http.OtherNodes;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownNodesTest {
    private static final String OWN_HOST = "127.0.0.1";

    private final List<HttpsServer> nodes = new ArrayList<>();
    private Certificates authority;

    @TempDir
    Path dir;

    @BeforeEach
    void createAuthority() throws IOException {
        authority = Certificates.create("cluster");
        authority.save(dir);
    }

    @AfterEach
    void stop() {
        nodes.forEach(node -> node.stop(0));
    }

    @Test
    void aProxyIsAskedAgainAfterOneNodeThatIsOutOfReach() throws IOException {
        try (var silent = new ServerSocket(0, 0, InetAddress.ofLiteral(OWN_HOST))) {
            String named = OWN_HOST + ":" + silent.getLocalPort() + "," + addressOf(start(OWN_HOST, ""));
            HttpsServer proxy = start(OWN_HOST, named);
            proxy.createContext("/away", exchange -> {
                try (exchange) {
                    exchange.sendResponseHeaders(502, -1);
                }
            });
            Api api = api(proxy);
            assertThat(api.get("/v1/top").status()).isEqualTo(200);
            assertThat(api.get("/away").status()).isEqualTo(502);

            assertThat(api.get("/v1/top").headers().firstValue(OtherNodes.NODES))
                    .contains(named);
        }
    }

    @Test
    void onlyTheNodesThatAProxyNamedAreToldItsRun() throws IOException {
        HttpsServer node = start(OWN_HOST, "");
        HttpsServer proxy = start(OWN_HOST, "");
        List<String> told = new CopyOnWriteArrayList<>();
        proxy.createContext("/run", exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().add(OtherNodes.NODES, addressOf(node));
                exchange.getResponseHeaders().add(OtherNodes.RUN, "7");
                exchange.sendResponseHeaders(200, -1);
            }
        });
        for (HttpsServer server : List.of(proxy, node)) {
            server.createContext("/away", exchange -> {
                try (exchange) {
                    told.add(String.valueOf(exchange.getRequestHeaders().getFirst(OtherNodes.RUN)));
                    exchange.sendResponseHeaders(told.size() < 3 ? 503 : 200, -1);
                }
            });
        }
        Api api = api(proxy);
        assertThat(api.get("/run").status()).isEqualTo(200);
        assertThat(api.read("/away").status()).isEqualTo(200);

        assertThat(told).containsExactly("null", "7", "null");
    }

    @Test
    void aBadCertificateStopsACommandOnlyIfEveryNodeHasOne() throws IOException {
        HttpsServer misnamed = start("elsewhere.invalid", "");

        assertThat(api(misnamed, start(OWN_HOST, "")).read("/v1/top").status()).isEqualTo(200);
        assertThatExceptionOfType(Failure.class)
                .isThrownBy(() -> api(misnamed).read("/v1/top"))
                .withMessageStartingWith("cannot trust")
                .matches(failure -> !failure.mayPass());
    }

    @Test
    void aCommandOutlivesItsNodeAndThoseThatItNamed() throws IOException {
        HttpsServer third = start(OWN_HOST, "");
        HttpsServer second = start(OWN_HOST, addressOf(third));
        HttpsServer first = start(OWN_HOST, addressOf(second));
        Api api = api(first);

        for (HttpsServer node : List.of(first, second, third)) {
            assertThat(api.read("/v1/top").status()).isEqualTo(200);
            node.stop(0);
        }
    }

    @Test
    void noOtherNodeAnswersAQuestionToOne() throws IOException {
        HttpsServer asked = start(OWN_HOST, addressOf(start(OWN_HOST, "")));
        Api api = Api.ofNode(
                Api.httpClient(dir.resolve(TlsFiles.AUTHORITY)), URI.create("https://" + addressOf(asked)), "token");
        assertThat(api.get("/v1/top").status()).isEqualTo(200);

        asked.stop(0);

        assertThatExceptionOfType(Failure.class).isThrownBy(() -> api.get("/metrics"));
    }

    private HttpsServer start(String certifiedHost, String named) throws IOException {
        Path files = Files.createTempDirectory(dir, "node");
        authority.issue(files, "n" + nodes.size(), List.of(certifiedHost));
        HttpsServer node = Loopback.bind(address -> HttpsServer.create(address, 0));
        node.setHttpsConfigurator(new HttpsConfigurator(TlsFiles.load(files)));
        node.createContext("/", exchange -> {
            try (exchange) {
                if (!named.isEmpty()) {
                    exchange.getResponseHeaders().add(OtherNodes.NODES, named);
                }
                exchange.sendResponseHeaders(200, -1);
            }
        });
        node.start();
        nodes.add(node);
        return node;
    }

    private Api api(HttpsServer... given) throws IOException {
        List<URI> urls = Stream.of(given)
                .map(node -> URI.create("https://" + addressOf(node)))
                .toList();
        return new Api(Api.httpClient(dir.resolve(TlsFiles.AUTHORITY)), urls, "token");
    }

    private static String addressOf(HttpsServer node) {
        return OWN_HOST + ":" + node.getAddress().getPort();
    }
}
