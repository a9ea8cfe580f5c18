package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.privacy.noise.Publisher;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hit's whole day at the default settings, with the real noise. Its region has a fifth of the listeners. */
class EstimateStabilityTest {
    private static final Calibration CALIBRATION = Calibration.of(Parameters.DEFAULT);
    private static final int DAYS = 20;
    private static final int EVENTS_PER_LISTENER = 45;
    private static final double HIT_SHARE = 0.005;
    private static final int LISTENERS_OF_LARGE_KEY = 300_000;

    /** Sums over days and minutes. A swing is a change from one minute to the next that the events do not explain. */
    private static final class Misses {
        double errors;
        double squaredSwings;
        double worstSwing;

        void add(long[] read, long[] aim, long[] raw) {
            for (int minute = 1; minute < MINUTES; minute++) {
                double swing = (double) (read[minute] - read[minute - 1] - (aim[minute] - aim[minute - 1]));
                errors += (double) Math.abs(read[minute] - raw[minute]);
                squaredSwings += swing * swing;
                worstSwing = Math.max(worstSwing, Math.abs(swing));
            }
        }
    }

    /** Where the caps refuse nothing, scaling up can only do harm: 1% of the raw count is allowed for that, and 5% on a large key's worst swing. */
    @ParameterizedTest
    @CsvSource({
        "20000, 0",
        "20000, 0.2",
        "60000, 0",
        "60000, 0.2",
        "60000, 1",
        "300000, 0",
        "300000, 0.2",
        "2000000, 0.2"
    })
    void anEstimateIsAsCloseAsItsCountAndAsSteady(int listeners, double cappedPerCountedAtMidnight) {
        Outcome outcome = simulate(listeners, cappedPerCountedAtMidnight);
        double allowance = cappedPerCountedAtMidnight == 0 ? 0.01 * DAYS * MINUTES * (double) outcome.rawAtNoon : 0;
        assertThat(outcome.ofEstimate.errors).isLessThan(outcome.ofCount.errors + allowance);
        // A large key's own noise is less than that of its group's pace, so nothing can smooth it.
        Misses limit = listeners < LISTENERS_OF_LARGE_KEY ? outcome.ofCount : outcome.ofScaledCount;
        assertThat(outcome.ofEstimate.squaredSwings).isLessThan(limit.squaredSwings);
        double needlessScaling = cappedPerCountedAtMidnight == 0 && listeners >= LISTENERS_OF_LARGE_KEY ? 1.05 : 1;
        assertThat(outcome.ofEstimate.worstSwing).isLessThan(needlessScaling * limit.worstSwing);
    }

    @Test
    @KnownBug(ids = "T3", shownBy = "a large key's worst swing")
    void aLargeKeysEstimateSwingsLessThanItsUnscaledCount() {
        assertThat(Stream.of(simulate(300_000, 0), simulate(300_000, 0.2), simulate(2_000_000, 0.2))
                        .mapToDouble(outcome -> outcome.ofEstimate.worstSwing / outcome.ofCount.worstSwing)
                        .max()
                        .orElseThrow())
                .as("a large key's worst swing")
                .isLessThan(1);
    }

    private record Outcome(Misses ofCount, Misses ofScaledCount, Misses ofEstimate, long rawAtNoon) {}

    private static Outcome simulate(int listeners, double cappedPerCountedAtMidnight) {
        IntToDoubleFunction all = minute -> (minute + 1.0) / MINUTES * listeners * EVENTS_PER_LISTENER;
        IntToDoubleFunction counted =
                minute -> all.applyAsDouble(minute) / (1 + cappedPerCountedAtMidnight * minute / MINUTES);
        IntToDoubleFunction capped = minute -> all.applyAsDouble(minute) - counted.applyAsDouble(minute);
        long[] raw = series(all, HIT_SHARE);
        long[] exact = series(counted, HIT_SHARE);
        Misses ofCount = new Misses();
        Misses ofScaledCount = new Misses();
        Misses ofEstimate = new Misses();
        for (int day = 0; day < DAYS; day++) {
            Publisher publisher = new Publisher(new DayPlan(Fixtures.DAY + day, CALIBRATION, Fixtures.SECRET));
            long[] counts = Fixtures.published(publisher, Fixtures.key(1), exact.clone());
            Estimator estimator = Estimators.ofEveryone(
                            CALIBRATION, 0, 0, tallies(publisher, List.of(), counted, capped, 1), (_, _) -> 0)
                    .ofGroup(tallies(publisher, List.of("US"), counted, capped, 0.2));
            long[] estimates = IntStream.range(0, MINUTES)
                    .mapToLong(minute -> estimator
                            .total(
                                    minute,
                                    Waypoints.of(
                                            Estimators.waypointMinutes(CALIBRATION.versions(), minute),
                                            at -> counts[at]),
                                    counts[minute])
                            .value())
                    .toArray();
            ofCount.add(counts, exact, raw);
            // An estimate is in raw events, and so is a count that is scaled up by the true ratio, noise and all.
            long[] scaled = IntStream.range(0, MINUTES)
                    .mapToLong(minute -> raw[minute]
                            + Math.round((double) (counts[minute] - exact[minute])
                                    * all.applyAsDouble(minute)
                                    / counted.applyAsDouble(minute)))
                    .toArray();
            ofScaledCount.add(scaled, raw, raw);
            ofEstimate.add(estimates, raw, raw);
        }
        return new Outcome(ofCount, ofScaledCount, ofEstimate, raw[MINUTES / 2]);
    }

    /** Nobody here has enough capped events to reach the sparser tiers, which hold only noise. */
    private static Estimator.Published tallies(
            Publisher publisher,
            List<String> group,
            IntToDoubleFunction counted,
            IntToDoubleFunction capped,
            double share) {
        TallyRule rule = new TallyRule(Parameters.DEFAULT, 0);
        List<byte[]> keys = Tallies.keys(Parameters.DEFAULT, 0, group);
        long[][] tallies = new long[keys.size()][];
        for (int tier = 0; tier < tallies.length; tier++) {
            long[] exact = series(tier == 0 ? counted : capped, tier > 1 ? 0 : share / (double) rule.stride(tier));
            tallies[tier] = Fixtures.published(publisher, keys.get(tier), exact);
        }
        return (tier, minute) -> tallies[tier][minute];
    }

    private static long[] series(IntToDoubleFunction events, double share) {
        return IntStream.range(0, MINUTES)
                .mapToLong(minute -> Math.round(share * events.applyAsDouble(minute)))
                .toArray();
    }
}
