package hushcount.cli.e2e.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hushcount.cli.e2e.Cli;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Eventually;
import hushcount.formats.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Apicurio's schema registry on loopback, behind a proxy that wants a login and can feign an outage. */
final class Registry implements AutoCloseable {
    static final String LOGIN = "reader:secret";

    volatile boolean down;
    private final Process process;
    private final String backend;
    private final HttpServer proxy;
    private final HttpClient http = HttpClient.newHttpClient();

    Registry(Path home) throws IOException {
        int port = FreePorts.find(1);
        backend = "http://127.0.0.1:" + port + "/apis/ccompat/v7";
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-XX:+UseSerialGC",
                        LocalCluster.QUICK_START,
                        "-Dquarkus.http.host=127.0.0.1",
                        "-Dquarkus.http.port=" + port,
                        "-Dquarkus.management.host=127.0.0.1",
                        "-Dquarkus.management.port=" + (port + 1),
                        "-jar",
                        "target/registry/quarkus-run.jar")
                .redirectErrorStream(true)
                .redirectOutput(home.resolve("registry.log").toFile())
                .start();
        proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::forward);
        proxy.start();
    }

    String url() {
        return "http://127.0.0.1:" + proxy.getAddress().getPort();
    }

    /** Returns the schema's id. Each reference is the name of an import, and also the subject that holds it. */
    int register(String subject, String type, String schema, String... references) {
        assertThat(Eventually.holdsWithin(
                        Cli.PATIENCE, () -> send(request("/subjects")).statusCode() == 200))
                .isTrue();
        List<?> referred = List.of(references).stream()
                .map(name -> Map.of("name", name, "subject", name, "version", 1))
                .toList();
        HttpResponse<byte[]> answer = send(request("/subjects/" + subject + "/versions")
                .header("Content-Type", "application/vnd.schemaregistry.v1+json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(
                        Json.write(Map.of("schemaType", type, "schema", schema, "references", referred)))));
        assertThat(answer.statusCode()).as(new String(answer.body(), UTF_8)).isEqualTo(200);
        return Json.MAPPER.readTree(answer.body()).required("id").asInt();
    }

    private void forward(HttpExchange exchange) throws IOException {
        try (exchange) {
            String expected = "Basic " + Base64.getEncoder().encodeToString(LOGIN.getBytes(UTF_8));
            if (down || !expected.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
                exchange.sendResponseHeaders(down ? 503 : 401, -1);
                return;
            }
            HttpResponse<byte[]> answer = send(request(exchange.getRequestURI().toString()));
            exchange.sendResponseHeaders(answer.statusCode(), 0);
            exchange.getResponseBody().write(answer.body());
        }
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create(backend + path)).version(HttpClient.Version.HTTP_1_1);
    }

    /** The registry may still be starting, or leave a request hanging. Each one here can be repeated. */
    private HttpResponse<byte[]> send(HttpRequest.Builder request) {
        return Eventually.obtain(
                "the registry's answer",
                Cli.PATIENCE,
                () -> http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                        .orTimeout(20, TimeUnit.SECONDS)
                        .handle((answer, _) -> Optional.ofNullable(answer))
                        .join());
    }

    @Override
    public void close() {
        proxy.stop(0);
        process.destroyForcibly().onExit().join();
        http.shutdownNow();
    }
}
