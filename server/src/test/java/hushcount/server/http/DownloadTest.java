package hushcount.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

class DownloadTest extends WithStagedNode {
    private static final String RELEASE = "/v1/releases/latest/counts";

    private void playMany() {
        for (int i = 0; i < 4000; i++) {
            node.counters.play(i, 0, "track \"é\", " + i, "SE");
        }
    }

    private String raw(String requestLine) throws IOException {
        try (Socket socket = new Socket(node.address.host(), node.address.port())) {
            socket.getOutputStream()
                    .write((requestLine + "\r\nHost: n1\r\nAuthorization: Bearer analyst\r\nConnection: close\r\n\r\n")
                            .getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void duckDbReadsTheSameRowsFromParquetAndCsv() throws Exception {
        playMany();
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duck.createStatement()) {
            for (String path : List.of(RELEASE + "?", "/v1/top?search=nothing&", "/v1/series?" + HIT + "&")) {
                List<String> expected = node.get(path + "format=ndjson").lines().stream()
                        .map(row -> row.get("track").asString()
                                + row.get("count")
                                + row.get("stddev").asDouble())
                        .toList();
                for (String format : List.of("parquet", "csv")) {
                    Path file = Files.write(
                            directory.resolve("rows." + format),
                            node.get(path + "format=" + format).response().body());
                    List<String> found = new ArrayList<>();
                    try (ResultSet rows = sql.executeQuery("select track, count, stddev from '" + file + "'")) {
                        while (rows.next()) {
                            found.add(rows.getString(1) + rows.getLong(2) + rows.getDouble(3));
                        }
                    }
                    assertThat(found).as(path + format).isEqualTo(expected);
                }
            }
            try (ResultSet rows = sql.executeQuery(
                    "select epoch(max(minute)) / 60 from '" + directory.resolve("rows.parquet") + "' where listed")) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(StagedController.LATEST);
            }
        }
    }

    @Test
    void busyCountersCutNoDownloadThatHasBegun() throws Exception {
        playMany();
        String whole = node.get(RELEASE).text();
        node.counters.pagesAsked.set(0);
        node.counters.shedsPage = asked -> asked % 3 > 0;

        assertThat(node.get(RELEASE).text()).isEqualTo(whole);
    }

    @Test
    void csvCannotRunAsAFormula() throws Exception {
        List.of("=1", "+1+1", "-12", "'=1+1", "\t1+1+1", " @SUM()", "a;=1+1+1", "'tis true")
                .forEach(track -> node.counters.play(1, 0, track, "XX"));
        assertThat(node.get(RELEASE + "?format=csv&region=XX")
                        .text()
                        .lines()
                        .skip(1)
                        .map(line -> line.substring(0, line.indexOf(",XX"))))
                .containsExactlyInAnyOrder(
                        "'=1",
                        "'+1+1",
                        "-12",
                        "''=1+1",
                        "\"'\t1+1+1\"",
                        "\"' @SUM()\"",
                        "\"a;=1+1+1\"",
                        "\"'tis true\"");
    }

    @Test
    void aDownloadThatBreaksNeverLooksWhole() throws Exception {
        playMany();
        assertThat(raw("GET " + RELEASE + " HTTP/1.1"))
                .contains("Transfer-Encoding: chunked")
                .endsWith("\r\n0\r\n\r\n");
        assertThat(raw("GET " + RELEASE + " HTTP/1.0")).startsWith("HTTP/1.1 505");
        assertThat(raw("GET /v1/top?n=4000&format=csv HTTP/1.0")).startsWith("HTTP/1.1 505");
        assertThat(raw("GET /v1/top?n=10&format=csv HTTP/1.0"))
                .startsWith("HTTP/1.1 200")
                .contains("Content-Length");
        node.counters.callsUntilFailure.set(3);
        assertThat(raw("GET " + RELEASE + " HTTP/1.1"))
                .contains("Transfer-Encoding: chunked")
                .doesNotEndWith("\r\n0\r\n\r\n");
        node.counters.callsUntilFailure.set(3);
        assertThatIOException().isThrownBy(() -> node.get(RELEASE + "?format=csv"));
    }

    @Test
    void jettysOwnRefusalsAreProblemsToo() throws Exception {
        for (String line : List.of(
                "GET /v1/%zz HTTP/1.1",
                "GET /assets/..%2fopenapi.yaml HTTP/1.1", "GET /" + "x".repeat(33_000) + " HTTP/1.1", "nonsense")) {
            assertThat(raw(line))
                    .containsPattern("^HTTP/1.1 [45]")
                    .contains("application/problem+json", "Hushcount-Test: true", "\"detail\"");
        }
        assertThat(raw("DELETE /v1/counts HTTP/1.1")).contains("405", "Allow: GET, POST");
        assertThat(raw("GET /v1/counts?track=é HTTP/1.1")).contains("\"track\":\"é\"");
    }

    @Test
    void aStreamBreaksOnceItsNodeCanHearOfNoRelease() throws Exception {
        Iterator<String> heartbeats = node.client
                .send(node.request("analyst", "/v1/releases/stream").build(), BodyHandlers.ofLines())
                .body()
                .iterator();
        assertThat(heartbeats.next()).isEmpty();
        node.controller.reachable = false;

        // One heartbeat may have been on its way.
        assertThatThrownBy(() -> IntStream.range(0, 2).forEach(_ -> heartbeats.next()))
                .isInstanceOf(UncheckedIOException.class);
    }

    @Test
    @Timeout(60)
    void theStreamResumesWithoutGapsAndEndsWhenItsTokenIsRevoked() throws Exception {
        Iterator<JsonNode> lines = node.client
                .send(
                        node.request("analyst", "/v1/releases/stream?from=2026-03-06T05:00:00Z&rows=true&" + HIT)
                                .build(),
                        BodyHandlers.ofLines())
                .body()
                .filter(line -> !line.isEmpty())
                .map(Json.MAPPER::readTree)
                .iterator();
        for (int minute = 0; minute < 3; minute++) {
            String name = "2026-03-06T05:0" + minute + ":00Z";
            assertThat(lines.next().get("minute").asString()).isEqualTo(name);
            assertThat(lines.next().toString())
                    .isEqualTo("{\"release\":\"" + name + "\",\"published\":true,\"rows\":1}");
            node.controller.published = StagedController.LATEST + 2;
            node.controller.announce();
        }
        node.controller.tokens.clear();
        node.controller.published = StagedController.LATEST + 3;
        node.controller.announce();
        assertThatThrownBy(lines::next).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void readersWhoFillTheirLaneAreRefusedAndIngestGoesOn() throws Exception {
        for (int i = 0; i < 64; i++) {
            assertThat(node.client
                            .send(node.request("analyst", "/v1/releases/stream").build(), BodyHandlers.ofInputStream())
                            .statusCode())
                    .isEqualTo(200);
        }
        assertThat(node.get("/v1/releases/stream").status()).isEqualTo(429);
        assertThat(node.get("/v1/counts?" + HIT).status()).isEqualTo(200);
        assertThat(node.post("ingest", "/v1/events", IngestTest.NDJSON, IngestTest.event("1"))
                        .status())
                .isEqualTo(200);
    }
}
