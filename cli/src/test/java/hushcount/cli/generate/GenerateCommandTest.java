package hushcount.cli.generate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Times;
import hushcount.formats.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class GenerateCommandTest {
    private static final String SPIKE = "--schedule 100:10s,0.4k:5s --start 2026-03-06T05:00:00Z";

    @TempDir
    Path dir;

    private final StringWriter errors = new StringWriter();

    private int generate(String file, String options) {
        List<String> args = new ArrayList<>(List.of("--out", dir.resolve(file).toString()));
        args.addAll(List.of(options.split(" ")));
        return new CommandLine(new GenerateCommand())
                .registerConverter(Instant.class, Times::instant)
                .setErr(new PrintWriter(errors))
                .execute(args.toArray(String[]::new));
    }

    private List<String> lines(String file, String options) throws IOException {
        assertThat(generate(file, options)).as(errors::toString).isZero();
        return Files.readAllLines(dir.resolve(file));
    }

    @Test
    void aScheduleSetsTheEventsTimes() throws IOException {
        List<String> lines = lines("spike.ndjson", SPIKE + " --late 0 --resent 0");
        assertThat(lines).hasSize(3000);
        assertThat(Json.MAPPER.readTree(lines.get(1400)).required("time").asString())
                .isEqualTo("2026-03-06T05:00:11.000Z");
    }

    @Test
    void producersSplitTheSameEvents() throws IOException {
        List<String> parts = new ArrayList<>();
        for (int producer = 0; producer < 7; producer++) {
            parts.addAll(lines("part.ndjson", SPIKE + " --producer " + producer + "/7"));
        }
        assertThat(parts.stream().sorted().toList())
                .isEqualTo(lines("whole.ndjson", SPIKE).stream().sorted().toList());
    }

    @Test
    void theFilesNamePicksItsFormat() throws IOException {
        List<String> plain = lines("day.csv", "--listeners 100 --start 2026-03-06T00:00:00Z");
        assertThat(plain).hasSize(5001).first().isEqualTo("event_id,user,track,region,type,time");

        assertThat(generate("day.csv.gz", "--listeners 100 --start 2026-03-06T00:00:00Z"))
                .isZero();
        try (InputStream packed = new GZIPInputStream(Files.newInputStream(dir.resolve("day.csv.gz")))) {
            assertThat(new String(packed.readAllBytes(), UTF_8).lines().toList())
                    .isEqualTo(plain);
        }
    }

    @Test
    void theCatalogueHasEveryPlayedTrackOnceAndNoneIsPlayedBeforeItsRelease() throws IOException {
        Path catalogue = dir.resolve("tracks.csv");
        List<String> events = lines(
                "day.csv",
                "--shape fans --listeners 2k --tracks 20k --late 0 --start 2026-03-06T00:00:00Z --catalogue-out "
                        + catalogue);
        Map<String, String> released = Files.readAllLines(catalogue).stream()
                .map(line -> line.split(",", -1))
                .collect(Collectors.toMap(cells -> cells[0], cells -> cells[5]));
        int playsOfTodaysReleases = 0;
        for (String event : events.subList(1, events.size())) {
            String[] cells = event.split(",", -1);
            String time = released.getOrDefault(cells[2], "never");
            assertThat(time.replace("Z", "")).isLessThan(cells[5]);
            playsOfTodaysReleases += time.startsWith("2026-03-06T") ? 1 : 0;
        }
        assertThat(playsOfTodaysReleases).isGreaterThan(100);
    }

    @Test
    void aShapeWithoutACatalogueSaysWhichHaveOne() {
        assertThat(generate("day.csv", "--catalogue-out " + dir.resolve("tracks.csv")))
                .isNotZero();
        assertThat(errors.toString()).contains("only the shapes fans, tidewell-fans and global");
        assertThat(dir).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --rate fast                   | a positive number
            --rate 5                      | needs a --duration
            --schedule 5                  | a rate and a length
            --schedule 5:1s --rate 5      | takes the place of
            --producer 4/4                | from 0 to N - 1
            --shape round                 | one of albums, casual
            --tracks 5                    | from 1k to 100M
            --late 2                      | the late share
            --rate 900M --duration 8760h  | no room
            """)
    void badOptionsAreNamedAndWriteNothing(String options, String message) {
        assertThat(generate("bad.ndjson", options)).isNotZero();
        assertThat(errors.toString()).contains(message);
        assertThat(dir).isEmptyDirectory();
    }
}
