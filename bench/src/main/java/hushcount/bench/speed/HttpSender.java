package hushcount.bench.speed;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.generator.Event;
import hushcount.generator.EventLines;
import hushcount.generator.Model;
import hushcount.generator.load.Sender;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Posts NDJSON to each node in turn, as a producer without the Java client would. It uses the JDK's blocking HTTP client,
 * because the newer one copies each body twice into fresh buffers.
 */
final class HttpSender implements Sender {
    private static final int REQUESTS_IN_FLIGHT = 48;
    private static final Executor POSTERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("post-", 0).daemon().factory());

    static {
        // By default only five connections to a node are kept open.
        System.setProperty("http.maxConnections", "1024");
    }

    private final SSLSocketFactory tls;
    private final List<URI> urls;
    private final String token;
    private final EventLines lines;
    private final Semaphore room = new Semaphore(REQUESTS_IN_FLIGHT);
    private final Deque<ByteBuffer> spareBodies = new ConcurrentLinkedDeque<>();
    private ByteBuffer body;
    private int requests;

    HttpSender(SSLSocketFactory tls, List<URI> urls, String token, Model model) {
        this.tls = tls;
        this.urls = urls;
        this.token = token;
        lines = new EventLines(model, EventLines.Format.NDJSON);
        body = newBody();
    }

    private ByteBuffer newBody() {
        return ByteBuffer.allocate(MOST_EVENTS * lines.lineLength());
    }

    @Override
    public void add(Event event) {
        body.put(lines.line(event));
    }

    @Override
    public CompletableFuture<Verdicts> send() throws InterruptedException {
        URI url = urls.get(requests++ % urls.size()).resolve("/v1/events");
        ByteBuffer full = body;
        room.acquire();
        body = Objects.requireNonNullElseGet(spareBodies.poll(), this::newBody);
        return CompletableFuture.supplyAsync(() -> post(url, full), POSTERS).whenComplete((_, _) -> {
            spareBodies.push(full.clear());
            room.release();
        });
    }

    /** Asks again until the cluster answers; the benchmark's own deadline ends that. */
    private Verdicts post(URI url, ByteBuffer events) {
        try {
            while (true) {
                HttpURLConnection request = begin(url, events);
                int status = request.getResponseCode();
                if (status == 200 || status == 207) {
                    try (InputStream answer = request.getInputStream()) {
                        return verdicts(answer, events.position() / lines.lineLength());
                    }
                }
                try (InputStream problem = request.getErrorStream()) {
                    String text = new String(problem.readAllBytes(), StandardCharsets.UTF_8);
                    if (status != 429 && status != 503) {
                        throw new Failure("HTTP " + status + ": " + text);
                    }
                }
                Deadline.sleep(Duration.ofSeconds(request.getHeaderFieldLong("Retry-After", 1)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private HttpURLConnection begin(URI url, ByteBuffer events) throws IOException {
        HttpURLConnection request = (HttpURLConnection) url.toURL().openConnection();
        if (request instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(tls);
        }
        request.setRequestProperty("Authorization", "Bearer " + token);
        request.setRequestProperty("Content-Type", "application/x-ndjson");
        request.setDoOutput(true);
        request.setFixedLengthStreamingMode(events.position());
        try (OutputStream out = request.getOutputStream()) {
            out.write(events.array(), events.arrayOffset(), events.position());
        }
        return request;
    }

    /** Reads to the end, so that the connection can be used again. */
    private static Verdicts verdicts(InputStream answer, int events) {
        Verdicts verdicts = new Verdicts(events);
        Verdict verdict = Verdict.RETRY;
        char[] statusText = {};
        char[] minuteText = {};
        int minute = 0;
        int event = 0;
        try (JsonParser json = Json.MAPPER.createParser(answer)) {
            for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
                if (token == JsonToken.END_OBJECT && event < events) {
                    verdicts.set(event++, verdict, minute);
                } else if (token == JsonToken.VALUE_STRING && isNew(json, "status", statusText)) {
                    statusText = json.getString().toCharArray();
                    verdict = withStatus(json.getString());
                } else if (token == JsonToken.VALUE_STRING && isNew(json, "minute", minuteText)) {
                    minuteText = json.getString().toCharArray();
                    minute = (int) (Instant.parse(json.getString()).getEpochSecond() / 60);
                }
            }
        }
        return verdicts;
    }

    /** Whether the parser is at this member, and its text differs from the last. */
    private static boolean isNew(JsonParser json, String name, char[] last) {
        if (!json.currentName().equals(name)) {
            return false;
        }
        char[] text = json.getStringCharacters();
        int start = json.getStringOffset();
        return !Arrays.equals(text, start, start + json.getStringLength(), last, 0, last.length);
    }

    private static Verdict withStatus(String status) {
        return Arrays.stream(Verdict.values())
                .filter(verdict -> verdict.status().equals(status))
                .findFirst()
                .orElseThrow();
    }
}
