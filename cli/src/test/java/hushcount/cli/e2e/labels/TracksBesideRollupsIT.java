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
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Reads that tracks answer although their subject has a daily rollup. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TracksBesideRollupsIT {
    private static final String BY_TYPE = "[[rollups]]\nkey = [\"track\", \"type\"]\nshare = 0.1\n";
    private static final String DAILY = "publish = \"daily\"\npoints = 100\nper_key = %d\n";
    private static final String PLAYS = "where = { type = \"play\" }\n";

    private LabelService service;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        String labels = fromCatalogue("label") + DAILY.formatted(4);
        String labelsPlays = fromCatalogue("label", "type") + PLAYS + DAILY.formatted(4);
        String artistsListeners = fromCatalogue("artist", "type") + PLAYS + DAILY.formatted(1);
        service = new LabelService(
                work, BY_TRACK + BY_TYPE + labels + labelsPlays + artistsListeners + fromCatalogue("label", "region"));
        service.store("track,artist,label\nt1,Ada,Harbour\nt2,Bo,Harbour\nt3,Ada,Rival\n");
        service.advanceTo("06T12:00");
        service.play(150, "t1", "t1", "t2", "t2");
        service.advanceTo("07T03:00");
        service.play(100, "t1");
        service.send(40, "US", "save", "t2");
        service.advanceTo("07T09:00");
    }

    @AfterAll
    void stop() {
        service.close();
    }

    private String reportIn(String zone) throws IOException {
        return WrittenReport.of(service.cli(Role.ANALYST), "label=Harbour", "2026-03-06", zone)
                .csv();
    }

    @Test
    void anExportOfALabelsTracksHasToday() {
        String rows = service.cli(Role.ANALYST)
                .run("export", "label=Harbour", "--per=1d", "--from=2026-03-06", "--to=2026-03-07", "--format=csv")
                .ok();

        assertThat(rows.lines()).anySatisfy(row -> assertThat(row).contains("2026-03-07T08:59", "t1", ",100,"));
    }

    @Test
    void aTypeThatTheRollupLeavesOutIsReadAtTheLatestRelease() {
        assertThat(service.read("count", "counts?label=Harbour&type=save")).containsExactly("40");
        assertThat(export("label=Harbour", "type=save", "--key=label,type").ok())
                .contains("2026-03-07T08:59");
    }

    @Test
    void soIsAMinutelyRollupThatDividesADailyOne() {
        assertThat(export("label=Harbour", "--key=label,region").ok()).contains("2026-03-07T08:59");
    }

    @Test
    void anExportThatEndsWithItsRollupSaysSo() {
        assertThat(export("label=Harbour", "type=play", "--key=label,type").err())
                .contains("ends with the UTC day 2026-03-06");
    }

    @Test
    void anUnknownFilterIsRefusedAlsoIfItIsGroupedBy() {
        String refusal = "nor the catalogue has \"country\"";

        assertThat(export("label=Harbour", "country=DE", "--key=track,country").err())
                .contains(refusal);
        assertThat(service.cli(Role.ANALYST)
                        .run("get", "artist=Ada", "country=DE", "--group-by=country")
                        .err())
                .contains(refusal);
    }

    @Test
    void soItIsBesideAFileOfKeysWhoseOwnColumnsStillGroup(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("tracks.csv"), "track,country\nt1,SE\n");
        Cli analyst = service.cli(Role.ANALYST);

        assertThat(analyst.run("get", "--catalogue", file, "--key=track", "country=DE", "--group-by=country")
                        .err())
                .contains("nor the catalogue has \"country\"");
        assertThat(analyst.run("get", "--catalogue", file, "region=US", "--group-by=country,region", "--format=csv")
                        .ok())
                .contains("SE,US,");
    }

    private Cli.Run export(String... words) {
        return service.cli(Role.ANALYST)
                .run(Stream.concat(Stream.of("export", "--per=1d", "--from=2026-03-06"), Stream.of(words))
                        .toArray());
    }

    @Test
    void aLocalDaysPlaysHaveItsEvening() throws IOException {
        assertThat(reportIn("America/Los_Angeles")).contains("play_total,Harbour,,700,");
    }

    @Test
    void aReportGivesNoListenersAsPlays() throws IOException {
        assertThat(reportIn("UTC")).contains("play_total,Harbour,,600,").doesNotContain("play_artist,Bo,,150,");
    }

    @Test
    void aLookUpHasOneUnit() {
        var keys = List.of(Map.of("artist", "Ada", "type", "play"), Map.of("artist", "Bo", "type", "play"));
        List<String> counts = column(
                "count",
                service.scopedTo("label=Harbour")
                        .query(
                                "/v1/counts",
                                Map.of("keys", keys, "group_by", List.of("artist"), "minute", "2026-03-06")));

        assertThat(counts.getFirst()).as("two artists with the same audience").isEqualTo(counts.getLast());
    }
}
