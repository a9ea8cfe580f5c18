package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Estimator.Reading;
import hushcount.privacy.Estimator.Trend;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hit's whole day at the default settings, with the real noise. Its region has a fifth of the listeners. */
class EstimateStabilityTest {
    private static final Calibration CALIBRATION = Calibration.of(Parameters.DEFAULT);
    private static final int DAYS = 20;
    private static final int EVENTS_PER_LISTENER = 45;
    private static final double HIT_SHARE = 0.005;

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

    /** Where the caps refuse nothing, scaling up can only do harm: 3% of the raw count is allowed for that. */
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
    void anEstimateIsAsCloseAsItsCountAndSwingsLittleMore(int listeners, double cappedPerCountedAtMidnight) {
        IntToDoubleFunction all = minute -> (minute + 1.0) / MINUTES * listeners * EVENTS_PER_LISTENER;
        IntToDoubleFunction counted =
                minute -> all.applyAsDouble(minute) / (1 + cappedPerCountedAtMidnight * minute / MINUTES);
        IntToDoubleFunction capped = minute -> all.applyAsDouble(minute) - counted.applyAsDouble(minute);
        long[] raw = series(all, HIT_SHARE);
        long[] exact = series(counted, HIT_SHARE);
        double sampled = 1.0 / Tallies.stride(Parameters.DEFAULT.caps());
        Misses ofCount = new Misses();
        Misses ofEstimate = new Misses();
        for (int day = 0; day < DAYS; day++) {
            Publisher publisher = new Publisher(new DayPlan(Fixtures.DAY + day, CALIBRATION, Fixtures.SECRET));
            List<byte[]> everyone = Tallies.keys(List.of());
            List<byte[]> region = Tallies.keys(List.of("US"));
            long[] counts = published(publisher, Fixtures.key(1), exact.clone());
            List<long[]> tallies = List.of(
                    published(publisher, everyone.get(0), series(counted, sampled)),
                    published(publisher, everyone.get(1), series(capped, sampled)),
                    published(publisher, region.get(0), series(counted, sampled / 5)),
                    published(publisher, region.get(1), series(capped, sampled / 5)));
            long[] estimates = IntStream.range(0, MINUTES)
                    .mapToLong(minute -> estimate(counts, tallies, minute))
                    .toArray();
            ofCount.add(counts, exact, raw);
            ofEstimate.add(estimates, raw, raw);
        }
        double allowance = cappedPerCountedAtMidnight == 0 ? 0.03 * DAYS * MINUTES * (double) raw[MINUTES / 2] : 0;
        assertThat(ofEstimate.errors).isLessThan(ofCount.errors + allowance);
        assertThat(ofEstimate.squaredSwings).isLessThan(2 * ofCount.squaredSwings);
        // A very large key multiplies even a precise ratio's noise past its own.
        assertThat(ofEstimate.worstSwing)
                .isLessThan(Math.max(2 * ofCount.worstSwing, 0.005 * (double) raw[MINUTES - 1]));
    }

    private static long estimate(long[] counts, List<long[]> tallies, int minute) {
        int anchor = Estimator.anchor(minute);
        List<Reading> readings = tallies.stream()
                .map(tally -> new Reading(tally[Estimator.earlierAnchor(minute)], tally[anchor], tally[minute]))
                .toList();
        Estimator estimator = new Estimator(CALIBRATION, minute);
        Trend ofAll = estimator.ofAll(readings.get(0), readings.get(1));
        Trend trend = estimator.ofGroup(readings.get(2), readings.get(3), ofAll);
        return estimator.estimate(0, counts[anchor], counts[minute], trend);
    }

    private static long[] series(IntToDoubleFunction events, double share) {
        return IntStream.range(0, MINUTES)
                .mapToLong(minute -> Math.round(share * events.applyAsDouble(minute)))
                .toArray();
    }

    private static long[] published(Publisher publisher, byte[] key, long[] counts) {
        publisher.publishSeries(key, 0, key.length, 0, MINUTES - 1, counts);
        return counts;
    }
}
