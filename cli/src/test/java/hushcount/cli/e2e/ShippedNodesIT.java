package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.cli.local.FreePorts;
import hushcount.cli.setup.Hosts;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A cluster as an operator installs it: TLS, the real clock, default settings, and the launcher's own JVM options. */
@Lengthy
class ShippedNodesIT {
    /** Enough for the optimizing compiler to take over the events' path. */
    private static final int LISTENERS = 400_000;

    /** A whole try is sent twice, and the smallest is the one with which a client looks for the leader. */
    private static final int LEAST_OF_A_TRY = 64;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void eventsThroughThreeNodesAreCountedOnceAndReadAlikeFromEach() throws Exception {
        Cli cli = Cli.in(work).with("HUSHCOUNT_JAVA_OPTS", "");
        int port = FreePorts.find(3);
        List<String> hosts = IntStream.range(0, 3)
                .mapToObj(node -> "127.0.0.1:" + (port + node * Hosts.PORTS_APART))
                .toList();
        cli.run("init", "--dir", "prod", "--tls", "--hosts", String.join(",", hosts))
                .ok();
        try (Cli.Run _ = cli.start("node", "--dir", "prod/nodes/n1");
                Cli.Run _ = cli.start("node", "--dir", "prod/nodes/n2");
                Cli.Run _ = cli.start("node", "--dir", "prod/nodes/n3")) {
            cli.run("status", "--wait", "100s", "--dir", "prod").ok();
            Instant first = Instant.now().truncatedTo(ChronoUnit.MINUTES);
            Files.writeString(work.resolve("plays.ndjson"), Play.ndjson(Play.crowd(LISTENERS, "hit", "US", first)));

            // On a slow machine a batch is sent twice, and is then a duplicate. The release shows that it counted.
            JsonNode totals = send(cli, hosts.get(0));
            assertThat(totals.required("counted").asInt()
                            + totals.required("duplicate").asInt())
                    .isEqualTo(LISTENERS);
            assertThat(totals.required("duplicate").asInt())
                    .as("duplicates, of which a few false ones would hide in the noise")
                    .matches(resent -> resent == 0 || resent >= LEAST_OF_A_TRY);
            assertThat(send(cli, hosts.get(1)).required("duplicate").asInt()).isEqualTo(LISTENERS);

            // As a change, so that it holds across midnight too.
            Instant last = Instant.now().truncatedTo(ChronoUnit.MINUTES);
            List<JsonNode> answers =
                    hosts.stream().map(host -> awaitRow(cli, host, last)).toList();
            assertThat(answers).containsOnly(answers.getFirst());
            JsonNode row = answers.getFirst();
            assertThat(row.required("change").asDouble())
                    .isCloseTo(
                            LISTENERS, within(7 * row.required("change_stddev").asDouble()));
        }
    }

    private static JsonNode send(Cli cli, String host) {
        return cli.run("send", "plays.ndjson", "--json", "--dir", "prod", "--url", "https://" + host)
                .json();
    }

    private static JsonNode awaitRow(Cli cli, String host, Instant minute) {
        Object[] get = {
            "get",
            "track=hit",
            "region=US",
            "--minute",
            minute,
            "--since",
            "1h",
            "--format",
            "ndjson",
            "--dir",
            "prod",
            "--url",
            "https://" + host
        };
        Eventually.holdsWithin(Cli.PATIENCE, () -> cli.run(get).process().exitValue() == 0);
        return cli.run(get).json();
    }
}
