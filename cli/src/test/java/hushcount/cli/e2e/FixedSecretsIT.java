package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.FixedSecrets;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The fixture finds its callers by name, so it would stop working in silence if they moved. */
@Lengthy
@ExtendWith(FixedSecrets.class)
class FixedSecretsIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");

    @Test
    void twoClustersPublishTheSameNoise(@TempDir Path work) throws IOException {
        assertThat(series(work.resolve("first"))).isEqualTo(series(work.resolve("second")));
    }

    private static String series(Path folder) throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(folder)
                .nodes(1)
                .testClock(START)
                .javaOptions(LocalCluster.QUICK_START, FixedSecrets.javaOption())
                .start()) {
            new Tally().post(cluster.api(Role.INGEST), Play.crowd(5000, "t", "US", START));
            cluster.setClock(START.plusSeconds(600));
            cluster.awaitPublished(START.plusSeconds(540));
            return cluster.api(Role.ANALYST)
                    .read("/v1/series?track=t&region=US")
                    .text();
        }
    }
}
