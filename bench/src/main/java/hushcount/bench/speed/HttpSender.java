package hushcount.bench.speed;

import hushcount.cli.api.Failure;
import hushcount.generator.Event;
import hushcount.generator.EventLines;
import hushcount.generator.Model;
import hushcount.generator.load.Sender;
import hushcount.server.config.Json;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Posts NDJSON to each node in turn with the JDK's HTTP client, as a producer without the Java client would. */
final class HttpSender implements Sender {
    private static final int REQUESTS_IN_FLIGHT = 48;

    private final HttpClient http;
    private final List<URI> urls;
    private final String token;
    private final EventLines lines;
    private final ByteBuffer body;
    private final Semaphore room = new Semaphore(REQUESTS_IN_FLIGHT);
    private int requests;

    HttpSender(HttpClient http, List<URI> urls, String token, Model model) {
        this.http = http;
        this.urls = urls;
        this.token = token;
        lines = new EventLines(model, EventLines.Format.NDJSON);
        body = ByteBuffer.allocate(MOST_EVENTS * lines.lineLength());
    }

    @Override
    public void add(Event event) {
        body.put(lines.line(event));
    }

    @Override
    public CompletableFuture<Verdicts> send() throws InterruptedException {
        int events = body.position() / lines.lineLength();
        byte[] bytes = new byte[body.position()];
        body.flip().get(bytes).clear();
        HttpRequest request = HttpRequest.newBuilder(
                        urls.get(requests++ % urls.size()).resolve("/v1/events"))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/x-ndjson")
                .POST(BodyPublishers.ofByteArray(bytes))
                .build();
        room.acquire();
        return post(request, events).whenComplete((_, _) -> room.release());
    }

    /** Asks again until the cluster answers; the benchmark's own deadline ends that. */
    private CompletableFuture<Verdicts> post(HttpRequest request, int events) {
        return http.sendAsync(request, BodyHandlers.ofByteArray())
                .thenCompose(response -> switch (response.statusCode()) {
                    case 200, 207 -> CompletableFuture.completedFuture(verdicts(response.body(), events));
                    case 429, 503 ->
                        CompletableFuture.supplyAsync(
                                        () -> request,
                                        CompletableFuture.delayedExecutor(retryAfter(response), TimeUnit.SECONDS))
                                .thenCompose(again -> post(again, events));
                    default ->
                        throw new Failure("HTTP " + response.statusCode() + ": "
                                + new String(response.body(), StandardCharsets.UTF_8));
                });
    }

    private static long retryAfter(HttpResponse<?> response) {
        return response.headers().firstValueAsLong("Retry-After").orElse(1);
    }

    private static Verdicts verdicts(byte[] answer, int events) {
        Verdicts verdicts = new Verdicts(events);
        Verdict verdict = Verdict.RETRY;
        String minuteText = "";
        int minute = 0;
        int event = 0;
        try (JsonParser json = Json.MAPPER.createParser(answer)) {
            for (JsonToken token = json.nextToken(); token != null && event < events; token = json.nextToken()) {
                if (token == JsonToken.END_OBJECT) {
                    verdicts.set(event++, verdict, minute);
                } else if (token == JsonToken.VALUE_STRING && json.currentName().equals("status")) {
                    String status = json.getString();
                    verdict = status.equals(verdict.status()) ? verdict : withStatus(status);
                } else if (token == JsonToken.VALUE_STRING
                        && json.currentName().equals("minute")
                        && !json.getString().equals(minuteText)) {
                    minuteText = json.getString();
                    minute = (int) (Instant.parse(minuteText).getEpochSecond() / 60);
                }
            }
        }
        return verdicts;
    }

    private static Verdict withStatus(String status) {
        return Arrays.stream(Verdict.values())
                .filter(verdict -> verdict.status().equals(status))
                .findFirst()
                .orElseThrow();
    }
}
