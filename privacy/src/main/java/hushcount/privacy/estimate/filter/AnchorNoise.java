package hushcount.privacy.estimate.filter;

import static hushcount.privacy.Tree.ANCHOR_SPAN;
import static hushcount.privacy.estimate.Belief.square;

import hushcount.privacy.Tree;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** How the tree's noise at different minutes goes together, for a scale of 1. Immutable. */
final class AnchorNoise {
    private static final int ANCHORS = Tree.MINUTES / ANCHOR_SPAN;
    private static final Map<List<Double>, AnchorNoise> BY_SHARES = new ConcurrentHashMap<>();

    /** By minute and level, as {@link Tree#weight}. */
    private final double[][] weights = new double[Tree.MINUTES][Tree.LEVELS];

    /** The lower Cholesky factor of the anchors' covariance. Its first rows are that of the first anchors. */
    private final double[][] factor = new double[ANCHORS][ANCHORS];

    static AnchorNoise of(List<Double> levelShares) {
        return BY_SHARES.computeIfAbsent(levelShares, AnchorNoise::new);
    }

    private AnchorNoise(List<Double> shares) {
        for (int minute = 0; minute < Tree.MINUTES; minute++) {
            for (int level = 0; level < Tree.LEVELS; level++) {
                weights[minute][level] = Tree.weight(shares, level, minute);
            }
        }
        for (int row = 0; row < ANCHORS; row++) {
            for (int column = 0; column <= row; column++) {
                double rest = Tree.covariance(shares, Anchors.endOf(row), Anchors.endOf(column));
                for (int earlier = 0; earlier < column; earlier++) {
                    rest -= factor[row][earlier] * factor[column][earlier];
                }
                factor[row][column] = column == row ? Math.sqrt(rest) : rest / factor[column][column];
            }
        }
    }

    /** The variance of a sum of pieces, each times its weight. Piece i lies between the cuts i and i + 1. */
    double variance(int[] cuts, double... pieceWeights) {
        double variance = 0;
        for (int level = 0; level < Tree.LEVELS; level++) {
            double ofNode = 0;
            for (int cut = cuts[0] == Anchors.MIDNIGHT ? 1 : 0; cut <= pieceWeights.length; cut++) {
                boolean last = cut == pieceWeights.length;
                ofNode += ((cut == 0 ? 0 : pieceWeights[cut - 1]) - (last ? 0 : pieceWeights[cut]))
                        * weights[cuts[cut]][level];
                if (last || Tree.node(level, cuts[cut]) != Tree.node(level, cuts[cut + 1])) {
                    variance += square(ofNode);
                    ofNode = 0;
                }
            }
        }
        return variance;
    }

    double varianceOfChange(int since, int minute) {
        return variance(new int[] {since, minute}, 1);
    }

    /** The inverse covariance of the day's first anchors, times these values. */
    double[] solve(double[] values) {
        double[] solved = values.clone();
        for (int row = 0; row < solved.length; row++) {
            for (int earlier = 0; earlier < row; earlier++) {
                solved[row] -= factor[row][earlier] * solved[earlier];
            }
            solved[row] /= factor[row][row];
        }
        for (int row = solved.length - 1; row >= 0; row--) {
            for (int later = row + 1; later < solved.length; later++) {
                solved[row] -= factor[later][row] * solved[later];
            }
            solved[row] /= factor[row][row];
        }
        return solved;
    }
}
