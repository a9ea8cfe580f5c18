package hushcount.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Fitting;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.SelfSetting;
import hushcount.privacy.TallyRule;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.ledger.ListenerSize;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.MemoryShares;
import hushcount.server.view.Day;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster's first whole day has a plan, and the next one's is due. */
class CapPlannerTest {
    private static final long PLANNED_BYTES = new MemoryShares(PaperCluster.MEMORY_BYTES).plannedForListeners();
    private static final int MIDNIGHT = PaperCluster.FIRST_MINUTE + 60;
    private static final long DUE_MILLIS = Minutes.startMillis(MIDNIGHT + 23 * 60);
    private static final long HURRIED_MILLIS = Minutes.startMillis(MIDNIGHT + 23 * 60 + 50);
    /** The levels up to a demand of 4,096 points. */
    private static final int LEVELS_REACHED = 11;

    private static final Caps UNCHANGED =
            new Caps(120, 4, 0, Repeats.EXACT, SelfSetting.WITHOUT_HINTS.with(new Fitting(false, 1)));

    private final PaperCluster cluster = new PaperCluster(3, 0);
    private final List<CompletableFuture<List<KeyCounts>>> lookUps = new ArrayList<>();
    private final CapPlanner planner = new CapPlanner(
            stub(Environment.class, _ -> this.nanos),
            stub(CounterReader.class, arguments -> {
                assertThat((int[]) arguments[3])
                        .containsExactly(MIDNIGHT + CapChooser.MORNING, MIDNIGHT + Activity.MINUTE);
                lookUps.add(new CompletableFuture<>());
                return lookUps.getLast();
            }),
            cluster.nodeReports);
    private long nanos;
    private int levelsReached = LEVELS_REACHED;
    private long timesAsManyAsInMorning = 4;
    private long nowMillis = DUE_MILLIS;

