package hushcount.cli.e2e.labels;

import static hushcount.cli.e2e.labels.LabelService.BY_TRACK;
import static hushcount.cli.e2e.labels.LabelService.column;
import static hushcount.cli.e2e.labels.LabelService.listenersBy;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Cli;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Rollups count listeners, and tracks count plays. Each track has 100 listeners a day, who play it twice. Bo is new on the 7th. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class UnitsIT {
    private static final String ADA = "track,artist\nt1,Ada\n";

    private LabelService service;
    private Cli analyst;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        service = new LabelService(work, BY_TRACK + listenersBy("artist"));
        analyst = service.cli(Role.ANALYST);
        service.store(ADA + "t3,Cy\n");
        service.advanceTo("06T12:00");
        service.play(100, "t1", "t1", "t2", "t2");
        service.store(ADA + "t2,Bo\n");
        service.advanceTo("07T12:00");
        service.play(100, "t1", "t1", "t2", "t2");
        service.advanceTo("08T01:00");
    }

    @AfterAll
    void stop() {
        service.close();
    }

    private WrittenReport report(String artist) throws IOException {
        return WrittenReport.of(analyst, "artist=" + artist, "2026-03-07", "UTC");
    }

    @Test
    void aReportNamesTheUnitOfRowsThatDifferFromItsTotal() throws IOException {
        assertThat(report("Ada").csv()).contains("\ntotal,Ada,,100,", "\nday,2026-03-07,,100,", "\ntrack_events,t1,");
        assertThat(report("Ada").page()).contains("By day</h2>", "By track: events, not listeners");
    }

    @Test
    void aReportSetsNoMovementOfPlaysBesideListeners() throws IOException {
        assertThat(report("Ada").csv()).contains("\nmovement,Ada,,0,");
        assertThat(report("Bo").csv()).contains("\ntotal,Bo,,100,").doesNotContain("movement");
    }

    @Test
    void moversOfListenersCompareListeners() {
        var question = Map.of("keys", List.of(Map.of("artist", "Ada")), "since", "1d", "minute", "2026-03-07");

        assertThat(column("period_events", service.api(Role.ANALYST).query("/v1/movers", question)))
                .containsExactly("100");
    }

    @Test
    void listenersThatTheCapsMayHaveLeftOutGetNoVerdict() {
        var question = Map.of("keys", List.of(Map.of("artist", "Ada")), "since", "1d", "minute", "2026-03-07");
        Api.Response answer = service.api(Role.ANALYST).query("/v1/movers", question);

        assertThat(column("moved", answer)).containsExactly("null");
        assertThat(column("movement_high", answer)).containsExactly("null");
    }

    @Test
    void aComparisonOfListenersHasNoPlaysInIt() {
        assertThat(analyst.run("get", "artist=Ada", "--with=Bo", "--per=1d", "--day=2026-03-06", "--format=csv")
                        .ok())
                .contains("Ada,100,", "Bo,,,,unknown");
    }

    @Test
    void anArtistsListenersAreNotAddedToATracksPlays() {
        var keys = List.of(Map.of("artist", "Ada"), Map.of("track", "t2"));

        Api.Response answer =
                service.api(Role.ANALYST).query("/v1/counts", Map.of("keys", keys, "minute", "2026-03-07"));

        assertThat(answer.require().at("/sum/count").asLong()).isEqualTo(400);
    }

    @Test
    void artistsWhoHaveNoUnitInCommonAreRefused() {
        var keys = List.of(Map.of("artist", "Bo"), Map.of("artist", "Cy"));

        Api.Response answer =
                service.api(Role.ANALYST).query("/v1/counts", Map.of("keys", keys, "minute", "2026-03-06"));

        assertThat(answer.status()).isEqualTo(404);
        assertThat(answer.body()).contains("only a count of listeners");
    }
}
