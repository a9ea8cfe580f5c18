package hushcount.privacy.estimate.filter;

import hushcount.privacy.Calibration;
import hushcount.privacy.Rise;
import hushcount.privacy.TallyRule;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.Waypoints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Estimates on a day whose caps {@linkplain Rise rose}. Each period has an ordinary estimator, which takes the whole day so far
 * to have had that period's caps. The tallies of earlier periods were sampled more densely, so they are converted to its strides.
 * An estimate reads no rise after its own minute, so a later rise leaves it as it was published.
 */
final class RisingEstimator implements Estimator {
    /** Makes the estimator over everyone for a day without rises. */
    interface Maker {
        Estimator of(Calibration calibration, Published tallies);
    }

    private final List<Rise> rises;
    /** By period. */
    private final List<TallyRule> rules;

    private final IntFunction<Estimator> ofPeriod;
    private final Map<Integer, Estimator> byPeriod = new HashMap<>();

    private RisingEstimator(List<Rise> rises, List<TallyRule> rules, IntFunction<Estimator> ofPeriod) {
        this.rises = rises;
        this.rules = rules;
        this.ofPeriod = ofPeriod;
    }

    /** From the tallies over everyone. It calls the maker for each period before it returns. */
    static Estimator of(Calibration calibration, int keyIndex, Published tallies, Maker maker) {
        List<Rise> rises = calibration.rises();
        if (rises.isEmpty()) {
            return maker.of(calibration, tallies);
        }
        List<Calibration> periods = IntStream.rangeClosed(0, rises.size())
                .mapToObj(calibration::likePeriod)
                .toList();
        List<TallyRule> rules = periods.stream()
                .map(like -> new TallyRule(like.parameters(), keyIndex))
                .toList();
        List<Estimator> estimators = IntStream.range(0, periods.size())
                .mapToObj(period -> maker.of(periods.get(period), inStridesOf(period, rises, rules, tallies)))
                .toList();
        return new RisingEstimator(rises, rules, estimators::get);
    }

    /** The minutes at which an estimate that ends at this one reads the tallies, beside those of an ordinary estimator. */
    static IntStream tallyMinutes(List<Rise> rises, int minute) {
        return IntStream.range(0, Rise.periodAt(rises, minute)).map(period -> Rise.lastMinuteOf(rises, period));
    }

    private static Published inStridesOf(int period, List<Rise> rises, List<TallyRule> rules, Published tallies) {
        return (tier, minute) -> {
            // A tier past the capped ones samples as the counted one does.
            int like = tier < rules.getFirst().tiers() ? tier : TallyRule.COUNTED_TIER;
            long events = 0;
            long before = 0;
            for (int each = 0; each <= Math.min(period, Rise.periodAt(rises, minute)); each++) {
                long total = tallies.tally(tier, Math.min(minute, Rise.lastMinuteOf(rises, each)));
                events += (total - before) * rules.get(each).stride(like);
                before = total;
            }
            return Math.round((double) events / rules.get(period).stride(like));
        };
    }

    @Override
    public Estimate total(int minute, Waypoints before, long now) {
        return in(Rise.periodAt(rises, minute)).total(minute, before, now);
    }

    @Override
    public Estimate change(int since, int minute, long before, Waypoints between, long now) {
        return in(Rise.periodAt(rises, minute)).change(since, minute, before, between, now);
    }

    @Override
    public Estimator ofGroup(Published groups) {
        return new RisingEstimator(
                rises, rules, period -> in(period).ofGroup(inStridesOf(period, rises, rules, groups)));
    }

    @Override
    public OptionalDouble countedEvents(int minute) {
        return in(Rise.periodAt(rises, minute)).countedEvents(minute);
    }

    private Estimator in(int period) {
        return byPeriod.computeIfAbsent(period, ofPeriod::apply);
    }
}
