package hushcount.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * The binary tree over a day's minutes, in the Haar basis.
 *
 * <p>Node 0 measures the day's total. Node n ≥ 1, with children 2n and 2n + 1, measures its left half's sum minus its
 * right half's. A node is measured with its level's share of the budget, and the shares add up to 1, so one event has
 * norm 1. Level 0 is the total and level 1 the root's difference. A {@link Timetable}'s tree is the same with fewer levels, as many as it has shares.
 */
public final class Tree {
    public static final int MINUTES = 1440;
    public static final int LEVELS = 12;
    public static final int LEAVES = 1 << (LEVELS - 1);

    /** At the end of each span of this many minutes, the levels within the span add no noise. */
    public static final int ANCHOR_SPAN = 32;

    private Tree() {}

    /** The node of this level that lies above the minute. */
    public static int node(int level, int minute) {
        return node(LEVELS, level, minute);
    }

    private static int node(int levels, int level, int leaf) {
        return level == 0 ? 0 : ((1 << (levels - 1)) + leaf) >> (levels - level);
    }

    /** How much of that node's measurement the running total through the minute takes. */
    static double coefficient(int level, int minute) {
        return coefficient(LEVELS, level, minute);
    }

    private static double coefficient(int levels, int level, int leaf) {
        if (level == 0) {
            return (leaf + 1.0) / (1 << (levels - 1));
        }
        int width = 1 << (levels - level);
        int covered = leaf % width + 1;
        return (double) Math.min(covered, width - covered) / width;
    }

    /** The weight of that node's standard Gaussian in the minute's noise, for a multiplier and sensitivity of 1. */
    public static double weight(List<Double> shares, int level, int minute) {
        return coefficient(shares.size(), level, minute) / Math.sqrt(shares.get(level));
    }

    /** The shares that make the day's mean squared error least, with the levels within an anchor span weighted. */
    public static List<Double> bestShares(double fineWeight) {
        double[] error = new double[LEVELS];
        for (int level = 0; level < LEVELS; level++) {
            for (int minute = 0; minute < MINUTES; minute++) {
                error[level] += coefficient(level, minute) * coefficient(level, minute);
            }
            boolean fine = level > 0 && LEAVES >> (level - 1) <= ANCHOR_SPAN;
            error[level] = Math.sqrt(error[level]) * (fine ? fineWeight : 1);
        }
        return inProportionTo(error);
    }

    /** The same for the smallest tree that has so many leaves, with a weight on each one's squared error. */
    static List<Double> bestShares(int leaves, IntToDoubleFunction weightOfLeaf) {
        int levels = 1 + Integer.SIZE - Integer.numberOfLeadingZeros(leaves - 1);
        double[] error = new double[levels];
        for (int level = 0; level < levels; level++) {
            for (int leaf = 0; leaf < leaves; leaf++) {
                double coefficient = coefficient(levels, level, leaf);
                error[level] += weightOfLeaf.applyAsDouble(leaf) * coefficient * coefficient;
            }
            error[level] = Math.sqrt(error[level]);
        }
        return List.copyOf(inProportionTo(error));
    }

    private static List<Double> inProportionTo(double[] error) {
        double total = Arrays.stream(error).reduce(0, Double::sum);
        List<Double> shares = new ArrayList<>();
        for (double part : error) {
            shares.add(part / total);
        }
        return shares;
    }

    /** The covariance of two minutes' noise, for a multiplier and sensitivity of 1. */
    public static double covariance(List<Double> shares, int first, int second) {
        double sum = 0;
        for (int level = 0;
                level < shares.size() && node(shares.size(), level, first) == node(shares.size(), level, second);
                level++) {
            sum += weight(shares, level, first) * weight(shares, level, second);
        }
        return sum;
    }

    /**
     * The inner product of the measurements of two events in different minutes. They part on the deepest level whose node
     * lies above both, so they agree above that level and differ on it.
     */
    public static double overlap(List<Double> shares, int partingLevel) {
        double sum = -shares.get(partingLevel);
        for (int level = 0; level < partingLevel; level++) {
            sum += shares.get(level);
        }
        return sum;
    }
}
