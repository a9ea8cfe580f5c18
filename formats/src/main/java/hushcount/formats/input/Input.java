package hushcount.formats.input;

import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A window on a stream that always holds the current record whole. Offsets count from the record's start. */
final class Input {
    static final int END = -1;
    static final int TOO_FAR = -2;

    private static final Duration SOON = Duration.ofSeconds(5);
    private static final long ONES = 0x0101010101010101L;

    private final InputStream in;
    private final Arrivals arrivals;
    private Arrivals.@Nullable Patience patience;
    private byte[] bytes = new byte[32 << 10];
    private int start;
    private int end;
    private boolean ended;

    private Input(InputStream in, Arrivals arrivals) {
        this.arrivals = arrivals;
        this.in = in;
    }

    static Input of(InputStream in, Arrivals arrivals) throws IOException {
        PushbackInputStream unread = new PushbackInputStream(in, 2);
        byte[] head = unread.readNBytes(2);
        unread.unread(head);
        int mark = head.length == 2 ? (head[0] & 0xFF) << 8 | (head[1] & 0xFF) : 0;
        Input input = new Input(mark == 0xFFFE || mark == 0xFEFF ? new Utf16Stream(unread) : unread, arrivals);
        ForeignFormats.refuse(input);
        input.skipByteOrderMark();
        return input;
    }

    /** The byte at an offset, {@link #END}, or {@link #TOO_FAR} past the longest record. */
    int at(int offset) throws IOException {
        return start + offset < end ? bytes[start + offset] & 0xFF : fillThrough(offset);
    }

    boolean comesSoon(int offset) throws IOException {
        return comesWithin(offset, SOON);
    }

    /** Whether {@link #at} would answer in time, for the offset after those that it has reached. A record's waits add up. */
    boolean comesWithin(int offset, Duration inAll) throws IOException {
        if (start + offset < end || ended || in.available() > 0) {
            return true;
        }
        patience = patience == null ? arrivals.beginPatience() : patience;
        return patience.moreComesWithin(inAll);
    }

    private int fillThrough(int offset) throws IOException {
        while (start + offset >= end) {
            if (ended) {
                return END;
            }
            if (offset > EventReader.MOST_RECORD_BYTES) {
                return TOO_FAR;
            }
            if (end == bytes.length) {
                makeRoom();
            }
            int count = in.read(bytes, end, bytes.length - end);
            ended = count < 0;
            end += Math.max(count, 0);
        }
        return bytes[start + offset] & 0xFF;
    }

    private void makeRoom() {
        if (start == 0) {
            bytes = Arrays.copyOf(bytes, Math.min(2 * bytes.length, EventReader.MOST_RECORD_BYTES + 1));
        } else {
            System.arraycopy(bytes, start, bytes, 0, end - start);
            end -= start;
            start = 0;
        }
    }

    int lineFeed() throws IOException {
        return find(0, '\n', '\n');
    }

    /** The next offset that has either ASCII character, or at which {@link #at} gives no more. */
    int find(int from, char one, char other) throws IOException {
        for (int offset = from; ; offset++) {
            for (; start + offset + Long.BYTES <= end; offset += Long.BYTES) {
                long word = LittleEndian.getLong(bytes, start + offset);
                long found = zeroBytes(word ^ (one * ONES)) | zeroBytes(word ^ (other * ONES));
                if (found != 0) {
                    return offset + Long.numberOfTrailingZeros(found) / Byte.SIZE;
                }
            }
            int b = at(offset);
            if (b == one || b == other || b < 0) {
                return offset;
            }
        }
    }

    /** Its lowest set bit is in the word's first zero byte. */
    private static long zeroBytes(long word) {
        return (word - ONES) & ~word & (ONES << 7);
    }

    /** The offset of the first byte that is not white space, at most the limit. */
    int pastBlanks(int limit) throws IOException {
        int offset = 0;
        while (offset < limit && isBlank(at(offset))) {
            offset++;
        }
        return offset;
    }

    static boolean isBlank(int b) {
        return b == ' ' || b == '\n' || b == '\r' || b == '\t';
    }

    /** Files that were joined with {@code cat} have one at the start of each part. */
    void skipByteOrderMark() throws IOException {
        if (at(0) == 0xEF && at(1) == 0xBB && at(2) == 0xBF) {
            consume(3);
        }
    }

    /** Starts the next record at an offset that {@link #at} has reached. */
    void consume(int count) {
        start = Math.min(start + count, end);
        patience = null;
    }

    /** Drops everything up to and including the next line feed, however far it is. */
    void skipLine() throws IOException {
        int stop;
        do {
            int length = lineFeed();
            stop = at(length);
            consume(stop == '\n' ? length + 1 : length);
        } while (stop == TOO_FAR);
    }

    /** Valid until {@link #at} next reads on. */
    byte[] bytes() {
        return bytes;
    }

    Arrivals arrivals() {
        return arrivals;
    }

    int start() {
        return start;
    }
}
