package hushcount.cli.api;

import hushcount.wire.NodeUrls;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Tells a node that works on a slow request from a paused one, whose system still takes connections for it. */
record PauseWatch(HttpClient http) {
    static final Duration BETWEEN_PROBES = Duration.ofSeconds(2);
    private static final Duration FOR_PROBE = Duration.ofSeconds(5);

    /** Empty if the request was given up, as its node shows no life while one of the others does. */
    Optional<HttpResponse<InputStream>> send(HttpRequest request, List<URI> others)
            throws IOException, InterruptedException {
        if (others.isEmpty()) {
            return Optional.of(http.send(request, BodyHandlers.ofInputStream()));
        }
        // An asynchronous request ends on the common pool, all of whose threads may be waiting for this answer.
        FutureTask<HttpResponse<InputStream>> response =
                new FutureTask<>(() -> http.send(request, BodyHandlers.ofInputStream()));
        Thread.startVirtualThread(response);
        try {
            while (true) {
                try {
                    return Optional.of(response.get(BETWEEN_PROBES.toNanos(), TimeUnit.NANOSECONDS));
                } catch (TimeoutException slow) {
                    if (isPaused(request.uri(), others) && response.cancel(true)) {
                        return Optional.empty();
                    }
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } finally {
            response.cancel(true);
        }
    }

    /** Without another node that answers, the fault may lie here, and waiting is all that can be done. */
    boolean isPaused(URI node, List<URI> others) throws InterruptedException {
        return !others.isEmpty() && !answers(node) && anyAnswers(others);
    }

    private boolean anyAnswers(List<URI> nodes) throws InterruptedException {
        for (URI node : nodes) {
            if (answers(node)) {
                return true;
            }
        }
        return false;
    }

    /** A node that refuses the connection shows no life either. */
    private boolean answers(URI node) throws InterruptedException {
        try {
            http.send(
                            HttpRequest.newBuilder(NodeUrls.at(node, "/healthz"))
                                    .timeout(FOR_PROBE)
                                    .build(),
                            BodyHandlers.ofInputStream())
                    .body()
                    .close();
            return true;
        } catch (IOException silent) {
            return false;
        }
    }
}
