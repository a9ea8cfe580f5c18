package hushcount.cli.api;

import hushcount.formats.Minutes;
import hushcount.server.settings.Durations;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Times and days on the command line. */
public final class Times {
    private Times() {}

    public static Instant instant(String text) {
        try {
            return OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException e) {
            throw new TypeConversionException("'" + text + "' is not a time with a zone, such as 2026-03-05T23:00:00Z");
        }
    }

    /** A time, or the first minute of a UTC date. */
    public static Instant from(String text) {
        return isDate(text) ? day(text).atStartOfDay(ZoneOffset.UTC).toInstant() : instant(text);
    }

    /** A time or a date that is only checked, for a node that needs its offset, or the date as a date. */
    public static final class AsTyped implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            through(text, ZoneOffset.UTC);
            return text;
        }
    }

    /** A time, or the last minute of a date in that zone. */
    public static Instant through(String text, ZoneId zone) {
        return isDate(text)
                ? day(text).plusDays(1).atStartOfDay(zone).minusMinutes(1).toInstant()
                : instant(text);
    }

    private static boolean isDate(String text) {
        return text.matches("\\d{4}-\\d\\d-\\d\\d");
    }

    /** The minutes of an {@code --every}. */
    public static int spanMinutes(Duration every) {
        long span = every.toMinutes();
        if (span < 1 || !every.equals(Duration.ofMinutes(span)) || Minutes.PER_DAY % span != 0) {
            throw Failure.misuse("--every must be whole minutes that divide a day, such as 5m, 1h or 1d");
        }
        return (int) span;
    }

    public static Duration duration(String text) {
        return Durations.parse(text)
                .orElseThrow(
                        () -> new TypeConversionException("'" + text + "' is not a length of time, such as 90s or 5m"));
    }

    public static ZoneId zone(String text) {
        try {
            return ZoneId.of(text);
        } catch (DateTimeException e) {
            throw new TypeConversionException("'" + text + "' is not a zone, such as UTC, Europe/Oslo or +01:00");
        }
    }

    public static LocalDate day(String text) {
        try {
            return LocalDate.parse(text);
        } catch (DateTimeParseException e) {
            throw new TypeConversionException("'" + text + "' is not a day, such as 2026-03-05");
        }
    }
}
