package hushcount.bench.faults.load;

import hushcount.bench.faults.history.Answer;
import hushcount.cli.api.Access;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.client.HushcountClient;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The cluster as a user reaches it. Each request goes to one node, once. */
public final class Nodes implements AutoCloseable {
    public static final Duration READ_PATIENCE = Duration.ofSeconds(5);

    /** The answers that broke a rule that holds for every request. */
    public final Queue<String> flawed = new ConcurrentLinkedQueue<>();

    private final Path dir;
    private final Access.Tokens tokens;
    private final HttpClient http;
    private final Set<URI> everUp = ConcurrentHashMap.newKeySet();
    private final AtomicReference<@Nullable Boolean> testCluster = new AtomicReference<>();
    private volatile List<URI> urls;
    private volatile boolean closing;

    public Nodes(Path dir) throws IOException {
        Access access = Access.read(dir);
        this.dir = dir;
        this.tokens = access.tokens();
        this.urls = access.urls();
        this.http = Api.httpClient(Access.caFile(dir));
    }

    String token(Role role) {
        return tokens.of(role);
    }

    URI urlOf(JsonNode member) {
        return URI.create("%s://%s:%d"
                .formatted(
                        any().getScheme(),
                        member.required("host").asString(),
                        member.required("port").asInt()));
    }

    public URI any() {
        List<URI> current = urls;
        return current.get(ThreadLocalRandom.current().nextInt(current.size()));
    }

    List<URI> shuffled() {
        List<URI> all = new ArrayList<>(urls);
        Collections.shuffle(all);
        return all;
    }

    HushcountClient.Builder client() {
        return HushcountClient.builder().urls(urls).token(tokens.ingest()).trust(Access.caFile(dir));
    }

    /** What one of the product's commands needs to reach the cluster. */
    Map<String, String> environment(Role role) {
        return Map.of(
                "HUSHCOUNT_URL", shuffled().stream().map(URI::toString).collect(Collectors.joining(",")),
                "HUSHCOUNT_TOKEN", tokens.of(role),
                "HUSHCOUNT_CA", Access.caFile(dir).toString());
    }

    /** Asks one node for the status, and from then on uses those of its nodes that have ever been up. */
    public Optional<JsonNode> status() {
        Answer answer = ask(any(), Role.OPERATOR, "/v1/status", null, Duration.ofSeconds(2));
        if (answer.status() != 200) {
            return Optional.empty();
        }
        JsonNode status = answer.json();
        List<URI> members = new ArrayList<>();
        for (JsonNode member : status.required("nodes")) {
            URI url = urlOf(member);
            if (member.required("state").asString().equals("up")) {
                everUp.add(url);
            }
            if (everUp.contains(url)) {
                members.add(url);
            }
        }
        if (!members.isEmpty()) {
            urls = List.copyOf(members);
        }
        return Optional.of(status);
    }

    public Answer ask(URI node, Role role, String path, @Nullable String body, Duration patience) {
        return ask(node, token(role), path, body, patience);
    }

    /** A POST if there is a body, which is JSON. */
    Answer ask(URI node, String token, String path, @Nullable String body, Duration patience) {
        HttpRequest.Builder request = request(node, token, path);
        if (body != null) {
            request.header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(body));
        }
        Answer answer = await(http.sendAsync(request.build(), BodyHandlers.ofByteArray()), patience);
        if (answer.status() != 0 && path.startsWith("/v1/")) {
            testCluster.compareAndSet(null, answer.isFromTestCluster());
            answer.flaw(Boolean.TRUE.equals(testCluster.get()))
                    .ifPresent(flaw -> flawed.add(node + " answered " + path + " with " + flaw + ": " + answer));
        }
        return answer;
    }

    /** Passes on each line of an endless answer, until it breaks or the time is up. */
    Answer follow(URI node, String path, Duration stay, Consumer<String> reader) {
        BlockingQueue<String> lines = new LinkedBlockingQueue<>();
        BodyHandler<byte[]> handler = head -> head.statusCode() == 200
                ? BodySubscribers.fromLineSubscriber(new Lines(lines), _ -> new byte[0], StandardCharsets.UTF_8, "\n")
                : BodySubscribers.ofByteArray();
        var pending = http.sendAsync(request(node, token(Role.ANALYST), path).build(), handler);
        Deadline.after(stay).await(() -> {
            boolean ended = pending.isDone();
            for (String line = lines.poll(); line != null; line = lines.poll()) {
                reader.accept(line);
            }
            return ended || closing;
        });
        return await(pending, Duration.ZERO);
    }

    private record Lines(BlockingQueue<String> lines) implements Flow.Subscriber<String> {
        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            subscription.request(Long.MAX_VALUE);
        }

        @Override
        public void onNext(String line) {
            if (!line.isBlank()) {
                lines.add(line);
            }
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onComplete() {}
    }

    /** Makes {@link #follow} return at once. */
    public void stopFollowing() {
        closing = true;
    }

    private static HttpRequest.Builder request(URI node, String token, String path) {
        return HttpRequest.newBuilder(node.resolve(path)).header("Authorization", "Bearer " + token);
    }

    private static Answer await(CompletableFuture<HttpResponse<byte[]>> pending, Duration patience) {
        try {
            HttpResponse<byte[]> response = pending.get(patience.toMillis(), TimeUnit.MILLISECONDS);
            return new Answer(response.statusCode(), response.body(), response.headers());
        } catch (ExecutionException | TimeoutException e) {
            return Answer.NONE;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Answer.NONE;
        } finally {
            pending.cancel(true);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
