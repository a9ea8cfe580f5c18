package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Lengthy
class LongKeysIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");
    private static final List<String> FIELDS =
            IntStream.range(0, 8).mapToObj(field -> "f" + field).toList();
    private static final int BATCHES = 25;
    private static final int BATCH = 200;

    /** With its rollups each key has 57 KB of text, so the minute lists more than the heap holds. */
    @Test
    void aMinuteOfTheLongestKeysIsPublished(@TempDir Path work) throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(work)
                .nodes(1)
                .settings(SettingsToml.parse(settings()))
                .testClock(START)
                .javaOptions("-Xmx256m", "-Xmn80m", "-XX:ActiveProcessorCount=2")
                .patience(ofMinutes(4))
                .start()) {
            Api ingest = cluster.api(Role.INGEST);
            for (int batch = 0; batch < BATCHES; batch++) {
                List<Map<String, String>> events = IntStream.range(batch * BATCH, (batch + 1) * BATCH)
                        .mapToObj(LongKeysIT::event)
                        .toList();
                assertThat(Eventually.holdsWithin(
                                Cli.PATIENCE,
                                () -> ingest.post("/v1/events", events).status() == 200))
                        .isTrue();
            }
            cluster.setClock(START.plus(ofMinutes(1)));
            cluster.awaitPublished(START);

            var row = cluster.api(Role.ANALYST)
                    .query("/v1/counts", Map.of("keys", List.of(key(17))))
                    .require()
                    .at("/rows/0");
            assertThat(row.required("count").asLong()).isOne();
            assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
        }
    }

    private static String settings() {
        return "key = " + Json.MAPPER.writeValueAsString(FIELDS) + "\nprivacy.epsilon = 1e7\n"
                + FIELDS.stream()
                        .skip(1)
                        .map(without -> FIELDS.stream()
                                .filter(field -> !field.equals(without))
                                .toList())
                        .map(fields ->
                                "[[rollups]]\nkey = " + Json.MAPPER.writeValueAsString(fields) + "\nshare = 0.1\n")
                        .collect(Collectors.joining());
    }

    private static Map<String, String> key(int number) {
        return FIELDS.stream().collect(Collectors.toMap(field -> field, _ -> "%01024d".formatted(number)));
    }

    private static Map<String, String> event(int number) {
        Map<String, String> event = new HashMap<>(key(number));
        event.putAll(Map.of("event_id", "1", "user", "u" + number, "time", START.toString()));
        return event;
    }
}
