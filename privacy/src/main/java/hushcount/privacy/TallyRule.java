package hushcount.privacy;

import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Samples a listener's events for the {@link Tallies} of the main key or of one rollup. Immutable.
 *
 * <p>Each tier is a key of its own. Tier 0 samples the counted events, which the caps bound. Capped events have no bound,
 * so they fill tiers that sample ever more sparsely, one after another. A reader multiplies each tier by its stride,
 * which gives an unbiased total for a listener of any activity, while the sum of the tiers' squared capacities stays
 * within that of {@link Tallies#NORM}.
 *
 * <p>{@link #FILLING_TIER} stands apart: its events are in tier 0 too.
 *
 * <p>Version 1 of the estimator has one tier of capped events, and its two tiers share a stride and one capacity.
 */
public final class TallyRule {
    public static final int NO_TIER = -1;
    public static final int COUNTED_TIER = 0;

    /** From version 4 of the estimator on, it samples the counted events that fill their listener's cap on their key. */
    public static final int FILLING_TIER = 5;

    private static final int MOST_COUNTED = 12;
    private static final int MOST_FILLING = 5;
    private static final List<Integer> CAPPED_CAPACITIES = List.of(24, 12, 8, 8);
    private static final List<Integer> CAPPED_SPARSENESS = List.of(1, 8, 64, 512);

    /** The first tier of capped events reaches to at least three times the points, and to three times these. */
    private static final int LEAST_POINTS = 128;

    /** A hash's top bits choose the listener's shard. */
    private static final long PHASE_MASK = (1L << 48) - 1;

    private final boolean tiered;
    private final boolean talliesFilling;
    private final long[] strides;
    /** By tier: the most that one listener adds; in version 1, what one adds who spends all points and goes on. */
    private final double[] capacities;
    /** By how often a listener was tallied: the tier of the next capped event. Past its end there is none. */
    private final int[] nextTiers;
    /** By tier: one in a stride of all 32-bit numbers lies below this. */
    private final long[] sampledBelow;

    private final long markUnits;
    private final long markReciprocal;

    /** What a first play is charged, in thousandths of the day's first points. */
    private final long pointUnits;

    public TallyRule(Parameters parameters, int keyIndex) {
        this(parameters, keyIndex, 1);
    }

    /** For the period after a {@link Rise} by this factor. The marks stay where the day's first caps put them. */
    private TallyRule(Parameters parameters, int keyIndex, int factor) {
        tiered = parameters.versions().talliesHaveTiers();
        talliesFilling = parameters.versions().talliesFilling();
        Caps caps = parameters.capsOf(keyIndex);
        int ownFactor = caps.largestRise() > 1 ? factor : 1;
        int points = caps.points() * ownFactor;
        long stride = Math.ceilDiv(4 * Math.max(parameters.caps().points() * factor, LEAST_POINTS), Tallies.NORM);
        if (tiered) {
            strides = LongStream.concat(
                            LongStream.of(Math.ceilDiv(points, MOST_COUNTED)),
                            CAPPED_SPARSENESS.stream().mapToLong(times -> times * stride))
                    .toArray();
            capacities = DoubleStream.concat(
                            DoubleStream.of((double) points / strides[COUNTED_TIER]),
                            CAPPED_CAPACITIES.stream().mapToDouble(each -> each))
                    .toArray();
            nextTiers = IntStream.range(1, strides.length)
                    .flatMap(tier -> IntStream.generate(() -> tier).limit(CAPPED_CAPACITIES.get(tier - 1)))
                    .toArray();
        } else {
            strides = new long[] {stride, stride};
            double counted = (double) parameters.caps().points() / stride;
            capacities = new double[] {counted, Tallies.NORM - counted};
            nextTiers = IntStream.generate(() -> 1).limit(Tallies.NORM).toArray();
        }
        sampledBelow = LongStream.of(strides).map(each -> (1L << 32) / each).toArray();
        pointUnits = KeySpec.UNITS / ownFactor;
        markUnits = strides[COUNTED_TIER] * pointUnits;
        markReciprocal = Long.divideUnsigned(-1, markUnits);
    }

    /** By period of the day, and then by key index, for so many of them. */
    public static TallyRule[][] byPeriod(Calibration calibration, int keyIndexes) {
        return IntStream.rangeClosed(0, calibration.rises().size())
                .map(period -> Rise.factorOf(calibration.rises(), period))
                .mapToObj(factor -> IntStream.range(0, keyIndexes)
                        .mapToObj(keyIndex -> new TallyRule(calibration.parameters(), keyIndex, factor))
                        .toArray(TallyRule[]::new))
                .toArray(TallyRule[][]::new);
    }

    /** With the tier of filling events, if there is one. */
    public static int tiers(RuleVersions versions) {
        return 1 + (versions.talliesHaveTiers() ? CAPPED_CAPACITIES.size() : 1) + (versions.talliesFilling() ? 1 : 0);
    }

    /** The counted tier and the capped ones, which together stand for all events. */
    public int tiers() {
        return strides.length;
    }

    /**
     * The tier to which a capped event adds 1, if any. Strides only grow, so an event that was passed over is passed
     * over again when it is resent.
     *
     * @param tallied how many of the listener's events have used up capacity
     * @param fingerprint evenly spread bits of the event's id
     */
    public int tierOfCapped(int tallied, long fingerprint) {
        return tallied < nextTiers.length && fingerprint >>> 32 < sampledBelow[nextTiers[tallied]]
                ? nextTiers[tallied]
                : NO_TIER;
    }

    /**
     * The same for a counted event. Marks lie a stride apart along the listener's points, from a random start, and an
     * event is sampled if the last point of its charge holds one. That bounds the sample without any state.
     *
     * @param spentUnits thousandths of points, this event's included
     */
    public int tierOfCounted(int tallied, long fingerprint, long spentUnits, long listenerHash) {
        boolean sampled = tiered
                ? sinceMark(spentUnits + (listenerHash & PHASE_MASK)) < pointUnits
                : tierOfCapped(tallied, fingerprint) != NO_TIER;
        return sampled ? COUNTED_TIER : NO_TIER;
    }

    /**
     * Whether a counted event that was sampled may add to {@link #FILLING_TIER}. Only a listener's first five marks may, so the tier
     * misses the later keys of those who play much. Sparser marks would reach all, but hide it in the noise of most audiences.
     */
    public boolean samplesFilling(long spentUnits) {
        return talliesFilling && spentUnits <= MOST_FILLING * markUnits;
    }

    /** The remainder by the marks' distance, without the division that would take as long as all the caps. */
    private long sinceMark(long units) {
        long beyond = units - Math.unsignedMultiplyHigh(units, markReciprocal) * markUnits - markUnits;
        return beyond + (markUnits & beyond >> (Long.SIZE - 1));
    }

    public boolean usesUpCapacity(int tier) {
        return !tiered || (tier != COUNTED_TIER && tier != FILLING_TIER);
    }

    /** How many events each sampled one stands for. */
    public long stride(int tier) {
        return strides[tier];
    }

    public double capacity(int tier) {
        return capacities[tier];
    }

    /** The most events of one listener and day that are sampled, and so the most keys of groups that they touch. */
    static int mostSampled(RuleVersions versions) {
        return versions.talliesHaveTiers()
                ? MOST_COUNTED
                        + (versions.talliesFilling() ? MOST_FILLING : 0)
                        + CAPPED_CAPACITIES.stream().mapToInt(each -> each).sum()
                : Tallies.NORM;
    }
}
