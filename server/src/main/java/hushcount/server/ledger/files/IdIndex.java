package hushcount.server.ledger.files;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Arrays;

/** Says in which stretch of an {@link IdFile} a listener's ids are. It has an entry for every few kilobytes. */
final class IdIndex {
    private static final int LEAST_STRETCH_BYTES = 2048;
    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    /** Each stretch's first hash, with its top bit flipped so that signed comparisons order them. */
    private final long[] starts;
    /** Where each stretch begins, and last where the body ends. */
    private final long[] offsets;

    static final class Builder {
        private final ByteWriter entries = new ByteWriter();
        private long stretchOffset = -LEAST_STRETCH_BYTES;
        private long lastHash;

        /** All groups of one hash stay in one stretch. */
        void noteGroup(long listenerHash, long offset) {
            if (offset - stretchOffset >= LEAST_STRETCH_BYTES && (offset == 0 || listenerHash != lastHash)) {
                entries.writeLong(listenerHash).writeLong(offset);
                stretchOffset = offset;
            }
            lastHash = listenerHash;
        }

        byte[] toBytes() {
            return entries.toByteArray();
        }
    }

    IdIndex(ByteReader entries, long bodyBytes) {
        starts = new long[entries.remaining() / ENTRY_BYTES];
        offsets = new long[starts.length + 1];
        for (int stretch = 0; stretch < starts.length; stretch++) {
            starts[stretch] = entries.readLong() ^ Long.MIN_VALUE;
            offsets[stretch] = entries.readLong();
        }
        offsets[starts.length] = bodyBytes;
    }

    /** Where the stretch begins that would hold the listener. */
    long startFor(long listenerHash) {
        return offsets[Math.max(0, stretchesThrough(listenerHash) - 1)];
    }

    long endFor(long listenerHash) {
        return offsets[stretchesThrough(listenerHash)];
    }

    private int stretchesThrough(long listenerHash) {
        int found = Arrays.binarySearch(starts, listenerHash ^ Long.MIN_VALUE);
        return found >= 0 ? found + 1 : -found - 1;
    }
}
