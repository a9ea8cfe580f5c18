package hushcount.cli.e2e.faults;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.cli.e2e.Tally;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Ledger shards have no majority when their listeners are due, and have acknowledged events that are in no release. */
@Lengthy
class LeaderlessErasureIT {
    private static final Pattern ONE_LEFT = Pattern.compile("ledger (\\d+) has no leader.*\\[(n\\d)]");
    private static final Instant MIDNIGHT = Instant.parse("2026-03-07T00:00:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    /** Of five nodes, so the controller goes on. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void loneCopiesEraseOnTimeAndLoseNothing(boolean othersReturn) throws IOException {
        try (Drill drill = new Drill(work, 5, Drill.EXACT, MIDNIGHT.minus(ofMinutes(2)))) {
            List<Play> old = Play.crowd(50, "once", "SE", drill.now());
            drill.tally.post(drill.api(Role.INGEST), old);
            drill.playMinute();
            drill.publishUntil(MIDNIGHT);
            List<Play> counted = drill.send(1500);
            drill.awaitEveryCopy();
            List<LocalNode> dead = List.of(drill.node("n1"), drill.node("n2"));
            dead.forEach(LocalNode::kill);
            assertThat(DiskSearch.findsListeners(drill.running(), old)).isTrue();

            drill.pushClock(MIDNIGHT.plus(ofMinutes(61)));
            drill.await("erasure", () -> !DiskSearch.findsListeners(drill.running(), old));
            List<String> problems = drill.awaitStatus(
                            "a shard with a lone copy",
                            status -> status.problems().stream().anyMatch(ONE_LEFT.asMatchPredicate())
                                    && status.nodes().stream()
                                                    .filter(node -> node.state().equals("silent"))
                                                    .count()
                                            == 2)
                    .problems();

            if (othersReturn) {
                dead.forEach(LocalNode::start);
                dead.forEach(drill.cluster::awaitReady);
            } else {
                for (String problem : problems) {
                    Matcher lone = ONE_LEFT.matcher(problem);
                    if (lone.matches()) {
                        drill.run("admin", "declare-lost", "--shard", lone.group(1), "--survivor", lone.group(2))
                                .ok();
                    }
                }
                dead.forEach(node -> drill.api(Role.OPERATOR).admin(new AdminRequest.Drain(node.id())));
            }
            drill.publishUntil(drill.now());
            assertThat(drill.tally.post(drill.api(Role.INGEST), counted)).containsOnly("duplicate");
            drill.playUntilSettled(othersReturn ? 5 : 3);
            drill.await("erasure everywhere", () -> !DiskSearch.findsListeners(drill.running(), old));
            drill.assertUnchanged();
        }
    }

    /** On the real clock, moved to just before midnight. No other clock answers, and there is no controller. */
    @Test
    void theLastNodeOfThreeErasesByTheTimeThatItHasKept() throws Exception {
        Faketime.require();
        try (LocalCluster cluster = LocalCluster.builder(work)
                .settings(SettingsToml.parse(Drill.NOISY + "time.lateness = \"20s\""))
                .javaOptions(LocalCluster.QUICK_START)
                .start()) {
            cluster.nodes().forEach(LocalNode::stop);
            Instant midnight = Instant.now()
                    .plus(ofMinutes(5))
                    .truncatedTo(ChronoUnit.DAYS)
                    .plus(ofDays(1));
            Duration ahead =
                    Duration.ofSeconds(Duration.between(Instant.now(), midnight).toSeconds() - 90);
            for (LocalNode node : cluster.nodes()) {
                Faketime.start(node, "+" + ahead.toSeconds());
            }
            cluster.nodes().forEach(node -> Faketime.awaitReady(cluster, node));
            Tally tally = new Tally();
            List<Play> plays = Play.crowd(3000, "hit", "SE", Instant.now().plus(ahead));
            assertThat(tally.post(cluster.api(Role.INGEST), plays)).isSubsetOf("counted", "duplicate");
            List<LocalNode> last = cluster.nodes().subList(0, 1);
            List<LocalNode> others = cluster.nodes().subList(1, 3);
            others.forEach(Faketime::kill);

            assertThat(Eventually.holdsWithin(ofMinutes(3), () -> !DiskSearch.findsListeners(last, plays)))
                    .isTrue();
            assertThat(Instant.now().plus(ahead)).isAfter(midnight.plusSeconds(20));

            for (LocalNode node : others) {
                Faketime.start(node, "+" + ahead.toSeconds());
            }
            Instant minute = midnight.minus(ofMinutes(1));
            cluster.awaitPublished(minute);
            Map<String, ?> question = Map.of("minute", minute, "keys", List.of(Map.of("track", "hit", "region", "SE")));
            JsonNode sum = cluster.api(Role.ANALYST)
                    .query("/v1/counts", question)
                    .require()
                    .required("sum");
            assertThat(sum.required("count").asDouble())
                    .isCloseTo(plays.size(), within(7 * sum.required("stddev").asDouble()));
            Eventually.await("erasure everywhere", () -> !DiskSearch.findsListeners(cluster.nodes(), plays));
        }
    }
}
