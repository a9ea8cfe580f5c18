package hushcount.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hushcount.cli.api.Api;
import hushcount.formats.Json;
import hushcount.server.admin.DayBackups;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    private static final String CONTROLLER = "2026-03-06T0500" + DayBackups.CONTROLLER_SUFFIX;
    private static final String UPDATED = "2026-03-06T0502" + DayBackups.CATALOGUE_SUFFIX;

    private volatile String catalogue = "2026-03-06T0501" + DayBackups.CATALOGUE_SUFFIX;

    @Test
    void aCatalogueThatIsUpdatedMeanwhileIsBackedUpUnderItsNewName(@TempDir Path root) throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", this::answer);
        node.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
            BackupFolder folder = new BackupFolder(root, "backups");
            new Backup(folder, folder, new Api(Api.httpClient(null), List.of(url), "token")).run(List.of());
        } finally {
            node.stop(0);
        }
        assertThat(root.resolve(UPDATED)).hasContent("sealed");
    }

    /** The catalogue is updated just before it is fetched. */
    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        if (path.contains(DayBackups.CATALOGUE_SUFFIX)) {
            catalogue = UPDATED;
        }
        byte[] body;
        if (path.equals(BackupFolder.PATH)) {
            body = Json.write(new DayBackups.Contents(
                    "c", 1, List.of(), Map.of(), Map.of(), Map.of(), Map.of(), CONTROLLER, catalogue, null));
        } else if (path.startsWith(BackupFolder.PATH)) {
            body = path.endsWith(CONTROLLER) || path.endsWith(catalogue) ? "sealed".getBytes(UTF_8) : null;
        } else {
            body = Json.write(Map.of("ticket", "t", "entries", List.of()));
        }
        try (exchange) {
            exchange.sendResponseHeaders(body == null ? 404 : 200, body == null ? -1 : body.length);
            if (body != null) {
                exchange.getResponseBody().write(body);
            }
        }
    }
}
