package hushcount.cli.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Loopback;
import hushcount.formats.Json;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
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
        tellRun(full, "first");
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

    @Test
    void whatWasSentToOneRunNeverMovesTheBookmarkOfTheNext() throws IOException {
        AtomicInteger saves = new AtomicInteger();
        HttpServer restored = Loopback.bind(address -> HttpServer.create(address, 0));
        restored.createContext("/", exchange -> {
            saves.incrementAndGet();
            exchange.close();
        });
        tellRun(restored, "second");
        restored.start();
        try (ClusterBookmark bookmark = bookmarkAt(restored)) {
            bookmark.note(Map.of(new TopicPartition("plays", 0), new OffsetAndMetadata(5)));

            Eventually.await("the new run", bookmark::followRun);
            assertThat(bookmark.run()).isEqualTo("second");
        } finally {
            restored.stop(0);
        }
        assertThat(saves).hasValue(0);
    }

    private static void tellRun(HttpServer server, String run) {
        server.createContext("/v1/ingest/cluster", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(Json.write(Map.of("run", run)));
            }
        });
    }

    private static ClusterBookmark bookmarkAt(HttpServer server) throws IOException {
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        Api api = new Api(Api.httpClient(null), List.of(url), "token");
        return new ClusterBookmark(api, "group", new TopicIdentity("plays", "kafka", _ -> Uuid.ONE_UUID), "first");
    }
}
