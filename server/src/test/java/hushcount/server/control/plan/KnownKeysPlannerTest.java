package hushcount.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.privacy.KeyCodec;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.plan.KnownKeysPlanner.Choice;
import hushcount.server.control.release.Agreement;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.view.StoredCatalogue;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However the known keys stall, the next day gets its plan. KnownKeysIT has the way that works. */
class KnownKeysPlannerTest {
    private static final int MIDNIGHT = PaperCluster.FIRST_MINUTE + 60;
    private static final int DUE = MIDNIGHT + 23 * 60;
    private static final Optional<Choice> NONE = Optional.of(Choice.NONE);

    private final PaperCluster cluster = new PaperCluster(3, 0);
    private final List<Runnable> drafts = new ArrayList<>();
    private long nanos;

    private final List<String> steps = new ArrayList<>();
    private Supplier<CompletableFuture<Page>> pages = () -> CompletableFuture.failedFuture(new IOException("down"));

    private final Environment env = (Environment) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, arguments) ->
                    method.getName().equals("spawn") ? drafts.add((Runnable) arguments[0]) : (Object) nanos);
    private final KnownKeysDrafter drafter = new KnownKeysDrafter(
            env,
            null,
            (CounterReader) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {CounterReader.class}, (_, _, _) -> {
                        steps.add("read");
                        return pages.get();
                    }),
            null,
            _ -> {
                steps.add("borrow");
                return () -> steps.add("give back");
            });
    private KnownKeysPlanner planner = new KnownKeysPlanner(env, drafter);

    private void publishThrough(int minute) {
        while (cluster.state.progress().nextMinute() <= minute) {
            int left = minute + 1 - cluster.state.progress().nextMinute();
            cluster.report((_, _) -> Collections.nCopies(left, new Agreement.Claim(1, 0, 0)));
            assertThat(cluster.publish()).isTrue();
        }
    }

    private Optional<Choice> afterSeconds(int seconds, int minute) {
        nanos += Duration.ofSeconds(seconds).toNanos();
        return planner.next(cluster.state, cluster.state.policy().settings().privacy(), Minutes.startMillis(minute));
    }

    @Test
    void withheldReleasesHoldUpThePlanUntilShortlyBeforeMidnight() {
        assertThat(afterSeconds(0, DUE)).isEmpty();
        assertThat(afterSeconds(2940, DUE + 49)).isEmpty();
        assertThat(afterSeconds(60, DUE + 50)).isEqualTo(NONE);
        assertThat(drafts).isEmpty();
    }

    @Test
    void aSlowCatchUpHoldsUpADayThatHasBegunForSecondsOnly() {
        cluster.useRealClock();
        assertThat(afterSeconds(0, DUE + 70)).isEmpty();
        publishThrough(MIDNIGHT + 700);
        assertThat(afterSeconds(9, DUE + 70)).isEmpty();
        publishThrough(MIDNIGHT + 800);
        assertThat(afterSeconds(1, DUE + 70)).isEqualTo(NONE);
    }

    @Test
    void aFailedDraftIsTriedAgainUntilShortlyBeforeMidnight() {
        publishThrough(MIDNIGHT + Activity.MINUTE);
        assertThat(afterSeconds(0, DUE)).isEmpty();
        for (int minute = 1; minute < 50; minute++) {
            drafts.getLast().run();
            assertThat(afterSeconds(60, DUE + minute)).isEmpty();
            assertThat(drafts).hasSize(minute + 1);
        }
        drafts.getLast().run();
        assertThat(afterSeconds(60, DUE + 50)).isEqualTo(NONE);
    }

    @Test
    void aSlowDraftMayTakeUntilShortlyBeforeMidnight() {
        publishThrough(MIDNIGHT + Activity.MINUTE);
        assertThat(afterSeconds(0, DUE)).isEmpty();
        assertThat(afterSeconds(600, DUE + 10)).isEmpty();
        assertThat(afterSeconds(2400, DUE + 50)).isEqualTo(NONE);
        assertThat(drafts).hasSize(1);
    }

    @Test
    void aDraftThatIsStillInTheCatalogueGetsTimeToFinishOnceItIsHurried() {
        publishThrough(MIDNIGHT + Activity.MINUTE);
        cluster.commit(
                cluster.state.with(cluster.state.schedule().with(new StoredCatalogue("large", PaperCluster.START))));
        assertThat(afterSeconds(0, DUE)).isEmpty();
        assertThat(afterSeconds(3000, DUE + 50)).isEmpty();
        assertThat(afterSeconds(19, DUE + 50)).isEmpty();
        assertThat(afterSeconds(1, DUE + 50)).isEqualTo(NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDraftThatIsOutdatedStopsAndGivesItsHeapBackBeforeTheNextBegins(boolean byNewTerm) {
        publishThrough(MIDNIGHT + Activity.MINUTE);
        assertThat(afterSeconds(0, DUE)).isEmpty();
        pages = () -> {
            pages = () -> CompletableFuture.failedFuture(new IOException("read on"));
            if (byNewTerm) {
                planner = new KnownKeysPlanner(env, drafter);
            } else {
                cluster.commit(cluster.state.with(
                        cluster.state.schedule().with(new StoredCatalogue("new", PaperCluster.START))));
            }
            assertThat(afterSeconds(1, DUE)).isEmpty();
            steps.add(drafts.size() + " begun");
            return CompletableFuture.completedFuture(new Page(
                    List.of(new Row(KeyCodec.encode(0, List.of("t", "US")), 9, 0)), false));
        };
        drafts.getFirst().run();
        assertThat(steps).containsExactly("borrow", "read", "1 begun", "give back");
        assertThat(drafts).hasSize(2);
    }

    @Test
    void aDraftThatThePlanHasGoneOnWithoutTakesNothing() {
        publishThrough(MIDNIGHT + Activity.MINUTE);
        assertThat(afterSeconds(0, DUE)).isEmpty();
        assertThat(afterSeconds(3000, DUE + 50)).isEqualTo(NONE);
        drafts.getFirst().run();
        assertThat(steps).isEmpty();
    }
}
