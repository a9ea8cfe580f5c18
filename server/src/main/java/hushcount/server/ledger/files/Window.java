package hushcount.server.ledger.files;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Slides over a stretch of a file's body, so that a stretch of any size is read in bounded memory. */
final class Window {

    /** Small enough to stay in the processor's cache. */
    private static final int MOST_BYTES = 256 << 10;

    final byte[] bytes;
    /** The first byte that has not been used. */
    int at;

    int limit;

    private final @Nullable BlockReader reader;
    private final long end;
    private long next;

    Window(BlockReader reader, long from, long to) {
        this.reader = reader;
        this.bytes = new byte[(int) Math.min(MOST_BYTES, to - from)];
        this.next = from;
        this.end = to;
    }

    /** Over bytes that are all in memory. */
    Window(byte[] bytes, int length) {
        this.reader = null;
        this.bytes = bytes;
        this.limit = length;
        this.end = 0;
    }

    /** Makes sure that so many bytes follow {@link #at}. Returns false if the stretch does not have them. */
    boolean show(int count) throws IOException {
        return limit - at >= count || (slide() && limit - at >= count);
    }

    /** Drops the used bytes and reads more. Returns false at the end. */
    private boolean slide() throws IOException {
        if (reader == null || next == end) {
            return false;
        }
        int kept = limit - at;
        int length = (int) Math.min(bytes.length - kept, end - next);
        System.arraycopy(bytes, at, bytes, 0, kept);
        reader.read(next, MemorySegment.ofArray(bytes).asSlice(kept, length));
        next += length;
        at = 0;
        limit = kept + length;
        return true;
    }
}
