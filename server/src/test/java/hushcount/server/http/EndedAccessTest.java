package hushcount.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Iterator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that were let in before their token, or their day, ended. */
class EndedAccessTest extends WithStagedNode {
    @Test
    void aStreamEndsOnceItsNodeHasBeenCutOffForAMinute() throws Exception {
        Iterator<String> lines = node.client
                .send(
                        node.request("analyst", "/v1/releases/stream?from=2026-03-06T05:00:00Z")
                                .build(),
                        BodyHandlers.ofLines())
                .body()
                .filter(line -> !line.isEmpty())
                .iterator();
        assertThat(lines.next()).contains("05:00");

        node.controller.reachable = false;
        node.controller.setAge(Duration.ofMinutes(1));
        node.controller.published = StagedController.LATEST + 1;
        node.controller.announce();
        assertThatThrownBy(lines::next).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void eventsThatWereJudgedGetTheirVerdictsAfterTheRevocation() throws Exception {
        node.whenJudging = () -> {
            node.controller.tokens.clear();
            node.controller.announce();
        };
        String events = IntStream.range(0, 5000)
                .mapToObj(id -> IngestTest.event("e" + id).strip())
                .collect(Collectors.joining("\n"));
        assertThat(node.post("ingest", "/v1/events", IngestTest.NDJSON, events).status())
                .isEqualTo(200);
    }

    @Test
    void anAnswerAcknowledgesNothingOfADayThatWasAbandonedMeanwhile() throws Exception {
        node.whenJudging = () -> {
            node.controller.published = StagedController.minute("2026-03-06T00:00:00Z");
            node.controller.firstOfOrigin = StagedController.minute("2026-03-07T00:00:00Z");
            node.controller.announce();
        };
        assertThat(node.post("ingest", "/v1/events", IngestTest.NDJSON, IngestTest.event("e"))
                        .json()
                        .required("results")
                        .findValuesAsString("status"))
                .containsExactly("retry");
    }

    @Test
    void anAnswerAcknowledgesNothingIfAShardWasDeclaredLostMeanwhile() throws Exception {
        node.whenJudging = () -> {
            node.controller.lastRescue = 1;
            node.controller.announce();
        };
        assertThat(node.post("ingest", "/v1/events", IngestTest.NDJSON, IngestTest.event("e"))
                        .json()
                        .required("results")
                        .findValuesAsString("status"))
                .containsExactly("retry");
    }

    @Test
    void anOrderWhoseBodyEndsAfterTheRevocationIsRefused() throws Exception {
        try (Socket socket = new Socket(node.address.host(), node.address.port())) {
            Iterator<String> statuses = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                    .lines()
                    .filter(line -> line.startsWith("HTTP"))
                    .iterator();
            String head = """
                    POST /v1/admin/declare-moved HTTP/1.1\r
                    Host: n\r
                    Authorization: Bearer operator\r
                    Expect: 100-continue\r
                    Content-Length: 2\r
                    \r
                    """;
            socket.getOutputStream().write(head.getBytes(US_ASCII));
            assertThat(statuses.next()).contains("100");

            node.controller.tokens.clear();
            node.controller.announce();
            socket.getOutputStream().write("{}".getBytes(US_ASCII));
            assertThat(statuses.next()).contains("401");
            assertThat(node.controller.requests).isEmpty();
        }
    }
}
