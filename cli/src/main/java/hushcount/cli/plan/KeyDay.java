package hushcount.cli.plan;

import static hushcount.privacy.Tree.MINUTES;

import java.util.Arrays;

/** One key's running totals through the day. They are computed when first asked for, and must not be changed. */
public final class KeyDay {
    // An event is one long. From the top: its key's id, its minute, whether it is its listener's first on the key, and
    // a bit for each bounding that counted it.
    static final int MAX_BOUNDINGS = 28;
    static final long FIRST_ON_KEY = 1L << MAX_BOUNDINGS;
    static final int MINUTE_SHIFT = MAX_BOUNDINGS + 1;
    static final int ID_SHIFT = MINUTE_SHIFT + 11;

    private static final int RAW = 2 * MAX_BOUNDINGS;

    private final long[][] series = new long[RAW + 1][MINUTES];
    private final double scale;
    private long ready;
    private long[] events = {};
    private int from;
    private int to;
    private long key;
    private int group;
    private int weight;

    KeyDay(double scale) {
        this.scale = scale;
    }

    void load(long[] sortedEvents, int first, int end, long newKey, int newGroup, int newWeight) {
        events = sortedEvents;
        from = first;
        to = end;
        key = newKey;
        group = newGroup;
        weight = newWeight;
        ready = 0;
    }

    public long key() {
        return key;
    }

    public int group() {
        return group;
    }

    /** How many keys this one stands for. */
    public int weight() {
        return weight;
    }

    /** The day's raw count, which bounds every series. */
    public long total() {
        return Math.round((to - from) * scale);
    }

    public long[] raw() {
        return series(RAW, 0);
    }

    /** The events that the simulation's bounding of this index counted. */
    public long[] counted(int bounding) {
        return series(bounding, 1L << bounding);
    }

    /** The listeners whose first event on this key that bounding counted. */
    public long[] listeners(int bounding) {
        return series(MAX_BOUNDINGS + bounding, 1L << bounding | FIRST_ON_KEY);
    }

    private long[] series(int index, long required) {
        long[] totals = series[index];
        if ((ready & 1L << index) == 0) {
            ready |= 1L << index;
            Arrays.fill(totals, 0);
            for (int event = from; event < to; event++) {
                totals[(int) (events[event] >>> MINUTE_SHIFT) & 0x7FF] +=
                        (events[event] & required) == required ? 1 : 0;
            }
            Simulation.accumulate(totals, scale);
        }
        return totals;
    }
}
