package hushcount.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import hushcount.fixtures.Loopback;
import hushcount.server.admin.Ticket;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OvertakenUploadTest {
    @Test
    void itFailsAndIsNotSentAgainOverTheFasterChange(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("tracks.csv"), "track\nhit\n");
        AtomicInteger uploads = new AtomicInteger();
        HttpServer node = Loopback.bind(address -> HttpServer.create(address, 0));
        node.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                boolean isUpload = exchange.getRequestMethod().equals("POST");
                exchange.sendResponseHeaders(isUpload && uploads.incrementAndGet() == 1 ? Ticket.STALE : 200, 0);
                exchange.getResponseBody().write("{\"ticket\":\"1-1-1\"}".getBytes(UTF_8));
            }
        });
        node.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
            Api api = new Api(Api.httpClient(null), List.of(url), "token");

            assertThatThrownBy(() -> CatalogueUpload.send(api, file, Map.of())).hasMessageContaining("another change");
            assertThat(uploads).hasValue(1);
        } finally {
            node.stop(0);
        }
    }
}
