package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Month;
import java.time.Year;
import java.util.Arrays;

/**
 * Reads RFC 3339 times from bytes without allocating, which {@code java.time} cannot. It also takes the unambiguous
 * forms that databases write: a space for the T, no seconds, and {@code +01}, {@code +0100} or {@code UTC} as the offset.
 */
public final class Rfc3339 {
    public static final long MALFORMED = Long.MIN_VALUE;
    private static final long NO_OFFSET_GIVEN = Long.MIN_VALUE + 1;
    private static final byte[] UTC = "UTC".getBytes(UTF_8);
    private static final int DAYS_FROM_YEAR_0_TO_1970 = 719_528;

    private Rfc3339() {}

    /** Milliseconds since the epoch, or {@link #MALFORMED}. */
    public static long parseMillis(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return parseMillis(bytes, bytes.length, true);
    }

    /** @param withOffset whether the text must have an offset, or must have none and is read as UTC */
    static long parseMillis(byte[] text, int end, boolean withOffset) {
        if (end < 16 || text[4] != '-' || text[7] != '-' || text[13] != ':') {
            return MALFORMED;
        }
        int century = twoDigits(text, 0, end, 99);
        int yearOfCentury = twoDigits(text, 2, end, 99);
        int month = twoDigits(text, 5, end, 12);
        int day = twoDigits(text, 8, end, 31);
        int hour = twoDigits(text, 11, end, 23);
        int minute = twoDigits(text, 14, end, 59);
        int at = 16;
        int second = 0;
        int millis = 0;
        if (at < end && text[at] == ':') {
            second = twoDigits(text, at + 1, end, 60);
            at += 3;
            if (at + 1 < end && text[at] == '.' && isDigit(text[at + 1])) {
                for (int scale = 100; ++at < end && isDigit(text[at]); scale /= 10) {
                    millis += (text[at] - '0') * scale;
                }
            }
        }
        boolean separated = text[10] == 'T' || text[10] == 't' || text[10] == ' ';
        if (!separated || (century | yearOfCentury | (month - 1) | (day - 1) | hour | minute | second) < 0) {
            return MALFORMED;
        }
        int year = century * 100 + yearOfCentury;
        boolean leap = Year.isLeap(year);
        long offset = offsetMinutes(text, at, end);
        if (day > Month.of(month).length(leap) || offset == MALFORMED || withOffset == (offset == NO_OFFSET_GIVEN)) {
            return MALFORMED;
        }
        int leapDaysBefore = (year + 3) / 4 - (year + 99) / 100 + (year + 399) / 400;
        int dayOfYear = Month.of(month).firstDayOfYear(leap) + day - 2;
        long days = 365L * year + leapDaysBefore + dayOfYear - DAYS_FROM_YEAR_0_TO_1970;
        long minutes = (days * 24 + hour) * 60 + minute - (withOffset ? offset : 0);
        // A leap second stays in its own minute.
        return minutes * 60_000 + Math.min(second * 1000 + millis, 59_999);
    }

    private static long offsetMinutes(byte[] text, int from, int end) {
        if (from == end) {
            return NO_OFFSET_GIVEN;
        }
        int at = text[from] == ' ' && from + 1 < end ? from + 1 : from;
        int length = end - at;
        if ((length == 1 && (text[at] == 'Z' || text[at] == 'z')) || Arrays.equals(text, at, end, UTC, 0, UTC.length)) {
            return 0;
        }
        int hours = twoDigits(text, at + 1, end, 23);
        int minutes = switch (length) {
            case 3 -> 0;
            case 5 -> twoDigits(text, at + 3, end, 59);
            case 6 -> text[at + 3] == ':' ? twoDigits(text, at + 4, end, 59) : -1;
            default -> -1;
        };
        if ((hours | minutes) < 0 || (text[at] != '+' && text[at] != '-')) {
            return MALFORMED;
        }
        return (text[at] == '-' ? -1 : 1) * (hours * 60L + minutes);
    }

    /** Their value, or -1 if they are not there or above the most. */
    private static int twoDigits(byte[] text, int at, int end, int most) {
        if (at + 2 > end || !isDigit(text[at]) || !isDigit(text[at + 1])) {
            return -1;
        }
        int value = (text[at] - '0') * 10 + text[at + 1] - '0';
        return value <= most ? value : -1;
    }

    private static boolean isDigit(byte b) {
        return b >= '0' && b <= '9';
    }
}
