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

/** The feed is held up in the morning's watch, and its backlog comes at 08:00, after the watch's end. The evening's watch is whole. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WatchedBacklogIT {
    private static final String WATCHED = "first_plays_since=release&minute=2026-03-06";

    private LabelService service;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        service = new LabelService(work, BY_TRACK);
        service.store("track,album,released\ndawn,Dawn,2026-03-06T05:00Z\ndusk,Dusk,2026-03-06T18:00Z\n");
        service.advanceTo("06T05:10");
        service.play(1000, "dawn");
        service.advanceTo("06T08:00");
        var backlog = IntStream.range(0, 3000)
                .mapToObj(user -> Map.of(
                        "event_id",
                        "held",
                        "user",
                        "held" + user,
                        "track",
                        "dawn",
                        "region",
                        "US",
                        "time",
                        at("06T06:00")))
                .toList();
        service.api(Role.INGEST).query("/v1/events", backlog).require();
        service.advanceTo("06T18:10");
        service.play(500, "dusk");
        service.advanceTo("07T02:00");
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
    void anotherWatchOfTheDayHasNoMark() {
        assertThat(service.read("track", "top?" + WATCHED)).containsExactly("dawn", "dusk");
        assertThat(service.read("incomplete", "top?" + WATCHED)).containsExactly("true", "false");
    }
}
