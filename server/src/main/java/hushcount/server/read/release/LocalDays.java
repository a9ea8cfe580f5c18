package hushcount.server.read.release;

import hushcount.formats.Minutes;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** The calendar of one time zone, over minutes since the epoch. A day has 23 or 25 hours when the clocks change. */
public record LocalDays(ZoneId zone) {
    public static final LocalDays UTC = new LocalDays(ZoneOffset.UTC);

    public int firstMinuteOf(LocalDate date) {
        return Minutes.of(date.atStartOfDay(zone).toInstant().toEpochMilli());
    }

    /** The first minute of the day that this one lies in. */
    public int startOfDayAt(int minute) {
        return firstMinuteOf(dateOf(minute));
    }

    LocalDate dateOf(int minute) {
        return LocalDate.ofEpochDay(Minutes.day(onWallClock(minute)));
    }

    /** What the zone's clocks show, counted from their own 1970. */
    int onWallClock(int minute) {
        return minute + zone.getRules().getOffset(instantOf(minute)).getTotalSeconds() / 60;
    }

    boolean isUtc() {
        return zone.normalized().equals(ZoneOffset.UTC);
    }

    /** In RFC 3339, with the zone's offset at that time. */
    String format(int minute) {
        return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(instantOf(minute).atZone(zone));
    }

    private static Instant instantOf(int minute) {
        return Instant.ofEpochMilli(Minutes.startMillis(minute));
    }
}
