package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.input.ParsedEvent.Value;
import hushcount.wire.LittleEndian;
import java.util.Arrays;

/**
 * Reads the usual record, a flat object of text without escapes and of whole numbers, eight bytes at a time. It never
 * judges a record: whatever else it meets is left to Jackson.
 */
final class FlatObjects {
    private static final long ONES = 0x0101010101010101L;
    private static final int MOST_NAME_BYTES = 256;
    private static final int GIVE_UP = Integer.MAX_VALUE - 1;

    private static final int MOST_REMEMBERED_MEMBERS = 32;

    private final byte[][] names;
    /** Records mostly have the same members in the same order, so each place remembers how its last one began. */
    private final Opening[] openings = new Opening[MOST_REMEMBERED_MEMBERS];

    /** A member's bytes from its name's first quote to its colon, if two words hold them, and the source that it names. */
    private static final class Opening {
        static final int MOST_BYTES = 2 * Long.BYTES;

        int length;
        int source;
        private long firstMask;
        private long secondMask;
        private long first = -1; // matches nothing under an empty mask
        private long second;

        boolean isAt(byte[] bytes, int from, int to) {
            return from + length <= to
                    && from <= bytes.length - MOST_BYTES
                    && (LittleEndian.getLong(bytes, from) & firstMask) == first
                    && (LittleEndian.getLong(bytes, from + Long.BYTES) & secondMask) == second;
        }

        void remember(byte[] bytes, int from, int to, int named) {
            if (to - from <= MOST_BYTES && from <= bytes.length - MOST_BYTES) {
                length = to - from;
                source = named;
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

    FlatObjects(EventLayout layout) {
        names = layout.sources().stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
        Arrays.setAll(openings, _ -> new Opening());
    }

    /** Takes well-formed UTF-8. After false the event must be begun again. */
    boolean read(byte[] bytes, int from, int to, ParsedEvent event) {
        int at = pastBlanks(bytes, from, to);
        for (int place = 0; at < to && bytes[at] == (place == 0 ? '{' : ','); place++) {
            Opening usual = openings[place % MOST_REMEMBERED_MEMBERS];
            at = pastBlanks(bytes, at + 1, to);
            at = usual.isAt(bytes, at, to)
                    ? value(bytes, at + usual.length, to, usual.source, event)
                    : member(bytes, at, to, usual, event);
            at = pastBlanks(bytes, at, to);
            if (at < to && bytes[at] == '}') {
                return pastBlanks(bytes, at + 1, to) == to;
            }
        }
        return false;
    }

    /** Returns where the member ends. */
    private int member(byte[] bytes, int from, int to, Opening opening, ParsedEvent event) {
        int nameEnd = closingQuote(bytes, from, to);
        int colon = pastBlanks(bytes, nameEnd + 1, to);
        if (colon >= to || bytes[colon] != ':' || nameEnd - from > MOST_NAME_BYTES) {
            return GIVE_UP;
        }
        int source = sourceNamed(bytes, from + 1, nameEnd);
        opening.remember(bytes, from, colon + 1, source);
        return value(bytes, colon + 1, to, source, event);
    }

    private int sourceNamed(byte[] bytes, int from, int to) {
        for (int source = 0; source < names.length; source++) {
            if (Arrays.equals(names[source], 0, names[source].length, bytes, from, to)) {
                return source;
            }
        }
        return EventLayout.UNREAD;
    }

    /** Returns where the value ends. */
    private static int value(byte[] bytes, int from, int to, int source, ParsedEvent event) {
        int start = pastBlanks(bytes, from, to);
        int quote = start < to && bytes[start] == '"' ? 1 : 0;
        int end = quote == 1 ? closingQuote(bytes, start, to) : pastDigits(bytes, start, to);
        int length = end - start - quote;
        if (length > ParsedEvent.MOST_VALUE_BYTES) {
            return GIVE_UP;
        }
        if (source != EventLayout.UNREAD) {
            Value value = event.open(source);
            System.arraycopy(bytes, start + quote, value.bytes, 0, length);
            value.length = length;
        }
        return end + quote;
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

    private static int pastDigits(byte[] bytes, int from, int to) {
        int at = from;
        while (at < to && bytes[at] >= '0' && bytes[at] <= '9') {
            at++;
        }
        return at == from || (at > from + 1 && bytes[from] == '0') ? GIVE_UP : at;
    }

    private static int pastBlanks(byte[] bytes, int from, int to) {
        int at = from;
        while (at < to && bytes[at] <= ' ' && Input.isBlank(bytes[at])) {
            at++;
        }
        return at;
    }
}
