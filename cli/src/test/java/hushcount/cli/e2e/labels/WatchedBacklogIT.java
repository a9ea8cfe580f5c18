package hushcount.cli.e2e.labels;

import static hushcount.cli.e2e.labels.LabelService.BY_TRACK;
import static hushcount.cli.e2e.labels.LabelService.at;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The feed is held up in the morning's watch, and its backlog comes at 08:00, after the watch's end. The evening's watch is whole, and the night's gets its backlog after midnight. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WatchedBacklogIT {
    private static final String WATCHED = "first_plays_since=release&minute=2026-03-06";

    private LabelService service;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        service = new LabelService(work, BY_TRACK);
        service.store(
                "track,album,released\ndawn,Dawn,2026-03-06T05:00Z\ndusk,Dusk,2026-03-06T18:00Z\nlate,Late,2026-03-06T21:50Z\nlied,Lied,2026-03-06T12:00Z\n");
        service.advanceTo("06T05:10");
        service.play(1000, "dawn");
        service.advanceTo("06T08:00");
        sendBacklog("dawn", "06T06:00");
        service.advanceTo("06T12:10");
        service.play(5000, "lied");
        service.advanceTo("06T14:30");
        sendBacklog("lied", "06T13:50", "DE", 100);
        service.advanceTo("06T18:10");
        service.play(500, "dusk");
        service.advanceTo("06T22:00");
        service.play(200, "late");
        service.advanceTo("07T00:05");
        sendBacklog("late", "06T23:30");
        service.advanceTo("07T02:00");
    }

    private void sendBacklog(String track, String time) {
        sendBacklog(track, time, "US", 3000);
    }

    private void sendBacklog(String track, String time, String region, int listeners) {
        var backlog = IntStream.range(0, listeners)
                .mapToObj(user -> Map.of(
                        "event_id", track, "user", track + user, "track", track, "region", region, "time", at(time)))
                .toList();
        service.api(Role.INGEST).query("/v1/events", backlog).require();
    }

    @Test
    void aDaysLastTotalIsMarkedByABacklogAfterMidnight() {
        assertThat(service.read("incomplete", "counts?track=late&" + WATCHED)).containsExactly("true");
    }

    @AfterAll
    void stop() {
        service.close();
    }

    @Test
    void theWatchsTotalIsIncompleteFromTheBacklogOn() {
        assertThat(service.read("count", "counts?track=dawn&" + WATCHED)).containsExactly("1000");
        assertThat(service.read("incomplete", "counts?track=dawn&" + WATCHED)).containsExactly("true");
        assertThat(service.read("incomplete", "counts?album=Dawn&" + WATCHED)).containsExactly("true");
        assertThat(service.read("incomplete", "counts?track=dawn&" + WATCHED + "T07:59:00Z"))
                .containsExactly("false");
    }

    @Test
    void soIsAPeriodThatHoldsTheWatchButNoneAfterIt() {
        assertThat(service.read("change_incomplete", "counts?track=dawn&since=1d&" + WATCHED))
                .containsExactly("true");
        assertThat(service.read("change_incomplete", "counts?track=dawn&since=12h&" + WATCHED))
                .containsExactly("false");
    }

    @Test
    void aSmallRegionsBacklogIsEnough() {
        assertThat(service.read("incomplete", "counts?track=lied&" + WATCHED)).containsExactly("true");
    }

    @Test
    void anotherWatchOfTheDayHasNoMark() {
        assertThat(service.read("track", "top?" + WATCHED)).containsExactly("lied", "dawn", "dusk", "late");
        assertThat(service.read("incomplete", "top?" + WATCHED)).containsExactly("true", "true", "false", "true");
    }
}
