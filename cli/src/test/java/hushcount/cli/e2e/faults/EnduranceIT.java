package hushcount.cli.e2e.faults;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Days pass, one of them with a change to daylight saving, and nothing piles up. */
@Lengthy
class EnduranceIT {
    private static final Instant START = Instant.parse("2026-03-06T00:00:00Z");
    private static final Duration PAST_LATENESS = ofMinutes(61);
    private static final int DAYS = 5;
    private static final Pattern SECRET = Pattern.compile("\"hex\":\"[0-9a-f]{64}\"");

    private record Usage(long diskBytes, long files, long openFiles, long mappings, long threads, double offHeapBytes) {
        boolean isLevelWith(Usage earlier) {
            return Stream.<ToDoubleFunction<Usage>>of(
                            Usage::diskBytes,
                            Usage::files,
                            Usage::openFiles,
                            Usage::mappings,
                            Usage::threads,
                            Usage::offHeapBytes)
                    .allMatch(figure -> figure.applyAsDouble(this) < 1.2 * figure.applyAsDouble(earlier));
        }
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void listenersLeaveTheDisksOnTimeAndUsageStaysLevel() throws Exception {
        try (Drill drill = new Drill(work, 3, Drill.EXACT + "retention.days = 1", START)) {
            LocalNode node = drill.node("n1");
            List<String> firstSecrets = new ArrayList<>();
            drill.await("a secret on a disk", () -> firstSecrets.addAll(secretsOnDisk(drill)));
            List<Usage> usage = new ArrayList<>();
            for (int day = 0; day < DAYS; day++) {
                Instant midnight = START.plus(Duration.ofDays(day + 1));
                List<Play> once = Play.crowd(20, "day" + day, "SE", drill.now());
                drill.tally.post(drill.api(Role.INGEST), once);
                while (drill.now().isBefore(midnight)) {
                    drill.send(5000);
                    drill.publishUntil(
                            Collections.min(List.of(midnight, drill.now().plus(Duration.ofHours(4)))));
                }
                assertThat(isOnDisk(drill, once)).isTrue();
                drill.publishUntil(midnight.plus(PAST_LATENESS));
                drill.await("erasure", () -> !isOnDisk(drill, once));
                drill.await("archives", () -> drill.metric(node, "counter_keys") == 0);
                drill.awaitCheckpoints();
                usage.add(usageOf(drill, node));
            }

            assertThat(drill.readStatus(START)).isEqualTo(410);
            drill.await("the first secrets to go", () -> Collections.disjoint(firstSecrets, secretsOnDisk(drill)));
            // A snapshot may be under way at any one moment.
            drill.await(
                    "usage like the second day's " + usage.get(1),
                    () -> usageOf(drill, node).isLevelWith(usage.get(1)));

            List<Play> refused = Play.crowd(20, "late", "SE", START);
            assertThat(drill.tally.post(drill.api(Role.INGEST), refused)).containsOnly("late");
            drill.publishUntil(drill.now().plus(Duration.ofDays(1)));
            drill.await("erasure after a day of refusals only", () -> !isOnDisk(drill, refused));
        }
    }

    private static boolean isOnDisk(Drill drill, List<Play> plays) {
        return DiskSearch.findsListeners(allOfNodes(drill), drill.node("n1"), plays);
    }

    private static List<String> secretsOnDisk(Drill drill) {
        return DiskSearch.find(
                allOfNodes(drill), text -> SECRET.matcher(text).results().map(MatchResult::group));
    }

    /** Also what lies beside the nodes' own folders. */
    private static List<Path> allOfNodes(Drill drill) {
        return List.of(drill.cluster.directory().resolve("nodes"));
    }

    private static Usage usageOf(Drill drill, LocalNode node) {
        try {
            Path process = Path.of("/proc", Long.toString(node.pid()));
            List<Path> files = Directories.filesUnder(node.directory().data());
            return new Usage(
                    files.stream().mapToLong(file -> file.toFile().length()).sum(),
                    files.size(),
                    Directories.list(process.resolve("fd")).size(),
                    Files.readAllLines(process.resolve("maps")).size(),
                    Directories.list(process.resolve("task")).size(),
                    drill.metric(node, "counter_off_heap_bytes") + drill.metric(node, "ledger_listener_bytes"));
        } catch (IOException changedMeanwhile) {
            return usageOf(drill, node);
        }
    }
}
