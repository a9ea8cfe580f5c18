package hushcount.cli.e2e.labels;

import static hushcount.cli.e2e.labels.LabelService.fromCatalogue;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.read.Answer;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Without noise, every bound that a sum, a ratio or a movement states holds the truth. The days have what makes figures lack
 * something: a rollup whose caps cut albums short, singles that the day's catalogue lacks, tracks too small to be listed, and lost
 * events. The main key refuses nothing, so its estimates leave nothing to chance.
 */
class StatedBoundsIT {
    private static final int ARTISTS = 8;
    private static final int TRACKS_EACH = 5;
    private static final int DAYS = 3;
    private static final int DAY_WITH_A_LOSS = 2;
    private static final String BY_TYPE = "[[rollups]]\nkey = [\"track\", \"type\"]\nshare = 0.2\n";
    private static final String PLAYS = fromCatalogue("artist") + "where = { type = \"play\" }\npoints = 100\n";

    private final long[][] plays = new long[DAYS][ARTISTS];
    private final long[][] skips = new long[DAYS][ARTISTS];
    private final List<String> stated = new ArrayList<>();

    private LabelService service;

    @ParameterizedTest
    @CsvSource({"1, any, true", "2, listed, true", "3, any, false"})
    void everyStatedBoundHoldsTheTruth(
            long seed, String lookups, boolean isDaily, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work)
            throws IOException {
        String rollup = PLAYS + (isDaily ? "per_key = 2\npublish = \"daily\"\n" : "per_key = 5\n");
        try (LabelService started =
                new LabelService(work, "privacy.lookups = \"" + lookups + "\"\n" + BY_TYPE + rollup)) {
            service = started;
            listen(new Random(seed));
            for (int day = 0; day < DAYS; day++) {
                for (int artist = 0; artist < ARTISTS; artist++) {
                    checkSkips(day, artist);
                    checkRatio(day, artist);
                    // The first day's single was out of that day's rollup, which then stands for other tracks.
                    if (day > 0 && (isDaily || !hasSingle(artist))) {
                        checkMovement(day, artist);
                    }
                }
            }
            assertThat(stated).contains("sum", "ratio", "movement");
            checkReport();
        }
    }

    private static boolean hasSingle(int artist) {
        return artist % 4 == 0;
    }

    private static String catalogue(IntPredicate isIn) {
        return IntStream.range(0, ARTISTS * TRACKS_EACH)
                .filter(isIn)
                .mapToObj(track -> "t%d,a%d\n".formatted(track, track / TRACKS_EACH))
                .collect(Collectors.joining("", "track,artist\n", ""));
    }

    private void listen(Random random) throws IOException {
        service.store(catalogue(track -> track % TRACKS_EACH > 0 || !hasSingle(track / TRACKS_EACH)));
        for (int day = 0; day < DAYS; day++) {
            service.advanceTo("0" + (6 + day) + "T12:00");
            service.store(catalogue(_ -> true));
            for (int artist = 0; artist < ARTISTS; artist++) {
                String[] album = IntStream.range(artist * TRACKS_EACH, (artist + 1) * TRACKS_EACH)
                        .mapToObj(track -> "t" + track)
                        .toArray(String[]::new);
                int fans = random.nextInt(20, 300);
                service.play(fans, album);
                plays[day][artist] = (long) fans * TRACKS_EACH;
                for (String track : album) {
                    int casual = random.nextInt(20, 300);
                    int skippers = artist % 2 == 1 && random.nextBoolean() ? 1 : random.nextInt(20, 200);
                    service.play(casual, track);
                    service.send(skippers, "US", "skip", track);
                    plays[day][artist] += casual;
                    skips[day][artist] += skippers;
                }
                plays[day][artist] += day == DAY_WITH_A_LOSS ? 5000 : 0;
            }
        }
        service.advanceTo("09T01:00");
        service.cli(Role.OPERATOR)
                .run("admin", "incident", "add", "type=play", "--from=2026-03-08T14:00Z", "--to=2026-03-08T15:00Z")
                .ok();
    }

    private JsonNode sumOf(String path, int day, int artist, String type) {
        Map<String, Object> question = Map.of(
                "keys", List.of(Map.of("artist", "a" + artist, "type", type)),
                "group_by", List.of(),
                "since", "1d",
                "minute", dateOf(day));
        return service.api(Role.ANALYST).query(path, question).require().requiredAt("/rows/0");
    }

    private static String dateOf(int day) {
        return "2026-03-0" + (6 + day);
    }

    private void checkSkips(int day, int artist) {
        JsonNode row = sumOf("/v1/counts", day, artist, "skip");
        Answer answer = Answer.of(row, false);
        check("sum", row, answer.low(), answer.high(), (double) skips[day][artist]);
    }

    private void checkMovement(int day, int artist) {
        for (var type : Map.of("play", plays, "skip", skips).entrySet()) {
            JsonNode row = sumOf("/v1/movers", day, artist, type.getKey());
            long rise = type.getValue()[day][artist] - type.getValue()[day - 1][artist];
            check("movement", row, numberIn(row, "movement_low"), numberIn(row, "movement_high"), (double) rise);
            if (row.path("moved").asBoolean(false)) {
                assertThat(Long.signum(row.required("movement").asLong()))
                        .as("%s", row)
                        .isEqualTo(Long.signum(rise));
            }
        }
    }

    private void checkRatio(int day, int artist) {
        JsonNode row = service.api(Role.ANALYST)
                .read("/v1/ratio?artist=a%d&type=skip&over.type=play&since=1d&minute=%s".formatted(artist, dateOf(day)))
                .require();
        double rate = (double) skips[day][artist] / plays[day][artist];
        check("ratio", row, numberIn(row, "ratio_low"), numberIn(row, "ratio_high"), rate);
    }

    private static Number numberIn(JsonNode row, String name) {
        return row.required(name).isNull() ? null : row.get(name).numberValue();
    }

    private void check(String kind, JsonNode row, Number low, Number high, double truth) {
        assertThat(truth)
                .as("%s", row)
                .isBetween(
                        low == null ? Double.NEGATIVE_INFINITY : low.doubleValue(),
                        high == null ? Double.POSITIVE_INFINITY : high.doubleValue());
        if (high != null) {
            stated.add(kind);
        }
    }

    /** The cluster began at 22:00 on the 5th. */
    private void checkReport() throws IOException {
        var report = service.cli(Role.ANALYST)
                .run("report", "track=t1", "type=skip", "--from=2026-03-05", "--to=2026-03-05", "--out=report");
        Path csv = service.cli(Role.ANALYST)
                .workDir()
                .resolve(report.ok().lines().toList().getLast());

        assertThat(csv).content().contains("quality,missing_minutes\n").containsPattern("\ntotal,.*,1320\n");
        assertThat(report.err()).contains("1,320 of its minutes have no release");
    }
}
