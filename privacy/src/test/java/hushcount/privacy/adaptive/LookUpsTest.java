package hushcount.privacy.adaptive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LookUpsTest {
    private static final Parameters DAY = Parameters.DEFAULT.withCaps(
            CapChooser.firstDay(Parameters.DEFAULT).caps().withoutRises());
    private static final Calibration BEFORE = Calibration.of(DAY);
    private static final double STDDEV = BEFORE.stddev(0, Activity.MINUTE);

    private final List<String> lookedUp = new ArrayList<>();

    @Test
    void everyCatalogueKeyIsLookedUpFromTheLargestMarketOnAndThoseThatStandOutBecomeKnown() {
        KnownKeys known = afterTwoMarkets(DAY);
        known.lookUp(
                counting(Prices.NONE, key -> key.equals("near DE") ? 3.1 : 2.9), () -> Stream.of("far", "near"), 2);

        assertThat(lookedUp).startsWith("far US", "near US", "far DE", "near DE");
        assertThat(chosen(known)).contains("near DE").noneMatch(key -> key.startsWith("far"));
    }

    @Test
    void aKeyThatHadAPriceIsJudgedByItsOwnNoise() {
        KnownKeys known = afterTwoMarkets(DAY);
        Prices fourfold = new Prices.Builder(1).add(key("priced US"), 8).build();
        known.lookUp(counting(fourfold, _ -> 1.6), () -> Stream.of("priced", "plain"), 2);

        assertThat(chosen(known)).contains("priced US").doesNotContain("plain US");
    }

    @Test
    void aTrackThatWasFoundIsLookedUpInTheMarketsThatTheCatalogueDidNotReach() {
        KnownKeys known = afterTwoMarkets(DAY);
        boolean[] hurried = {false};
        known.lookUp(
                counting(Prices.NONE, _ -> 4),
                () -> {
                    Stream<String> items = hurried[0] ? Stream.empty() : Stream.of("near");
                    hurried[0] = true;
                    return items;
                },
                1);

        assertThat(lookedUp).containsExactlyInAnyOrder("near US", "near DE", "hit DE", "local US");
    }

    @Test
    void anOverdueRoundStopsOnlyBetweenStepsAndInAllMarkets() {
        for (int overdueFrom : List.of(0, 1000, LookUps.KEYS_IN_STEP + 1)) {
            long[] offered = {0};
            Predicate<Long> goesOn = LookUps.inWholeSteps(() -> offered[0] > overdueFrom);
            long taken = Stream.of("US", "DE", "SE", "BR")
                    .flatMap(_ ->
                            Stream.generate(() -> offered[0]++).limit(400_000).takeWhile(goesOn))
                    .count();

            assertThat(taken).isEqualTo((overdueFrom / LookUps.KEYS_IN_STEP + 1L) * LookUps.KEYS_IN_STEP);
        }
    }

    @Test
    void theCatalogueIsLeftOutIfNoRightRowsAreToSpare() {
        KnownKeys strained = afterTwoMarkets(DAY);
        strained.addRefusedShare(BEFORE, 0.2, null);
        strained.lookUp(counting(Prices.NONE, _ -> 4), () -> Stream.of("near"), 1);

        assertThat(lookedUp).containsExactlyInAnyOrder("hit DE", "local US");
    }

    @Test
    void nothingIsLookedUpInADayThatShowedOnlyListedKeys() {
        Calibration listedOnly = Calibration.of(Parameters.of(
                2,
                1e-9,
                Lookups.LISTED,
                DAY.caps().fixed(),
                DAY.keys().getFirst().fields(),
                List.of()));
        List<byte[]> asked = new ArrayList<>();

        afterTwoMarkets(DAY)
                .lookUp(
                        new LookUps(listedOnly, Prices.NONE, (keys, _) -> asked.addAll(keys)),
                        () -> Stream.of("near"),
                        1);

        assertThat(asked).isEmpty();
    }

    @Test
    void theWorkIsBoundedAndTheBarRisesWithIt() {
        byte[] key = key("any US");
        long[] read = {0};
        LookUps lookUps = new LookUps(BEFORE, Prices.NONE, (keys, _) -> read[0] += keys.size());

        assertThat(lookUps.find(Stream.generate(() -> key), 20_000, (_, _) -> {})
                        .deviations())
                .isEqualTo(3);
        assertThat(read[0]).isEqualTo(20_000);
        assertThat(lookUps.find(Stream.of(key), LookUps.MOST_OF_CATALOGUE, (_, _) -> {})
                        .deviations())
                .isBetween(3.4, 3.5);
    }

    /** Their counts add up to a fifteenth of the day's events, which nobody will pay a price for. */
    @Test
    void keysThatNoiseAloneCarriesOverTheBarDoNotCountInTheMeanPrice() {
        KnownKeys known = new KnownKeys(DAY, "track");
        IntStream.range(0, 200)
                .forEach(track -> known.addListed(BEFORE, key("t" + track + " US"), 300_000 / (track + 1)));
        SplittableRandom random = new SplittableRandom(1);
        known.lookUp(
                counting(Prices.NONE, _ -> random.nextGaussian()),
                () -> IntStream.range(0, 500_000).mapToObj(track -> "unplayed" + track),
                500_000);
        PriceChooser.Choice choice = known.choosePrices(5e6);

        double surcharges = IntStream.range(0, 200)
                .mapToDouble(track -> 300_000.0
                        / (track + 1)
                        * (Prices.priceOf(choice.prices().stepOf(key("t" + track + " US"))) - 1))
                .sum();
        assertThat(surcharges).isPositive();
        assertThat(choice.meanPrice()).isCloseTo(1 + surcharges / 5e6, withinPercentage(5));
    }

    /** As on a heavy day, where the largest crossings are all listed. */
    @Test
    void crossingsPassOverTheListedKeys() {
        KnownKeys known = new KnownKeys(DAY, "track");
        IntStream.range(0, 1000).forEach(track -> known.addListed(BEFORE, key("t" + track + " US"), 1_000_000 - track));
        known.addListed(BEFORE, key("t0 DE"), 1_000_000);
        known.lookUp(counting(Prices.NONE, _ -> 7), Stream::empty, 0);

        assertThat(lookedUp).hasSize(999).startsWith("t1 DE").allMatch(key -> key.endsWith("DE"));
    }

    private static KnownKeys afterTwoMarkets(Parameters day) {
        KnownKeys known = new KnownKeys(day, "track");
        known.addListed(BEFORE, key("local DE"), 1500);
        known.addListed(BEFORE, key("hit US"), 50_000);
        return known;
    }

    /** The published counts are given in standard deviations of a key without a price. */
    private LookUps counting(Prices prices, ToDoubleFunction<String> deviations) {
        return new LookUps(
                BEFORE,
                prices,
                (keys, counts) -> keys.forEach(key -> {
                    lookedUp.add(nameOf(key));
                    counts.accept(key, Math.round(STDDEV * deviations.applyAsDouble(nameOf(key))));
                }));
    }

    private static Set<String> chosen(KnownKeys known) {
        Set<String> chosen = new HashSet<>();
        known.choose(List.of(), (key, _) -> chosen.add(nameOf(key)));
        return chosen;
    }

    private static String nameOf(byte[] key) {
        return String.join(" ", KeyCodec.decode(key));
    }

    private static byte[] key(String name) {
        return KeyCodec.encode(0, List.of(name.split(" ", -1)));
    }
}
