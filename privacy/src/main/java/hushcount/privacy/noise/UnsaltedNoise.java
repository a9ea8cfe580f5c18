package hushcount.privacy.noise;

import hushcount.privacy.Tree;
import java.util.List;
import java.util.stream.IntStream;

/** The noise of days that stored formats 1 and 2 planned: each node's Gaussian follows from the day's secret alone. */
final class UnsaltedNoise implements TreeNoise {
    private final List<Double> shares;
    private final double[] byNode = new double[Tree.LEAVES];

    UnsaltedNoise(List<Double> shares) {
        this.shares = shares;
    }

    @Override
    public void derive(Source gaussians, Salts ignored, int first, int last, double[] byMinute) {
        derive(gaussians, ignored, IntStream.rangeClosed(first, last).toArray(), byMinute);
    }

    @Override
    public void derive(Source gaussians, Salts ignored, int[] minutes, double[] byMinute) {
        for (int i = 0; i < minutes.length; i++) {
            int minute = minutes[i];
            double sum = 0;
            for (int level = 0; level < Tree.LEVELS; level++) {
                int node = Tree.node(level, minute);
                if (i == 0 || node != Tree.node(level, minutes[i - 1])) {
                    byNode[node] = gaussians.of(0, node);
                }
                sum += Tree.weight(shares, level, minute) * byNode[node];
            }
            byMinute[minute] = sum;
        }
    }
}
