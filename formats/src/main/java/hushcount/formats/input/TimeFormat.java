package hushcount.formats.input;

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
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How an input writes its times. RFC 3339 is always read; a unit or a zone is never guessed. */
public final class TimeFormat {
    public static final TimeFormat RFC_3339 = new TimeFormat(null, null, null, false);

    private static final String EXAMPLE = "RFC 3339, such as 2026-03-06T05:00:07Z";
    private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,30}(\\.[0-9]{1,30})?([eE][+-]?[0-9]{1,2})?");
    private static final Pattern OTHER_SPELLINGS =
            Pattern.compile("[\u00A0\u2009\u202F]|sept(?![a-z])|[ap]\\.m\\.", Pattern.CASE_INSENSITIVE);
    // The wrong unit is off by a factor of 1,000 or more, so it always falls outside these years.
    private static final BigDecimal YEAR_2000 = BigDecimal.valueOf(946_684_800_000L);
    private static final BigDecimal YEAR_2200 = BigDecimal.valueOf(7_258_118_400_000L);
    /** A double that is printed in full, such as 1.7727732E9, is at least this precise. A spreadsheet keeps 6 digits. */
    private static final BigDecimal COARSEST_MILLIS = BigDecimal.valueOf(100_000);

    private static final int MOST_DIGITS_OF_MILLIS = 13;
    private static final int FIRST_FULL_YEAR = 1000;
    private static final ZonedDateTime SAMPLE = ZonedDateTime.parse("2026-03-24T17:00:00Z[Europe/London]");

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
     * @throws IllegalArgumentException if the pattern is malformed, or gives no date and time
     */
    public static TimeFormat fromOptions(@Nullable Unit unit, @Nullable ZoneId zone, @Nullable String pattern) {
        DateTimeFormatter formatter = pattern == null
                ? null
                : new DateTimeFormatterBuilder()
                        .parseCaseInsensitive()
                        .appendPattern(inPlainSpelling(pattern))
                        .parseDefaulting(ChronoField.ERA, 1)
                        .toFormatter(Locale.US)
                        .withResolverStyle(ResolverStyle.STRICT);
        if (formatter != null && !readsBackWhatItWrites(formatter)) {
            throw new IllegalArgumentException("'" + pattern + "' does not give a date and a time of day. Write it as"
                    + " in 'dd/MM/yyyy HH:mm:ss', with no %, and mind the case: DD, YYYY and hh mean something else");
        }
        return new TimeFormat(unit, zone, formatter, true);
    }

    /** Browsers and Java put a narrow no-break space before AM, Britain writes Sept, and Canada a.m. */
    public static String inPlainSpelling(String time) {
        return OTHER_SPELLINGS.matcher(time).replaceAll(found -> switch (Character.toLowerCase(
                found.group().charAt(0))) {
            case 's' -> "Sep";
            case 'a' -> "AM";
            case 'p' -> "PM";
            default -> " ";
        });
    }

    private static boolean readsBackWhatItWrites(DateTimeFormatter formatter) {
        try {
            return formatter
                    .parse(formatter.format(SAMPLE), LocalDateTime::from)
                    .equals(SAMPLE.toLocalDateTime());
        } catch (DateTimeException e) {
            return false;
        }
    }

    boolean hasOptions() {
        return hasOptions;
    }

    boolean accepts(byte[] text) {
        try {
            parseMillis(text, text.length);
            return true;
        } catch (DateTimeException e) {
            return false;
        }
    }

    /** @throws DateTimeException with the rest of a sentence that starts with the field's name */
    long parseMillis(byte[] bytes, int length) {
        long millis = Rfc3339.parseMillis(bytes, length, true);
        if (millis != Rfc3339.MALFORMED) {
            return millis;
        }
        millis = unit == null || pattern != null ? Rfc3339.MALFORMED : fromWholeNumber(bytes, length, unit);
        return millis != Rfc3339.MALFORMED ? millis : parseOtherMillis(bytes, length);
    }

    /** A short cut for the usual number. All others are {@link Rfc3339#MALFORMED} here, and {@link #fromNumber} judges them. */
    private static long fromWholeNumber(byte[] bytes, int length, Unit unit) {
        long millis = 0;
        int digitsOfMillis = length + unit.digitsToMillis;
        if (digitsOfMillis > MOST_DIGITS_OF_MILLIS) {
            return Rfc3339.MALFORMED;
        }
        for (int at = 0; at < Math.max(length, digitsOfMillis); at++) {
            int digit = at < length ? bytes[at] - '0' : 0;
            if (digit < 0 || digit > 9) {
                return Rfc3339.MALFORMED;
            }
            millis = at < digitsOfMillis ? 10 * millis + digit : millis;
        }
        return millis >= YEAR_2000.longValue() && millis < YEAR_2200.longValue() ? millis : Rfc3339.MALFORMED;
    }

    private long parseOtherMillis(byte[] bytes, int length) {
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
        LocalDateTime local;
        try {
            parsed = formatter.parse(inPlainSpelling(text));
            local = LocalDateTime.from(parsed);
        } catch (DateTimeException e) {
            throw refusal(text, "is not a date and time in the given format", "check --time-format");
        }
        if (local.getYear() < FIRST_FULL_YEAR) {
            throw refusal(text, "is in the year " + local.getYear(), "for two digits, write yy in --time-format");
        }
        ZoneOffset offset = parsed.query(TemporalQueries.offset());
        ZoneId named = parsed.query(TemporalQueries.zoneId());
        if (offset != null) {
            return toMillis(local.toInstant(offset), text);
        } else if (named == null) {
            return inZone(local, text);
        }
        ZonedDateTime time = ZoneNames.resolve(text, local, ZonedDateTime.from(parsed), zone)
                .orElseThrow(() -> refusal(
                        text,
                        "has an ambiguous name for its zone",
                        "give --time-zone the zone that is called so on that date, such as Europe/London for BST"));
        return toMillis(time.toInstant(), text);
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
        BigDecimal millis = new BigDecimal(text).scaleByPowerOfTen(unit.digitsToMillis);
        if (millis.compareTo(YEAR_2000) < 0 || millis.compareTo(YEAR_2200) > 0) {
            throw refusal(text, "is not between the years 2000 and 2200 in the given unit", "check --time-unit");
        }
        // Java writes an exact double with an exponent too, but without its sign.
        if (text.contains("+") && millis.ulp().compareTo(COARSEST_MILLIS) > 0) {
            throw refusal(text, "looks rounded by a spreadsheet", "export the column with all of its digits");
        }
        return millis.longValue();
    }

    private DateTimeException refusal(String text, String fault, String option) {
        return new DateTimeException(
                "(" + Excerpts.of(text) + ") " + fault + "; " + (hasOptions ? option : "write " + EXAMPLE));
    }
}
