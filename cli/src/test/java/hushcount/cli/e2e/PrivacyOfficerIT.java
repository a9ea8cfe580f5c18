package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Eventually;
import hushcount.formats.Json;
import hushcount.server.identity.Ceiling;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The steps of docs/guides/privacy-officer.md. */
class PrivacyOfficerIT {
    private static final String FITTING = "[privacy]\nepsilon = 1.3\n[retention]\ndays = 1\n";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void aForecastNamesTheDailyBudgetThatACeilingAccepts() throws IOException {
        Cli cli = Cli.in(work);
        Files.writeString(work.resolve("default.toml"), "");
        assertThat(cli.run("privacy", "forecast", "--config", "default.toml", "--days", 365)
                        .ok())
                .contains("365 days add up to epsilon 55.");
        double fitting = Json.MAPPER
                .readTree(cli.run("privacy", "forecast", "--config=default.toml", "--days=30", "--within=8", "--json")
                        .ok())
                .at("/within/daily_epsilon")
                .asDouble();

        cli.run("init", "--hosts", "127.0.0.1", "--max-epsilon", "8/30d").isMisuse("The most that fits is " + fitting);
        cli.run("init", "--hosts", "127.0.0.1", "--max-epsilon", "8/30").isMisuse("such as 8/30d");
        Files.writeString(work.resolve("fitting.toml"), "[privacy]\nepsilon = " + fitting);
        cli.run(
                        "init",
                        "--hosts=127.0.0.1",
                        "--config=fitting.toml",
                        "--max-epsilon=8/30d",
                        "--max-epsilon=2",
                        "--dir=prod")
                .ok();
        assertThat(Json.MAPPER.readTree(work.resolve("prod/nodes/n1/node.json")).at("/genesis/ceiling"))
                .isEqualTo(Json.MAPPER.valueToTree(new Ceiling(2.0, 1e-9, new Ceiling.Window(8, 30))));
    }

    @Test
    void aStatementAccountsForTheDaysAndCannotBeChanged() throws IOException {
        Cli cli = Cli.in(work);
        Path dir = work.resolve("cluster");
        try (LocalCluster cluster = LocalCluster.builder(dir)
                .nodes(1)
                .settings(SettingsToml.parse(FITTING))
                .ceiling(new Ceiling(null, 1e-9, new Ceiling.Window(8, 30)))
                .testClock(Instant.parse("2026-03-05T22:00:00Z"))
                .javaOptions(LocalCluster.QUICK_START)
                .start()) {
            cli.run(
                            "admin",
                            "config",
                            "apply",
                            Files.writeString(work.resolve("high.toml"), FITTING.replace("1.3", "2.0")),
                            "--dir",
                            dir)
                    .failsWith("above the ceiling of epsilon 8.0 in any 30 days");
            cli.run(
                            "admin",
                            "config",
                            "apply",
                            Files.writeString(work.resolve("low.toml"), FITTING.replace("1.3", "1.0")),
                            "--dir",
                            dir)
                    .ok();
            assertThat(cli.run("privacy", "forecast", "--days", 1, "--dir", dir).ok())
                    .contains("At epsilon 1 ");
            cluster.setClock(Instant.parse("2026-03-07T00:02:00Z"));
            cluster.awaitPublished(Instant.parse("2026-03-07T00:01:00Z"));
            assertThat(Eventually.holdsWithin(
                            Cli.PATIENCE,
                            () -> cluster.api(Role.ANALYST)
                                            .read("/v1/privacy?day=2026-03-05")
                                            .status()
                                    == 410))
                    .isTrue();
            Files.writeString(
                    work.resolve("march.jws"),
                    cli.run("privacy", "statement", "--from=2026-03-01", "--to=2026-03-07", "--dir", dir)
                            .ok());
        }
        Path authority = dir.resolve("admin/ca.pem");
        JsonNode statement = Json.MAPPER.readTree(
                cli.run("privacy", "verify", "march.jws", "--ca", authority).ok());
        assertThat(statement.at("/budget/ceiling/window/days").asInt()).isEqualTo(30);
        assertThat(statement.at("/budget/epsilon").asDouble()).isBetween(1.9, 2.1);
        assertThat(statement.get("days").findValuesAsString("counts")).containsExactly("expired", "kept", "kept");
        assertThat(statement.at("/days/0/epsilon").asDouble()).isBetween(1.29, 1.3);
        assertThat(statement.at("/days/1/epsilon").asDouble()).isBetween(0.99, 1.0);
        assertThat(statement.get("changes").findValuesAsString("action"))
                .singleElement()
                .asString()
                .startsWith("apply-config");

        String[] parts = Files.readString(work.resolve("march.jws")).split("\\.", -1);
        parts[1] = Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(statement.toString().replace("expired", "kept").getBytes(StandardCharsets.UTF_8));
        Files.writeString(work.resolve("forged.jws"), String.join(".", parts));
        cli.run("privacy", "verify", "forged.jws", "--ca", authority).failsWith("signature does not hold");
        cli.run("init", "--hosts=127.0.0.1", "--dir=other").ok();
        cli.run("privacy", "verify", "march.jws", "--dir=other").failsWith("signature does not hold");
    }
}
