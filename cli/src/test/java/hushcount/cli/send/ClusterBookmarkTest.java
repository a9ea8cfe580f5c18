package hushcount.cli.send;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.fixtures.Loopback;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class ClusterBookmarkTest {
    @Test
    void aProxyThatHasNoRouteDoesNotMakeAGroupPassForNew() throws IOException {
        HttpServer proxy = Loopback.bind(address -> HttpServer.create(address, 0));
        proxy.start();
        try (var bookmark = bookmarkAt(proxy)) {
            assertThatThrownBy(bookmark::read).hasMessageContaining("HTTP 404");
        } finally {
            proxy.stop(0);
        }
    }

    @Test
    void aGroupForWhichThereIsNoRoomFails() throws IOException {
        HttpServer full = Loopback.bind(address -> HttpServer.create(address, 0));
        full.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(409, -1);
            }
        });
        full.start();
        try {
            ClusterBookmark bookmark = bookmarkAt(full);
            bookmark.note(Map.of(new TopicPartition("plays", 0), new OffsetAndMetadata(5)));

            assertThatThrownBy(() -> Deadline.after(Duration.ofMinutes(1)).await(() -> {
                        bookmark.saveIfDue();
                        return false;
                    }))
                    .hasMessageContaining("HTTP 409");
            assertThatThrownBy(bookmark::close).hasMessageContaining("HTTP 409");
        } finally {
            full.stop(0);
        }
    }

    private static ClusterBookmark bookmarkAt(HttpServer server) throws IOException {
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        Api api = new Api(Api.httpClient(null), List.of(url), "token");
        return new ClusterBookmark(api, "group", new TopicIdentity("plays", "kafka", _ -> Uuid.ONE_UUID));
    }
}
