package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import hushcount.server.peer.PeerMethod;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Six real nodes in two cells, so that events, rows, reports, views and reads all take two hops. */
@Lengthy
class CellsIT {
    private static final Instant START = Instant.parse("2026-03-05T12:00:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void countsStayExactThroughRelaysAndTheLossOfOne() throws Exception {
        try (Drill drill = new Drill(work, 6, Drill.EXACT + "cluster.cell_size = 3\n", START)) {
            try (AutoCloseable _ = drill.load()) {
                List<Play> counted = drill.playMinute();
                assertThat(List.of(
                                PeerMethod.ENVELOPE,
                                PeerMethod.FORWARDED_INGEST,
                                PeerMethod.RELAYED_ROWS,
                                PeerMethod.RELAY))
                        .allSatisfy(method -> assertThat(calls(drill, method)).isPositive());

                // It is the first node's door into the other cell, and a head there.
                drill.node("n2").kill();
                drill.playMinute();
                assertThat(drill.tally.post(drill.api(Role.INGEST), counted)).containsOnly("duplicate");
            }
            drill.playMinute();
            drill.assertUnchanged();
        }
    }

    private static double calls(Drill drill, int method) {
        String line = "hushcount_peer_calls_total{method=\"" + method + "\"} ";
        return drill.running().stream()
                .flatMap(node -> drill.cluster
                        .api(node, Role.OPERATOR)
                        .get("/metrics")
                        .text()
                        .lines())
                .filter(metric -> metric.startsWith(line))
                .mapToDouble(metric -> Double.parseDouble(metric.substring(line.length())))
                .sum();
    }
}
