package hushcount.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.Guarantee;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.Ceiling;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import hushcount.server.view.Schedule;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CeilingGuardTest {
    private static final int DAYS = 7;
    private static final double EPSILON = 4;
    private static final Ceiling CEILING = new Ceiling(null, 1e-9, new Ceiling.Window(EPSILON, DAYS));
    private static final double LARGEST = CEILING.allowance()
            .orElseThrow()
            .largestEpsilonFor(Settings.DEFAULT.possiblePlans())
            .orElseThrow();

    private final CeilingGuard guard = new CeilingGuard(CEILING);
    private ControllerState state = new PaperCluster(3, 0, settings(LARGEST, "")).state;

    /** What the days have really spent is kept beside the cluster, which forgets some of it and learns of some only later. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noSequenceOfSettingsLossesAndRestoresLetsADayPassIt(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean withSecondClusters = seed % 2 == 0;
        List<Schedule.Spending> truth = new ArrayList<>(state.schedule().spent().entries());
        int withheld = 0;
        for (int step = 0; step < 60; step++) {
            Settings asked = settings(
                    LARGEST * (random.nextBoolean() ? 1 : random.nextDouble(0.85, 1.3)),
                    random.nextInt(4) == 0 ? "[caps]\npoints = 500\nper_key = 5\n" : "");
            if (isAccepted(asked)) {
                state = state.with(state.policy().with(asked, Instant.EPOCH));
            }
            int day = Calendar.firstUnfrozenDay(state);
            if (withSecondClusters
                    && random.nextInt(8) == 0
                    && state.schedule().day(day - 1).isPresent()) {
                Schedule.Spending first =
                        state.schedule().day(day - 1).orElseThrow().spending();
                restore(first, first);
                truth.add(first);
            }
            if (random.nextInt(8) == 0) {
                truth.add(new Schedule.Spending(day, day, settings(LARGEST, "").privacy()));
                loseThrough(day);
            } else if (plan()) {
                truth.add(state.schedule().day(day).orElseThrow().spending());
                List<Parameters> window = truth.stream()
                        .flatMap(spent -> IntStream.rangeClosed(spent.firstDay(), spent.lastDay())
                                .filter(any -> any > day - DAYS)
                                .mapToObj(_ -> spent.parameters()))
                        .toList();
                assertThat(Guarantee.ofDays(window).epsilon()).isLessThanOrEqualTo(EPSILON);
            } else {
                withheld++;
                abandon(day);
            }
        }
        assertThat(withheld > 0).as("some day was withheld").isEqualTo(withSecondClusters);
    }

    @Test
    void aDayThatDoesNotFitIsNamedAndFitsUnderALowerBudget() {
        IntStream.range(0, 3).forEach(_ -> plan());
        Schedule.Spending twice = state.schedule().days().getLast().spending();
        restore(twice, twice);
        assertThat(plan()).isTrue();
        assertThat(plan()).isFalse();
        assertThat(guard.problem(state).orElseThrow())
                .contains(Minutes.formatDay(Calendar.firstUnfrozenDay(state)), "epsilon 4.0 in any 7 days");

        state = state.with(
                state.policy().with(settings(LARGEST / 10, "[caps]\npoints = 10\nper_key = 2\n"), Instant.EPOCH));
        assertThat(plan()).isTrue();
        assertThat(guard.problem(state)).isEmpty();
    }

    @Test
    void settingsThatEveryDayCannotHaveAreRefusedWithTheMostThatFits() {
        assertThatThrownBy(() -> CEILING.check(Settings.DEFAULT))
                .hasMessageContaining("The most that fits is " + LARGEST);
        assertThatThrownBy(() -> CEILING.check(SettingsToml.parse("[privacy]\nepsilon = 1.0\ndelta = 1e-6\n")))
                .hasMessageContaining("privacy.delta");
    }

    private boolean plan() {
        int day = Calendar.firstUnfrozenDay(state);
        DayPlan plan = new DayPlan(
                day, Calibration.of(state.policy().settings().privacy()), new DaySecret("%064x".formatted(day)));
        Optional<ControllerState> next = Calendar.freeze(
                state, Minutes.startMillis(Minutes.firstOf(day)), _ -> guard.admit(state, _ -> Optional.of(plan)));
        next.ifPresent(planned -> state = planned);
        return next.isPresent();
    }

    private void restore(Schedule.Spending... charges) {
        Schedule old = state.schedule();
        state = state.with(old.withPast(
                Stream.concat(old.expired().stream(), Stream.of(charges)).toList(),
                old.unrecordedDays().stream().mapToInt(day -> day)));
    }

    /** The cluster has halted, and a history that it has no record of has run on until that day. */
    private void loseThrough(int day) {
        abandon(day);
        Schedule old = state.schedule();
        state = state.with(old.withPast(
                old.expired(),
                IntStream.concat(old.unrecordedDays().stream().mapToInt(any -> any), IntStream.of(day))));
    }

    private void abandon(int day) {
        state = Calendar.abandon(state, day, state.topology().roster().nodes());
    }

    private static boolean isAccepted(Settings settings) {
        try {
            CEILING.check(settings);
            return true;
        } catch (IllegalArgumentException refused) {
            return false;
        }
    }

    private static Settings settings(double epsilon, String more) {
        return SettingsToml.parse("[privacy]\nepsilon = " + epsilon + "\n" + more);
    }
}
