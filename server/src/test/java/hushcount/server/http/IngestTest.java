package hushcount.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hushcount.client.Event;
import hushcount.client.HushcountClient;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.wire.Verdict;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class IngestTest extends WithStagedNode {
    static final String NDJSON = "application/x-ndjson";
    private static final String TIME = "2026-03-06T05:00:07.120Z";

    static String event(String id) {
        return "{\"event_id\":\"" + id + "\",\"user\":\"u\",\"track\":\"t\",\"region\":\"US\",\"time\":\"" + TIME
                + "\"}\n";
    }

    private StagedNode.Answer post(String mediaType, String body) throws Exception {
        return node.post("ingest", "/v1/events", mediaType, body);
    }

    private StagedNode.Answer postGzipped(String body) throws Exception {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream gzip = new GZIPOutputStream(bytes)) {
            gzip.write(body.getBytes(UTF_8));
        }
        return postCompressed(bytes.toByteArray());
    }

    private static List<String> statuses(StagedNode.Answer answer) {
        return answer.json()
                .required("results")
                .valueStream()
                .map(result -> result.get("status").asString())
                .toList();
    }

    @Test
    void aFailedEngineCostsOneRequestAndIsReplaced() throws Exception {
        node.callsThrow = true;
        assertThat(post(NDJSON, event("1")).status()).isEqualTo(503);

        node.callsThrow = false;
        assertThat(statuses(post(NDJSON, event("1")))).containsExactly("counted");
    }

    @Test
    void eachEventHasAResultInOrder() throws Exception {
        assertThat(post(NDJSON, event("1")).text())
                .isEqualTo("{\"results\":[{\"status\":\"counted\",\"minute\":\"2026-03-06T05:00:00Z\"}]}\n");
        StagedNode.Answer answer = post(
                NDJSON,
                event("1") + "\n{oops\n[]\n" + event("2").replace("2026", "1969")
                        + event("3").replace("05:00", "05:02"));
        assertThat(answer.status()).isEqualTo(207);
        assertThat(statuses(answer)).containsExactly("duplicate", "invalid", "invalid", "late", "counted");
        assertThat(answer.json().at("/results/2/reason").asString()).startsWith("line 4: ");
        assertThat(answer.json().at("/results/4/minute").asString()).isEqualTo("2026-03-06T05:02:00Z");
    }

    @Test
    void aLateEventOfAnErasedDayMayHaveCounted() throws Exception {
        JsonNode results = post(
                        NDJSON, event("1").replace("2026", "2025") + event("2").replace("-03-", "-02-"))
                .json()
                .get("results");

        assertThat(results.findValuesAsString("status")).containsExactly("late", "late");
        assertThat(results.get(0).path("may_have_counted").asBoolean()).isTrue();
        assertThat(results.get(1).has("may_have_counted")).isFalse();
    }

    @Test
    void aLogShipperCanAskFor200ThoughSomeEventsAreRefused() throws Exception {
        StagedNode.Answer answer = node.post("ingest", "/v1/events?refusals_ok=true", NDJSON, event("1") + "\n{oops");

        assertThat(answer.status()).isEqualTo(200);
        assertThat(statuses(answer)).containsExactly("counted", "invalid");
    }

    @Test
    void aNullInPlaceOfBookmarksIsRefused() throws Exception {
        StagedNode.Answer answer = node.post("ingest", "/v1/ingest/bookmarks", "application/json", "null");

        assertThat(answer.status()).isEqualTo(400);
    }

    @Test
    void aBodyWithoutATypeIsToldTheTypes() throws Exception {
        StagedNode.Answer answer =
                node.send(node.request("ingest", "/v1/events").POST(BodyPublishers.ofString(event("1"))));
        assertThat(answer.status()).isEqualTo(415);
        assertThat(answer.text()).contains(NDJSON);
    }

    @Test
    void aReasonNamesNoOptionOfTheParser() throws Exception {
        for (String value : List.of("NaN", "-Infinity", "+1", "/* none */ 1")) {
            assertThat(post(NDJSON, "{\"length\":" + value + "}").text())
                    .contains("malformed JSON")
                    .doesNotContain("Feature", "`");
        }
        assertThat(node.post("analyst", "/v1/counts", "application/json", "{\"" + "n".repeat(5000) + "\":1}")
                        .text())
                .contains("longer than 1,024 bytes")
                .doesNotContain("Feature", "`");
    }

    @Test
    void everyFormatGivesTheSameEvent() throws Exception {
        assertThat(statuses(post("Application/JSON; charset=UTF-8", "[" + event("1") + "]")))
                .containsExactly("counted");
        assertThat(statuses(post("text/csv", "time;region;track;user;event_id\r\n" + TIME + ";US;t;u;1\r\n")))
                .containsExactly("duplicate");
        assertThat(statuses(postGzipped(event("1")))).containsExactly("duplicate");
        assertThat(statuses(post(NDJSON, ""))).isEmpty();
    }

    @Test
    void thePromisedSizeIsTaken() throws Exception {
        String body = IntStream.range(0, 10_000)
                .mapToObj(i -> event(i + "x".repeat(760)))
                .collect(Collectors.joining());
        assertThat(body.length()).isGreaterThan(8 << 20);
        assertThat(statuses(post(NDJSON, body))).hasSize(10_000).containsOnly("counted");
    }

    @Test
    void aRefusedBodyCountsNothing() throws Exception {
        String tooLarge = event("1") + " ".repeat(17 << 20);
        assertThat(post(NDJSON, tooLarge).refusal()).startsWith("413").contains("16 MiB");
        assertThat(postGzipped(tooLarge).refusal()).startsWith("413").contains("16 MiB");
        assertThat(post(NDJSON, event("1").repeat(100_001)).refusal())
                .startsWith("413")
                .contains("100,000");
        assertThat(post("application/json", "[" + event("1") + ",{").refusal()).startsWith("400");
        assertThat(post("text/csv", "a,b\n1,2").refusal()).startsWith("400").contains("event_id");
        assertThat(post("text/plain", event("1")).refusal()).startsWith("415");
        assertThat(post("text/csv; charset=latin1", "").refusal()).startsWith("415");
        assertThat(node.countedIds).isEmpty();
    }

    @Test
    void aClientThatSendsEverythingFirstStillReadsTheRefusal() throws Exception {
        try (Socket socket = new Socket(node.address.host(), node.address.port())) {
            String head =
                    "POST /v1/events HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer ingest\r\nConnection: close\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n"
                            .formatted(NDJSON, 40 << 20);
            socket.getOutputStream().write(head.getBytes(UTF_8));
            socket.getOutputStream().write(new byte[40 << 20]);
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 413");
        }
    }

    @Test
    void eventsWithoutAVerdictAreToBeSentAgain() throws Exception {
        node.ledgerBusy = true;
        StagedNode.Answer answer = post(NDJSON, event("1") + "oops");
        assertThat(answer.status() + " " + answer.header("Retry-After")).isEqualTo("503 1");
        assertThat(statuses(answer)).containsExactly("retry", "invalid");
    }

    @Test
    @Lengthy
    void retryComesAlthoughTheForwardingThreadIsHeldUp() throws Exception {
        node.callsMayBegin = new CompletableFuture<>();
        try {
            assertThat(statuses(node.send(node.request("ingest", "/v1/events")
                            .header("Content-Type", NDJSON)
                            .timeout(Duration.ofMinutes(1))
                            .POST(BodyPublishers.ofString(event("1"))))))
                    .containsExactly("retry");
        } finally {
            node.callsMayBegin.complete(null);
        }
    }

    @Test
    @Lengthy
    void requestsThatRanOutOfTimeKeepTheirShareWhileTheirEventsAreHeld() throws Exception {
        int lane = 512;
        Callable<StagedNode.Answer> send = () -> node.send(node.request("ingest", "/v1/events")
                .header("Content-Type", NDJSON)
                .timeout(Duration.ofMinutes(1))
                .POST(BodyPublishers.ofString(event("1"))));
        node.callsMayBegin = new CompletableFuture<>();
        try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int held = 0; held < lane; ) {
                for (var answer : senders.invokeAll(Collections.nCopies(Math.min(lane / 2, lane - held), send))) {
                    held += answer.get().json().has("results") ? 1 : 0;
                }
            }
            assertThat(send.call().status()).isEqualTo(429);
        } finally {
            node.callsMayBegin.complete(null);
        }
        Eventually.await("the lane", () -> send.call().status() == 200);
    }

    @Test
    void totalsCoverBothProtocolsOverTlsAndSurviveARestart() throws Exception {
        restart(StagedNode.WITH_ROLLUP, false);
        node.controller.tokens.add(Token.of("fleet", Role.INGEST, "made-a-moment-ago"));
        post(NDJSON, event("1") + "oops");
        HushcountClient.Builder builder =
                HushcountClient.builder().url(node.url).trust(directory.resolve("tls/ca.pem"));
        try (HushcountClient client = builder.token("made-a-moment-ago").connect()) {
            Event event = new Event("1", "u", Instant.parse(TIME), Map.of("track", "t", "region", "US"));
            assertThat(client.send(List.of(event)).join().verdict(0)).isEqualTo(Verdict.DUPLICATE);
        }
        assertThatIOException().isThrownBy(() -> builder.token("analyst").connect());
        assertThat(node.send(node.request("operator", "/metrics")).text())
                .contains("hushcount_ingest_events_total{protocol=\"binary\",status=\"duplicate\"} 1");

        restart(StagedNode.WITH_ROLLUP, true);
        post(NDJSON, event("2"));
        JsonNode rows = node.send(node.request("operator", "/v1/verdicts?day=2026-03-06"))
                .json()
                .get("rows");
        assertThat(rows.valueStream()
                        .map(row -> row.get("source").asString()
                                + row.get("counted")
                                + row.get("duplicate")
                                + row.get("invalid")))
                .containsExactly("fleet010", "ingest201");
    }

    @Test
    void theClockAnswersOnceTheLedgersHaveFollowed() throws Exception {
        assertThat(admin("clock", "{\"now\":\"2026-03-06T07:00:00+01:00\"}")
                        .json()
                        .get("by")
                        .asString())
                .isEqualTo("operator");
        Instant now = Instant.parse("2026-03-06T06:00:00Z");
        assertThat(node.awaitedTimes).containsExactly(now.toEpochMilli());
        for (String body : List.of(
                "", "[]", "{\"now\":17}", "{\"now\":\"2026-03-06T07:00:00\"}", "{\"now\":{}}", "{\"when\":1}", "{")) {
            assertThat(admin("clock", body).status()).as(body).isEqualTo(400);
        }
        assertThat(admin("explode", "").status()).isEqualTo(404);
        assertThat(admin("list-tokens", "").status()).isEqualTo(200);
        assertThat(node.controller.requests)
                .containsExactly(new AdminRequest.SetClock(now), new AdminRequest.ListTokens());
    }

    @Test
    void aNewTokensRoleIsSpelledAsOnTheCommandLine() throws Exception {
        Token token = Token.of("shop", Role.INGEST, "secret");
        String body = "{\"token\":{\"name\":\"shop\",\"role\":\"%s\",\"sha256\":\"" + token.sha256() + "\"}}";
        assertThat(admin("create-token", body.formatted("ingest")).status()).isEqualTo(200);
        assertThat(admin("create-token", body.formatted("INGEST")).status()).isEqualTo(200);
        assertThat(node.controller.requests).hasSize(2).containsOnly(new AdminRequest.CreateToken(token));
        assertThat(problemWith("create-token", body.formatted("king")))
                .isEqualTo("token.role must be one of ingest, analyst, monitor, operator.");
    }

    @Test
    void aBadAdminBodyIsExplainedByItsOwnMembers() throws Exception {
        assertThat(problemWith("drain", "{}")).isEqualTo("node is missing or malformed.");
        assertThat(problemWith("drain", "{\"node\":[]}")).isEqualTo("node is missing or malformed.");
        assertThat(problemWith("drain", "{\"node\":\"n1\",\"now_\":1}")).isEqualTo("now_ is unknown.");
        assertThat(problemWith("abandon-day", "{\"day\":\"soon\"}")).isEqualTo("day is missing or malformed.");
        assertThat(problemWith("drain", "{")).isEqualTo("it is not JSON.");
    }

    private String problemWith(String action, String body) throws Exception {
        StagedNode.Answer answer = admin(action, body);
        assertThat(answer.status()).isEqualTo(400);
        return answer.json().get("detail").asString().replace("The body is not valid: ", "");
    }

    private StagedNode.Answer admin(String action, String body) throws Exception {
        return node.post("operator", "/v1/admin/" + action, "application/json", body);
    }

    private String exchangeRaw(Socket socket, String headers, byte[] body) throws Exception {
        socket.getOutputStream()
                .write(("POST /v1/events HTTP/1.1\r\nHost: n1\r\nContent-Type: " + NDJSON + "\r\n" + headers + "\r\n")
                        .getBytes(UTF_8));
        socket.getOutputStream().write(body);
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    @Test
    void aTokenInAnotherCaseIsRefusedOnAConnectionThatHasShownTheRightOne() throws Exception {
        try (Socket socket = new Socket(node.address.host(), node.address.port())) {
            socket.getOutputStream()
                    .write("GET /v1/privacy HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer analyst\r\n\r\n"
                            .getBytes(UTF_8));
            assertThat(exchangeRaw(socket, "Authorization: Bearer ANALYST\r\nConnection: close\r\n", new byte[0]))
                    .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 401");
        }
    }

    @Test
    void aRefusalAfterContinueReachesAClientThatIsStillSending() throws Exception {
        String headers = """
                Authorization: Bearer ingest\r
                Connection: close\r
                Expect: 100-continue\r
                Transfer-Encoding: chunked\r
                """;
        byte[] body = ("3000000\r\n" + "\n".repeat(0x3000000) + "\r\n0\r\n\r\n").getBytes(UTF_8);
        try (Socket socket = new Socket(node.address.host(), node.address.port())) {
            assertThat(exchangeRaw(socket, headers, body)).contains("HTTP/1.1 413");
        }
    }

    @Test
    void gzipMembersAreAllReadOrTheBodyIsRefused() throws Exception {
        ByteArrayOutputStream members = new ByteArrayOutputStream();
        int first = 0;
        for (String id : List.of("1", "2")) {
            first = members.size();
            try (GZIPOutputStream member = new GZIPOutputStream(members)) {
                member.write(event(id).getBytes(UTF_8));
            }
        }
        byte[] both = members.toByteArray();
        for (int length = first + 1; length < both.length; length++) {
            StagedNode.Answer answer = postCompressed(Arrays.copyOf(both, length));
            assertThat(answer.status()).as("cut at " + length).isEqualTo(400);
            assertThat(answer.text()).as("cut at " + length).contains("the gzip data");
        }
        assertThat(postCompressed(Arrays.copyOf(both, both.length + 20)).status())
                .isEqualTo(400);
        assertThat(node.countedIds).isEmpty();
        assertThat(postCompressed(both).json().get("results")).hasSize(2);
    }

    private StagedNode.Answer postCompressed(byte[] body) throws Exception {
        return node.send(node.request("ingest", "/v1/events")
                .header("Content-Type", NDJSON)
                .header("Content-Encoding", "gzip")
                .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body))));
    }

    @Test
    void anUploadThatStallsIsToBeSentAgain() throws Exception {
        node.api.connector().setIdleTimeout(300);
        try (Socket socket = new Socket(node.address.host(), node.address.port())) {
            String headers = "Authorization: Bearer ingest\r\nContent-Length: 9999\r\n";
            assertThat(exchangeRaw(socket, headers, event("1").getBytes(UTF_8))).startsWith("HTTP/1.1 408");
        }
        assertThat(node.countedIds).isEmpty();
    }
}
