package hushcount.server.catalogue;

import hushcount.formats.input.TimeFormat;
import hushcount.privacy.WatchList;
import hushcount.server.admin.Refusal;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a catalogue's release dates. Whether 4/5/2024 is in April or in May is never guessed: that takes a pattern. */
final class ReleaseDates {
    /**
     * A date that starts with its year. Old records often have only a year or a month, for which MySQL writes 1999-00-00 and a
     * data frame 1999.0.
     */
    private static final Pattern YEAR_FIRST = Pattern.compile("([0-9]{4})(?:[-/.]([0-9]{1,2})(?:[-/.]([0-9]{1,2}))?)?");

    private static final Pattern EIGHT_DIGITS = Pattern.compile("((?:19|20)[0-9]{2})([01][0-9])([0-3][0-9])");
    /** It is of the last century, so that a pattern with a year of two digits fails to read it back. */
    private static final LocalDate SAMPLE = LocalDate.of(1999, 3, 24);

    private static final Pattern WITH_FIRST_YEAR = Pattern.compile("([^y]*)yy([^y]*) from ([12][0-9]{3})");

    private static final Pattern TIMED = Pattern.compile(
            "(?<date>[0-9]{4}[-/.0-9]*)[T ](?<hour>[0-9]{1,2}):(?<minute>[0-9]{2})(?::[0-9]{2}(?:[.,][0-9]+)?)?"
                    + "(?:\\h?(?<half>[AP]M)\\b)?\\h?(?<zone>.*)",
            Pattern.CASE_INSENSITIVE);

    /** Java, Go and JavaScript write a zone's name after the offset, which then adds nothing. */
    private static final Pattern OFFSET = Pattern.compile(
            "(?:Z|UTC|GMT|(?:UTC|GMT)? ?([-+][0-9]{1,2}|[-+][0-9]{2}:?[0-9]{2})(?: \\p{Alpha}+| [-+][0-9]+)?)(?:\\[[^]]+]| \\([^)]+\\))?",
            Pattern.CASE_INSENSITIVE);

    /** A zone's full name. An abbreviation is not read, since CST is Chicago's, Havana's and Shanghai's. */
    private static final Pattern REGION = Pattern.compile("\\[?(\\p{Alpha}+/[-+/\\w]+)]?");

    private final @Nullable DateTimeFormatter pattern;

    private long timesWithoutOffset;

    /** @param pattern as {@link DateTimeFormatter} takes it */
    ReleaseDates(@Nullable String pattern) {
        this.pattern = pattern == null ? null : formatter(pattern);
    }

    private static DateTimeFormatter formatter(String pattern) {
        try {
            DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
            Matcher century = WITH_FIRST_YEAR.matcher(pattern);
            LocalDate sample = century.matches() ? SAMPLE.withYear(Integer.parseInt(century.group(3))) : SAMPLE;
            if (century.matches()) {
                builder.appendPattern(TimeFormat.inPlainSpelling(century.group(1)))
                        .appendValueReduced(ChronoField.YEAR_OF_ERA, 2, 2, sample.getYear())
                        .appendPattern(TimeFormat.inPlainSpelling(century.group(2)));
            } else {
                builder.appendPattern(TimeFormat.inPlainSpelling(pattern));
            }
            DateTimeFormatter formatter = builder.parseDefaulting(ChronoField.ERA, 1)
                    .toFormatter(Locale.US)
                    .withResolverStyle(ResolverStyle.STRICT);
            if (LocalDate.parse(formatter.format(sample.atStartOfDay(ZoneOffset.UTC)), formatter)
                    .equals(sample)) {
                return formatter;
            }
        } catch (IllegalArgumentException | DateTimeException e) {
            // Reported below.
        }
        throw new Refusal(
                400,
                "The date format '%s' does not give a day, a month and a year of four digits. Write it as in M/d/yyyy, and mind the case. For two digits, name the earliest year, as in 'M/d/yy from 1940'."
                        .formatted(pattern));
    }

    /**
     * As 2026-03-06T05:00Z, 2026-03-06, 2026-03 or 2026, or empty text for a database's date of zeros. Nothing if it is no date, or
     * has a zone that cannot be read. A time is never dropped in silence, since the embargo would then end early.
     */
    Optional<String> read(String text) {
        try {
            Matcher timed = TIMED.matcher(text);
            if (pattern != null && fits(pattern, TimeFormat.inPlainSpelling(text))) {
                return readBy(pattern, TimeFormat.inPlainSpelling(text));
            }
            if (timed.matches()
                    && (pattern == null
                            || (timed.group("date").contains("-")
                                    && !timed.group("zone").isEmpty()))) {
                return readTimed(timed);
            }
            // Files with a pattern have bare years too. A full date in another order than the pattern's would be a
            // guess.
            return pattern == null || text.matches("[0-9]{4}") ? readYearFirst(text) : Optional.empty();
        } catch (DateTimeException e) {
            return Optional.empty();
        }
    }

