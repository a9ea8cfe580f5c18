package hushcount.cli.e2e.faults;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.fixtures.Lengthy;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status;
import hushcount.server.identity.Role;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes lose two, so the controller goes on and some ledger shards keep one copy. */
@Lengthy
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
    void survivorsOfTwoDeadNodesGoOnWithTheirIdsAndCaps() {
        List<Play> counted = drill.playMinute();
        assertThatThrownBy(() -> declareLost(1, "n3")).hasMessageContaining("has a leader");
        drill.awaitEveryCopy();
        drill.node("n1").kill();
        drill.node("n2").kill();
        drill.pushClock(drill.now().plus(ofMinutes(1)));
        Status status = drill.awaitStatus(
                "two silent nodes",
                now -> now.nodes().stream()
                        .filter(node -> node.state().equals("silent"))
                        .map(Status.NodeStatus::id)
                        .toList()
                        .equals(List.of("n1", "n2")));
        assertThat(drill.awaitWithheld("not sealed").remedy()).contains("declare-lost");
        Map<String, String> shardsBySurvivor = status.problems().stream()
                .map(ONE_LEFT::matcher)
                .filter(Matcher::matches)
                .collect(Collectors.groupingBy(
                        found -> found.group(2), Collectors.mapping(found -> found.group(1), Collectors.joining(","))));
        assertThat(shardsBySurvivor).isNotEmpty();
        shardsBySurvivor.forEach(
                (survivor, shards) -> drill.run("admin", "declare-lost", "--shard", shards, "--survivor", survivor)
                        .ok());

        drill.api(Role.OPERATOR).admin(new AdminRequest.Drain("n1"));
        drill.api(Role.OPERATOR).admin(new AdminRequest.Drain("n2"));
        drill.publishUntil(drill.now());
        assertThat(drill.tally.post(drill.api(Role.INGEST), counted)).containsOnly("duplicate");
        drill.playUntilSettled(3);
        drill.node("n3").kill();
        drill.playMinute();
        drill.assertUnchanged();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEmptiedCopyIsRefusedAndARestartedOneProvesItself(boolean countersSaved) throws Exception {
        List<Play> counted = drill.playMinute();
        drill.awaitCheckpoints();
        drill.awaitEveryCopy();
        drill.restartAll(node -> {
            if (Set.of("n1", "n2").contains(node.id())) {
                node.wipe();
            }
            if (!countersSaved) {
                Directories.deleteTree(node.directory().data().resolve("counter"));
            }
        });
        for (int shard : stuckShards()) {
            assertThatThrownBy(() -> declareLost(shard, "n1")).hasMessageContaining("holds more");
            declareLost(shard, thirdHolder(shard));
        }
        drill.publishUntil(drill.now());
        assertThat(drill.tally.post(drill.api(Role.INGEST), counted)).containsOnly("duplicate");
        drill.playUntilSettled(5);
        drill.assertUnchanged();
    }

    @Test
    void aSurvivorThatMissesAReleaseTakesNoEvents() throws IOException {
        drill.restartAll(drill::saveDisk);
        drill.awaitSettled();
        drill.playMinute();
        drill.awaitCheckpoints();
        drill.restartAll(node -> {
            if (Set.of("n1", "n2").contains(node.id())) {
                Directories.deleteTree(node.directory().data().resolve("raft/1"));
            } else if (node.id().equals("n3")) {
                drill.rollBack(node, "raft/1");
            }
        });
        assertThat(stuckShards()).containsExactly(1);
        declareLost(1, "n3");
        drill.awaitStatus(
                "the survivor's own check",
                status -> status.problems().stream()
                        .anyMatch(problem -> problem.startsWith("n3, ledger 1") && problem.contains("lacks part")));
        Api.Response answer = drill.api(Role.INGEST)
                .post(
                        "/v1/events",
                        "application/x-ndjson",
                        Play.ndjson(drill.plays(500)).getBytes(StandardCharsets.UTF_8));
        assertThat(answer.status()).isEqualTo(503);
        assertThat(drill.awaitWithheld("not sealed").shards()).containsExactly("ledger 1");
        drill.abandonToday();
        drill.assertUnchanged();
    }

    /** Moves the clock, and waits until only the shards with two emptied copies are stuck. */
    private List<Integer> stuckShards() {
        drill.pushClock(drill.now().plus(ofMinutes(1)));
        Status status = drill.awaitStatus(
                "the other shards' seals",
                now -> now.withheld() != null
                        && !now.withheld().shards().isEmpty()
                        && now.withheld().shards().stream()
                                .allMatch(shard -> waitingAtGate(now, shard).size() == 3));
        return status.withheld().shards().stream()
                .map(shard -> Integer.valueOf(shard.replace("ledger ", "")))
                .toList();
    }

    private String thirdHolder(int shard) {
        return Collections.max(waitingAtGate(drill.api(Role.OPERATOR).status(), "ledger " + shard));
    }

    private static List<String> waitingAtGate(Status status, String shard) {
        return status.problems().stream()
                .filter(problem -> problem.contains(shard + ": too few copies are intact"))
                .map(problem -> problem.substring(0, 2))
                .toList();
    }

    private void declareLost(int shard, String survivor) {
        drill.api(Role.OPERATOR).admin(new AdminRequest.DeclareLost(shard, survivor));
    }
}
