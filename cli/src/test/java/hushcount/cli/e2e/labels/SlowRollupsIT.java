package hushcount.cli.e2e.labels;

import static hushcount.cli.e2e.labels.LabelService.BY_TRACK;
import static hushcount.cli.e2e.labels.LabelService.column;
import static hushcount.cli.e2e.labels.LabelService.fromCatalogue;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Cli;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Reads of hourly and daily rollups between their releases, at 12:25 on their second day. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SlowRollupsIT {
    private static final String SETTINGS = BY_TRACK
            + fromCatalogue("label") + "publish = \"daily\"\npoints = 100\nper_key = 4\n"
            + fromCatalogue("title") + "publish = \"daily\"\npoints = 100\nper_key = 1\n"
            + fromCatalogue("artist") + "publish = \"hourly\"\npoints = 1000\nper_key = 10\n"
            + fromCatalogue("label") + "where = { type = \"play\" }\npublish = \"daily\"\npoints = 100\nper_key = 4\n"
            + fromCatalogue("album") + "where = { type = \"save\" }\npublish = \"hourly\"\npoints = 100\nper_key = 4\n"
            + fromCatalogue("album") + "where = { region = \"US\" }\n";

    private LabelService service;
    private Cli analyst;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        service = new LabelService(work, SETTINGS);
        analyst = service.cli(Role.ANALYST);
        service.store("track,title,artist,album,label\nt1,One,Ada,First,Harbour\n");
        service.send(30, "SE", "play", "t1");
        service.advanceTo("06T05:00");
        service.play(100, "t1", "t1");
        service.advanceTo("07T11:40");
        service.play(50, Collections.nCopies(10, "t1").toArray(String[]::new));
        service.send(20, "DE", "save", "t1");
        service.advanceTo("07T12:25");
    }

    @AfterAll
    void stop() {
        service.close();
    }

    @Test
    void tracksAnswerUpToTheLatestMinuteForWhatADailyRollupCannot() {
        assertThat(service.read("change", "series?label=Harbour&per=1d&from=2026-03-07"))
                .containsExactly("220");
        assertThat(service.read("change", "counts?label=Harbour&since=2026-03-07"))
                .containsExactly("220");
        assertThat(service.read("change", "series?label=Harbour&per=1d&from=2026-03-06&zone=-12:00"))
                .startsWith("220");
    }

    @Test
    void aSeriesOfListenersHasNoPlaysInIt() {
        assertThat(service.read("change", "series?title=One&per=1d&from=2026-03-06&to=latest"))
                .containsExactly("100", "null");
    }

    @Test
    void aRollupThatAFilterPicksIsReadAtItsNewestRelease() {
        assertThat(service.read("count", "top?type=play")).containsExactly("200");
        assertThat(analyst.run("export", "type=play").ok()).contains("\"count\":200");
        analyst.run("export", "--key", "artist", "--since", "30m").failsWith("published hourly");
    }

    @Test
    void soIsOneThatIsAskedUpToTheLatestMinuteOrBeyond() throws IOException {
        Path keys = Files.writeString(analyst.workDir().resolve("keys.csv"), "album,type\nFirst,save\n");

        assertThat(service.read("change", "series?album=First&type=save&per=1h&day=2026-03-07"))
                .hasSize(12)
                .endsWith("20");
        assertThat(analyst.run("get", "--catalogue", keys, "--key", "album,type", "--format", "ndjson")
                        .ok())
                .contains("\"count\":20");
    }

    @Test
    void aCountDoesNotDependOnThePeriodBesideIt() {
        String question = "counts?artist=Ada&minute=2026-03-07T11:59:00Z";

        assertThat(service.read("count", question + "&since=30m"))
                .isEqualTo(service.read("count", question))
                .containsExactly("520");
        assertThat(service.read("change", question + "&since=30m")).containsExactly("220");
    }

    @Test
    void aBreakdownLeavesOutTheTypesThatNothingCountsForItsSubject() {
        Map<String, Object> byType = Map.of("keys", List.of(Map.of("label", "Harbour")), "group_by", List.of("type"));

        assertThat(column("type", service.api(Role.ANALYST).query("/v1/counts", byType)))
                .containsExactly("play");
    }

    @Test
    void aBreakdownHasTheRegionsOfEveryDay() {
        Map<String, Object> byRegion =
                Map.of("keys", List.of(Map.of("track", "t1")), "group_by", List.of("region"), "since", "3d");

        assertThat(column("region", service.api(Role.ANALYST).query("/v1/counts", byRegion)))
                .containsExactly("DE", "SE", "US");
    }

    @Test
    void tracksStandInForWhatAFilterLeavesOut() {
        assertThat(service.read("count", "counts?album=First&region=DE")).containsExactly("20");
    }

    @Test
    void aFilterThatNoKeyHasIsRefused() {
        analyst.run("get", "album=First", "country=DE").failsWith("country");
        analyst.run("export", "album=First", "country=DE", "--per", "1d", "--from", "2026-03-06")
                .failsWith("country");
        analyst.run("get", "track=t1", "type=save", "--group-by", "type", "--minute", "2026-03-05")
                .failsWith("type");
    }

    @Test
    void anExportsChangeStartsAgainAtMidnight() throws IOException {
        analyst.run(
                        "export",
                        "--from",
                        "2026-03-06T23:59:00Z",
                        "--to",
                        "2026-03-07T00:01:00Z",
                        "--since",
                        "15m",
                        "--out",
                        "night")
                .ok();

        assertThat(analyst.workDir().resolve("night").toFile().list()).hasSize(3);
    }
}
