package hushcount.server.ledger.protocol;

import hushcount.server.identity.Genesis;
import hushcount.server.ledger.state.RowSink;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.SipHash;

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

    /** One by one. {@link RowChecker} does the same faster, for rows that have effects. */
    public void addTo(RowSink sink, Genesis.HashKey countKey) {
        ByteReader in = new ByteReader(bytes, offset, length);
        for (int minute = 0; in.hasRemaining(); ) {
            int keyLength = in.readVarint();
            if (keyLength == MINUTE_FOLLOWS) {
                minute = in.readInt();
            } else {
                int start = in.skip(keyLength);
                long hash = SipHash.hash64(countKey.k0(), countKey.k1(), bytes, start, keyLength);
                sink.add(minute, hash, bytes, start, keyLength);
            }
        }
    }

    public static final class Writer {
        private final ByteWriter out;
        private int lastMinute = -1;

        public Writer() {
            this(new ByteWriter());
        }

        Writer(ByteWriter reused) {
            out = reused;
            out.clear();
        }

        public void add(int minute, byte[] key, int offset, int length) {
            if (minute != lastMinute) {
                lastMinute = minute;
                out.writeByte(MINUTE_FOLLOWS).writeInt(minute);
            }
            out.writeBytes(key, offset, length);
        }

        /** Valid until the next row is added. */
        public Rows view() {
            return new Rows(out.array(), 0, out.size());
        }
    }
}
