package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.FixedSecrets;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What {@code plan} says of a day, from all of its events or a tenth, against what {@code replay} publishes of it. */
@Lengthy
@ExtendWith(FixedSecrets.class)
class PlanAgainstReplayIT {
    private static final String DAY = "2026-03-05";
    private static final Instant MIDNIGHT = Instant.parse(DAY + "T00:00:00Z");

    /** It shares no factor with the 32 minutes between anchors, so every phase of the noise is scored. */
    private static final int STEP = 15;

    private record Event(long minute, String key) {}

    @Test
    void theUsefulSharesOfAReplayLieInThePlansRanges(@TempDir Path work) throws IOException {
        Cli cli = Cli.in(work);
        Files.writeString(work.resolve("s.toml"), "privacy.epsilon = 20000\ncaps.points = 300");
        run(cli, "generate --out day.ndjson --shape albums --listeners 4000 --start " + MIDNIGHT);
        run(
                cli,
                "replay day.ndjson --out out --config s.toml --test --every %dm --from %s --to %s"
                        .formatted(STEP, DAY, DAY));
        List<Event> events = eventsOf(work.resolve("day.ndjson"));
        double ofEstimates = usefulShare(events, work.resolve("out"), "estimate");
        double ofCounts = usefulShare(events, work.resolve("out"), "count");

        assertThat(ofEstimates).isPositive();
        for (int sample : List.of(2 * events.size(), events.size() / 10)) {
            JsonNode plan = Json.MAPPER
                    .readTree(run(cli, "plan day.ndjson --config s.toml --json --sample " + sample))
                    .required("current");
            assertWithin(ofEstimates, plan, "useful_share");
            assertWithin(ofCounts, plan, "useful_share_of_counts");
        }
    }

    private static void assertWithin(double replayed, JsonNode plan, String name) {
        assertThat(replayed)
                .as(name)
                .isBetween(
                        plan.required(name + "_low").asDouble(),
                        plan.required(name + "_high").asDouble());
    }

    private static String run(Cli cli, String command) {
        Cli.Run run = cli.run((Object[]) command.split(" "));
        assertThat(run.finish().process().exitValue()).as(run.err()).isIn(0, 3);
        return run.out();
    }

    /** The day's events in order of time, each once. */
    private static List<Event> eventsOf(Path file) throws IOException {
        Map<String, Event> byId = new HashMap<>();
        try (Stream<String> lines = Files.lines(file)) {
            lines.map(Json.MAPPER::readTree).forEach(event -> {
                long millis = Instant.parse(event.required("time").asString()).toEpochMilli() - MIDNIGHT.toEpochMilli();
                byId.put(event.required("event_id").asString(), new Event(Math.floorDiv(millis, 60_000), keyOf(event)));
            });
        }
        return byId.values().stream()
                .filter(event -> event.minute >= 0 && event.minute < 1440)
                .sorted(Comparator.comparingLong(Event::minute))
                .toList();
    }

    private static String keyOf(JsonNode row) {
        return row.required("track").asString() + "/" + row.required("region").asString();
    }

    private static double usefulShare(List<Event> events, Path releases, String column) throws IOException {
        Map<String, Long> raw = new HashMap<>();
        double shares = 0;
        int seen = 0;
        for (int minute = STEP - 1; minute < 1440; minute += STEP) {
            while (seen < events.size() && events.get(seen).minute <= minute) {
                raw.merge(events.get(seen++).key, 1L, Long::sum);
            }
            Path release = releases.resolve("%sT%02d%02dZ.ndjson".formatted(DAY, minute / 60, minute % 60));
            for (String line : Files.readAllLines(release)) {
                JsonNode row = Json.MAPPER.readTree(line);
                long truth = raw.getOrDefault(keyOf(row), 0L);
                if (row.hasNonNull(column) && 10 * Math.abs(row.required(column).asLong() - truth) <= truth) {
                    shares += (double) truth / Math.max(1, seen);
                }
            }
        }
        return shares * STEP / 1440;
    }
}
