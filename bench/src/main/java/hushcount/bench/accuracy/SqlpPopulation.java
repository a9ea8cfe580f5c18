package hushcount.bench.accuracy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.cli.plan.Population;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The synthetic users of the DP-SQLP paper (arXiv 2303.18086). Its 1,000 releases are spread evenly over the day, so
 * the last is the day's last minute.
 */
public final class SqlpPopulation implements Population {
    static final int RELEASES = 1000;

    private final double[] eventsPerUser = zipfMandelbrot(100_000, 26, 6.738);
    private final double[] keys = zipfMandelbrot(1_000_000, 1000, 1.4);
    private final int users;
    private final long seed;

    public SqlpPopulation(int users, long seed) {
        this.users = users;
        this.seed = seed;
    }

    @Override
    public int listeners() {
        return users;
    }

    @Override
    public int groups() {
        return 1;
    }

    @Override
    public int groupOf(long key) {
        return 0;
    }

    @Override
    public Reader reader() {
        return (user, diary) -> {
            SplittableRandom random = new SplittableRandom(seed << 32 | user).split();
            int[] releases = new int[draw(eventsPerUser, random)];
            Arrays.setAll(releases, _ -> 1 + random.nextInt(RELEASES));
            Arrays.sort(releases);
            for (int release : releases) {
                diary.add(release * MINUTES / RELEASES - 1, draw(keys, random));
            }
        };
    }

    /** Cumulative weights of the values from 1 to {@code largest}. */
    private static double[] zipfMandelbrot(int largest, double q, double s) {
        double[] cumulative = new double[largest];
        double sum = 0;
        for (int value = 1; value <= largest; value++) {
            sum += StrictMath.pow(value + q, -s);
            cumulative[value - 1] = sum;
        }
        return cumulative;
    }

    private static int draw(double[] cumulative, SplittableRandom random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
        return found < 0 ? -found : found + 1;
    }
}
