package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.adaptive.CapChooser.Memory;
import hushcount.privacy.adaptive.CapChooser.Yesterday;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.privacy.adaptive.PriceChooser;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.PlayHistory;
import hushcount.privacy.noise.Publisher;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PricesTest {
    private static final Parameters UNPRICED = Parameters.DEFAULT.withCaps(
            new Caps(240, 6, 0, Repeats.EXACT, SelfSetting.WITHOUT_HINTS.with(new Fitting(false, 1))));
    private static final Calibration PRICED =
            Calibration.of(UNPRICED.priced(1.25)).withPrices("table");
    private static final int LISTED = 20_000;
    private static final double EVENTS = 1e9;

    private static byte[] key(int track) {
        return KeyCodec.encode(0, List.of("t" + track, "US"));
    }

    private static long zipf(int track) {
        return 15_000_000 / (track + 1);
    }

    private static PriceChooser.Choice choose(Parameters day, IntToLongFunction counts, double events) {
        KnownKeys known = new KnownKeys(day, "track");
        Calibration before = Calibration.of(UNPRICED);
        IntStream.range(0, LISTED).forEach(track -> known.addListed(before, key(track), counts.applyAsLong(track)));
        return known.choosePrices(events);
    }

    @Test
    void aTableGivesNearlyAllItsKeysTheirStepsAndFewOthersAny() {
        Prices.Builder builder = new Prices.Builder(LISTED);
        IntStream.range(0, LISTED).forEach(track -> builder.add(key(track), 1 + track % 15));
        Prices table = Prices.fromBytes(builder.build().toBytes());

        assertThat(IntStream.range(0, LISTED)
                        .filter(track -> table.stepOf(key(track)) == 1 + track % 15)
                        .count())
                .isGreaterThan(LISTED * 96 / 100);
        assertThat(IntStream.range(LISTED, LISTED + 100_000)
                        .filter(track -> table.stepOf(key(track)) > 0)
                        .count())
                .isLessThan(170);
        assertThat(IntStream.range(0, LISTED))
                .allMatch(track -> table.stepOf(KeyCodec.encode(1, List.of("t" + track))) == 0);
    }

    /** Published days are read through their tables for ever. */
    @Test
    void aStoredTableKeepsItsMeaning() {
        Prices stored = Prices.fromBytes(
                HexFormat.of().parseHex("484350010ef3f205e8a733f900000000000096fb00000000000082f10000000000000000"));
        assertThat(IntStream.range(0, 8).map(track -> stored.stepOf(key(track))))
                .containsExactly(1, 3, 5, 7, 9, 11, 0, 0);
    }

    @Test
    void keysNearTheLimitOfReadingPayMostAndThePointsCoverTheMeanPrice() {
        PriceChooser.Choice choice = choose(UNPRICED, PricesTest::zipf, EVENTS);
        Prices prices = choice.prices();

        assertThat(prices.stepOf(key(10))).as("a giant").isZero();
        assertThat(prices.stepOf(key(4000))).isPositive();
        double surcharges = IntStream.range(0, LISTED)
                .mapToDouble(track -> (double) zipf(track) * (Prices.priceOf(prices.stepOf(key(track))) - 1))
                .sum();
        assertThat(choice.meanPrice())
                .isCloseTo(1 + surcharges / EVENTS, within(0.01))
                .isBetween(1.05, 1.3);
    }

    @Test
    void noPriceIsOverTwoOrLeavesAListenerLessThanTheLeastPointsBuy() {
        int pricedDays = 0;
        for (int points : new int[] {48, 60, 68, 95, 96, 240, 600, 16_000}) {
            Parameters day = UNPRICED.withCaps(
                    new Caps(points, 6, 0, Repeats.EXACT, UNPRICED.caps().selfSetting()));
            Prices prices = choose(day, track -> Math.round((double) zipf(track) * Math.sqrt(points / 2400.0)), EVENTS)
                    .prices();

            assertThat(IntStream.range(0, LISTED)
                            .mapToDouble(track -> Prices.priceOf(prices.stepOf(key(track))))
                            .max()
                            .orElseThrow())
                    .as("at %d points", points)
                    .isLessThanOrEqualTo(Math.min(2, points / 48.0));
            pricedDays += prices.isEmpty() ? 0 : 1;
        }
        assertThat(pricedDays).isGreaterThan(3);
    }

    @Test
    void aDayHasNoPricesIfTheyGainNothingOrItsCapsCannotHaveThem() {
        assertThat(choose(UNPRICED, _ -> 1_000_000, 1e6 * LISTED)).isEqualTo(PriceChooser.Choice.NONE);
        Caps caps = UNPRICED.caps();
        assertThat(Stream.of(
                        caps.fixed(),
                        caps.forbiddingPrices(),
                        new Caps(240, 6, 0, Repeats.SPACED, caps.selfSetting()),
                        new Caps(60_000, 6, 0, Repeats.EXACT, caps.selfSetting()),
                        CapChooser.firstDay(UNPRICED).caps()))
                .allMatch(each -> choose(UNPRICED.withCaps(each), PricesTest::zipf, EVENTS)
                        .prices()
                        .isEmpty());
    }

    @Test
    void aKeyOfFourTimesThePriceHasHalfTheNoiseAndAThresholdToMatch() {
        DayPlan plan = new DayPlan(Fixtures.DAY, PRICED, Fixtures.SECRET);
        Publisher priced =
                new Publisher(plan, new Prices.Builder(1).add(key(1), 8).build());
        Publisher plain =
                new Publisher(plan, new Prices.Builder(1).add(key(2), 8).build());
        byte[] key = key(1);
        long[] half = Fixtures.published(priced, key, new long[MINUTES]);
        long[] whole = Fixtures.published(plain, key, new long[MINUTES]);
        long unscaled = PRICED.floor(0) + PRICED.mostOnOneKey(0);

        for (int minute = 0; minute < MINUTES; minute++) {
            assertThat(2 * half[minute]).isCloseTo(whole[minute], within(1L));
            long threshold = priced.listingBar(key, 0, key.length, minute, minute) + half[minute];
            assertThat(threshold - unscaled).isEqualTo(Math.ceilDiv(PRICED.threshold(0, minute) - unscaled, 2));
            assertThat(priced.firstListed(key, 0, key.length, minute, minute, threshold - half[minute]))
                    .isEqualTo(minute);
            assertThat(priced.firstListed(key, 0, key.length, minute, minute, threshold - half[minute] - 1))
                    .isEqualTo(Publisher.NOT_LISTED);
        }
    }

    @Test
    void theNoiseAtAPriceOfOneGrowsWithThePointsThatPayForPrices() {
        assertThat(PRICED.scale(0) / Calibration.of(UNPRICED).scale(0))
                .isBetween(Math.sqrt(1.25), 1.001 * Math.sqrt(1.25));
    }

    @Test
    void nothingIsPublishedWithoutTheTableWhichThePlansFingerprintCovers() {
        DayPlan plan = new DayPlan(Fixtures.DAY, PRICED, Fixtures.SECRET);
        assertThatThrownBy(() -> new Publisher(plan)).hasMessageContaining("prices");
        assertThat(new DayPlan(Fixtures.DAY, PRICED.withPrices("other"), Fixtures.SECRET).fingerprint())
                .isNotEqualTo(plan.fingerprint());
    }

    @Test
    void noListenerPassesThePricedNorm() {
        SplittableRandom random = new SplittableRandom(1);
        Admission admission = new Admission(PRICED);
        Additions additions = new Additions();
        for (int listener = 0; listener < 200; listener++) {
            Arrays.fill(admission.capStates, 0);
            List<PlayHistory> byKey =
                    Stream.generate(PlayHistory::new).limit(64).toList();
            int spread = 1 + random.nextInt(MINUTES);
            for (int event = 0; event < 400; event++) {
                int key = random.nextInt(1 + random.nextInt(byKey.size()));
                int minute = random.nextInt(spread);
                admission.setPlays(0, byKey.get(key), minute, key % Prices.STEPS);
                if (additions.offer(admission, minute, random.nextLong(), 0) != 0) {
                    byKey.get(key).add(minute);
                }
            }
            assertThat(IntStream.range(0, byKey.size())
                            .mapToDouble(key ->
                                    squaredNorm(byKey.get(key)) / Math.pow(Prices.noiseFactor(key % Prices.STEPS), 2))
                            .sum())
                    .isBetween(100.0, 300.0);
        }
    }

    /** From the tree's definition. */
    private static double squaredNorm(PlayHistory plays) {
        double[] nodes = new double[Tree.LEAVES];
        for (int play = 0; play < plays.plays(); play++) {
            int minute = plays.minute(play);
            for (int level = 0; level < Tree.LEVELS; level++) {
                boolean inRightHalf = level > 0 && (minute >> (Tree.LEVELS - 1 - level) & 1) == 1;
                nodes[Tree.node(level, minute)] +=
                        (inRightHalf ? -1 : 1) * Math.sqrt(PRICED.levelShares().get(level));
            }
        }
        return Arrays.stream(nodes).map(node -> node * node).sum();
    }

    @Test
    void rollupsAndTheNextDayDoNotInheritThePointsThatPayForPrices() {
        Parameters withRollup =
                UNPRICED.tryRollups(List.of(new KeySpec(List.of("track"), 0.2))).orElseThrow();
        assertThat(withRollup.priced(1.3).capsOf(1)).isEqualTo(withRollup.capsOf(1));

        Calibration day = Calibration.of(UNPRICED.priced(1.3));
        Activity priced = Activity.published(
                day, Activity.withMeanDemand(1.3 * 150, 1_000_000).listeners());
        assertThat(pointsAfter(day.parameters().caps(), priced))
                .isCloseTo(pointsAfter(UNPRICED.caps(), Activity.withMeanDemand(150, 1_000_000)), withinPercentage(6));
        assertThat(CapChooser.choose(
                        Parameters.DEFAULT, new Yesterday(day.parameters().caps(), null, true), Memory.UNLIMITED))
                .isEqualTo(UNPRICED);
    }

    private static int pointsAfter(Caps caps, Activity activity) {
        return CapChooser.choose(Parameters.DEFAULT, new Yesterday(caps, activity, true), Memory.UNLIMITED)
                .caps()
                .points();
    }
}
