package hushcount.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RetryAfterTest {
    @Test
    void aReadThatGets429AsksAgainNoSoonerThanItWasTold() throws IOException {
        List<Long> askedAt = new CopyOnWriteArrayList<>();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/v1/top", exchange -> {
            askedAt.add(System.nanoTime());
            exchange.getResponseHeaders().add("Retry-After", "2");
            exchange.sendResponseHeaders(askedAt.size() == 1 ? 429 : 200, -1);
            exchange.close();
        });
        node.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());

            assertThat(new Api(Api.plainHttpClient(), List.of(url), "token")
                            .read("/v1/top")
                            .status())
                    .isEqualTo(200);
            assertThat(Duration.ofNanos(askedAt.get(1) - askedAt.get(0))).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
        } finally {
            node.stop(0);
        }
    }
}
