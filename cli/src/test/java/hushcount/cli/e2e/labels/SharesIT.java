package hushcount.cli.e2e.labels;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Ratios whose denominator is another subject, and sums that stand for more keys than are listed. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SharesIT {
    private LabelService service;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        service = new LabelService(work, "[[rollups]]\nkey = [\"track\", \"type\"]\nshare = 0.2\n");
        service.store(
                "track,album,artist,label\nt1,Low Tide,Ada,Harbour\nt2,High Noon,Bo,Harbour\nt3,Elsewhere,Ada,Rival\n");
        service.advanceTo("06T12:00");
        service.play(2500, "t1");
        service.play(7500, "t2");
        service.play(17_500, "t3");
        service.send(500, "US", "skip", "t1");
        service.send(1, "LI", "save", "t2");
        service.advanceTo("06T13:00");
    }

    @AfterAll
    void stop() {
        service.close();
    }

    @Test
    void anAlbumOrATrackIsDividedByItsWholeLabel() {
        assertThat(service.read("ratio", "ratio?album=Low+Tide&type=play&over.label=Harbour"))
                .containsExactly("0.25");
        assertThat(service.read("ratio", "ratio?track=t2&type=play&over.label=Harbour"))
                .containsExactly("0.75");
    }

    @Test
    void anArtistsShareOfALabelLeavesOutHerOtherLabels() {
        assertThat(service.read("ratio", "ratio?artist=Ada&type=play&over.label=Harbour"))
                .containsExactly("0.25");
        assertThat(service.read("ratio", "ratio?artist=Bo&type=play&over.artist=Ada"))
                .containsExactly("0.375");
    }

    @Test
    void aSmallShareIsNotRoundedToNothing() {
        assertThat(service.cli(Role.ANALYST)
                        .run("get", "track=t2", "type=save", "--over", "type=play")
                        .ok())
                .startsWith("0.013");
    }

    @Test
    void aMisspeltTypeGetsAHint() {
        var run = service.cli(Role.ANALYST).run("get", "track=t1", "type=skips", "--over", "type=play");
        run.ok();

        assertThat(run.err()).contains("Did you mean type=skip?");
    }

    @Test
    void theSumOfTheListedTypesHasNoUpperEnd() {
        assertThat(service.cli(Role.ANALYST)
                        .run("get", "label=Harbour", "--group-by", "type")
                        .ok())
                .containsPattern("Sum\n.*\n10,500 +10,500 or more +at least");
    }
}
