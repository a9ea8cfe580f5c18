package hushcount.bench.faults;

import static hushcount.bench.faults.history.History.DAY_MINUTES;

import hushcount.bench.faults.history.Answer;
import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.Rules;
import hushcount.bench.faults.load.Nodes;
import hushcount.bench.faults.machine.Volume;
import hushcount.cli.local.LocalNode;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Faults that leave one node without what the next day's plan or erasure rests on. They lead a test clock over that midnight. */
final class Eve {
    private static final int HOUR_MINUTES = 60;

    /** Minutes before midnight, when tomorrow's plan is not yet frozen, and when it waits for no file any longer. */
    private static final int BEFORE_PLANNING = 70;

    private static final int PAST_PLANNING = 9;

    private static final int CATALOGUE_BYTES = 64 << 20;
    private static final int FANS = 200;

    private final Trial trial;
    private final Fleet fleet;

    Eve(Trial trial, Fleet fleet) {
        this.trial = trial;
        this.fleet = fleet;
    }

    /** Triples the first lateness, or puts it back. Returns when one of the two has ended the old day, and the other has not. */
    void changeLateness(LocalNode through) {
        long first = trial.rules.lateness().at(0);
        long before = trial.rules.lateness().at(Long.MAX_VALUE);
        long after = before == first ? Math.min(3 * first, Duration.ofDays(1).toMillis()) : first;
        int midnight = firstMinuteOf(fleet.configure(
                through, settings -> settings.withObjectProperty("time").put("lateness", after / 1000 + "s")));
        trial.rules.lateness().change(History.startOf(midnight).toEpochMilli(), after);
        reach(midnight - PAST_PLANNING);
        reach(midnight + History.minuteOf((before + after) / 2));
    }

    /** A day is planned while one disk has no room for its catalogue, and must count by artist all the same. */
    void planWithoutCatalogueOn(Volume tight, LocalNode roomy) throws IOException {
        JsonNode byArtist =
                JsonMapper.shared().valueToTree(Map.of("key", List.of("artist"), "from_catalogue", true, "share", 0.1));
        LocalDate day = fleet.configure(
                roomy,
                settings -> settings.withArrayProperty("rollups")
                        .removeIf(rollup -> rollup.path("key").equals(byArtist.path("key")))
                        .add(byArtist));
        int midnight = firstMinuteOf(day);
        String name = "debut-" + day;
        Path catalogue = Files.writeString(roomy.directory().root().resolve("upload.csv"), catalogueWith(name));
        reach(midnight - BEFORE_PLANNING);
        try (var _ = tight.leaveRoom(CATALOGUE_BYTES * 3 / 4)) {
            fleet.storeCatalogue(roomy, catalogue);
            reach(midnight - PAST_PLANNING);
            trial.expect(day + " has a plan", () -> trial.readPlanOf(midnight / DAY_MINUTES));
        }
        if (trial.history.kindsByDay.getOrDefault(midnight / DAY_MINUTES, List.of()).stream()
                .noneMatch(kind -> kind.fields().contains("artist"))) {
            trial.history.stalls.add(day + " was not planned with its catalogue");
        }
        if (reach(midnight)) {
            expectCountByArtist(name);
        }
    }

    /** It has a track of that name, by an artist of that name. */
    private static String catalogueWith(String name) {
        StringBuilder csv = new StringBuilder("track,artist,title\n%s,%s,Debut\n".formatted(name, name));
        for (int track = 0; csv.length() < CATALOGUE_BYTES; track++) {
            csv.append("filler%d,Various,%01000d\n".formatted(track, track));
        }
        return csv.toString();
    }

    /** These events are on none of the run's keys, so the history does not hold them. */
    private void expectCountByArtist(String name) {
        Instant now = Instant.ofEpochMilli(trial.time.millis());
        String events = JsonMapper.shared()
                .writeValueAsString(IntStream.range(0, FANS)
                        .mapToObj(fan -> play(name, fan, now))
                        .toList());
        trial.expect(
                name + " has its plays",
                () -> ask(Role.INGEST, "/v1/events", events).status() == 200);
        reach(trial.time.openMinute() + 1);
        trial.expect("the artist " + name + " has " + FANS + " plays", () -> {
            JsonNode row = ask(Role.ANALYST, "/v1/counts?artist=" + name, null).json();
            return Math.abs(row.path("count").asLong(0) - FANS)
                    <= Rules.MOST_STDDEVS * row.path("stddev").asDouble(0);
        });
    }

    private Map<String, String> play(String track, int fan, Instant time) {
        Map<String, String> event = new HashMap<>();
        trial.rules.kinds().forEach(kind -> kind.fields().forEach(field -> event.put(field, track)));
        event.putAll(Map.of("event_id", track, "user", "fan" + fan, "time", time.toString()));
        return event;
    }

    private Answer ask(Role role, String path, @Nullable String body) {
        return trial.nodes.ask(trial.nodes.any(), role, path, body, Nodes.READ_PATIENCE);
    }

    /** Opens that minute, an hour at a time so that the patience is for no more releases. Tells whether they all came. */
    private boolean reach(int minute) {
        while (trial.time.openMinute() < minute && trial.history.stalls.isEmpty()) {
            int next = Math.min(minute, trial.time.openMinute() + HOUR_MINUTES);
            trial.time.moveTo(History.startOf(next).toEpochMilli());
            trial.expectRelease(next - 1);
        }
        return trial.history.stalls.isEmpty();
    }

    private static int firstMinuteOf(LocalDate day) {
        return Math.toIntExact(day.toEpochDay() * DAY_MINUTES);
    }
}
