package hushcount.cli.e2e.faults;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Lengthy
class ReadsWithoutControllerIT {
    private static final Instant LAST = Instant.parse("2026-03-06T23:59:00Z");

    @Test
    void commandsThatNameOnlyPublishedMinutesWork(@TempDir Path work) throws IOException {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, LAST)) {
            drill.tally.post(drill.api(Role.INGEST), Play.crowd(300, "t", "US", LAST));
            drill.publishUntil(LAST.plus(ofMinutes(2)));
            drill.awaitSettled();
            drill.api(Role.ANALYST).read("/v1/releases/latest").require();
            drill.node("n2").kill();
            drill.node("n3").kill();

            assertThat(drill.run("get", "track=t", "region=US", "--day", "2026-03-06", "--sum", "--format", "ndjson")
                            .ok())
                    .contains("\"count\":300");
            drill.run("export", "--from", LAST, "--to", LAST, "--out", "out").ok();
            assertThat(work.resolve("out").toFile().list()).hasSize(1);
        }
    }
}
