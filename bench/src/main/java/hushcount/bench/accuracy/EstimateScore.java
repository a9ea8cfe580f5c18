package hushcount.bench.accuracy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.bench.Figures;
import hushcount.cli.plan.KeyDay;
import hushcount.cli.plan.Releases;
import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Estimate;
import java.util.Arrays;

/** How one setting's listed rows compare with their raw counts, as running totals and by the hour. One per thread. */
final class EstimateScore {
    private static final int HOUR = 60;
    private static final int HOURS = MINUTES / HOUR;

    /** It shares no factor with the 32 minutes between anchors, so every phase of the noise is scored. */
    private static final int STEP = 7;

    /** A large key's count is this many standard deviations of noise, so that bias is most of its error. */
    private static final int LARGE = 50;

    private static final int EARLY_HOURS = 2;
    private static final int LATE_HOURS = 4;

    /** Sums over rows. Saturated ones have no interval to hold anything, and are only counted. */
    private static final class Rows {
        private double all;
        private double bounded;
        private double held;
        private double right;
        private double widths;

        void add(Estimate estimate, long raw, double weight) {
            all += weight;
            right += !estimate.withheld() && 10 * Math.abs(estimate.value() - raw) <= raw ? weight : 0;
            if (!estimate.saturated()) {
                long low = estimate.low(Interval.ofRow(estimate.value(), 0));
                bounded += weight;
                held += low <= raw && raw <= estimate.high() ? weight : 0;
                widths += weight
                        * (double) (estimate.high() - low)
                        / 2
                        / (double) Math.max(1, Math.max(raw, estimate.high()));
            }
        }

        void merge(Rows other) {
            all += other.all;
            bounded += other.bounded;
            held += other.held;
            right += other.right;
            widths += other.widths;
        }

        Figures figures() {
            Figures figures = new Figures().put("rows", Math.round(all));
            if (all > 0) {
                figures.put("saturated_share", 1 - bounded / all).put("right_share", right / all);
            }
            return bounded > 0 ? figures.put("coverage", held / bounded).put("mean_reach", widths / bounded) : figures;
        }
    }

    private final Releases releases;
    private final Rows totals = new Rows();
    private final Rows largeTotals = new Rows();
    private final Rows hours = new Rows();
    private final Rows largeHours = new Rows();
    /** By hour, over the keys that are large by the day's end. */
    private final double[] raws = new double[HOURS];

    private final double[] rawsOfShown = new double[HOURS];
    private final double[] counts = new double[HOURS];
    private final double[] estimates = new double[HOURS];

    EstimateScore(Releases releases) {
        this.releases = releases;
    }

    void add(KeyDay key) {
        int listed = releases.mayList(key) ? releases.publish(key) : MINUTES;
        if (listed == MINUTES) {
            return;
        }
        long[] raw = key.raw();
        double large = LARGE * releases.stddev(MINUTES - 1);
        for (int minute = MINUTES - 1; minute >= listed; minute -= STEP) {
            Estimate estimate = releases.total(key, minute);
            totals.add(estimate, raw[minute], key.weight());
            if (releases.counts()[minute] >= large) {
                largeTotals.add(estimate, raw[minute], key.weight());
            }
        }
        for (int hour = 1; hour < HOURS; hour++) {
            int since = hour * HOUR - 1;
            Estimate estimate = releases.change(key, since, since + HOUR);
            long events = raw[since + HOUR] - raw[since];
            if (since + HOUR >= listed) {
                hours.add(estimate, events, key.weight());
            }
            if (releases.counts()[MINUTES - 1] >= large) {
                largeHours.add(estimate, events, key.weight());
                raws[hour] += (double) events;
                counts[hour] += (double) (releases.counts()[since + HOUR] - releases.counts()[since]);
                if (!estimate.withheld()) {
                    rawsOfShown[hour] += (double) events;
                    estimates[hour] += (double) estimate.value();
                }
            }
        }
    }

    EstimateScore merge(EstimateScore other) {
        totals.merge(other.totals);
        largeTotals.merge(other.largeTotals);
        hours.merge(other.hours);
        largeHours.merge(other.largeHours);
        Arrays.setAll(raws, hour -> raws[hour] + other.raws[hour]);
        Arrays.setAll(rawsOfShown, hour -> rawsOfShown[hour] + other.rawsOfShown[hour]);
        Arrays.setAll(counts, hour -> counts[hour] + other.counts[hour]);
        Arrays.setAll(estimates, hour -> estimates[hour] + other.estimates[hour]);
        return this;
    }

    Figures figures() {
        Figures figures = new Figures()
                .put("totals", totals.figures())
                .put("large_totals", largeTotals.figures())
                .put("hours", hours.figures())
                .put("large_hours", largeHours.figures());
        double ofEstimates = lateOverEarly(estimates, rawsOfShown);
        if (Double.isFinite(ofEstimates)) {
            figures.put("late_over_early", ofEstimates);
        }
        return largeHours.all == 0 ? figures : figures.put("late_over_early_of_counts", lateOverEarly(counts, raws));
    }

    /** What a steady track would seem to do: 1 if hourly figures are as near the raw ones at night as in the morning. */
    private static double lateOverEarly(double[] reported, double[] raws) {
        return shareOfRaw(reported, raws, HOURS - LATE_HOURS, HOURS) / shareOfRaw(reported, raws, 1, 1 + EARLY_HOURS);
    }

    private static double shareOfRaw(double[] reported, double[] raws, int from, int to) {
        return Arrays.stream(reported, from, to).sum()
                / Arrays.stream(raws, from, to).sum();
    }
}
