package hushcount.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.StoredCatalogue;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The leader n1 has to plan a day that has begun. */
class DayPlannerTest implements LocalFiles {
    private static final long NOW = Minutes.startMillis(PaperCluster.FIRST_MINUTE + 25 * 60 + 1);
    private static final String WARNING = "no rollups from it and no watch list";

    private final PaperCluster cluster = new PaperCluster(3, 0);
    private long nanos;
    private boolean isLost;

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
    void afterAnOutageTheCountersGetTheTimeToRestart() {
        cluster.useRealClock();

        assertThat(plansWithin(Duration.ofMinutes(2))).isFalse();
        assertThat(plansWithin(Duration.ofSeconds(11))).isTrue();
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
        return Optional.empty();
    }

    @Override
    public boolean isLost(String id) {
        return isLost;
    }
}
