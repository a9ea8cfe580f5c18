package hushcount.bench.faults;

import hushcount.cli.api.Access;
import hushcount.cli.api.Api;
import hushcount.client.HushcountClient;
import hushcount.server.config.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The cluster as a user reaches it. Each request goes to one node, once. */
final class Nodes implements AutoCloseable {
    static final Duration READ_PATIENCE = Duration.ofSeconds(5);

    record Answer(int status, String body, boolean testCluster) {
        /** The connection failed, broke or timed out. */
        static final Answer NONE = new Answer(0, "", false);

        JsonNode json() {
            return JsonMapper.shared().readTree(body);
        }

        boolean meansTryAgain() {
            return status == 0 || status == 429 || status == 503;
        }

        @Override
        public String toString() {
            return status + " " + body.substring(0, Math.min(body.length(), 400));
        }
    }

    private final Path dir;
    private final Access.Tokens tokens;
    private final HttpClient http;
    private volatile List<URI> urls;

    Nodes(Path dir) throws IOException {
        Access access = Access.read(dir);
        this.dir = dir;
        this.tokens = access.tokens();
        this.urls = access.urls();
        this.http = Api.httpClient(Access.caFile(dir));
    }

    URI any() {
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

    /** Asks one node for the status, and from then on uses the nodes that it names. */
    Optional<JsonNode> status() {
        URI node = any();
        Answer answer = ask(node, Role.OPERATOR, "/v1/status", null, Duration.ofSeconds(2));
        if (answer.status() != 200) {
            return Optional.empty();
        }
        JsonNode status = answer.json();
        List<URI> members = status.required("nodes")
                .valueStream()
                .map(member -> URI.create("%s://%s:%d"
                        .formatted(
                                node.getScheme(),
                                member.required("host").asString(),
                                member.required("port").asInt())))
                .toList();
        if (!members.isEmpty()) {
            urls = members;
        }
        return Optional.of(status);
    }

    /** A POST if there is a body, which is JSON. */
    Answer ask(URI node, Role role, String path, @Nullable String body, Duration patience) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(node.resolve(path)).header("Authorization", "Bearer " + tokens.of(role));
        if (body != null) {
            request.header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(body));
        }
        CompletableFuture<HttpResponse<String>> pending =
                http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
        try {
            HttpResponse<String> response = pending.get(patience.toMillis(), TimeUnit.MILLISECONDS);
            return new Answer(
                    response.statusCode(),
                    response.body(),
                    response.headers().firstValue("Hushcount-Test").isPresent());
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
