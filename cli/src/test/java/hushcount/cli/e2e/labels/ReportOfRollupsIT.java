package hushcount.cli.e2e.labels;

import static hushcount.cli.e2e.labels.LabelService.BY_TRACK;
import static hushcount.cli.e2e.labels.LabelService.fromCatalogue;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Cli;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Reports under the layout of examples/tidewell.toml, in which plays are counted by artist and label, and not by track. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReportOfRollupsIT {
    private static final String DAILY_PLAYS =
            "where = { type = \"play\" }\npublish = \"daily\"\npoints = 1000\nper_key = 10\n";

    private LabelService service;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        service = new LabelService(
                work, BY_TRACK + fromCatalogue("artist") + DAILY_PLAYS + fromCatalogue("label") + DAILY_PLAYS);
        service.store("track,artist,label\nt1,Ada,Harbour\nt2,Bo,Harbour\nt3,Bo,Rival\n");
        service.advanceTo("06T05:00");
        service.play(100, Collections.nCopies(6, "t1").toArray(String[]::new));
        service.play(30, "t2", "t3");
        service.send(7, "US", "skip", "t1");
        service.advanceTo("07T03:00");
    }

    @AfterAll
    void stop() {
        service.close();
    }

    /** Both files, as one text. */
    private static String report(Cli cli, String... options) throws IOException {
        Stream<String> command = Stream.of("report", "label=Harbour", "--from", "2026-03-06");
        StringBuilder text = new StringBuilder();
        for (String file : cli.run(Stream.concat(command, Stream.of(options)).toArray())
                .ok()
                .lines()
                .toList()) {
            text.append(Files.readString(cli.workDir().resolve(file)));
        }
        return text.toString();
    }

    @Test
    void theLabelsAndItsArtistsPlaysComeFromTheirRollupsBeforeTheSumOfTracks() throws IOException {
        assertThat(report(service.cli(Role.ANALYST)))
                .containsSubsequence(
                        "reach to 2026-03-06T23:59:00Z",
                        "Total play events",
                        "Total events of every type",
                        "\nplay_total,Harbour,,630,",
                        "\nplay_day,2026-03-06,,630,",
                        "\nplay_artist,Ada,,600,",
                        "\nplay_artist,Bo,,60,",
                        "\ntotal,Harbour,,");
    }

    @Test
    void aLabelsReportDoesNotTellWhichArtistItShares() throws IOException {
        String token = service.cli(Role.OPERATOR)
                .run("admin", "token", "create", "harbour", "--role", "analyst", "--where", "label=Harbour")
                .ok()
                .strip();

        assertThat(report(service.cli(Role.ANALYST).with("HUSHCOUNT_TOKEN", token)))
                .contains("\nplay_total,Harbour,,630,", "\nartist,Ada,,", "\nartist,Bo,,")
                .doesNotContain("play_artist");
    }

    @Test
    void localDaysHaveOnlyTheSumOfTracks() throws IOException {
        assertThat(report(service.cli(Role.ANALYST), "--zone", "America/New_York"))
                .contains("\ntotal,Harbour,,")
                .doesNotContain("play_total");
    }
}
