package hushcount.privacy;

import java.util.Objects;

/**
 * The only code that turns an exact count into a published one, or decides that a key is listed. One per thread and
 * day; making one takes about a millisecond. Keys are in {@link KeyCodec}'s encoding and minutes are minutes of the
 * day. Ranges of minutes include both ends, and a range costs little more than one of its minutes.
 *
 * <p>The caller must never publish two different counts for one key and minute: they would carry the same noise.
 */
public final class Publisher {
    public static final int NOT_LISTED = -1;

    /** Far more than the rounding errors of a quantile and of a sum. */
    private static final double ARITHMETIC_MARGIN = 1 + 1e-9;

    private final Calibration calibration;
    private final Gaussians gaussians;
    private final double[] weights = new double[Tree.MINUTES * Tree.LEVELS];
    /** By minute: the length of its vector of weights. */
    private final double[] weightNorms = new double[Tree.MINUTES];

    private final long[][] thresholds;
    /** By key index: no rounded noise is larger. */
    private final long[] largestNoise;

    private final int[] nodes = new int[Tree.LEAVES];
    private final double[] byNode = new double[Tree.LEAVES];
    private final long[] noise = new long[Tree.MINUTES];

    public Publisher(DayPlan plan) {
        calibration = plan.calibration();
        gaussians = new Gaussians(plan.secret(), plan.day());
        thresholds = new long[calibration.floors().size()][Tree.MINUTES];
        double heaviest = 0;
        for (int minute = 0; minute < Tree.MINUTES; minute++) {
            double sum = 0;
            for (int level = 0; level < Tree.LEVELS; level++) {
                weights[minute * Tree.LEVELS + level] = Tree.weight(calibration.levelShares(), level, minute);
                sum += weights[minute * Tree.LEVELS + level];
                weightNorms[minute] = Math.hypot(weightNorms[minute], weights[minute * Tree.LEVELS + level]);
            }
            heaviest = Math.max(heaviest, sum);
            for (int keyIndex = 0; keyIndex < thresholds.length; keyIndex++) {
                thresholds[keyIndex][minute] = calibration.threshold(keyIndex, minute);
            }
        }
        double reach = heaviest * Gaussians.LIMIT;
        largestNoise = calibration.scales().stream()
                .mapToLong(scale -> Math.round(scale * reach))
                .toArray();
    }

    /** The published count of any key, played or not. */
    public long publish(byte[] key, int offset, int length, int minute, long exactCount) {
        deriveNoise(key, offset, length, minute, minute);
        return exactCount + noise[minute];
    }

    /** Turns {@code counts[first..last]}, indexed by minute, from exact counts into published ones. */
    public void publishSeries(byte[] key, int offset, int length, int first, int last, long[] counts) {
        deriveNoise(key, offset, length, first, last);
        for (int minute = first; minute <= last; minute++) {
            counts[minute] += noise[minute];
        }
    }

    /** The first minute of the range at which a key that stays at this count becomes listed, or {@link #NOT_LISTED}. */
    public int firstListed(byte[] key, int offset, int length, int first, int last, long exactCount) {
        int keyIndex = KeyCodec.keyIndex(key, offset);
        if (exactCount < calibration.floor(keyIndex)
                || exactCount + largestNoise[keyIndex]
                        <= calibration.floor(keyIndex) + calibration.mostOnOneKey(keyIndex)) {
            return NOT_LISTED;
        }
        deriveNoise(key, offset, length, first, last);
        for (int minute = first; minute <= last; minute++) {
            if (exactCount + noise[minute] >= thresholds[keyIndex][minute]) {
                return minute;
            }
        }
        return NOT_LISTED;
    }

    /**
     * The least exact count at which the key becomes listed in some minute of the range. It needs no count, so it can be
     * computed ahead and kept; until a key reaches it, {@link #firstListed} need not be asked. It is as secret as the
     * noise.
     */
    public long listingBar(byte[] key, int offset, int length, int first, int last) {
        int keyIndex = KeyCodec.keyIndex(key, offset);
        if (Tallies.isTally(keyIndex)) {
            return Long.MAX_VALUE;
        }
        boolean noisy = largestNoise[keyIndex] > 0;
        if (noisy) {
            deriveNoise(key, offset, length, first, last);
        }
        long bar = Long.MAX_VALUE;
        for (int minute = first; minute <= last; minute++) {
            bar = Math.min(bar, thresholds[keyIndex][minute] - (noisy ? noise[minute] : 0));
        }
        return Math.max(bar, calibration.floor(keyIndex));
    }

    /**
     * A count below which a key, not a tally, is listed in no minute of the range. It is at most the {@link #listingBar},
     * as secret, and far cheaper: it takes one Gaussian a level, the largest, and the Cauchy-Schwarz inequality.
     */
    public long safeBelow(byte[] key, int offset, int length, int first, int last) {
        int keyIndex = KeyCodec.keyIndex(key, offset);
        double squares = 0;
        if (largestNoise[keyIndex] > 0) {
            gaussians.encrypt(key, offset, length, nodes, findNodes(first, last));
            for (int level = 0, from = 0; level < Tree.LEVELS; level++) {
                int to = from + Tree.node(level, last) - Tree.node(level, first) + 1;
                double largest = gaussians.largestMagnitude(from, to);
                squares += largest * largest;
                from = to;
            }
        }
        double reach = calibration.scale(keyIndex) * Math.sqrt(squares) * ARITHMETIC_MARGIN;
        long bar = Long.MAX_VALUE;
        for (int minute = first; minute <= last; minute++) {
            bar = Math.min(bar, thresholds[keyIndex][minute] - (long) (reach * weightNorms[minute]));
        }
        // The noise is rounded to the nearest integer, and its bound was rounded down.
        return bar - 1;
    }

    /**
     * The least exact count, perhaps negative, with which one of the {@link KnownKeys} passes its test at this minute. So
     * the outcome follows from the published count alone. It is as secret as the noise.
     */
    public long knownKeyBar(byte[] key, int minute, double deviations) {
        return calibration.knownKeyThreshold(KeyCodec.keyIndex(key, 0), minute, deviations)
                - publish(key, 0, key.length, minute, 0);
    }

    /** Fills {@link #nodes} level by level with those above a range of minutes, and returns their number. */
    private int findNodes(int first, int last) {
        Objects.checkFromToIndex(first, last + 1, Tree.MINUTES);
        int count = 0;
        for (int level = 0; level < Tree.LEVELS; level++) {
            for (int node = Tree.node(level, first), end = Tree.node(level, last); node <= end; node++) {
                nodes[count++] = node;
            }
        }
        return count;
    }

    private void deriveNoise(byte[] key, int offset, int length, int first, int last) {
        gaussians.derive(key, offset, length, nodes, findNodes(first, last), byNode);
        double scale = calibration.scale(KeyCodec.keyIndex(key, offset));
        for (int minute = first; minute <= last; minute++) {
            double sum = 0;
            for (int level = 0; level < Tree.LEVELS; level++) {
                sum += weights[minute * Tree.LEVELS + level] * byNode[Tree.node(level, minute)];
            }
            noise[minute] = Math.round(scale * sum);
        }
    }
}
