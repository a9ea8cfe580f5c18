package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Lengthy;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** When the export of a range ends. */
@Lengthy
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FollowIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");

    private LocalCluster cluster;
    private Path work;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        work = dir;
        cluster = LocalCluster.builder(dir.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse("key = ['track', 'minute']"))
                .testClock(START)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        cluster.setClock(START.plus(ofMinutes(1)));
        cluster.awaitPublished(START);
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void aRangeBeforeTheClusterEndsAtOnce() {
        Cli.in(work)
                .run((Object[]) "export --dir cluster --follow --out old --from 2026-03-01 --to 2026-03-02".split(" "))
                .failsWith("2026-03-02 has no release so far, but can still be imported");
    }

    @Test
    void withoutFollowSoDoesOnePastTheLatestReleaseEvenIfAFieldIsNamedMinute() {
        Cli.in(work)
                .run((Object[]) "export --dir cluster --out day --from 2026-03-06 --to 2026-03-06".split(" "))
                .failsWith("Add --follow");
    }

    @Test
    void itEndsOnceItsReaderHasLeft() throws Exception {
        String program = Cli.ROOT.resolve("bin/hushcount").toString();
        Process export = new ProcessBuilder(program, "export", "--dir", "cluster", "--follow", "--out", "new")
                .directory(work.toFile())
                .start();
        try {
            export.getInputStream().close();

            assertThat(export.waitFor(Cli.PATIENCE)).isTrue();
            assertThat(export.exitValue()).isEqualTo(141);
        } finally {
            export.destroyForcibly();
        }
    }
}
