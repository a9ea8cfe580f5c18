package hushcount.privacy;

import hushcount.privacy.adaptive.KnownKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Everything public about a day's noise and listing. It is computed once and stored, so that a later program reads the
 * day as it was published. Minutes are minutes of the day, 0 to 1439.
 *
 * @param levelShares each tree level's share of the budget, the total first
 * @param z how many standard deviations the listing threshold lies above the counts that could betray a listener
 * @param anchorZ the same for the minutes that end a span of 32
 * @param scales the noise that a single release would have: for each of the parameters' keys, then as in {@link Budget}
 * @param floors for each of the parameters' keys, the least exact count at which it can be listed
 * @param preferredKeys null unless the day was planned by 3.0.0 with them
 * @param prices the SHA-256 of the file of the day's {@link Prices}; null if it has none
 * @param rises of the caps so far. They alone are added during the day, and change nothing about earlier minutes.
 */
public record Calibration(
        Parameters parameters,
        List<Double> levelShares,
        double z,
        double anchorZ,
        List<Double> scales,
        List<Long> floors,
        @Nullable PreferredKeys preferredKeys,
        @Nullable String prices,
        List<Rise> rises) {
    private static final double HUNTED_KEYS = 0x1p48;

    /** Estimates start from the anchor minutes, whose noise has none of the finest levels, so those get less. */
    private static final double FINE_LEVELS_WITH_ESTIMATES = 0.2;

    /** Self-set caps serve readers of both columns: this takes 13% off a count's noise, and adds 4% at the anchors. */
    private static final double FINE_LEVELS_SELF_SET = 0.325;

    /** Nearly all keys are then listed at an anchor minute, so those minutes get most of listing's delta. */
    private static final double ANCHOR_DELTA_WITH_ESTIMATES = 0.9;

    /** An exact test has no listener to hide, and its threshold must stay under 100 whatever the caps. */
    private static final int EXACT_MOST_ON_ONE_KEY = 97;

    public Calibration {
        levelShares = List.copyOf(levelShares);
        scales = List.copyOf(scales);
        floors = List.copyOf(floors);
        Require.that(levelShares.size() == Tree.LEVELS, "a calibration needs a share for each level of the tree");
        Require.that(floors.size() == parameters.keys().size(), "a calibration needs a floor for each key");
        Require.that(scales.size() >= floors.size(), "a calibration needs a noise scale for each key");
        levelShares.forEach(share -> Require.range("a level's share", share, 1e-6, 1));
        scales.forEach(scale -> Require.range("a noise scale", scale, 1e-12, 1e12));
        floors.forEach(floor -> Require.range("a floor", floor, 1, Long.MAX_VALUE));
        Require.range("z", z, 1, 40);
        Require.range("anchorZ", anchorZ, 1, 40);
        Require.that(preferredKeys == null || parameters.caps().prefersKnownKeys(), "these caps prefer no keys");
        Require.that(prices == null || parameters.caps().canHavePrices(), "these caps cannot have prices");
        // Stored formats 1 to 3 have none.
        rises = List.copyOf(Objects.requireNonNullElse(rises, List.of()));
        Rise.requireRising(rises);
        Require.that(
                Rise.factorOf(rises, rises.size()) <= parameters.caps().largestRise(),
                "the day's budget does not allow its caps to rise that far");
    }

    public Calibration(
            Parameters parameters,
            List<Double> levelShares,
            double z,
            double anchorZ,
            List<Double> scales,
            List<Long> floors) {
        this(parameters, levelShares, z, anchorZ, scales, floors, null, null, List.of());
    }

    public static Calibration of(Parameters parameters, RuleVersions versions) {
        return of(parameters.withVersions(versions));
    }

    public static Calibration of(Parameters parameters) {
        int keys = parameters.keys().size();
        double keysAtRisk = parameters.lookups() == Lookups.ANY
                ? HUNTED_KEYS
                : parameters.mostKeysTouched() * (double) parameters.caps().largestRise();
        List<Double> scales = Budget.of(parameters).scales();
        boolean estimates = parameters.estimation().enabled();
        double deltaPerKey = Budget.LISTING_DELTA * parameters.delta() / keysAtRisk;
        double fineLevels = parameters.caps().selfSet() ? FINE_LEVELS_SELF_SET : FINE_LEVELS_WITH_ESTIMATES;
        int anchors = Tree.MINUTES / Tree.ANCHOR_SPAN;
        double onAnchors = estimates ? ANCHOR_DELTA_WITH_ESTIMATES : 1.0 / Tree.ANCHOR_SPAN;
        return new Calibration(
                parameters,
                Tree.bestShares(estimates ? fineLevels : 1),
                Normal.inverseTail(deltaPerKey * (1 - onAnchors) / (Tree.MINUTES - anchors)),
                Normal.inverseTail(deltaPerKey * onAnchors / anchors),
                scales,
                scales.stream()
                        .limit(keys)
                        .map(scale -> (long) Math.ceil(scale))
                        .toList());
    }

    /** Takes the SHA-256 of a table of {@link Prices}, or null for none. */
    public Calibration withPrices(@Nullable String file) {
        return new Calibration(parameters, levelShares, z, anchorZ, scales, floors, preferredKeys, file, rises);
    }

    public Calibration withRises(List<Rise> newRises) {
        return new Calibration(parameters, levelShares, z, anchorZ, scales, floors, preferredKeys, prices, newRises);
    }

    /** The rises at which a key gets a new tree: all of them, unless it has points of its own or measures activity or delays. */
    public List<Rise> risesOf(int keyIndex) {
        boolean follows = !rises.isEmpty()
                && (Tallies.isTally(keyIndex)
                        ? keyIndex < Activity.KEY_INDEX
                        : parameters.capsOf(keyIndex).largestRise() > 1);
        return follows ? rises : List.of();
    }

    /** The caps of the main key or of a rollup in a minute. */
    public Caps capsAt(int keyIndex, int minute) {
        int factor = Rise.factorAt(rises, minute);
        return factor == 1
                ? parameters.capsOf(keyIndex)
                : parameters
                        .keys()
                        .get(keyIndex)
                        .caps()
                        .beside(parameters.caps().risen(factor));
    }

    /** Whether the main key's caps are, or have risen to be, those of heavy listeners. */
    public boolean hasLargeCaps() {
        return parameters.caps().points() * Rise.factorOf(rises, rises.size()) > Caps.MOST_EXACT_POINTS;
    }

    /**
     * A day without rises that stands in for one period in estimates: it has that period's caps, and the noise of all trees up
     * to it. Nothing may be published under it.
     */
    public Calibration likePeriod(int period) {
        List<Double> summed = new ArrayList<>(scales);
        for (int keyIndex = 0; keyIndex < floors.size(); keyIndex++) {
            for (int later = 1; later <= Math.min(period, risesOf(keyIndex).size()); later++) {
                summed.set(keyIndex, StrictMath.hypot(summed.get(keyIndex), scale(keyIndex, later)));
            }
        }
        Parameters risen = parameters.risen(Rise.factorOf(rises, period));
        return new Calibration(risen, levelShares, z, anchorZ, summed, floors, preferredKeys, prices, List.of());
    }

    /** Tells which main keys are preferred. Making one decodes the filter. */
    public PreferredKeys.Filter preferences() {
        return preferredKeys == null ? PreferredKeys.Filter.NONE : preferredKeys.filter();
    }

    /** It also takes the index of a reserved key. */
    public Publishing publishing(int keyIndex) {
        if (RefusedListeners.isIndex(keyIndex)) {
            return publishing(RefusedListeners.ownerOf(keyIndex));
        }
        return Tallies.isTally(keyIndex)
                ? Publishing.MINUTELY
                : parameters.keys().get(keyIndex).rule().publishing();
    }

    /** That of an encoded key on this day, or null if it has the day's own tree. */
    public @Nullable Timetable timetable(int day, byte[] key, int offset, int length) {
        Publishing publishing = publishing(KeyCodec.keyIndex(key, offset));
        return switch (publishing) {
            case MINUTELY -> null;
            case HOURLY, DAILY -> Timetable.of(publishing);
            case WATCHED ->
                WatchList.timetableOf(KeyCodec.decode(key, offset, length).getLast(), day);
        };
    }

    public RuleVersions versions() {
        return parameters.versions();
    }

    /** The standard deviation of a key's noise, at a price of 1. For the watch list it is the most that any key has in any minute. */
    public double stddev(int keyIndex, int minute) {
        Objects.checkIndex(minute, Tree.MINUTES);
        Publishing publishing = publishing(keyIndex);
        if (publishing != Publishing.MINUTELY) {
            return scale(keyIndex)
                    * (publishing == Publishing.WATCHED
                            ? WatchList.MOST_STDDEV
                            : Math.sqrt(Timetable.of(publishing).covariance(minute, minute)));
        }
        return scale(keyIndex) * Math.sqrt(covariance(keyIndex, minute, minute));
    }

    /** The standard deviation of the difference between one key's noise at two minutes of the day, under the day's own tree. */
    public double stddevOfChange(int keyIndex, int from, int to) {
        double variance =
                covariance(keyIndex, from, from) + covariance(keyIndex, to, to) - 2 * covariance(keyIndex, from, to);
        return scale(keyIndex) * Math.sqrt(variance);
    }

    /** In units of the key's first scale. A period's tree adds nothing before the period, and keeps its last value after it. */
    private double covariance(int keyIndex, int first, int second) {
        List<Rise> own = risesOf(keyIndex);
        double sum = 0;
        for (int period = Rise.periodAt(own, Math.min(first, second)); period >= 0; period--) {
            int last = period < own.size() ? own.get(period).minute() - 1 : Tree.LEAVES;
            sum += varianceFactor(keyIndex, period)
                    * Tree.covariance(levelShares, Math.min(first, last), Math.min(second, last));
        }
        return sum;
    }

    /** Tallies keep their noise, and sample more sparsely instead. */
    private int varianceFactor(int keyIndex, int period) {
        return Tallies.isTally(keyIndex) ? 1 : Rise.factorOf(rises, period);
    }

    /** The least exact count at which a key can be listed. No count reaches a tally's. */
    public long floor(int keyIndex) {
        return Tallies.isTally(keyIndex) ? Long.MAX_VALUE : floors.get(keyIndex);
    }

    /** The least published count at which a key, not a tally, becomes listed. */
    public long threshold(int keyIndex, int minute) {
        return threshold(keyIndex, 0, minute);
    }

    /** The same for a key with this step among the {@link Prices}. */
    public long threshold(int keyIndex, int priceStep, int minute) {
        double deviations = (minute + 1) % Tree.ANCHOR_SPAN == 0 ? anchorZ : z;
        if (parameters.capsOf(keyIndex).largestRise() > 1 && parameters.lookups() == Lookups.ANY) {
            // This divides the normal tail by at least the number of choices.
            double choices = Rise.weightedChoices(Rise.periodAt(rises, minute), minute);
            deviations = Math.sqrt(deviations * deviations + 2 * StrictMath.log(choices));
        }
        // Each further tree is rounded by itself.
        int rounding = Rise.periodAt(risesOf(keyIndex), minute);
        return floors.get(keyIndex)
                + mostOnOneKey(keyIndex, minute)
                + rounding
                + (long) Math.ceil(deviations * stddev(keyIndex, minute) * Prices.noiseFactor(priceStep));
    }

    /** The same for one of the {@link KnownKeys}, in a minute in which they are tested. */
    public long knownKeyThreshold(int keyIndex, int minute, double deviations) {
        return Math.max(1, (long) Math.ceil(deviations * stddev(keyIndex, minute)));
    }

    /** The most that one listener can add to one key before any rise, which listing must allow for. */
    public int mostOnOneKey(int keyIndex) {
        return mostOnOneKey(keyIndex, 0);
    }

    private int mostOnOneKey(int keyIndex, int minute) {
        Caps caps = capsAt(keyIndex, minute);
        int weight = versions().rollupsHaveOwnCaps()
                ? KeySpec.UNITS
                : parameters.keys().get(keyIndex).shareUnits();
        long affordable = caps.repeats() == Repeats.SQUARED
                ? (long) Math.sqrt((double) caps.points() * KeySpec.UNITS / weight)
                : caps.points();
        int most = (int) Math.min(caps.perKey(), affordable);
        return parameters.epsilon() >= Parameters.EXACT_EPSILON ? Math.min(most, EXACT_MOST_ON_ONE_KEY) : most;
    }

    /** The scale of a key's tree in one period of its {@link #risesOf}. */
    public double scale(int keyIndex, int period) {
        return scale(keyIndex) * Math.sqrt(varianceFactor(keyIndex, period));
    }

    public double scale(int keyIndex) {
        if (!Tallies.isTally(keyIndex)) {
            return scales.get(Objects.checkIndex(keyIndex, floors.size()));
        }
        if (keyIndex == Activity.KEY_INDEX) {
            return scales.getLast();
        }
        if (RefusedListeners.isIndex(keyIndex)) {
            return scales.get(firstScaleOfTallies(floors.size())
                    + (RefusedListeners.isOfOneKey(keyIndex) ? 0 : floors.size())
                    + Objects.checkIndex(RefusedListeners.ownerOf(keyIndex), floors.size()));
        }
        if (Delays.positionOf(keyIndex) >= 0) {
            int count = Delays.shares(
                            versions(),
                            parameters.estimation().groups(parameters.keys().getFirst()))
                    .size();
            int first = scales.size() - (parameters.caps().selfSet() ? 1 : 0) - count;
            return scales.get(first + Objects.checkIndex(Delays.positionOf(keyIndex), count));
        }
        return scales.get(firstScaleOfTallies(Tallies.keyIndexOf(keyIndex)) + (Tallies.isOfGroup(keyIndex) ? 1 : 0));
    }

    /** A position among the scales. For the index after the last rollup's, it is where the tallies end. */
    private int firstScaleOfTallies(int keyIndex) {
        int position = floors.size();
        for (int earlier = 0; earlier < keyIndex; earlier++) {
            position += parameters.estimation().groups(parameters.keys().get(earlier)) ? 2 : 1;
        }
        return position;
    }
}
