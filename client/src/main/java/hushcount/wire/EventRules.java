package hushcount.wire;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What makes an event invalid. Producers apply these rules to name the fault, and servers apply them again. */
public final class EventRules {
    public static final int MAX_TEXT_BYTES = 1024;

    // Today's time in seconds reads as January 1970, and in microseconds as a year past 50,000.
    private static final long FIRST_MILLIS =
            Instant.parse("1971-01-01T00:00:00Z").toEpochMilli();
    private static final long END_MILLIS = Instant.parse("3000-01-01T00:00:00Z").toEpochMilli();
    private static final long HIGH_BITS = 0x8080808080808080L;

    /** What can be wrong with an id or the value of a key field. */
    public enum TextFault {
        MISSING("is missing"),
        EMPTY("is empty"),
        TOO_LONG("is longer than 1,024 bytes"),
        ILL_FORMED("is not well-formed Unicode");

        private final String text;

        TextFault(String text) {
            this.text = text;
        }

        public String reason(String field) {
            return field + " " + text;
        }
    }

    private EventRules() {}

    /** Returns null if the bytes may be an id or the value of a key field. */
    public static @Nullable TextFault checkText(byte[] bytes, int offset, int length) {
        if (length == 0) {
            return TextFault.EMPTY;
        }
        if (length > MAX_TEXT_BYTES) {
            return TextFault.TOO_LONG;
        }
        return isWellFormed(bytes, offset, length) ? null : TextFault.ILL_FORMED;
    }

    /** Whether the bytes are UTF-8. */
    public static boolean isWellFormed(byte[] bytes, int offset, int length) {
        return isAscii(bytes, offset, length) || isUtf8(bytes, offset, offset + length);
    }

    /** The nearest time that an event can have. A spelled-out date has no wrong unit: a far one is just late or early. */
    public static long nearestTime(long millis) {
        return Bounds.clamp(millis, FIRST_MILLIS, END_MILLIS - 1);
    }

    /** Returns why no event can have this time, or null if one can. */
    public static @Nullable String checkTime(long millis) {
        if (millis < FIRST_MILLIS) {
            return "time is before 1971; was it given in seconds?";
        }
        return millis < END_MILLIS ? null : "time is after 2999; was it given in microseconds or nanoseconds?";
    }

    static boolean isAscii(byte[] bytes, int offset, int length) {
        long seen = 0;
        if (length < Long.BYTES) {
            for (int i = 0; i < length; i++) {
                seen |= bytes[offset + i];
            }
        } else {
            int lastWord = offset + length - Long.BYTES;
            // Five overlapping words cover the usual ids. A loop would cost more to enter than they take to read.
            seen = LittleEndian.getLong(bytes, offset)
                    | LittleEndian.getLong(bytes, Math.min(offset + Long.BYTES, lastWord))
                    | LittleEndian.getLong(bytes, Math.min(offset + 2 * Long.BYTES, lastWord))
                    | LittleEndian.getLong(bytes, Math.min(offset + 3 * Long.BYTES, lastWord))
                    | LittleEndian.getLong(bytes, lastWord);
            for (int at = offset + 4 * Long.BYTES; at < lastWord; at += Long.BYTES) {
                seen |= LittleEndian.getLong(bytes, at);
            }
        }
        return isAscii(seen);
    }

    static boolean isAscii(long eightBytes) {
        return (eightBytes & HIGH_BITS) == 0;
    }

    /** Refuses overlong forms, surrogates, and code points past U+10FFFF. */
    private static boolean isUtf8(byte[] bytes, int from, int end) {
        for (int at = from; at < end; ) {
            int lead = bytes[at++] & 0xff;
            if (lead < 0x80) {
                continue;
            }
            int followers = lead < 0xe0 ? 1 : lead < 0xf0 ? 2 : 3;
            if (lead < 0xc2 || lead > 0xf4 || followers > end - at) {
                return false;
            }
            int second = bytes[at] & 0xff;
            int lowest = lead == 0xe0 ? 0xa0 : lead == 0xf0 ? 0x90 : 0x80;
            int highest = lead == 0xed ? 0x9f : lead == 0xf4 ? 0x8f : 0xbf;
            if (second < lowest || second > highest) {
                return false;
            }
            for (int i = 0; i < followers; i++) {
                if ((bytes[at++] & 0xc0) != 0x80) {
                    return false;
                }
            }
        }
        return true;
    }
}
