package hushcount.cli.plan;

import static hushcount.privacy.Tree.MINUTES;

/** Sums, minute by minute, the raw events of the keys whose reported value is within 10% of their raw count, and counts
 * the rows that are. */
public final class UsefulShare {
    /** It shares no factor with the 32 minutes between anchors, so every phase of the noise is scored. */
    public static final int QUICK_STEP = 13;

    private final int step;
    private final double[] useful = new double[MINUTES];
    private double rows;
    private double rightRows;

    public UsefulShare() {
        this(1);
    }

    /** Scores one minute in so many, from the day's last back. */
    public UsefulShare(int step) {
        this.step = step;
    }

    /** Adds a key that can be read from {@code firstMinute} on. */
    public void add(KeyDay key, int firstMinute, long[] reported) {
        add(key.raw(), key.weight(), firstMinute, reported);
    }

    void add(long[] raw, double weight, int firstMinute, long[] reported) {
        for (int minute = MINUTES - 1; minute >= firstMinute; minute -= step) {
            rows += weight;
            if (10 * Math.abs(reported[minute] - raw[minute]) <= raw[minute]) {
                useful[minute] += weight * (double) raw[minute];
                rightRows += weight;
            }
        }
    }

    public UsefulShare merge(UsefulShare other) {
        for (int minute = 0; minute < MINUTES; minute++) {
            useful[minute] += other.useful[minute];
        }
        rows += other.rows;
        rightRows += other.rightRows;
        return this;
    }

    /** The share of all the day's rows that are within 10%. */
    public double rightShare() {
        return rows == 0 ? 0 : rightRows / rows;
    }

    /** The mean over the minutes by which there has been an event. */
    public double of(Simulation simulation) {
        return of(simulation.raw());
    }

    double of(long[] raw) {
        double sum = 0;
        int minutes = 0;
        for (int minute = MINUTES - 1; minute >= 0; minute -= step) {
            if (raw[minute] > 0) {
                sum += Math.min(1, useful[minute] / raw[minute]);
                minutes++;
            }
        }
        return minutes == 0 ? 0 : sum / minutes;
    }
}
