package hushcount.formats;

import java.time.Instant;
import java.time.LocalDate;

/** Minutes and days are counted from the epoch, in UTC. */
public final class Minutes {
    public static final int PER_DAY = 1440;
    public static final long MILLIS = 60_000;

    private Minutes() {}

    public static int of(long millis) {
        return Math.toIntExact(Math.floorDiv(millis, MILLIS));
    }

    public static long startMillis(int minute) {
        return minute * MILLIS;
    }

    public static double secondsSinceEnd(int minute, long nowMillis) {
        return (nowMillis - startMillis(minute + 1)) / 1000.0;
    }

    public static int day(int minute) {
        return Math.floorDiv(minute, PER_DAY);
    }

    public static int ofDay(int minute) {
        return Math.floorMod(minute, PER_DAY);
    }

    public static int firstOf(int day) {
        return day * PER_DAY;
    }

    public static int lastOf(int day) {
        return firstOf(day + 1) - 1;
    }

    public static String format(int minute) {
        return Instant.ofEpochMilli(startMillis(minute)).toString();
    }

    public static String formatDay(int day) {
        return LocalDate.ofEpochDay(day).toString();
    }
}
