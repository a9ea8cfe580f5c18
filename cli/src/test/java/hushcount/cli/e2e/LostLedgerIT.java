package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.cluster.AdminRequest;
import hushcount.server.cluster.Status;
import hushcount.server.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Five nodes lose two, so the controller goes on and some ledger shards keep one copy. */
class LostLedgerIT {
    private static final Pattern ONE_LEFT = Pattern.compile("ledger (\\d+) has no leader.*\\[(n\\d)]");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    private Drill drill;

    @BeforeEach
    void publishAMinute() throws IOException {
        drill = new Drill(work, 5, Drill.EXACT, Instant.parse("2026-03-06T05:00:00Z"));
        drill.playMinute();
    }

    @AfterEach
    void stop() {
        drill.close();
    }

    @Test
    void survivorsThatHoldEveryReleaseGoOnWithTheirIdsAndCaps() throws IOException {
        List<Play> counted = drill.playMinute();
        drill.awaitStatus("every copy to follow", Status::settled);
        assertThatThrownBy(() -> drill.api(Role.OPERATOR).admin(new AdminRequest.DeclareLost(1, "n3")))
                .hasMessageContaining("has a leader");
        drill.node("n1").kill();
        drill.node("n2").kill();
        // A restarted survivor shows only its snapshot until it leads.
        drill.restart(List.of(drill.node("n3")), _ -> {});

        declareLost();
        drill.run("admin", "drain", "n1").ok();
        drill.run("admin", "drain", "n2").ok();
        drill.publishUntil(drill.now());
        assertThat(drill.tally.post(drill.api(Role.INGEST), counted)).containsOnly("duplicate");
        drill.playMinute();
        drill.awaitStatus(
                "three copies", status -> status.settled() && status.nodes().size() == 3);
        drill.node("n3").kill();
        drill.playMinute();
        drill.assertUnchanged();
    }

    /** Declares every shard lost that has one node left. */
    private void declareLost() {
        drill.pushClock(drill.now().plus(ofMinutes(1)));
        assertThat(drill.awaitWithheld("not sealed").remedy()).contains("declare-lost");
        Status status = drill.awaitStatus(
                "two silent nodes",
                now -> now.nodes().stream()
                                .filter(node -> node.state().equals("silent"))
                                .count()
                        == 2);
        Map<String, String> shardsBySurvivor = status.problems().stream()
                .map(ONE_LEFT::matcher)
                .filter(Matcher::matches)
                .collect(Collectors.groupingBy(
                        found -> found.group(2), Collectors.mapping(found -> found.group(1), Collectors.joining(","))));
        assertThat(shardsBySurvivor).isNotEmpty();
        shardsBySurvivor.forEach(
                (survivor, shards) -> drill.run("admin", "declare-lost", "--shard", shards, "--survivor", survivor)
                        .ok());
    }
}
