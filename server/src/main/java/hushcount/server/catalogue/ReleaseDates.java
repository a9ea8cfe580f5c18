package hushcount.server.catalogue;

import hushcount.privacy.WatchList;
import hushcount.server.admin.Refusal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a catalogue's release dates. Whether 4/5/2024 is in April or in May is never guessed: that takes a pattern. */
final class ReleaseDates {
    /**
     * A date that starts with its year. Old records often have only a year or a month, for which MySQL writes 1999-00-00 and a
     * data frame 1999.0. Databases write a time after the day.
     */
    private static final Pattern YEAR_FIRST =
            Pattern.compile("([0-9]{4})(?:[-/.]([0-9]{1,2})(?:[-/.]([0-9]{1,2}))?)?(?:[T ][0-9]{1,2}:.*)?");

    private static final Pattern EIGHT_DIGITS = Pattern.compile("((?:19|20)[0-9]{2})([01][0-9])([0-3][0-9])");
    /** It is of the last century, so that a pattern with a year of two digits fails to read it back. */
    private static final LocalDate SAMPLE = LocalDate.of(1999, 3, 24);

    /** RFC 3339, or as PostgreSQL and BigQuery write it. Without its offset, a time could be anywhere's. */
    private static final Pattern TIMED = Pattern.compile(
            "([0-9]{4}-[0-9]{2}-[0-9]{2})[Tt ]([0-9]{2}:[0-9]{2})(?::[0-9]{2}(?:\\.[0-9]+)?)? ?([Zz]|UTC|[-+][0-9]{2}(?::?[0-9]{2})?)?");

    private final @Nullable DateTimeFormatter pattern;

    private long timesWithoutOffset;

    /** @param pattern as {@link DateTimeFormatter} takes it */
    ReleaseDates(@Nullable String pattern) {
        this.pattern = pattern == null ? null : formatter(pattern);
    }

    private static DateTimeFormatter formatter(String pattern) {
        try {
            DateTimeFormatter formatter = new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .parseDefaulting(ChronoField.ERA, 1)
                    .toFormatter(Locale.US)
                    .withResolverStyle(ResolverStyle.STRICT);
            if (LocalDate.parse(formatter.format(SAMPLE.atStartOfDay()), formatter)
                    .equals(SAMPLE)) {
                return formatter;
            }
        } catch (IllegalArgumentException | DateTimeException e) {
            // Reported below.
        }
        throw new Refusal(
                400,
                "The date format '%s' does not give a day, a month and a year of four digits. Write it as in M/d/yyyy, and mind the case."
                        .formatted(pattern));
    }

    /** As 2026-03-06T05:00Z, 2026-03-06, 2026-03 or 2026, or empty text for a database's date of zeros. Nothing if it is no date. */
    Optional<String> read(String text) {
        Matcher timed = TIMED.matcher(text);
        if (timed.matches() && !text.startsWith("0000")) {
            if (timed.group(3) != null) {
                return readTime(timed);
            }
            timesWithoutOffset += timed.group(2).equals("00:00") ? 0 : 1;
        }
        if (pattern != null) {
            try {
                return Optional.of(LocalDate.parse(text, pattern).toString());
            } catch (DateTimeException e) {
                // Such files have bare years too. A full date in another order than the pattern's would be a guess.
                return text.matches("[0-9]{4}") ? readYearFirst(text) : Optional.empty();
            }
        }
        return readYearFirst(text);
    }

    /** A warning, if some cells' times were left out. */
    Optional<String> note() {
        return timesWithoutOffset == 0
                ? Optional.empty()
                : Optional.of(String.format(
                        Locale.ROOT,
                        "Cells of released whose time has no offset from UTC, and was left out: %,d. To have those releases watched, write their times as in 2026-03-06T05:00Z.",
                        timesWithoutOffset));
    }

    private static Optional<String> readTime(Matcher timed) {
        try {
            ZonedDateTime time = LocalDateTime.parse(timed.group(1) + "T" + timed.group(2))
                    .atZone(ZoneId.of(timed.group(3).toUpperCase(Locale.ROOT)));
            return Optional.of(WatchList.timeOf(Math.floorDiv(time.toEpochSecond(), 60)));
        } catch (DateTimeException e) {
            return Optional.empty();
        }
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
