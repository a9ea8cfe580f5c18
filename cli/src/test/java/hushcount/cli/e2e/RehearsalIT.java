package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import hushcount.client.Event;
import hushcount.client.HushcountClient;
import hushcount.fixtures.Lengthy;
import hushcount.fixtures.Loopback;
import hushcount.server.identity.Role;
import hushcount.wire.Greeting;
import hushcount.wire.RouteTable;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A rehearsal and the live cluster have the same addresses, so here they run in turn, and a proxy keeps the rehearsal's answers. */
@Lengthy
class RehearsalIT {
    private static final Instant START = Instant.parse("2026-03-05T12:00:00Z");

    private volatile HttpResponse<byte[]> served;

    @Test
    void theJavaClientsEventsCountOnlyInTheRunThatServedItsRoute(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work)
            throws Exception {
        HttpServer proxy = Loopback.bind(address -> HttpServer.create(address, 0));
        proxy.createContext(RouteTable.HTTP_PATH, exchange -> {
            try (exchange) {
                served.headers()
                        .firstValue(Greeting.RUN_HEADER)
                        .ifPresent(run -> exchange.getResponseHeaders().set(Greeting.RUN_HEADER, run));
                exchange.sendResponseHeaders(served.statusCode(), 0);
                exchange.getResponseBody().write(served.body());
            }
        });
        proxy.start();
        try (Drill drill = new Drill(work, 1, Drill.NOISY, START)) {
            drill.playMinute();
            drill.restartAll(drill::saveFolder);
            drill.restartAll(drill::putFolderBack);
            drill.awaitWithheld("are copies");
            HttpResponse<byte[]> ofHaltedTrial = routeThroughAProxy(drill);
            drill.abandonToday();
            HttpResponse<byte[]> ofTrial = routeThroughAProxy(drill);

            drill.restartAll(drill::putFolderBack);
            drill.awaitWithheld("are copies");
            drill.run("admin", "declare-moved").ok();
            drill.awaitSettled();
            HushcountClient.Builder builder = HushcountClient.builder()
                    .url("http://127.0.0.1:" + proxy.getAddress().getPort())
                    .token(drill.cluster.token(Role.INGEST));
            List<Event> event =
                    List.of(new Event("e", "u", START.plusSeconds(60), Map.of("track", "t", "region", "US")));
            for (HttpResponse<byte[]> answer : List.of(ofHaltedTrial, ofTrial)) {
                served = answer;
                try (HushcountClient client =
                        builder.deadline(Duration.ofSeconds(2)).connect()) {
                    assertThat(client.send(event).join().verdict(0)).isEqualTo(Verdict.RETRY);
                }
            }

            // As when a real cluster's halt ends. Had an earlier try counted, this would be a duplicate.
            served = ofHaltedTrial;
            try (HushcountClient client =
                    builder.deadline(Duration.ofMinutes(2)).connect()) {
                served = routeThroughAProxy(drill);
                assertThat(client.send(event).join().verdict(0)).isEqualTo(Verdict.COUNTED);
            }
        } finally {
            proxy.stop(0);
        }
    }

    private static HttpResponse<byte[]> routeThroughAProxy(Drill drill) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(drill.node("n1").url().resolve(RouteTable.HTTP_PATH))
                .header("Authorization", "Bearer " + drill.cluster.token(Role.INGEST))
                .header(Greeting.DIALLED_HEADER, "proxy:443")
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<byte[]> answer = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
            assertThat(answer.statusCode()).isEqualTo(200);
            return answer;
        }
    }
}
