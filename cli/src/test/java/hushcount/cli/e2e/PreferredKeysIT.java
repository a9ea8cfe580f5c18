package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.FixedSecrets;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An epsilon just below that of exact tests has known keys, and noise that rounds to zero. */
@Lengthy
@ExtendWith(FixedSecrets.class)
class PreferredKeysIT {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-07T00:00:00Z");
    private static final Instant EVE = MIDNIGHT.minus(ofMinutes(66));
    private static final int LISTENERS = 600;

    @TempDir
    Path work;

    /** Each listener plays these tracks in this order. */
    private static List<Play> plays(Instant time, List<String> tracks) {
        return IntStream.range(0, LISTENERS * tracks.size())
                .mapToObj(i -> new Play(time + "/" + i, "u" + i % LISTENERS, tracks.get(i / LISTENERS), "US", time))
                .toList();
    }

    @Test
    void yesterdaysHitCountsWhereOtherTracksAreRefusedAndHasItsOwnEstimate() throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(work.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse("privacy.epsilon = 9e6\ncaps.prefer_known_keys = true"))
                .testClock(EVE)
                .javaOptions(LocalCluster.QUICK_START, FixedSecrets.javaOption())
                .start()) {
            send(cluster, plays(EVE, List.of("hit")));
            // The plan waits for this release for seconds only, so it comes first.
            cluster.setClock(EVE.plus(ofMinutes(2)));
            cluster.awaitPublished(EVE.plus(ofMinutes(1)));
            cluster.setClock(EVE.plus(ofMinutes(6)));
            Eventually.await(
                    "tomorrow has a plan",
                    () -> cluster.api(Role.ANALYST)
                                    .read("/v1/privacy?day=2026-03-07")
                                    .status()
                            == 200);
            // The filter must come back from the disk.
            cluster.nodes().forEach(LocalNode::kill);
            cluster.nodes().forEach(LocalNode::start);
            cluster.awaitSettled();
            cluster.setClock(MIDNIGHT);
            Stream<String> others = IntStream.range(0, 299).mapToObj(track -> "other" + track);
            send(
                    cluster,
                    plays(MIDNIGHT, Stream.concat(others, Stream.of("hit")).toList()));
            cluster.setClock(MIDNIGHT.plus(ofMinutes(1)));
            cluster.awaitPublished(MIDNIGHT);

            Api analyst = cluster.api(Role.ANALYST);
            assertThat(analyst.read("/v1/privacy")
                            .require()
                            .required("preferred_keys")
                            .asBoolean())
                    .isTrue();
            JsonNode hit = row(analyst, "hit");
            JsonNode other = row(analyst, "other98");
            assertThat(hit.required("count").asInt()).isCloseTo(LISTENERS, withinPercentage(5));
            assertThat(hit.required("estimate").asInt()).isCloseTo(LISTENERS, withinPercentage(5));
            assertThat(other.required("refused_percent").asInt()).isGreaterThan(30);
        }
    }

    private static JsonNode row(Api analyst, String track) {
        return analyst.read("/v1/counts?region=US&track=" + track).require();
    }

    private void send(LocalCluster cluster, List<Play> plays) throws IOException {
        Files.writeString(work.resolve("plays"), Play.ndjson(plays));
        Cli.in(work).run("send", "plays", "--dir", cluster.directory()).ok();
    }
}