    private static <T, R> T stub(Class<T> type, Function<Object[], R> answer) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, _, arguments) -> answer.apply(arguments)));
    }

    @BeforeEach
    void publishTheEvening() {
        publish(60);
    }

    private void publish(int minutes) {
        int end = cluster.state.progress().nextMinute() + minutes;
        while (cluster.state.progress().nextMinute() < end) {
            int left = end - cluster.state.progress().nextMinute();
            cluster.report((_, _) -> Collections.nCopies(left, new Agreement.Claim(1, 0, 0)));
            assertThat(cluster.publish()).isTrue();
        }
    }

    private Optional<Parameters> afterSeconds(int seconds) {
        nanos += Duration.ofSeconds(seconds).toNanos();
        return planner.next(cluster.state, nowMillis);
    }

    private Parameters answeredWith(long listeners, long... tallies) {
        LongStream levels = LongStream.range(0, Activity.LEVELS).map(level -> level < levelsReached ? listeners : 0);
        lookUps.getLast()
                .complete(LongStream.concat(levels, LongStream.of(tallies))
                        .mapToObj(value -> new KeyCounts(1, 0, new long[] {value / timesAsManyAsInMorning, value}))
                        .toList());
        return afterSeconds(0).orElseThrow();
    }

    @Test
    void onATestClockItWaitsWhileReleasesAdvanceAndAsksAgainAfterAFailure() {
        nowMillis = HURRIED_MILLIS;
        assertThat(afterSeconds(0)).isEmpty();
        publish(700);
        assertThat(afterSeconds(9)).isEmpty();
        publish(Activity.MINUTE - 700);
        assertThat(afterSeconds(9)).isEmpty();
        assertThat(lookUps).isEmpty();
        publish(1);
        assertThat(afterSeconds(9)).isEmpty();
        lookUps.getLast().completeExceptionally(new IOException("down"));
        assertThat(afterSeconds(1)).isEmpty();

        assertThat(answeredWith(10_000).caps().points()).isBetween(4096, 8192);
    }

    @ParameterizedTest
    @CsvSource({"4, 120", "1000, 240"})
    void aGuessFallsOnlyAfterADayWhoseTrafficHadBegunInTheMorning(long timesAsMany, int points) {
        Day today = cluster.state.schedule().days().getLast();
        Calibration guess = Calibration.of(CapChooser.firstDay(Parameters.DEFAULT));
        Day guessed = new Day(
                        new DayPlan(today.number(), guess, today.plan().secret()),
                        today.lateness(),
                        today.earliness(),
                        false,
                        null)
                .orWith(today.counterShards(), today.firstMinute());
        cluster.commit(cluster.state.with(cluster.state.schedule().with(guessed)));
        publish(Activity.MINUTE + 1);
        levelsReached = 1;
        timesAsManyAsInMorning = timesAsMany;

        assertThat(afterSeconds(0)).isEmpty();

        assertThat(answeredWith(100_000).caps().points()).isEqualTo(points);
    }

    @Test
    void otherPointsStayAfterSuchADayToo() {
        publish(Activity.MINUTE + 1);
        levelsReached = 1;
        timesAsManyAsInMorning = 1000;

        assertThat(afterSeconds(0)).isEmpty();

        assertThat(answeredWith(100_000).caps()).isEqualTo(UNCHANGED);
    }

    @Test
    void nearMidnightWithheldReleasesHoldUpThePlanForSecondsOnly() {
        nowMillis = HURRIED_MILLIS;
        assertThat(afterSeconds(0)).isEmpty();
        assertThat(afterSeconds(11).map(Parameters::caps)).contains(UNCHANGED);
    }

    @Test
    void soTheyDoOnceTomorrowsEventsMayCome() {
        Settings usual = cluster.state.policy().settings();
        cluster.order(new AdminRequest.ApplyConfig(
                new Settings(usual.privacy(), usual.lateness(), Duration.ofMinutes(30), 0)));
        nowMillis = Minutes.startMillis(MIDNIGHT + 23 * 60 + 25);
        assertThat(afterSeconds(0)).isEmpty();
        assertThat(afterSeconds(11)).isPresent();
    }

    @Test
    void aSpacedRollupInheritsNoMorePerKeyThanItsRuleAllows() {
        cluster.order(new AdminRequest.ApplyConfig(SettingsToml.parse("""
                caps.expected_events = 3000
                rollups = [{key = ["track"], share = 0.2, repeats = "spaced"}]""")));
        nowMillis = HURRIED_MILLIS;

        Parameters day = afterSeconds(0).or(() -> afterSeconds(11)).orElseThrow();

        assertThat(day.caps().perKey()).isGreaterThan(Caps.MAX_PER_KEY_SPACED);
        assertThat(day.capsOf(1).perKey()).isEqualTo(Caps.MAX_PER_KEY_SPACED);
        assertThat(day.rollups().getFirst().caps().perKey()).isNull();
    }

    @Test
    void silentCountersDoToo() {
        nowMillis = HURRIED_MILLIS;
        publish(Activity.MINUTE + 1);
        assertThat(afterSeconds(0)).isEmpty();
        publish(1);
        assertThat(afterSeconds(11).map(Parameters::caps)).contains(UNCHANGED);
    }

    @Test
    void aSlowCatchUpDoesNotHoldUpADayThatHasBegun() {
        cluster.useRealClock();
        long begun = Minutes.startMillis(MIDNIGHT + 24 * 60 + 10);
        Optional<Parameters> plan = Optional.empty();
        for (int seconds = 0; seconds < 15 && plan.isEmpty(); seconds += 5) {
            publish(1);
            nanos += Duration.ofSeconds(5).toNanos();
            plan = planner.next(cluster.state, begun);
        }
        assertThat(plan)
                .as("the plan of a day that has begun, after ten seconds")
                .isPresent();
    }

    @Test
    void aReadThatStallsForSecondsDoesNotDecideTheCaps() {
        publish(Activity.MINUTE + 1);
        assertThat(afterSeconds(0)).isEmpty();
        assertThat(afterSeconds(11))
                .as("a plan without the activity, an hour before it is needed")
                .isEmpty();
        lookUps.getLast().completeExceptionally(new IOException("down"));
        nowMillis = HURRIED_MILLIS - 1;
        assertThat(afterSeconds(2980)).isEmpty();

        assertThat(answeredWith(10_000).caps().points()).isBetween(4096, 8192);
    }

    @Test
    void listenersWhoseEventsCostSeveralPointsEachGetMorePointsFromTheSameMemory() {
        long listeners = 600_000;
        publish(Activity.MINUTE + 1);
        assertThat(afterSeconds(0)).isEmpty();
        Parameters today =
                cluster.state.schedule().days().getLast().plan().calibration().parameters();
        long events = listeners * today.caps().points() / 2;

        Parameters day = answeredWith(listeners, events / new TallyRule(today, 0).stride(TallyRule.COUNTED_TIER));

        assertThat(listeners / 3 * ListenerSize.inMemory(day, day.caps().points() / 2))
                .isBetween(PLANNED_BYTES * 5 / 6, PLANNED_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 24})
    void theCapsAreWhatTheNodesConfiguredMemoryHolds(int latenessHours) {
        long listeners = 600_000;
        Duration lateness = Duration.ofHours(latenessHours);
        cluster.order(new AdminRequest.ApplyConfig(
                new Settings(Parameters.DEFAULT, Lateness.of(lateness), Duration.ZERO, 0)));
        publish(Activity.MINUTE + 1);
        assertThat(afterSeconds(0)).isEmpty();

        Parameters day = answeredWith(listeners);

        // Each of the three nodes leads a third of the listeners.
        assertThat(listeners / 3 * ListenerSize.inMemory(day, day.caps().points()))
                .isBetween(PLANNED_BYTES * 5 / 6, PLANNED_BYTES);
    }
}
