package hushcount.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

@Lengthy
class PausedNodeTest {
    @Test
    void aCommandAsksAnotherNodeIfTheFirstIsPaused() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        HttpServer healthy = serving(exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        // The system takes connections for a paused process, which never reads them.
        try (var paused = new ServerSocket(0, 1, loopback)) {
            URI answering = urlOf(healthy.getAddress().getPort());
            assertThat(statusFrom(List.of(answering))).isEqualTo(200);
            var answer = CompletableFuture.supplyAsync(
                    () -> statusFrom(List.of(urlOf(paused.getLocalPort()), answering)), Thread::startVirtualThread);
            assertThat(Eventually.holdsWithin(Duration.ofSeconds(20), answer::isDone))
                    .as("an answer from the healthy node")
                    .isTrue();
            assertThat(answer).isCompletedWithValue(200);
        } finally {
            healthy.stop(0);
        }
    }

    @Test
    void aDownloadStartsAgainAtAnotherNodeIfItsOwnIsPausedHalfway() throws IOException {
        HttpServer healthy = serving(exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("whole".getBytes(UTF_8));
            exchange.close();
        });
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        // Its one thread stops here, so it answers no probe either.
        HttpServer paused = serving(exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("half".getBytes(UTF_8));
            exchange.getResponseBody().flush();
            resumed.join();
        });
        try {
            Api api = new Api(
                    Api.plainHttpClient(),
                    List.of(
                            urlOf(paused.getAddress().getPort()),
                            urlOf(healthy.getAddress().getPort())),
                    "token");
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            FutureTask<Boolean> download = new FutureTask<>(() -> {
                api.despiteBreaks(() -> {
                    body.reset();
                    api.copy("/v1/releases/latest/counts", body);
                });
                return true;
            });
            Thread.startVirtualThread(download);

            Eventually.await("the download from the healthy node", download::isDone);
            assertThat(download.resultNow()).isTrue();
            assertThat(body.toString(UTF_8)).isEqualTo("whole");
        } finally {
            resumed.complete(null);
            paused.stop(0);
            healthy.stop(0);
        }
    }

    private static HttpServer serving(HttpHandler handler) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", handler);
        server.start();
        return server;
    }

    private static int statusFrom(List<URI> urls) {
        return new Api(Api.plainHttpClient(), urls, "token").read("/v1/status").status();
    }

    private static URI urlOf(int port) {
        return URI.create("http://127.0.0.1:" + port);
    }
}
