package hushcount.server.http;

import hushcount.formats.Minutes;
import hushcount.formats.input.Rfc3339;
import hushcount.server.admin.Refusal;
import hushcount.server.read.release.LocalDays;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Releases;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the times of a request. A plain date means that day in the request's zone. */
record LocalTimes(LocalDays days) {
    static final LocalTimes UTC = new LocalTimes(LocalDays.UTC);

    private static final String LATEST = "latest";
    private static final Pattern DAY = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}");
    /** An offset's plus sign that was not percent-encoded arrives as a space. */
    private static final Pattern LOST_PLUS = Pattern.compile("(?<=.{16}) (?=[0-9]{2}:[0-9]{2}$)");

    private static final Pattern OFFSET = Pattern.compile("(?<=.{16})[-+ ][0-9]{2}(:?[0-9]{2})?$");

    /** @param zone a name such as America/New_York, or an offset; null for UTC */
    static LocalTimes in(@Nullable String zone) {
        try {
            return zone == null ? UTC : new LocalTimes(new LocalDays(ZoneId.of(zone.replace(' ', '+'))));
        } catch (DateTimeException e) {
            throw new Refusal(400, "zone must be a time zone, such as America/New_York, UTC or -05:00.");
        }
    }

    /** The offset with which a time is written, as a zone. Null for a date, and for a time that ends in Z. */
    static @Nullable String offsetOf(@Nullable String time) {
        Matcher offset = OFFSET.matcher(Objects.requireNonNullElse(time, ""));
        return offset.find() ? offset.group() : null;
    }

    /** The time up to a release: of some length, from the start of a date, or after an earlier minute. */
    @Nullable
    Period since(@Nullable String text, Release release) {
        if (text == null) {
            return null;
        }
        int start = startOfPeriod(text, release);
        return DAY.matcher(text).matches() || Query.length(text) != null
                ? Period.ofLength(release.minute() + 1 - start, release)
                : Period.since(start - 1, release);
    }

    /** The first minute of that time, whether or not it is published. */
    int startOfPeriod(String since, Release release) {
        if (DAY.matcher(since).matches()) {
            return startOfDay("since", since);
        }
        Integer length = Query.length(since);
        return 1 + (length != null ? release.minute() - length : minute("since", since));
    }

    /** How long before a release an earlier period ends, which is given as that length or as its last minute. */
    int against(String text, Release release) {
        Integer length = Query.length(text);
        return length != null ? length : release.minute() - minute("against", text);
    }

    /** The minute of a release; null for the latest. */
    @Nullable
    Integer release(@Nullable String text) {
        return text == null || text.equals(LATEST) ? null : minute("minute", text);
    }

    /** The minute that a time falls in, or a date's first. */
    @Nullable
    Integer from(@Nullable String text, Releases releases) {
        if (text == null) {
            return null;
        }
        return DAY.matcher(text).matches() ? startOfDay("from", text) : within("from", text, releases);
    }

    /** The minute that a time falls in, or a date's last. */
    @Nullable
    Integer to(@Nullable String text, Releases releases) {
        if (text == null) {
            return null;
        }
        return DAY.matcher(text).matches() ? endOfDay("to", text) : within("to", text, releases);
    }

    int startOfDay(String name, String date) {
        return days.firstMinuteOf(LocalDate.ofEpochDay(day(name, date)));
    }

    int endOfDay(String name, String date) {
        return days.firstMinuteOf(LocalDate.ofEpochDay(day(name, date) + 1L)) - 1;
    }

    private static int within(String name, String text, Releases releases) {
        return text.equals(LATEST) ? releases.latest().minute() : minuteOf(millis(name, text));
    }

    /** A minute, named by its start, or a date's last. */
    private int minute(String name, String text) {
        if (DAY.matcher(text).matches()) {
            return endOfDay(name, text);
        }
        long millis = millis(name, text);
        int minute = minuteWithinReach("The minute " + text, millis);
        if (millis % Minutes.MILLIS != 0) {
            throw new Refusal(400, name + " must be the start of a minute, such as " + Minutes.format(minute) + ".");
        }
        return minute;
    }

    /** A date, in days since the epoch. */
    static int day(String name, String text) {
        long millis = DAY.matcher(text).matches() ? Rfc3339.parseMillis(text + "T00:00Z") : Rfc3339.MALFORMED;
        if (millis == Rfc3339.MALFORMED) {
            throw new Refusal(400, name + " must be a date, such as 2026-03-06.");
        }
        return Minutes.day(minuteWithinReach("The day " + text, millis));
    }

    static long millis(String name, String text) {
        long millis = Rfc3339.parseMillis(LOST_PLUS.matcher(text).replaceFirst("+"));
        if (millis == Rfc3339.MALFORMED) {
            throw new Refusal(400, name + " must be an RFC 3339 time with an offset, such as 2026-03-06T05:00:00Z.");
        }
        return millis;
    }

    /** For a time that an answer may name, which must be the one asked for. */
    private static int minuteWithinReach(String subject, long millis) {
        int minute = minuteOf(millis);
        if (minute == Query.FARTHEST_MINUTE) {
            throw new Refusal(404, subject + " is far in the future: nothing is planned or published for it.");
        }
        return minute;
    }

    private static int minuteOf(long millis) {
        return Math.clamp(Math.floorDiv(millis, Minutes.MILLIS), -Query.FARTHEST_MINUTE, Query.FARTHEST_MINUTE);
    }
}
