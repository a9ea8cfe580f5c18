package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Lengthy
class LongReplayIT {
    @Test
    void aGapOfOverAYearBeforeOneListenersEventIsReplayed(@TempDir Path work) throws IOException {
        Files.writeString(
                work.resolve("plays"),
                Play.ndjson(List.of(new Play("e", "ann", "t", "US", Instant.parse("2026-01-03T05:00:00Z")))));

        try (Cli.Run run = Cli.in(work)
                .start((Object[]) "replay plays --out out --every 1d --from 2025-01-01 --to 2026-01-04".split(" "))) {
            Eventually.await(
                    "the replay ends",
                    Duration.ofMinutes(20),
                    () -> !run.process().isAlive());
            run.ok();
        }
        assertThat(work.resolve("out").toFile().list()).hasSize(369 + 1).contains("replay.json");
    }
}
