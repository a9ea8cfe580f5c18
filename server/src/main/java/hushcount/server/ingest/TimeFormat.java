package hushcount.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How an input writes its times. RFC 3339 is always read; a unit or a zone is never guessed. */
public final class TimeFormat {
    public static final TimeFormat RFC_3339 = new TimeFormat(null, null, null, false);

    private static final String EXAMPLE = "RFC 3339, such as 2026-03-06T05:00:07Z";
    private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,30}(\\.[0-9]{1,30})?([eE][+-]?[0-9]{1,2})?");
    // The wrong unit is off by a factor of 1,000 or more, so it always falls outside these years.
    private static final BigDecimal YEAR_2000 = BigDecimal.valueOf(946_684_800_000L);
    private static final BigDecimal YEAR_2200 = BigDecimal.valueOf(7_258_118_400_000L);
    private static final int MOST_SHOWN = 40;

    /** The unit of a time that is given as a number since 1970. */
    public enum Unit {
        S(3),
        MS(0),
        US(-3),
        NS(-6);

        private final int digitsToMillis;

        Unit(int digitsToMillis) {
            this.digitsToMillis = digitsToMillis;
        }
    }

    private final @Nullable Unit unit;
    private final @Nullable ZoneId zone;
    private final @Nullable DateTimeFormatter pattern;
    private final boolean hasOptions;

    private TimeFormat(
            @Nullable Unit unit, @Nullable ZoneId zone, @Nullable DateTimeFormatter pattern, boolean hasOptions) {
        this.unit = unit;
        this.zone = zone;
        this.pattern = pattern;
        this.hasOptions = hasOptions;
    }

    /**
     * The format that {@code --time-unit}, {@code --time-zone} and {@code --time-format} describe. Its refusals name the
     * option that settles them.
     *
     * @param pattern as {@link DateTimeFormatter} takes it
     * @throws IllegalArgumentException if the pattern is malformed
     */
    public static TimeFormat fromOptions(@Nullable Unit unit, @Nullable ZoneId zone, @Nullable String pattern) {
        DateTimeFormatter formatter = pattern == null
                ? null
                : new DateTimeFormatterBuilder()
                        .parseCaseInsensitive()
                        .appendPattern(pattern)
                        .parseDefaulting(ChronoField.ERA, 1)
                        .toFormatter(Locale.US)
                        .withResolverStyle(ResolverStyle.STRICT);
        return new TimeFormat(unit, zone, formatter, true);
    }

    /** @throws DateTimeException with the rest of a sentence that starts with the field's name */
    long parseMillis(byte[] bytes, int length) {
        long millis = Rfc3339.parseMillis(bytes, length, true);
        if (millis != Rfc3339.MALFORMED) {
            return millis;
        }
        String text = new String(bytes, 0, length, UTF_8);
        long local = Rfc3339.parseMillis(bytes, length, false);
        if (pattern != null) {
            return fromPattern(pattern, text);
        } else if (local != Rfc3339.MALFORMED) {
            return inZone(LocalDateTime.ofInstant(Instant.ofEpochMilli(local), ZoneOffset.UTC), text);
        } else if (NUMBER.matcher(text).matches()) {
            return fromNumber(text);
        }
        throw refusal(text, "is not a valid time", "write " + EXAMPLE + ", or describe it with --time-format");
    }

    private long fromPattern(DateTimeFormatter formatter, String text) {
        TemporalAccessor parsed;
        try {
            parsed = formatter.parseBest(text, ZonedDateTime::from, LocalDateTime::from);
        } catch (DateTimeParseException e) {
            throw refusal(text, "is not a date and time in the given format", "check --time-format");
        }
        return parsed instanceof LocalDateTime local ? inZone(local, text) : toMillis(Instant.from(parsed), text);
    }

    private long inZone(LocalDateTime local, String text) {
        if (zone == null) {
            throw refusal(text, "has no time zone", "name it with --time-zone, such as --time-zone UTC");
        }
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
        if (offsets.size() != 1) {
            String fault = offsets.isEmpty() ? "does not exist in " : "happens twice in ";
            throw refusal(text, fault + zone + " as the clocks change", "give --time-zone a fixed offset");
        }
        return toMillis(local.toInstant(offsets.getFirst()), text);
    }

    private long toMillis(Instant instant, String text) {
        try {
            return instant.toEpochMilli();
        } catch (ArithmeticException e) {
            throw refusal(text, "is too far from today", "check --time-format");
        }
    }

    private long fromNumber(String text) {
        if (unit == null) {
            throw refusal(text, "is a number in an unknown unit", "name it with --time-unit s, ms, us or ns");
        }
        BigDecimal millis = new BigDecimal(text).movePointRight(unit.digitsToMillis);
        if (millis.compareTo(YEAR_2000) < 0 || millis.compareTo(YEAR_2200) > 0) {
            throw refusal(text, "is not between the years 2000 and 2200 in the given unit", "check --time-unit");
        }
        return millis.longValue();
    }

    private DateTimeException refusal(String text, String fault, String option) {
        StringBuilder shown = new StringBuilder();
        text.codePoints().limit(MOST_SHOWN).forEach(c -> shown.appendCodePoint(Character.isISOControl(c) ? '?' : c));
        return new DateTimeException("(" + shown + ") " + fault + "; " + (hasOptions ? option : "write " + EXAMPLE));
    }
}
