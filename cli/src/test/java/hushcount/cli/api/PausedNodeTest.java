package hushcount.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

@Lengthy
class PausedNodeTest {
    @Test
    void aCommandAsksAnotherNodeIfTheFirstIsPaused() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        HttpServer healthy = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
        healthy.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        healthy.start();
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

    private static int statusFrom(List<URI> urls) {
        return new Api(Api.plainHttpClient(), urls, "token").read("/v1/status").status();
    }

    private static URI urlOf(int port) {
        return URI.create("http://127.0.0.1:" + port);
    }
}
