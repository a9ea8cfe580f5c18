package hushcount.privacy.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Fitting;
import hushcount.privacy.Fixtures;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.Rise;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.SelfSetting;
import hushcount.privacy.adaptive.CapChooser.Memory;
import hushcount.privacy.adaptive.CapChooser.Yesterday;
import hushcount.privacy.noise.Publisher;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CapChooserTest {
    private static final int SAMPLE = 20_000;
    private static final Calibration CALIBRATION = Calibration.of(Parameters.DEFAULT);

    /** The default limits as a later day has them: still self-set, not paced, and not allowed to rise. */
    private static final Caps UNCHANGED =
            new Caps(120, 4, 0, Repeats.EXACT, SelfSetting.WITHOUT_HINTS.with(new Fitting(false, 1)));

    private static long[] demands(double median) {
        SplittableRandom random = new SplittableRandom(1);
        return LongStream.range(0, SAMPLE)
                .map(_ -> 1 + (long) (median * Math.exp(0.8 * random.nextGaussian())))
                .toArray();
    }

    /** With the noise of one day, if each demand stands for so many listeners'. */
    private static Activity published(long[] demands, double scale, int day) {
        Publisher publisher = new Publisher(new DayPlan(day, CALIBRATION, Fixtures.SECRET));
        List<byte[]> keys = Activity.keys();
        return Activity.published(
                CALIBRATION,
                IntStream.range(0, Activity.LEVELS)
                        .mapToObj(level -> publisher.publish(
                                keys.get(level),
                                0,
                                keys.get(level).length,
                                Activity.MINUTE,
                                Math.round(scale
                                        * LongStream.of(demands)
                                                .filter(demand -> Activity.levelsOf((int) demand) > level)
                                                .count())))
                        .toList());
    }

    private static Caps after(Activity activity) {
        return CapChooser.choose(Parameters.DEFAULT, new Yesterday(Caps.DEFAULT, activity, true), Memory.UNLIMITED)
                .caps();
    }

    @Test
    void capsMayRiseUntilAWholeDayHasBeenMeasured() {
        Caps first = CapChooser.firstDay(Parameters.DEFAULT).caps();
        assertThat(first)
                .extracting(Caps::points, Caps::perKey, Caps::paced, Caps::largestRise)
                .containsExactly(240, 6, false, 250);
        Activity heavy = published(demands(3000), 10, 0);
        assertThat(after(new Yesterday(first, null, true))).isEqualTo(first);
        assertThat(after(new Yesterday(first, heavy, false)).largestRise()).isGreaterThan(1);
        assertThat(after(new Yesterday(first, List.of(new Rise(8, 100)), heavy, true)))
                .extracting(Caps::points, Caps::largestRise)
                .containsExactly(after(heavy).points(), 1);
        assertThat(after(new Yesterday(first, List.of(new Rise(900, 40)), heavy, true)))
                .extracting(Caps::points, Caps::largestRise)
                .containsExactly(9600, 5);
    }

    @Test
    void listenersArePacedOnlyIfTheMemoryKeepsTheCapsFarTooSmall() {
        Yesterday heavy = new Yesterday(Caps.DEFAULT, published(demands(3000), 10, 0), true);
        assertThat(after(heavy).paced()).isFalse();
        Memory little = new Memory(200_000 * 500L, (_, events) -> events);
        assertThat(CapChooser.choose(Parameters.DEFAULT, heavy, little).caps().paced())
                .isTrue();
    }

    private static Caps after(Yesterday yesterday) {
        return CapChooser.choose(Parameters.DEFAULT, yesterday, Memory.UNLIMITED)
                .caps();
    }

    @ParameterizedTest
    @CsvSource({"100, 0.04, 0.1", "200, 0.04, 0.1", "700, 0.12, 0.27", "3000, 0.12, 0.27"})
    void theCapsRefuseLittleWhileLedgersStayExactAndAFifthBeyond(int median, double least, double most) {
        long[] demands = demands(median);
        for (int day = 0; day < 20; day++) {
            int points = after(published(demands, 10, day)).points();
            double granted = (double) LongStream.of(demands)
                    .map(demand -> Math.min(demand, points))
                    .sum();
            assertThat(1 - granted / LongStream.of(demands).sum()).isBetween(least, most);
        }
    }

    @Test
    void countsAreNoReasonToLeaveExactLedgers() {
        assertThat(after(published(demands(400), 10, 0)).points()).isEqualTo(Caps.MOST_EXACT_POINTS);
    }

    @Test
    void aFewBotsDoNotRaiseTheCaps() {
        long[] withBots = LongStream.concat(
                        LongStream.of(demands(200)),
                        LongStream.range(0, SAMPLE / 300).map(_ -> 100_000))
                .toArray();
        assertThat(after(published(withBots, 100, 0)).points()).isLessThan((int)
                (1.3 * after(published(demands(200), 100, 0)).points()));
    }

    @Test
    void aDayThatIsMostlyNoiseOrWasNotPublishedChangesNothing() {
        for (int day = 0; day < 50; day++) {
            assertThat(after(published(demands(3000), 0.02, day))).isEqualTo(UNCHANGED);
        }
        Caps learned = after(published(demands(3000), 10, 0));
        assertThat(CapChooser.choose(Parameters.DEFAULT, new Yesterday(learned, null, true), Memory.UNLIMITED)
                        .caps())
                .isEqualTo(learned);
    }

    @Test
    void capsFallByAtMostHalfADayAndNotAfterPartOfADay() {
        Activity light = published(demands(3), 10, 0);
        assertThat(after(light).points()).isEqualTo(60);
        assertThat(CapChooser.choose(Parameters.DEFAULT, new Yesterday(Caps.DEFAULT, light, false), Memory.UNLIMITED)
                        .caps())
                .isEqualTo(UNCHANGED);
    }

    @Test
    void aGuessFallsByAtMostHalfHoweverLightTheDay() {
        Caps guess = CapChooser.firstDay(Parameters.DEFAULT).caps();
        Activity light = published(demands(3), 10, 0);

        assertThat(after(new Yesterday(guess, light, true)).points()).isEqualTo(120);
        assertThat(after(new Yesterday(guess, light, false)).points()).isEqualTo(guess.points());
    }

    @ParameterizedTest
    @ValueSource(ints = {33, 50, 63, 64, 100})
    void capsDoNotFallBelowWhatEveryListenerAsksFor(int demand) {
        Activity alike = published(LongStream.range(0, SAMPLE).map(_ -> demand).toArray(), 10, 0);
        Caps caps = Caps.DEFAULT;
        for (int day = 0; day < 5; day++) {
            caps = CapChooser.choose(Parameters.DEFAULT, new Yesterday(caps, alike, true), Memory.UNLIMITED)
                    .caps();
        }
        assertThat(caps.points()).isBetween(demand - 2, 120);
    }

    @Test
    void whatTheOperatorGaveStays() {
        Yesterday heavy = new Yesterday(Caps.DEFAULT, published(demands(3000), 10, 0), true);
        Parameters fixed = Parameters.DEFAULT.withCaps(Caps.withDefaults(120, null, null, null));
        Parameters perKey = Parameters.DEFAULT.withCaps(Caps.withDefaults(null, 2, null, null));

        assertThat(CapChooser.choose(fixed, heavy, new Memory(1, (_, events) -> events)))
                .isEqualTo(fixed);
        Caps chosen = CapChooser.choose(perKey, heavy, Memory.UNLIMITED).caps();
        assertThat(chosen.perKey()).isEqualTo(2);
        assertThat(chosen.points()).isGreaterThan(3000);
    }

    @Test
    void aHintServesUntilADayHasBeenMeasuredUnderIt() {
        Parameters hinted = Parameters.DEFAULT.withCaps(Caps.DEFAULT.expecting(3000, null));
        Caps first = CapChooser.choose(hinted, null, Memory.UNLIMITED).caps();
        Activity heavier = published(demands(12_000), 10, 0);

        assertThat(first.points()).isBetween(15_000, 24_000);
        assertThat(CapChooser.choose(hinted, new Yesterday(Caps.DEFAULT, heavier, true), Memory.UNLIMITED)
                        .caps())
                .isEqualTo(first);
        assertThat(CapChooser.choose(hinted, new Yesterday(first, heavier, true), Memory.UNLIMITED)
                        .caps()
                        .points())
                .isEqualTo(after(heavier).points());
    }

    @Test
    void theCapsStayWithinTheMemory() {
        long[] demands = demands(3000);
        Memory memory = new Memory(10L * SAMPLE * 10_000, (_, events) -> 100 + 20L * events);
        Parameters hinted = Parameters.DEFAULT.withCaps(Caps.DEFAULT.expecting(3000, 10 * SAMPLE));
        for (Parameters day : List.of(
                CapChooser.choose(
                        Parameters.DEFAULT, new Yesterday(Caps.DEFAULT, published(demands, 10, 0), true), memory),
                CapChooser.choose(hinted, null, memory))) {
            long bytes = 10
                    * LongStream.of(demands)
                            .map(demand ->
                                    100 + 20 * Math.min(demand, day.caps().points()))
                            .sum();
            assertThat(bytes).isBetween(memory.bytes() * 8 / 10, memory.bytes());
        }
    }

    @Test
    void aSmallBudgetGetsOnlyCapsThatItCanKeep() {
        Parameters strict = Parameters.DEFAULT.withEpsilon(0.1).withCaps(Caps.DEFAULT.expecting(100_000, null));
        assertThat(CapChooser.choose(strict, null, Memory.UNLIMITED).caps().points())
                .isBetween(1000, 30_000);
    }

    @Test
    void storedSettingsKeepTheirRulesOnlyIfTheNewestCannotBeCalibrated() {
        Parameters stored = Fixtures.plain(Caps.DEFAULT, new KeySpec(List.of("region"), 0.01))
                .withVersions(RuleVersions.FIRST)
                .withEstimation(Parameters.DEFAULT.estimation());
        assertThat(stored.upgradedTo(RuleVersions.NEWEST).versions()).isEqualTo(RuleVersions.NEWEST);
        assertThat(stored.upgradedTo(RuleVersions.NEWEST).caps().selfSet()).isFalse();
        assertThat(stored.withEpsilon(0.1).upgradedTo(RuleVersions.NEWEST).versions())
                .isEqualTo(RuleVersions.FIRST);
    }
}
