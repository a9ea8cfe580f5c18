package hushcount.server.ledger.protocol;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

/**
 * A view of an entry's rows for one day. Each row adds 1 to a key. The rows of counted events are in the order of their
 * effects, and by key index within one event; rows of tallies may lie between them.
 *
 * <pre>
 * rows: (0, minute (4) | key (length, bytes))*
 * </pre>
 *
 * A minute holds for the keys after it. The keys' hashes are left out, since hashing a key costs less than sending its hash.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Rows(byte[] bytes, int offset, int length) {
    /** No key is empty. */
    static final int MINUTE_FOLLOWS = 0;

    static Rows readFrom(ByteReader in) {
        int length = in.readVarint();
        return new Rows(in.array(), in.skip(length), length);
    }

    static final class Writer {
        private final ByteWriter out;
        private int lastMinute = -1;

        Writer(int expectedBytes) {
            out = new ByteWriter(expectedBytes);
        }

        void add(int minute, byte[] key, int offset, int length) {
            if (minute != lastMinute) {
                lastMinute = minute;
                out.writeByte(MINUTE_FOLLOWS).writeInt(minute);
            }
            out.writeBytes(key, offset, length);
        }

        /** Valid until the next row is added. */
        Rows view() {
            return new Rows(out.array(), 0, out.size());
        }
    }
}
