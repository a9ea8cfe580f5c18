package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import hushcount.fixtures.Loopback;
import hushcount.formats.Json;
import hushcount.server.admin.Ticket;
import hushcount.server.settings.Settings;
import hushcount.server.view.Level;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ConfigDuringUpgradeIT {
    @Test
    void theSettingsThatAreSentNameNoNewerRulesThanTheClustersLevel(@TempDir Path work) throws IOException {
        List<Settings> sent = new CopyOnWriteArrayList<>();
        HttpServer node = Loopback.bind(address -> HttpServer.create(address, 0));
        node.createContext("/v1/admin", exchange -> {
            try (exchange) {
                JsonNode body = Json.MAPPER.readTree(exchange.getRequestBody());
                if (body.has("settings")) {
                    sent.add(Json.MAPPER.treeToValue(body.get("settings"), Settings.class));
                }
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody()
                        .write(Json.write(Map.of("level", 6, "from_day", "2026-03-06", "settings", Settings.DEFAULT)));
            }
        });
        node.createContext(Ticket.PATH, exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(Json.write(Map.of("ticket", "any")));
            }
        });
        node.start();
        try {
            Path file = Files.writeString(work.resolve("settings.toml"), "retention.days = 9");
            Cli.in(work)
                    .with("HUSHCOUNT_TOKEN", "operator")
                    .run(
                            "admin",
                            "config",
                            "apply",
                            file,
                            "--url",
                            "http://127.0.0.1:" + node.getAddress().getPort())
                    .ok();
        } finally {
            node.stop(0);
        }
        assertThat(sent)
                .extracting(settings -> settings.privacy().versions())
                .containsExactly(Level.at(6).rules());
    }
}
