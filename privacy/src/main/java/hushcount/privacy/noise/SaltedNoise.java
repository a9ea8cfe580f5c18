package hushcount.privacy.noise;

import hushcount.privacy.Tree;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The tree's noise, drawn from left to right, so that a new salt changes no earlier minute and makes all later ones
 * independent given the earlier. Whatever the salts, the noise has the tree's distribution; docs/internals/privacy-proof.md proves it.
 *
 * <p>A <em>block</em> is the minutes under a node, and its <em>total</em> the noise on their sum. A salt covers the largest
 * blocks that follow its first minute. Each one's total is drawn given all earlier minutes, and is then halved by the nodes'
 * differences. Totals are in fixed point, so that halves add up exactly. One per thread.
 */
final class SaltedNoise implements TreeNoise {
    /** It leaves room up to 256, which is over 30 standard deviations of any total or difference. */
    private static final double UNIT = 0x1p-55;

    /** A smaller block gains nothing from drawing its Gaussians together. */
    private static final int FEWEST_AT_ONCE = 4;

    private static final int[] EVERY_MINUTE = IntStream.range(0, Tree.MINUTES).toArray();
    private static final Map<List<Double>, Spreads> BY_SHARES = new ConcurrentHashMap<>();

    private final Spreads spreads;
    private final int rootHeight;

    /** By minute: the noise of all minutes before it. Set at each start of a block that was passed. */
    private final long[] before = new long[Tree.MINUTES + 1];

    /** By height: the total of the right half that is next. */
    private final long[] rightHalves = new long[Tree.LEVELS - 1];

    // For a block whose every minute is wanted. Its nodes are listed level by level, and its minutes' totals follow
    // theirs.
    private final int[] nodes = new int[MOST_AT_ONCE];
    private final double[] ofNodes = new double[MOST_AT_ONCE];
    private final long[] totals = new long[2 * MOST_AT_ONCE];

    /** With fewer shares than the day's tree has, the tree is smaller, and its leaves take the place of minutes. */
    SaltedNoise(List<Double> shares) {
        rootHeight = shares.size() - 1;
        spreads = BY_SHARES.computeIfAbsent(shares, Spreads::new);
    }

    @Override
    public void derive(Source gaussians, Salts salts, int first, int last, double[] byMinute) {
        derive(gaussians, salts, EVERY_MINUTE, first, last, byMinute);
    }

    @Override
    public void derive(Source gaussians, Salts salts, int[] minutes, double[] byMinute) {
        derive(gaussians, salts, minutes, 0, minutes[minutes.length - 1], byMinute);
    }

    /** For the minutes from an index on, up to the last. A block is halved only while one of those lies before its end. */
    private void derive(Source gaussians, Salts salts, int[] minutes, int firstIndex, int last, double[] byMinute) {
        int wanted = firstIndex;
        for (int run = 0, at = 0; at <= last; run++) {
            long salt = salts.value(run);
            int end = Math.min(salts.end(run), last + 1);
            for (int drawnUntil = at; at < end; ) {
                int height = Integer.numberOfTrailingZeros((1 << rootHeight) + at);
                long total;
                if (at < drawnUntil) {
                    total = rightHalves[height];
                } else {
                    total = expectedTotal(at, height)
                            + fixed(spreads.ofTotal[node(at, height)], gaussians.of(salt, -at));
                    drawnUntil = at + (1 << height);
                }
                while (minutes[wanted] < at) {
                    wanted++;
                }
                while (height > 0 && at + (1 << height) > Math.min(end, minutes[wanted] + 1)) {
                    if (at + (1 << height) <= end && isWantedWhole(minutes, wanted, at, 1 << height)) {
                        divideWhole(gaussians, salt, at, height, total, byMinute);
                        break;
                    }
                    long left = leftHalf(total, spreads.ofDifference[height], gaussians.of(salt, node(at, height)));
                    rightHalves[--height] = total - left;
                    total = left;
                }
                before[at + (1 << height)] = before[at] + total;
                at += 1 << height;
                byMinute[at - 1] = before[at] * UNIT;
            }
        }
    }

