package hushcount.privacy;

/** When a key's count is published. All but the first have a {@link Timetable}, and with it a tree, of their own. */
public enum Publishing {
    MINUTELY,
    /** In the last minute of each UTC hour. */
    HOURLY,
    /** In the last minute of the UTC day. */
    DAILY,
    /** Every minute of a new release's first hours, for the {@link WatchList}. */
    WATCHED;

    public int minutesPerRelease() {
        return this == MINUTELY ? 1 : Timetable.of(this).step();
    }
}
