package hushcount.server.cluster;

import org.jspecify.annotations.Nullable;

/**
 * How far the cluster has come.
 *
 * @param published the newest publication; null before the first
 * @param nextMinute the first minute that is not published, nor given up with an abandoned day
 * @param durableMinute counters hold every minute up to this one on disk, so ledgers may drop its rows
 * @param testClockMillis the time on a test cluster; 0 on the real clock
 * @param lostThroughMinute if this is after {@code published}, later releases once existed and were lost in a rollback
 */
public record Progress(
        @Nullable Publication published,
        int nextMinute,
        int durableMinute,
        long testClockMillis,
        int lostThroughMinute) {
    /** The controller's disks were rolled back: ledgers must take no events until the operator abandons the day. */
    public boolean halted() {
        return lostThroughMinute >= nextMinute;
    }

    /** Whether {@code published} really is the newest minute that anyone has seen. */
    public boolean latestKnown() {
        return lostThroughMinute <= (published == null ? 0 : published.minute());
    }
}