    private static boolean isWantedWhole(int[] minutes, int wanted, int start, int size) {
        return size >= FEWEST_AT_ONCE
                && size <= MOST_AT_ONCE
                && wanted + size <= minutes.length
                && minutes[wanted + size - 1] < start + size;
    }

    /** Halves a block down to its minutes, a level at a time. That gives the same bits as going from left to right. */
    private void divideWhole(Source gaussians, long salt, int start, int height, long total, double[] byMinute) {
        int count = (1 << height) - 1;
        for (int depth = 0; depth < height; depth++) {
            int first = (1 << depth) - 1;
            int offset = (node(start, height) << depth) - first;
            for (int i = first; i <= 2 * first; i++) {
                nodes[i] = offset + i;
            }
        }
        gaussians.ofAll(salt, nodes, count, ofNodes);
        totals[0] = total;
        for (int depth = 0; depth < height; depth++) {
            int first = (1 << depth) - 1;
            double spread = spreads.ofDifference[height - depth];
            for (int i = first; i <= 2 * first; i++) {
                long left = leftHalf(totals[i], spread, ofNodes[i]);
                totals[2 * i + 1] = left;
                totals[2 * i + 2] = totals[i] - left;
            }
        }
        long sum = before[start];
        for (int minute = 0; minute <= count; minute++) {
            sum += totals[count + minute];
            byMinute[start + minute] = sum * UNIT;
        }
    }

    private static long leftHalf(long total, double spread, double gaussian) {
        return (total + fixed(spread, gaussian)) >> 1;
    }

    /** Given all minutes before the block. Each left half on the way down tells something of its parent's total. */
    private long expectedTotal(int start, int height) {
        long expected = 0;
        for (int above = rootHeight; above > height; above--) {
            int half = 1 << (above - 1);
            if ((start & half) == 0) {
                expected >>= 1;
            } else {
                int middle = start & -half;
                long left = before[middle] - before[middle - half];
                long surprise = 2 * left - expected;
                expected += Math.multiplyHigh(surprise, spreads.gains[node(start, above)]) - left;
            }
        }
        return expected;
    }

    private int node(int minute, int height) {
        return ((1 << rootHeight) + minute) >> height;
    }

    private static long fixed(double spread, double gaussian) {
        return Math.round(spread * gaussian / UNIT);
    }

    /** A Kalman filter's constants, worked out exactly enough to add no error. */
    private static final class Spreads {
        private static final MathContext PRECISION = MathContext.DECIMAL128;
        private static final BigDecimal FOUR = BigDecimal.valueOf(4);

        /** By height: the standard deviation of a node's difference. */
        final double[] ofDifference = new double[Tree.LEVELS];

        /** By node, the minutes included: that of its total, given all minutes before it. */
        final double[] ofTotal = new double[2 * Tree.LEAVES];

        /** By node: how much of a surprise in its left half is put down to its total, in units of 2⁻⁶⁴. */
        final long[] gains = new long[Tree.LEAVES];

        Spreads(List<Double> shares) {
            fill(shares, 1, shares.size() - 1, variance(shares, 0));
        }

        private void fill(List<Double> shares, int node, int height, BigDecimal total) {
            ofTotal[node] = Math.sqrt(total.doubleValue());
            if (height > 0) {
                BigDecimal difference = variance(shares, shares.size() - height);
                ofDifference[height] = Math.sqrt(difference.doubleValue());
                BigDecimal gain = total.divide(total.add(difference), PRECISION);
                gains[node] = gain.multiply(BigDecimal.TWO.pow(Long.SIZE))
                        .toBigInteger()
                        .longValueExact();
                fill(shares, 2 * node, height - 1, total.add(difference).divide(FOUR, PRECISION));
                fill(shares, 2 * node + 1, height - 1, gain.multiply(difference, PRECISION));
            }
        }

        private static BigDecimal variance(List<Double> shares, int level) {
            return BigDecimal.ONE.divide(new BigDecimal(shares.get(level)), PRECISION);
        }
    }
}
