package hushcount.bench.fleet;

import hushcount.bench.Gauges;
import hushcount.bench.Latest;
import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A cluster's nodes over HTTP, of which any may be dead or hang at any time. */
public final class Nodes {
    private static final ExecutorService THREADS = Executors.newVirtualThreadPerTaskExecutor();
    private static final Duration ONE_TRY = Duration.ofSeconds(5);
    /** Long, since a run that gives up can neither measure a stall nor go on after it. */
    static final Duration PATIENCE = Duration.ofMinutes(20);

    private static final int TRIES_ON_A_LIVE_NODE = 24;

    private final List<Api> apis;
    private volatile int current;

    /** Questions go to the node at {@code preferred}, counted round, until it fails. */
    public Nodes(Connection connection, Role role, int preferred) throws IOException {
        HttpClient http = Api.httpClient(connection.ca());
        String token = connection.token(role);
        List<URI> urls = connection.urls();
        apis = urls.stream().map(url -> Api.ofNode(http, url, token)).toList();
        current = Math.floorMod(preferred, apis.size());
    }

    List<Api> all() {
        return apis;
    }

    /** At most this many nodes, evenly spread. */
    List<Api> some(int most) {
        int count = Math.min(most, apis.size());
        return IntStream.range(0, count)
                .mapToObj(n -> apis.get((2 * n + 1) * apis.size() / (2 * count)))
                .toList();
    }

    /** One node's answer of any status, if it gives one in time. */
    static Optional<Api.Response> tryOnce(Api node, Function<Api, Api.Response> question) {
        try {
            return Optional.of(
                    THREADS.invokeAny(List.of(() -> question.apply(node)), ONE_TRY.toMillis(), TimeUnit.MILLISECONDS));
        } catch (ExecutionException | TimeoutException e) {
            return Optional.empty();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Failure("interrupted");
        }
    }

    public static <T> CompletableFuture<T> async(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, THREADS);
    }

    /** Of the nodes that answer. */
    public Gauges scrape() {
        return new Gauges(
                apis.stream().map(node -> async(() -> tryOnce(node, api -> api.get("/metrics")))).toList().stream()
                        .flatMap(answer -> answer.join().stream())
                        .map(Api.Response::body)
                        .toList());
    }

    /** Waits until every node has answered with 200, and tells whether that was in time. */
    public boolean awaitAll(Function<Api, Api.Response> question, Duration patience) {
        Deadline deadline = Deadline.after(patience);
        return apis.stream().map(node -> async(() -> awaitSuccess(node, question, deadline))).toList().stream()
                .allMatch(CompletableFuture::join);
    }

    private static boolean awaitSuccess(Api node, Function<Api, Api.Response> question, Deadline deadline) {
        while (tryOnce(node, question).filter(answer -> answer.status() == 200).isEmpty()) {
            if (deadline.passed()) {
                return false;
            }
            Deadline.sleep(Duration.ofSeconds(1));
        }
        return true;
    }

    /** Goes round the nodes until one answers with more than "ask again". */
    public Api.Response ask(Function<Api, Api.Response> question) {
        Deadline deadline = Deadline.after(PATIENCE);
        for (int tries = 1; ; tries++) {
            int index = current;
            Optional<Api.Response> answer = tryOnce(apis.get(index), question);
            if (answer.filter(given -> given.status() != 503 && given.status() != 429)
                    .isPresent()) {
                return answer.orElseThrow();
            }
            if (deadline.passed()) {
                throw new Failure("no node answered for " + PATIENCE.toMinutes() + " minutes: "
                        + answer.map(Api.Response::body).orElse("no connection"));
            }
            // In a large cluster a node's first wide read waits for hundreds of handshakes, and so would the next
            // node's.
            if (tries % TRIES_ON_A_LIVE_NODE == 0
                    || tryOnce(apis.get(index), Latest::ask).isEmpty()) {
                current = (index + 1) % apis.size();
            }
            Deadline.sleep(Duration.ofMillis(100));
        }
    }
}
