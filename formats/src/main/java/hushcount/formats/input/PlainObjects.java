package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.input.ParsedEvent.Value;
import hushcount.wire.LittleEndian;
import java.util.Arrays;

/**
 * Reads the usual record, eight bytes at a time: an object, perhaps nested, whose wanted values are text without escapes or whole numbers.
 * It never judges a record: whatever else it meets is left to Jackson.
 */
final class PlainObjects {
    private static final long ONES = 0x0101010101010101L;
    private static final int MOST_NAME_BYTES = 256;
    private static final int GIVE_UP = Integer.MAX_VALUE - 1;

    private static final int MOST_REMEMBERED_MEMBERS = 32;
    private static final int MOST_DEPTH = 8;
    private static final byte[] NULL = "null".getBytes(UTF_8);
    private static final byte[] TRUE = "true".getBytes(UTF_8);
    private static final byte[] FALSE = "false".getBytes(UTF_8);

    private final EventLayout layout;
    /** Records mostly have the same members in the same order, so each place remembers how its last one began. */
    private final Opening[] openings = new Opening[MOST_REMEMBERED_MEMBERS];

    /** How many members the record has had so far, at any depth. */
    private int place;

    /** A member's bytes from its name's first quote to its colon, if two words hold them, and what that name means in its object. */
    private static final class Opening {
        static final int MOST_BYTES = 2 * Long.BYTES;

        int length;
        Wanted member = Wanted.NOTHING;
        private Wanted owner = Wanted.NOTHING;
        private long firstMask;
        private long secondMask;
        private long first = -1; // matches nothing under an empty mask
        private long second;

        boolean isAt(byte[] bytes, int from, int to, Wanted object) {
            return object.equals(owner)
                    && from + length <= to
                    && from <= bytes.length - MOST_BYTES
                    && (LittleEndian.getLong(bytes, from) & firstMask) == first
                    && (LittleEndian.getLong(bytes, from + Long.BYTES) & secondMask) == second;
        }

        void remember(byte[] bytes, int from, int to, Wanted object, Wanted named) {
            if (to - from <= MOST_BYTES && from <= bytes.length - MOST_BYTES) {
                length = to - from;
                owner = object;
                member = named;
                firstMask = lowBytes(length);
                secondMask = lowBytes(length - Long.BYTES);
                first = LittleEndian.getLong(bytes, from) & firstMask;
                second = LittleEndian.getLong(bytes, from + Long.BYTES) & secondMask;
            }
        }

        private static long lowBytes(int count) {
            return count <= 0 ? 0 : -1L >>> (Byte.SIZE * Math.max(0, Long.BYTES - count));
        }
    }

    PlainObjects(EventLayout layout) {
        this.layout = layout;
        Arrays.setAll(openings, _ -> new Opening());
    }

    /** Takes well-formed UTF-8. After false the event must be begun again. */
    boolean read(byte[] bytes, int from, int to, ParsedEvent event) {
        place = 0;
        int at = pastBlanks(bytes, from, to);
        return has(bytes, at, to, '{') && pastBlanks(bytes, object(bytes, at, to, layout.paths(), 1, event), to) == to;
    }

    /** This and the other readers return where their part ends, or {@link #GIVE_UP}. */
    private int object(byte[] bytes, int brace, int to, Wanted wanted, int depth, ParsedEvent event) {
        int at = pastBlanks(bytes, brace + 1, to);
        if (has(bytes, at, to, '}')) {
            return at + 1;
        }
        while (true) {
            Opening usual = openings[place++ % MOST_REMEMBERED_MEMBERS];
            at = usual.isAt(bytes, at, to, wanted)
                    ? value(bytes, at + usual.length, to, usual.member, depth, event)
                    : member(bytes, at, to, usual, wanted, depth, event);
            at = pastBlanks(bytes, at, to);
            if (!has(bytes, at, to, ',')) {
                return has(bytes, at, to, '}') ? at + 1 : GIVE_UP;
            }
            at = pastBlanks(bytes, at + 1, to);
        }
    }

    private int member(byte[] bytes, int from, int to, Opening opening, Wanted object, int depth, ParsedEvent event) {
        int nameEnd = closingQuote(bytes, from, to);
        int colon = pastBlanks(bytes, nameEnd + 1, to);
        if (!has(bytes, colon, to, ':') || nameEnd - from > MOST_NAME_BYTES) {
            return GIVE_UP;
        }
        Wanted member = object.named(bytes, from + 1, nameEnd);
        opening.remember(bytes, from, colon + 1, object, member);
        return value(bytes, colon + 1, to, member, depth, event);
    }

