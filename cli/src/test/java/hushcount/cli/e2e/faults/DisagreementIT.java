package hushcount.cli.e2e.faults;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Drill;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.server.admin.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes of three miscount, each in its own way. */
@Lengthy
class DisagreementIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void theReleaseIsWithheldUntilTheRemedyBringsTheRightCounts() throws IOException {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START, Miscounter.install(work))) {
            drill.playMinute();
            Instant disputed = drill.now();
            Miscounter.miscount(work, drill.node("n2").pid(), 1);
            Miscounter.miscount(work, drill.node("n3").pid(), 2);
            drill.send(1500);
            drill.setClock(disputed.plus(ofMinutes(1)));

            Status.Withheld withheld = drill.awaitWithheld("counter shards disagree");
            assertThat(withheld.minute()).isEqualTo(disputed);
            assertThat(withheld.shards()).isNotEmpty();
            assertThat(drill.run("status").ok())
                    .contains("WITHHELD", "counter shards disagree", "Restart their nodes one at a time");
            assertThat(drill.latest()).contains(START);
            assertThat(drill.readStatus(disputed)).isIn(404, 503);
            drill.assertUnchanged();

            for (LocalNode node : List.of(drill.node("n2"), drill.node("n3"))) {
                node.stop();
                node.start();
                drill.cluster.awaitReady(node);
            }
            drill.publishUntil(drill.now());
            // The two that were wrong must now agree, on the old minutes too.
            drill.awaitSettled();
            drill.node("n1").kill();
            drill.playMinute();
            drill.assertUnchanged();
        }
    }
}
