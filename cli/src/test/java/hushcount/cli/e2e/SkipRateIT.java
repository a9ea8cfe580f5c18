package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Without noise, so that only the caps stand between a rate and the truth. */
class SkipRateIT {
    private static final Instant NOON = Instant.parse("2026-03-06T12:00:00Z");

    private final StringBuilder events = new StringBuilder();
    private int listeners;
    private int minutes;

    @Test
    void aSkipRatesIntervalAllowsForTheCaps(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(work.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse("""
                        privacy.epsilon = 1e7
                        rollups = [{ key = ["track", "type"], share = 0.15 }]
                        """))
                .testClock(NOON)
                .javaOptions(LocalCluster.QUICK_START)
                .start()) {
            Cli cli = Cli.in(work)
                    .with("HUSHCOUNT_URL", cluster.urls().getFirst().toString())
                    .with("HUSHCOUNT_TOKEN", cluster.token(Role.ANALYST));
            Cli script = new Cli(Cli.ROOT.resolve("examples/skip_rate.py"), work, cli.environment());

            for (int track = 0; track < 20; track++) {
                listen(1500, "t" + track, "play");
                listen(500, "t" + track, "play skip");
            }
            publish(cluster, cli);
            List<Double> plain = percentsIn(cli.run("get", "track=t0", "type=skip", "--over", "type=play")
                    .ok());
            assertThat(plain).isEqualTo(percentsIn(script.run("t0").ok()));
            assertThat(plain.get(1)).isBetween(20.0, 25.0);
            assertThat(plain.get(2)).isBetween(25.0, 31.0);
            assertThat(script.run("t0", "1m").ok()).startsWith("25.0% skipped");
            script.run("unplayed").failsWith("cannot be told from zero");
            cli.run("get", "track=t0", "type=skip", "--over", "kind=play").failsWith("kind");

            // The cap on one key refuses each listener's last skip, which leaves 2 skips for 4 plays where there were
            // 3.
            listen(3000, "looped", "play skip play play skip play skip");
            publish(cluster, cli);
            script.run("looped").failsWith("has no estimate");
            assertThat(cli.run("get", "track=looped", "region=US", "--format", "csv")
                            .ok())
                    .as("the main key's row, whose estimate is saturated")
                    .contains(",true");
        }
    }

    private static List<Double> percentsIn(String text) {
        return Pattern.compile("([0-9]+\\.[0-9])%")
                .matcher(text)
                .results()
                .map(number -> Double.valueOf(number.group(1)))
                .toList();
    }

    private void listen(int crowd, String track, String types) {
        for (int end = listeners + crowd; listeners < end; listeners++) {
            int event = 0;
            for (String type : types.split(" ", -1)) {
                events.append("%d,%d,%s,US,%s,%s\n".formatted(event++, listeners, track, type, NOON));
            }
        }
    }

    private void publish(LocalCluster cluster, Cli cli) throws IOException {
        Files.writeString(cli.workDir().resolve("events.csv"), "event_id,user,track,region,type,time\n" + events);
        events.setLength(0);
        cli.with("HUSHCOUNT_TOKEN", cluster.token(Role.INGEST))
                .run("send", "events.csv")
                .ok();
        cluster.setClock(NOON.plus(ofMinutes(minutes + 1L)));
        cluster.awaitPublished(NOON.plus(ofMinutes(minutes++)));
    }
}
