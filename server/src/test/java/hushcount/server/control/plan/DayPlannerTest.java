package hushcount.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.fixtures.Eventually;
import hushcount.formats.Minutes;
import hushcount.privacy.DayPlan;
import hushcount.privacy.KeyCodec;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.catalogue.KnownKey;
import hushcount.server.catalogue.KnownKeysFile;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.catalogue.SharedFiles;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.identity.Genesis;
import hushcount.server.peer.Peers;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.FileCopier;
import hushcount.server.store.MemoryNetwork;
import hushcount.server.view.StagedViews;
import hushcount.server.view.StoredCatalogue;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader n1 has to plan a day that has begun. */
class DayPlannerTest implements LocalFiles {
    private static final long NOW = Minutes.startMillis(PaperCluster.FIRST_MINUTE + 25 * 60 + 1);
    private static final String WARNING = "no rollups from it and no watch list";

    private final PaperCluster cluster = new PaperCluster(3, 0);
    private long nanos;
    private boolean isLost;
    private boolean isBroken;

    private final Environment env = (Environment) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, arguments) -> method.getName().equals("nanoTime")
                    ? (Object) nanos
                    : method.invoke(Environment.SYSTEM, arguments));
    private final DayPlanner planner = new DayPlanner(
            env,
            new CapPlanner(env, null, cluster.nodeReports),
            new KnownKeysPlanner(env, null),
            new CataloguePlanner(env, this, cluster.nodeReports),
            PaperCluster.FIRST_MINUTE);

    @Test
    void withoutTheCatalogueItLeavesThePlanToAMemberThatHasIt() {
        storeCatalogueWithout("n1", "n2");
        isLost = true;

        assertThat(plansWithin(Duration.ofHours(1))).isFalse();
        assertThat(planner.betterPlanners(cluster.state)).containsExactly("n3");
        assertThat(problems()).noneMatch(problem -> problem.contains(WARNING));
    }

    @Test
    void aCatalogueThatEveryNodeIsStillReadingIsAwaitedButNotForEver() {
        storeCatalogueWithout("n1", "n2", "n3");

        assertThat(plansWithin(Duration.ofMinutes(9))).isFalse();
        assertThat(plansWithin(Duration.ofMinutes(2))).isTrue();
    }

    @Test
    void aLostCatalogueHoldsUpTheDayForSecondsAndStatusNamesTheCost() {
        storeCatalogueWithout("n1", "n2", "n3");
        isLost = true;

        assertThat(problems()).anyMatch(problem -> problem.contains(WARNING));
        assertThat(plansWithin(Duration.ofSeconds(11))).isTrue();
    }

    @Test
    void aFailureLeavesTheLeaderToTakeOrdersAndIsTriedAgain() {
        storeCatalogueWithout("n1", "n2", "n3");
        isLost = true;
        isBroken = true;
        assertThat(plansWithin(Duration.ofMinutes(1))).isFalse();

        isBroken = false;
        assertThat(plansWithin(Duration.ofMinutes(1))).isTrue();
    }

    @Test
    void afterAnOutageTheCountersGetTheTimeToRestart() {
        cluster.useRealClock();

        assertThat(plansWithin(Duration.ofMinutes(2))).isFalse();
        assertThat(plansWithin(Duration.ofSeconds(11))).isTrue();
    }

    @Test
    void knownKeysGoByTheRollupsThatTheCatalogueLeaves(@TempDir Path folder) throws IOException {
        PaperCluster lone = new PaperCluster(1, 0, SettingsToml.parse("""
                caps.points = 16
                estimate.share = 0
                rollups = [{key = ["artist"], from_catalogue = true, share = 0.2}, {key = ["track"], share = 0.2}]"""));
        while (lone.state.progress().nextMinute() < PaperCluster.FIRST_MINUTE + Minutes.PER_DAY) {
            lone.report((_, _) -> Collections.nCopies(10, new Agreement.Claim(1, 0, 0)));
            assertThat(lone.publish()).isTrue();
        }
        Page listed = new Page(List.of(new Row(KeyCodec.encode(2, List.of("hit")), 9999, 0)), true);
        CounterReader counters = (CounterReader) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CounterReader.class},
                (_, _, _) -> CompletableFuture.completedFuture(listed));
        Peers peers = new MemoryNetwork().join("n1");
        try (var copier = new FileCopier(env, peers);
                var files = new SharedFiles(
                        env, folder, new StagedViews() {}, peers, copier, new DiskGuard(() -> Long.MAX_VALUE, 0))) {
            var drafter =
                    new KnownKeysDrafter(env, new KeyHasher(new Genesis.HashKey(1, 2)), counters, files, _ -> () -> {});
            var days = new DayPlanner(
                    env,
                    new CapPlanner(env, counters, lone.nodeReports),
                    new KnownKeysPlanner(env, drafter),
                    new CataloguePlanner(env, files, lone.nodeReports),
                    0);

            DayPlan plan = Eventually.obtain("a plan", () -> days.next(lone.state, NOW));

            assertThat(plan.calibration().parameters().rollups()).hasSize(1);
            assertThat(KnownKeysFile.read(files.content(plan.knownKeys()).orElseThrow(), _ -> true))
                    .extracting(KnownKey::bytes)
                    .containsOnly(KeyCodec.encode(1, List.of("hit")));
        }
    }

    private void storeCatalogueWithout(String... nodes) {
        cluster.commit(
                cluster.state.with(cluster.state.schedule().with(new StoredCatalogue("file", PaperCluster.START))));
        cluster.withoutSharedFiles.addAll(List.of(nodes));
        cluster.settle();
    }

    private boolean plansWithin(Duration time) {
        for (long end = nanos + time.toNanos();
                nanos < end;
                nanos += Duration.ofSeconds(1).toNanos()) {
            if (planner.next(cluster.state, NOW).isPresent()) {
                return true;
            }
        }
        return false;
    }

    private List<String> problems() {
        return new Diagnosis(cluster.state, cluster.nodeReports).problems();
    }

    @Override
    public Optional<CheckedFile> content(String id) {
        if (isBroken) {
            throw new IllegalStateException("a bug");
        }
        return Optional.empty();
    }

    @Override
    public boolean isLost(String id) {
        return isLost;
    }
}
