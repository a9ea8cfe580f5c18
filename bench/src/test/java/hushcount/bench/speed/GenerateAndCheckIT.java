package hushcount.bench.speed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.api.Times;
import hushcount.cli.generate.GenerateCommand;
import hushcount.cli.local.LocalCluster;
import hushcount.formats.Json;
import hushcount.generator.load.Tally;
import hushcount.privacy.Parameters;
import hushcount.server.identity.Role;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

class GenerateAndCheckIT {
    private static final Instant START = Instant.parse("2026-03-05T12:00:00Z");

    @TempDir
    Path dir;

    @Test
    void theProducersTalliesAddUpToTheClustersCounts() throws IOException {
        Settings noiseless = new Settings(
                Parameters.DEFAULT.withEpsilon(1e7), Lateness.of(Duration.ofMinutes(30)), Duration.ofMinutes(5), 0);
        try (LocalCluster cluster = LocalCluster.temporary()
                .nodes(1)
                .settings(noiseless)
                .testClock(START)
                .start()) {
            for (int producer = 0; producer < 2; producer++) {
                JsonNode summary = generate(cluster, producer);
                long refused = summary.required("refused")
                        .valueStream()
                        .mapToLong(JsonNode::asLong)
                        .sum();
                assertThat(summary.required("acknowledged").asLong() + refused).isEqualTo(20_000);
                assertThat(summary.required("duplicate").asLong()).isPositive();
                assertThat(summary.at("/refused/late").asLong()).isPositive();
                assertThat(summary.at("/refused/capped_per_key").asLong()).isPositive();
                assertThat(summary.required("backlog").asLong()).isZero();
            }
            cluster.setClock(START.plusSeconds(60));
            cluster.awaitPublished(START);

            String[] check = {"--dir", cluster.directory().toString(), tally(0).toString(), tally(1).toString()};
            assertThat(new CommandLine(new TallyCheck()).execute(check)).isZero();
            List<Tally.Row> half = Tally.read(tally(0));
            assertThatThrownBy(() -> CountCheck.run(cluster.api(Role.ANALYST), half, List.of(START)))
                    .hasMessageContaining("wrong count");
        }
    }

    private Path tally(int producer) {
        return dir.resolve("tally-" + producer + ".csv");
    }

    private JsonNode generate(LocalCluster cluster, int producer) {
        StringWriter out = new StringWriter();
        int exitCode = new CommandLine(new GenerateCommand())
                .registerConverter(Instant.class, Times::instant)
                .setOut(new PrintWriter(out))
                .execute(
                        "--dir=" + cluster.directory(),
                        "--start=" + START,
                        "--schedule=10k:1s,30k:1s",
                        "--listeners=20k",
                        "--hot=0.3",
                        "--producer=" + producer + "/2",
                        "--tally=" + tally(producer));
        assertThat(exitCode).isZero();
        return Json.MAPPER.readTree(out.toString());
    }
}