    private int array(byte[] bytes, int bracket, int to, Wanted wanted, int depth, ParsedEvent event) {
        int at = pastBlanks(bytes, bracket + 1, to);
        if (has(bytes, at, to, ']')) {
            return at + 1;
        }
        for (int index = 0; ; index++, at++) {
            at = pastBlanks(bytes, value(bytes, at, to, wanted.at(index), depth, event), to);
            if (!has(bytes, at, to, ',')) {
                return has(bytes, at, to, ']') ? at + 1 : GIVE_UP;
            }
        }
    }

    private int value(byte[] bytes, int from, int to, Wanted wanted, int depth, ParsedEvent event) {
        int start = pastBlanks(bytes, from, to);
        int end = closingQuote(bytes, start, to);
        if (end != GIVE_UP) {
            return take(bytes, start + 1, end, wanted.source, event) ? end + 1 : GIVE_UP;
        }
        if (start >= to) {
            return GIVE_UP;
        }
        return wanted.source == EventLayout.UNREAD
                ? unreadValue(bytes, start, to, wanted, depth, event)
                : unquotedValue(bytes, start, to, wanted.source, event);
    }

    /** Something inside it may still be wanted. */
    private int unreadValue(byte[] bytes, int start, int to, Wanted wanted, int depth, ParsedEvent event) {
        return switch (bytes[start]) {
            case '{' -> depth < MOST_DEPTH ? object(bytes, start, to, wanted, depth + 1, event) : GIVE_UP;
            case '[' -> depth < MOST_DEPTH ? array(bytes, start, to, wanted, depth + 1, event) : GIVE_UP;
            case 'n' -> pastWord(bytes, start, to, NULL);
            case 't' -> pastWord(bytes, start, to, TRUE);
            case 'f' -> pastWord(bytes, start, to, FALSE);
            default -> pastDecimal(bytes, start, to);
        };
    }

    private int unquotedValue(byte[] bytes, int start, int to, int source, ParsedEvent event) {
        if (bytes[start] == 'n') {
            event.open(source);
            event.setNull(source);
            return pastWord(bytes, start, to, NULL);
        }
        int end = bytes[start] > '9' && layout.onlySelects(source)
                ? pastWord(bytes, start, to, bytes[start] == 't' ? TRUE : FALSE)
                : pastWholeNumber(bytes, start, to);
        return take(bytes, start, end, source, event) ? end : GIVE_UP;
    }

    private static boolean take(byte[] bytes, int from, int to, int source, ParsedEvent event) {
        if (to - from > ParsedEvent.MOST_VALUE_BYTES) {
            return false;
        }
        if (source != EventLayout.UNREAD) {
            Value value = event.open(source);
            value.length = to - from;
            System.arraycopy(bytes, from, value.bytes, 0, value.length);
        }
        return true;
    }

    private static boolean has(byte[] bytes, int at, int to, char expected) {
        return at < to && bytes[at] == expected;
    }

    private static int closingQuote(byte[] bytes, int opening, int to) {
        if (opening >= to || bytes[opening] != '"') {
            return GIVE_UP;
        }
        int at = opening + 1;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, at);
            long stops = below(word, ' ') | below(word ^ ('"' * ONES), 1) | below(word ^ ('\\' * ONES), 1);
            if (stops != 0) {
                at += Long.numberOfTrailingZeros(stops) / Byte.SIZE;
                return bytes[at] == '"' ? at : GIVE_UP;
            }
        }
        while (at < to && (bytes[at] & 0xFF) >= ' ' && bytes[at] != '"' && bytes[at] != '\\') {
            at++;
        }
        return at < to && bytes[at] == '"' ? at : GIVE_UP;
    }

    /** Its lowest set bit is in the word's first byte that is below the limit. */
    private static long below(long word, int limit) {
        return (word - limit * ONES) & ~word & (ONES << 7);
    }

    private static int pastWord(byte[] bytes, int from, int to, byte[] word) {
        int end = from + word.length;
        return end <= to && Arrays.equals(bytes, from, end, word, 0, word.length) ? end : GIVE_UP;
    }

    private static int pastDecimal(byte[] bytes, int from, int to) {
        int point = pastWholeNumber(bytes, bytes[from] == '-' ? from + 1 : from, to);
        int end = has(bytes, point, to, '.') ? pastDigits(bytes, point + 1, to) : point;
        return end - from > ParsedEvent.MOST_VALUE_BYTES ? GIVE_UP : end;
    }

    private static int pastWholeNumber(byte[] bytes, int from, int to) {
        int end = pastDigits(bytes, from, to);
        return end > from + 1 && has(bytes, from, to, '0') ? GIVE_UP : end;
    }

    private static int pastDigits(byte[] bytes, int from, int to) {
        int at = from;
        while (at < to && bytes[at] >= '0' && bytes[at] <= '9') {
            at++;
        }
        return at == from ? GIVE_UP : at;
    }

    private static int pastBlanks(byte[] bytes, int from, int to) {
        int at = from;
        while (at < to && bytes[at] <= ' ' && Input.isBlank(bytes[at])) {
            at++;
        }
        return at;
    }
}
