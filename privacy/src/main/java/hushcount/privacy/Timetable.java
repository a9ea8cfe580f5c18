package hushcount.privacy;

import java.util.List;

/**
 * Lays a small tree over a day, for a key that is not published in each of its minutes. Each leaf is a run of minutes, and
 * is published in the last of them. Fewer releases need fewer levels, and so less noise. The shares are part of the storage format.
 *
 * @param first the minute of the day at which the first leaf starts
 * @param step the minutes in a leaf
 * @param leaves how many of the tree's leaves are in use
 * @param shares each level's share of the budget, the total first
 */
public record Timetable(int first, int step, int leaves, List<Double> shares) {
    private static final Timetable HOURLY = new Timetable(0, 60, 24, Tree.bestShares(24, _ -> 1));
    private static final Timetable DAILY = new Timetable(0, Tree.MINUTES, 1, List.of(1.0));

    /** Counts are smallest in a release's first minutes, so errors matter most there. */
    private static final List<Double> WATCHED_SHARES = Tree.bestShares(WatchList.MINUTES, leaf -> 1.0 / (leaf + 1));

    /** For {@link Publishing#WATCHED}, that of a release at midnight. */
    public static Timetable of(Publishing publishing) {
        return switch (publishing) {
            case HOURLY -> HOURLY;
            case DAILY -> DAILY;
            case WATCHED -> watchedFrom(0);
            case MINUTELY -> throw new IllegalArgumentException("such a key has the day's own tree");
        };
    }

    /** For the part of a watched release's minutes that lies in the day. It may have come out on another day. */
    static Timetable watchedFrom(long minuteOfDay) {
        int first = Math.clamp(minuteOfDay, 0, Tree.MINUTES);
        int end = Math.clamp(minuteOfDay + WatchList.MINUTES, 0, Tree.MINUTES);
        return new Timetable(first, 1, end - first, WATCHED_SHARES);
    }

    /** Whether the minute lies in a leaf. An event that counted in any other would have no noise of its own. */
    public boolean covers(int minute) {
        return minute >= first && minute < first + leaves * step;
    }

    /** Whether the minute has a value. Before the first leaf that is 0, and after the last it stays as it was. */
    public boolean isPublished(int minute) {
        return (minute + 1 - first) % step == 0;
    }

    /** The leaf that holds the minute, the last one if they are all over, or -1 if none has begun. */
    public int leafOf(int minute) {
        return minute < first ? -1 : Math.min((minute - first) / step, leaves - 1);
    }

    /** Of the noise of two published minutes, for a scale of 1. */
    public double covariance(int minute, int other) {
        int leaf = leafOf(minute);
        int otherLeaf = leafOf(other);
        return leaf < 0 || otherLeaf < 0 ? 0 : Tree.covariance(shares, leaf, otherLeaf);
    }

    /** The same for the change from one minute to another. The minute -1 is the day's start. */
    public double stddevOfChange(int from, int to) {
        return Math.sqrt(covariance(from, from) + covariance(to, to) - 2 * covariance(from, to));
    }
}
