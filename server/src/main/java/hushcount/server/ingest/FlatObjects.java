package hushcount.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.server.ingest.ParsedEvent.Value;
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

    private final byte[][] names;

    FlatObjects(EventLayout layout) {
        names = layout.sources().stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    }

    /** Takes well-formed UTF-8. After false the event must be begun again. */
    boolean read(byte[] bytes, int from, int to, ParsedEvent event) {
        int at = pastBlanks(bytes, from, to);
        for (int opening = '{'; at < to && bytes[at] == opening; opening = ',') {
            at = pastBlanks(bytes, member(bytes, pastBlanks(bytes, at + 1, to), to, event), to);
            if (at < to && bytes[at] == '}') {
                return pastBlanks(bytes, at + 1, to) == to;
            }
        }
        return false;
    }

    /** Returns where the member ends. */
    private int member(byte[] bytes, int from, int to, ParsedEvent event) {
        int nameEnd = closingQuote(bytes, from, to);
        int colon = pastBlanks(bytes, nameEnd + 1, to);
        if (colon >= to || bytes[colon] != ':' || nameEnd - from > MOST_NAME_BYTES) {
            return GIVE_UP;
        }
        int start = pastBlanks(bytes, colon + 1, to);
        int quote = start < to && bytes[start] == '"' ? 1 : 0;
        int end = quote == 1 ? closingQuote(bytes, start, to) : pastDigits(bytes, start, to);
        int length = end - start - quote;
        if (length > ParsedEvent.MOST_VALUE_BYTES) {
            return GIVE_UP;
        }
        for (int source = 0; source < names.length; source++) {
            byte[] name = names[source];
            if (name.length == nameEnd - from - 1 && Arrays.equals(name, 0, name.length, bytes, from + 1, nameEnd)) {
                Value value = event.open(source);
                System.arraycopy(bytes, start + quote, value.bytes, 0, length);
                value.length = length;
                break;
            }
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
