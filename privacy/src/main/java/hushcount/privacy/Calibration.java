package hushcount.privacy;

import java.util.List;
import java.util.Objects;

/**
 * Everything public about a day's noise and listing. It is computed once and stored, so that a later program reads the
 * day as it was published. Minutes are minutes of the day, 0 to 1439.
 *
 * @param levelShares each tree level's share of the budget, the total first
 * @param z how many standard deviations the listing threshold lies above the counts that could betray a listener
 * @param keys in the order of the parameters' keys
 */
public record Calibration(Parameters parameters, List<Double> levelShares, double z, List<Key> keys) {
    private static final double GAUSSIAN_DELTA = 0.9;
    private static final double LISTING_DELTA = 0.09;
    private static final double HUNTED_KEYS = 0x1p48;
    private static final double FLOOR_PER_SCALE = 1;
    private static final double EXACT_SCALE = 0.001;

    /**
     * One key's or rollup's calibration.
     *
     * @param scale the noise that a single release with this key's budget would have
     * @param floor the least exact count at which a key can be listed
     */
    public record Key(double scale, long floor) {
        public Key {
            Require.range("the noise scale", scale, 1e-12, 1e12);
            Require.range("the floor", floor, 1, Long.MAX_VALUE);
        }
    }

    public Calibration {
        levelShares = List.copyOf(levelShares);
        keys = List.copyOf(keys);
        Require.that(levelShares.size() == Tree.LEVELS, "a calibration needs a share for each level of the tree");
        Require.that(keys.size() == parameters.keys().size(), "a calibration needs an entry for each key");
    }

    public static Calibration of(Parameters parameters) {
        double multiplier =
                Accountant.multiplier(parameters.epsilon() * (1 - 1e-4), GAUSSIAN_DELTA * parameters.delta());
        double keysAtRisk = parameters.lookups() == Lookups.ANY
                ? HUNTED_KEYS
                : (double) parameters.caps().points() * parameters.keys().size();
        double z = Normal.inverseTail(LISTING_DELTA * parameters.delta() / (keysAtRisk * Tree.MINUTES));
        List<Key> keys = parameters.keys().stream()
                .map(key -> {
                    double scale = multiplier * Math.sqrt(parameters.caps().points() / key.share());
                    if (parameters.epsilon() >= Parameters.EXACT_EPSILON) {
                        scale = Math.min(scale, EXACT_SCALE);
                    }
                    return new Key(scale, (long) Math.ceil(FLOOR_PER_SCALE * scale));
                })
                .toList();
        return new Calibration(parameters, Tree.bestShares(), z, keys);
    }

    /** The standard deviation of a key's noise. */
    public double stddev(int keyIndex, int minute) {
        Objects.checkIndex(minute, Tree.MINUTES);
        return keys.get(keyIndex).scale * Math.sqrt(Tree.covariance(levelShares, minute, minute));
    }

    /** The standard deviation of the difference between one key's noise at two minutes of the day. */
    public double stddevOfChange(int keyIndex, int from, int to) {
        double variance = Tree.covariance(levelShares, from, from)
                + Tree.covariance(levelShares, to, to)
                - 2 * Tree.covariance(levelShares, from, to);
        return keys.get(keyIndex).scale * Math.sqrt(variance);
    }

    /** The least exact count at which a key can be listed. */
    public long floor(int keyIndex) {
        return keys.get(keyIndex).floor;
    }

    /** The least published count at which a key becomes listed. */
    public long threshold(int keyIndex, int minute) {
        return floor(keyIndex) + parameters.caps().perKey() + (long) Math.ceil(z * stddev(keyIndex, minute));
    }
}
