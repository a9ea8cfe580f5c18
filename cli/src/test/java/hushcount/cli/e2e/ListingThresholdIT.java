package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.FixedSecrets;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays two days. On the second, the first day's tracks are played in a region where none of them was listed. */
@Lengthy
@ExtendWith(FixedSecrets.class)
class ListingThresholdIT {
    private static final int TRACKS = 200;

    private final StringBuilder events = new StringBuilder("event_id,user,track,region,time\n");
    private int listeners;

    /** With two plays each, the cap of one play a key refuses half of the first day's events. */
    @ParameterizedTest
    @CsvSource({"1, 5.9, 6.8", "2, 9.9, 11"})
    void knownKeysAreListedSoonerAfterADayWhoseCapsRefusedLittle(
            int playsEach, double fewestDeviations, double mostDeviations, @TempDir Path work) throws IOException {
        play("local", "DE", "2026-03-05T22:00:00Z", 500, playsEach);
        for (int track = 0; track < TRACKS; track++) {
            play("t" + track, "US", "2026-03-05T22:00:00Z", 1000, playsEach);
            play("t" + track, "DE", "2026-03-06T00:10:00Z", 10 + track / 4, 1);
        }
        Files.writeString(work.resolve("events.csv"), events);
        Files.writeString(work.resolve("s.toml"), """
                privacy.epsilon = 10.0
                caps = { points = 4, per_key = 1 }
                estimate = { share = 0.5, by = [] }
                """);

        Cli.in(work)
                .run((Object[])
                        "replay events.csv --out out --config s.toml --every 32m --from 2026-03-05 --to 2026-03-06 --format ndjson"
                                .split(" "))
                .ok();

        List<Double> deviations = Files.readAllLines(work.resolve("out/2026-03-06T0031Z.ndjson")).stream()
                .map(Json.MAPPER::readTree)
                .map(row -> row.required("count").asDouble()
                        / row.required("stddev").asDouble())
                .sorted()
                .toList();
        assertThat(deviations.getFirst()).isBetween(fewestDeviations, mostDeviations);
    }

    private void play(String track, String region, String time, int crowd, int playsEach) {
        for (int end = listeners + crowd; listeners < end; listeners++) {
            for (int play = 0; play < playsEach; play++) {
                events.append("e%d-%d,u%d,%s,%s,%s\n".formatted(listeners, play, listeners, track, region, time));
            }
        }
    }
}
