package hushcount.cli.e2e.labels;

import static hushcount.cli.e2e.labels.LabelService.BY_TRACK;
import static org.assertj.core.api.Assertions.assertThat;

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

/** Watches that a second record, a late catalogue or midnight cuts in two. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WatchesIT {
    private static final String WATCHED = "first_plays_since=release&";
    private static final String BOTH_DAYS = "counts?since=2026-03-06&" + WATCHED;
    private static final String IN_TIME = """
            track,album,released
            twice,Plain,2026-03-06T05:00Z
            twice,Deluxe,2026-03-07T05:00Z
            night,Night,2026-03-06T23:00Z
            again,Eve,2026-03-06T23:00Z
            again,Morning,2026-03-07T05:00Z
            """;

    private LabelService service;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        service = new LabelService(work, BY_TRACK);
        service.store(IN_TIME);
        service.advanceTo("06T05:10");
        service.play(500, "twice");
        service.store(IN_TIME + "late,Late,2026-03-06T23:00Z\n");
        for (String time : List.of("06T23:10", "07T00:10")) {
            service.advanceTo(time);
            service.play(100, "late");
            Map<String, Object> ofOneFan = Map.of(
                    "event_id", time, "user", "fan", "track", "night", "region", "US", "time", LabelService.at(time));
            service.api(Role.INGEST).query("/v1/events", List.of(ofOneFan)).require();
        }
        service.advanceTo("07T05:10");
        service.play(50, "twice", "again");
        service.advanceTo("07T08:00");
    }

    @AfterAll
    void stop() {
        service.close();
    }

    @Test
    void aPeriodHasEachDaysWatchOfATrack() {
        assertThat(service.read("change", "series?from=2026-03-06&per=1d&" + WATCHED + "track=twice"))
                .containsExactly("500", "50");
        assertThat(service.read("change", BOTH_DAYS + "track=twice")).containsExactly("550");
    }

    @Test
    void anAlbumHasOnlyItsOwnWatch() {
        assertThat(service.read("change", BOTH_DAYS + "album=Plain")).containsExactly("500");
        assertThat(service.read("change", BOTH_DAYS + "album=Deluxe")).containsExactly("50");
    }

    @Test
    void soHasItsGroup() {
        Map<String, Object> byAlbum = Map.of(
                "keys", List.of(Map.of("track", "twice", "first_plays_since", "release")),
                "group_by", List.of("album"),
                "since", "2026-03-06");

        assertThat(LabelService.column("change", service.api(Role.ANALYST).query("/v1/counts", byAlbum)))
                .containsExactly("500", "50");
        assertThat(service.read(
                        "album", "top?minute=2026-03-06T08:00:00Z&" + WATCHED + "group_by=album,first_plays_since"))
                .containsExactly("Plain");
    }

    @Test
    void aWatchFromTheNightBeforeHidesNoLaterOne() {
        assertThat(service.read("change", BOTH_DAYS + "track=again")).containsExactly("50");
    }

    @Test
    void onlyTheDaysWhoseCatalogueHadTheReleaseHaveWatchedMinutes() {
        assertThat(service.read("watched_minutes", "counts?since=12h&" + WATCHED + "track=late"))
                .containsExactly("68");
        assertThat(service.read("watched_minutes", "series?from=2026-03-06&per=1d&" + WATCHED + "track=late"))
                .containsExactly("0", "68");
        assertThat(service.read("watched_minutes", "counts?since=12h&" + WATCHED + "track=night"))
                .containsExactly("128");
    }

    @Test
    void aTablesIntervalHoldsTheListenersOfAWatchAcrossMidnight() {
        Cli analyst = service.cli(Role.ANALYST);

        assertThat(analyst.run("get", "track=night", "first_plays_since=release", "--since=12h", "--format=table")
                        .ok())
                .contains("1 to 2");
        assertThat(analyst.run("get", "track=late", "first_plays_since=release", "--since=12h", "--format=table")
                        .ok())
                .contains("100 to 100");
    }

    @Test
    void soDoesARowsAndASums() {
        String night = "counts?since=12h&" + WATCHED + "track=night";
        assertThat(service.read("change_low", night)).containsExactly("1");
        assertThat(service.read("change_high", night)).containsExactly("2");
        assertThat(service.read("change_low", "counts?since=12h&" + WATCHED + "track=late"))
                .containsExactly("100");

        Map<String, Object> sum = Map.of(
                "keys", List.of(Map.of("track", "night", "first_plays_since", "release")),
                "group_by", List.of(),
                "since", "12h");
        assertThat(LabelService.column("change_low", service.api(Role.ANALYST).query("/v1/counts", sum)))
                .containsExactly("1");
    }
}
