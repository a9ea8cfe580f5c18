package hushcount.server.catalogue;

import hushcount.formats.input.BadInputException;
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
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a catalogue's release dates. Whether 4/5/2024 is in April or in May is never guessed: that takes a pattern.
 *
 * <p>Every date that leaves this class is in UTC and has a year from 1000 to 9999, so dates sort as text just as their first instants
 * do. The embargo relies on that, here and in PostgreSQL.
 */
final class ReleaseDates {
    private static final Pattern THREE_NUMBERS =
            Pattern.compile("\\s*(\\d{1,4})[-./](\\d\\d?)[-./](\\d{1,4})(?![\\d./-])");

    private static final Pattern MONTH_ALONE = Pattern.compile("\\d{4}-(0\\d|1[0-2])");
    private static final Pattern WORDED = Pattern.compile(
            "(?i)(?:\\d\\d?[- ])?(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}(?: \\d\\d?,?)?[- ](\\d{4})");

    private static final String LAST_DAY = "9999-12-31";
    private static final String LAST_MINUTE = LAST_DAY + "T23:59Z";
    /** Go and .NET write this day for a date that was never set. */
    private static final String UNSET = "0001-01-01";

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
            "(?<date>[0-9]{4}[-/.0-9]*)[T ](?<hour>[0-9]{1,2}):(?<minute>[0-9]{2})(?<seconds>:[0-9]{2}(?:[.,][0-9]+)?)?"
                    + "(?:\\h?(?<half>[AP]M)\\b)?\\h?(?<zone>.*)",
            Pattern.CASE_INSENSITIVE);

    /** Java, Go and JavaScript write a zone's name after the offset, which then adds nothing. */
    private static final Pattern OFFSET = Pattern.compile(
            "(?:Z|UTC|GMT|(?:UTC|GMT)? ?([-+][0-9]{1,2}|[-+][0-9]{2}:?[0-9]{2})(?: \\p{Alpha}+| [-+][0-9]+)?)(?:\\[[^]]+]| \\([^)]+\\))?",
            Pattern.CASE_INSENSITIVE);

    /** A zone's full name. An abbreviation is not read, since CST is Chicago's, Havana's and Shanghai's. */
    private static final Pattern REGION = Pattern.compile("\\[?(\\p{Alpha}+/[-+/\\w]+)]?");

    private final @Nullable DateTimeFormatter pattern;

    private final LocalDate today;

    /** @param pattern as {@link DateTimeFormatter} takes it */
    ReleaseDates(@Nullable String pattern, LocalDate today) {
        this.today = today;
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

    /** A date as an earlier release stored it. One whose year cannot be meant hides its record until it is corrected. */
    static String ofStored(String date) {
        boolean isOdd =
                date.startsWith("+") || date.startsWith("-") || (date.startsWith("0") && !date.startsWith(UNSET));
        return !isOdd ? date : date.contains("T") ? LAST_MINUTE : LAST_DAY;
    }

    /**
     * As 2026-03-06T05:00Z, 2026-03-06, 2026-03 or 2026, or empty text for a program's way of writing no date.
     *
     * @throws BadInputException with the rest of a sentence about the cell
     */
    String read(String text) throws BadInputException {
        String date = parse(text)
                .orElseThrow(
                        () -> new BadInputException(
                                "must be a date such as 2026-03-06, a month or a year, or fit the pattern of --date-format, such as M/d/yyyy. A time's zone must be an offset or a full name, such as -05:00 or America/New_York"));
        if (date.startsWith(UNSET) && text.contains("0001")) {
            return "";
        }
        if (date.startsWith(UNSET) || !ofStored(date).equals(date)) {
            throw new BadInputException(
                    "needs a year of four digits. For two, give the earliest year, as in --date-format 'M/d/yy from 1940'");
        }
        return date;
    }

    /** For a date that {@link #read} gave. */
    boolean mayBeToCome(String date) {
        return date.compareTo(today.toString()) > 0;
    }

    /** Whether text of an unknown form starts with a date that, read in some way, is still to come. */
    boolean looksLikeComing(String text) {
        Matcher parts = THREE_NUMBERS.matcher(text);
        if (!parts.lookingAt()) {
            Matcher worded = WORDED.matcher(text);
            return worded.matches()
                    ? Integer.parseInt(worded.group(1)) >= today.getYear()
                    : MONTH_ALONE.matcher(text).matches() && mayBeToCome(text);
        }
        if (parts.group(1).length() == 4) {
            return isComing(parts.group(1), parts.group(2), parts.group(3));
        }
        // With dots, three short numbers are rather a version.
        String year = (parts.group(3).length() == 2 && text.contains("/") ? "20" : "") + parts.group(3);
        return isComing(year, parts.group(1), parts.group(2)) || isComing(year, parts.group(2), parts.group(1));
    }

    private boolean isComing(String year, String month, String day) {
        int[] numbers = Stream.of(year, month, day).mapToInt(Integer::parseInt).toArray();
        return numbers[1] <= 12
                && numbers[2] <= 31
                && Arrays.compare(numbers, new int[] {today.getYear(), today.getMonthValue(), today.getDayOfMonth()})
                        > 0;
    }

    /** Nothing if it is no date, or has a zone that cannot be read. */
    private Optional<String> parse(String text) throws BadInputException {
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

    private Optional<String> readBy(DateTimeFormatter formatter, String text) throws BadInputException {
        TemporalAccessor parsed = formatter.parse(text);
        LocalDate date = LocalDate.from(parsed);
        LocalTime time = parsed.query(TemporalQueries.localTime());
        ZoneOffset offset = parsed.query(TemporalQueries.offset());
        ZoneId zone = offset != null ? offset : parsed.query(TemporalQueries.zoneId());
        if (zone == null) {
            // An hour from 1 to 12 without AM or PM gives no time.
            boolean hasTime = time == null ? parsed.isSupported(ChronoField.HOUR_OF_AMPM) : isAfterMidnight(time);
            if (hasTime) {
                requirePassedEverywhere(date);
            }
            return Optional.of(date.toString());
        }
        boolean isGuessed = !zone.normalized().equals(ZoneOffset.UTC)
                && !(zone instanceof ZoneOffset)
                && !(REGION.matcher(zone.getId()).matches() && text.contains(zone.getId()));
        return isGuessed || (time == null && parsed.isSupported(ChronoField.HOUR_OF_AMPM))
                ? Optional.empty()
                : Optional.of(inUtc(date, time == null ? LocalTime.MIDNIGHT : time, zone));
    }

    private Optional<String> readTimed(Matcher timed) throws BadInputException {
        int hour = Integer.parseInt(timed.group("hour"));
        String half = timed.group("half");
        if (half != null) {
            hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12
                    + (half.equalsIgnoreCase("PM") ? 12 : 0);
        }
        boolean hasSeconds =
                timed.group("seconds") != null && !timed.group("seconds").matches("[:.,0]+");
        LocalTime time = LocalTime.of(hour, Integer.parseInt(timed.group("minute")), hasSeconds ? 1 : 0);
        Optional<String> date = readYearFirst(timed.group("date"));
        if (timed.group("zone").isEmpty()) {
            if (isAfterMidnight(time) && !date.orElse("").isEmpty()) {
                requirePassedEverywhere(LocalDate.parse(date.get()));
            }
            return date;
        }
        return date.flatMap(day -> day.isEmpty()
                ? date
                : zoneOf(timed.group("zone")).map(zone -> inUtc(LocalDate.parse(day), time, zone)));
    }

    /** Only then can a time without a zone be dropped: to keep just its date would end the embargo up to 36 hours early. */
    private void requirePassedEverywhere(LocalDate date) throws BadInputException {
        if (!date.isBefore(today.minusDays(1))) {
            throw new BadInputException(
                    "has a time with no offset from UTC, and may be still to come. Write it as in 2026-03-06T05:00Z, or give the date alone");
        }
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

    /** Of a time that comes twice as the clocks go back, it takes the later, and it rounds seconds up, so that no record is shown early. */
    private static String inUtc(LocalDate date, LocalTime time, ZoneId zone) {
        long second =
                ZonedDateTime.of(date, time, zone).withLaterOffsetAtOverlap().toEpochSecond();
        String inUtc = WatchList.timeOf(Math.ceilDiv(second, 60));
        // A warehouse's "not scheduled" is the last second of 9999, in its own zone.
        return date.toString().equals(LAST_DAY) && inUtc.startsWith("+") ? LAST_MINUTE : inUtc;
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