    private static boolean fits(DateTimeFormatter pattern, String text) {
        ParsePosition position = new ParsePosition(0);
        return pattern.parseUnresolved(text, position) != null && position.getIndex() == text.length();
    }

    private Optional<String> readBy(DateTimeFormatter formatter, String text) {
        TemporalAccessor parsed = formatter.parse(text);
        LocalDate date = LocalDate.from(parsed);
        LocalTime time = parsed.query(TemporalQueries.localTime());
        ZoneOffset offset = parsed.query(TemporalQueries.offset());
        ZoneId zone = offset != null ? offset : parsed.query(TemporalQueries.zoneId());
        if (zone == null) {
            // An hour from 1 to 12 without AM or PM gives no time.
            boolean hasTime = time == null ? parsed.isSupported(ChronoField.HOUR_OF_AMPM) : isAfterMidnight(time);
            timesWithoutOffset += hasTime ? 1 : 0;
            return Optional.of(date.toString());
        }
        boolean isGuessed = !zone.normalized().equals(ZoneOffset.UTC)
                && !(zone instanceof ZoneOffset)
                && !(REGION.matcher(zone.getId()).matches() && text.contains(zone.getId()));
        return isGuessed || (time == null && parsed.isSupported(ChronoField.HOUR_OF_AMPM))
                ? Optional.empty()
                : Optional.of(inUtc(date, time == null ? LocalTime.MIDNIGHT : time, zone));
    }

    private Optional<String> readTimed(Matcher timed) {
        int hour = Integer.parseInt(timed.group("hour"));
        String half = timed.group("half");
        if (half != null) {
            hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12
                    + (half.equalsIgnoreCase("PM") ? 12 : 0);
        }
        LocalTime time = LocalTime.of(hour, Integer.parseInt(timed.group("minute")));
        Optional<String> date = readYearFirst(timed.group("date"));
        if (timed.group("zone").isEmpty()) {
            timesWithoutOffset += isAfterMidnight(time) ? 1 : 0;
            return date;
        }
        return date.flatMap(day -> day.isEmpty()
                ? date
                : zoneOf(timed.group("zone")).map(zone -> inUtc(LocalDate.parse(day), time, zone)));
    }

    /** Databases write midnight for a date that has no time. */
    private static boolean isAfterMidnight(LocalTime time) {
        return time.getHour() > 0 || time.getMinute() > 0;
    }

    private static Optional<ZoneId> zoneOf(String text) {
        Matcher offset = OFFSET.matcher(text);
        if (offset.matches()) {
            return Optional.of(offset.group(1) == null ? ZoneOffset.UTC : ZoneOffset.of(offset.group(1)));
        }
        Matcher region = REGION.matcher(text);
        return region.matches() ? Optional.of(ZoneId.of(region.group(1))) : Optional.empty();
    }

    /** Of a time that comes twice as the clocks go back, it takes the later, so that no record is shown early. */
    private static String inUtc(LocalDate date, LocalTime time, ZoneId zone) {
        long second =
                ZonedDateTime.of(date, time, zone).withLaterOffsetAtOverlap().toEpochSecond();
        return WatchList.timeOf(Math.floorDiv(second, 60));
    }

    /** A warning, if some cells' times were left out. */
    Optional<String> note() {
        return timesWithoutOffset == 0
                ? Optional.empty()
                : Optional.of(String.format(
                        Locale.ROOT,
                        "Cells of released whose time has no offset from UTC, and was left out: %,d. Those records are shown from the start of their date in UTC. To have them hidden until their time, and watched, write their times as in 2026-03-06T05:00Z.",
                        timesWithoutOffset));
    }

    private static Optional<String> readYearFirst(String text) {
        Matcher parts = (text.length() == 8 && text.chars().allMatch(Character::isDigit) ? EIGHT_DIGITS : YEAR_FIRST)
                .matcher(text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        int year = Integer.parseInt(parts.group(1));
        int month = parts.group(2) == null ? 0 : Integer.parseInt(parts.group(2));
        int day = parts.group(3) == null ? 0 : Integer.parseInt(parts.group(3));
        String known = year == 0 ? "" : month == 0 ? "yyyy" : day == 0 ? "yyyy-MM" : "yyyy-MM-dd";
        try {
            return Optional.of(LocalDate.of(year, Math.max(month, 1), Math.max(day, 1))
                    .toString()
                    .substring(0, known.length()));
        } catch (DateTimeException e) {
            return Optional.empty();
        }
    }
}
