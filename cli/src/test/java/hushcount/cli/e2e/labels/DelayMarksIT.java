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

/** A period is to be delayed if, and only if, 5% of its region's events moved. Each day has one case. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DelayMarksIT {
    private LabelService service;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        service = new LabelService(work, BY_TRACK);
        service.advanceTo("06T00:05");
        play("US", 300, 0, 1, "05T23:55");
        service.advanceTo("06T00:20");
        play("US", 300, 1, 100, "06T00:20");

        service.advanceTo("07T12:00");
        play("US", 600, 0, 90, "07T12:00");
        service.advanceTo("07T18:20");
        play("US", 600, 90, 100, "07T17:40");

        service.advanceTo("08T05:10");
        play("US", 10_000, 0, 1, "08T05:10");
        service.advanceTo("08T06:05");
        play("DE", 200, 1, 2, "08T05:10");
        service.advanceTo("08T08:00");
    }

    /** A region's first listeners each play the tracks from one number up to another. */
    private void play(String region, int listeners, int firstTrack, int endTrack, String time) {
        for (int track = firstTrack; track < endTrack; track++) {
            String id = "t" + track;
            var events = IntStream.range(0, listeners)
                    .mapToObj(user -> Map.of(
                            "event_id",
                            time + id,
                            "user",
                            region + user,
                            "track",
                            id,
                            "region",
                            region,
                            "time",
                            at(time)))
                    .toList();
            service.api(Role.INGEST).query("/v1/events", events).require();
        }
    }

    @AfterAll
    void stop() {
        service.close();
    }

    @Test
    void aDayThatTookInOnePercentFromItsEveIsNotMarked() {
        assertThat(service.read("delayed", "counts?track=t0&region=US&since=1d&minute=2026-03-06"))
                .containsExactly("false");
    }

    @Test
    void aPeriodThatLostItsListenersLastTenthIsMarked() {
        assertThat(service.read("delayed", "counts?track=t0&region=US&since=18h&minute=2026-03-07T17:59:00Z"))
                .containsExactly("true");
    }

    @Test
    void aSmallRegionsOutageMarksItsKeys() {
        assertThat(service.read("delayed", "counts?track=t1&region=DE&since=1h&minute=2026-03-08T05:59:00Z"))
                .containsExactly("true");
    }

    @Test
    void andTheWorldwideKeysThatHoldThem() {
        assertThat(service.read("delayed", "counts?track=t1&since=1h&minute=2026-03-08T05:59:00Z"))
                .containsExactly("true");
    }
}
