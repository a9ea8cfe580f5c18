package hushcount.cli.e2e.faults;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.cli.e2e.Tally;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** On the real clock, some nodes run under {@code faketime}. */
@Lengthy
class WrongClockIT {
    private static final int LEAST_OF_A_SHARD = 200;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void clocksThatAreWrongByADayOrBySecondsCloseNothingEarlyAndReopenNothing() throws Exception {
        Faketime.require();
        Tally tally = new Tally();
        Map<Map<String, ?>, JsonNode> answers = new HashMap<>();
        try (LocalCluster cluster = LocalCluster.builder(work)
                .settings(SettingsToml.parse(Drill.NOISY))
                .javaOptions(LocalCluster.QUICK_START)
                .start()) {
            // Each node's clock also jumps back and forth from one round to the next.
            for (List<String> offsets : List.of(List.of("+1d", "+0", "-1d"), List.of("-20", "+40", "+0"))) {
                for (int i = 0; i < offsets.size(); i++) {
                    restart(cluster, cluster.nodes().get(i), offsets.get(i));
                }
                Instant sent = Instant.now();
                String track = "hit" + offsets.getFirst();
                for (LocalNode node : cluster.nodes()) {
                    List<String> verdicts =
                            tally.post(cluster.api(node, Role.INGEST), Play.crowd(3000, track, node.id(), sent));
                    // If a lead returns just now, the node forwards that shard's whole part again. So many false
                    // duplicates would show in the count below.
                    assertThat(verdicts).isSubsetOf("counted", "duplicate");
                    assertThat(Collections.frequency(verdicts, "duplicate"))
                            .matches(resent -> resent == 0 || resent >= LEAST_OF_A_SHARD);
                }
                Instant minute = Instant.now().truncatedTo(ChronoUnit.MINUTES);
                assertThat(tally.perMinute(Map.of("track", track, "region", "n1"))
                                .keySet())
                        .allMatch(counted -> !counted.isAfter(minute));
                cluster.awaitPublished(minute);
                assertThat(Instant.now()).isAfter(minute.plus(ofMinutes(1)));
                for (LocalNode node : cluster.nodes()) {
                    Map<String, String> key = Map.of("track", track, "region", node.id());
                    Map<String, ?> question = Map.of("minute", minute, "keys", List.of(key));
                    JsonNode sum = sum(cluster.api(node, Role.ANALYST), question);
                    answers.put(question, sum);
                    assertThat(sum.required("count").asDouble())
                            .isCloseTo(
                                    tally.countsAt(minute).getOrDefault(key, 0L),
                                    within(7 * sum.required("stddev").asDouble()));
                }
            }
            answers.forEach((question, first) ->
                    assertThat(sum(cluster.api(Role.ANALYST), question)).isEqualTo(first));
        }
    }

    /** Ten years are past the certificates' end. */
    @Test
    void nodesThatRestartFarAheadJoinAndKeepTheTimeOfTheOneThatRan() throws Exception {
        Faketime.require();
        try (LocalCluster cluster =
                LocalCluster.builder(work).javaOptions(LocalCluster.QUICK_START).start()) {
            restart(cluster, cluster.nodes().get(0), "+10y");
            restart(cluster, cluster.nodes().get(1), "+10y");
            Instant sent = Instant.now();
            for (LocalNode node : cluster.nodes()) {
                assertThat(new Tally().post(cluster.api(node, Role.INGEST), Play.crowd(300, "hit", node.id(), sent)))
                        .containsOnly("counted");
            }
            assertThat(cluster.api(Role.OPERATOR).status().clock()).isBefore(Instant.now());
        }
    }

    private static JsonNode sum(Api analyst, Map<String, ?> question) {
        return analyst.query("/v1/counts", question).require().required("sum");
    }

    private static void restart(LocalCluster cluster, LocalNode node, String offset) throws IOException {
        node.stop();
        Faketime.start(node, offset);
        Faketime.awaitReady(cluster, node);
    }
}
