package hushcount.cli.e2e.chart;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.local.FreePorts;
import hushcount.formats.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A real Prometheus on loopback that scrapes some nodes, as the chart's PodMonitor has it do. */
final class Prometheus implements AutoCloseable {
    private final Process server;
    private final Api api;

    Prometheus(Path work, List<String> targets, String serverName, Path authority, String token) throws IOException {
        Map<String, Object> job = Map.of(
                "job_name",
                "hushcount",
                "scrape_interval",
                "3s",
                "scheme",
                "https",
                "authorization",
                Map.of("credentials", token),
                "tls_config",
                Map.of("ca_file", authority.toString(), "server_name", serverName),
                "static_configs",
                List.of(Map.of("targets", targets)));
        Path home = Files.createDirectory(work.resolve("prometheus"));
        Files.write(home.resolve("prometheus.yml"), Json.write(Map.of("scrape_configs", List.of(job))));
        String address = "127.0.0.1:" + FreePorts.find(1);
        api = new Api(Api.httpClient(null), List.of(URI.create("http://" + address)), "none");
        server = new ProcessBuilder(
                        "prometheus",
                        "--config.file=prometheus.yml",
                        "--storage.tsdb.path=data",
                        "--web.listen-address=" + address)
                .directory(home.toFile())
                .redirectErrorStream(true)
                .redirectOutput(home.resolve("log").toFile())
                .start();
    }

    /** False also while the server starts. */
    boolean hasValueFor(String query) {
        try {
            return api.get(Api.withQuery("/api/v1/query", Map.of("query", query)))
                    .require()
                    .at("/data/result")
                    .valueStream()
                    .anyMatch(series -> !series.at("/value/1").asString().equals("NaN"));
        } catch (Failure e) {
            if (!e.mayPass()) {
                throw e;
            }
            return false;
        }
    }

    @Override
    public void close() {
        server.destroyForcibly().onExit().join();
    }
}
