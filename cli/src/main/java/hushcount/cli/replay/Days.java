package hushcount.cli.replay;

import hushcount.formats.Minutes;
import hushcount.wire.EventRules;

/** The whole UTC days that a replay runs or writes. To start at the first event would give away that event's time. */
record Days(int first, int last) {
    /** The first and last day that events can have also hold all times that lie beyond them. */
    static final Days POSSIBLE = new Days(dayNearest(Long.MIN_VALUE) + 1, dayNearest(Long.MAX_VALUE) - 1);

    private static int dayNearest(long millis) {
        return Minutes.day(Minutes.of(EventRules.nearestTime(millis)));
    }

    boolean contains(long day) {
        return day >= first && day <= last;
    }

    int lastMinute() {
        return Minutes.lastOf(last);
    }

    int firstMinute() {
        return Minutes.firstOf(first);
    }

    int minutes() {
        return (last - first + 1) * Minutes.PER_DAY;
    }

    @Override
    public String toString() {
        return Minutes.formatDay(first) + (last == first ? "" : " to " + Minutes.formatDay(last));
    }
}
