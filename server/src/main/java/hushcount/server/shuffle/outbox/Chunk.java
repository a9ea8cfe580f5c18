package hushcount.server.shuffle.outbox;

import hushcount.server.identity.Genesis;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
import hushcount.wire.ShortBytes;
import java.util.Arrays;

/**
 * A link of a shard's chain: rows of one minute, grouped by counter shard. The log fixes where chunks are cut, so they
 * are the same bytes on every replica.
 */
public final class Chunk {
    private final Header header;
    private final byte[] body;

    private Chunk(Header header, byte[] body) {
        this.header = header;
        this.body = body;
    }

    public Header header() {
        return header;
    }

    /** The slices, one after another. Counters read this very array, so it must never change. */
    public byte[] body() {
        return body;
    }

    /** A chunk's place in the chain, and where its slices lie. Each slice has a checksum, as each is read alone. */
    public static final class Header {
        private final Cursor from;
        private final Cursor next;
        private final int child;
        private final int[] starts;
        private final int[] checksums;

        private Header(Cursor from, Cursor next, int child, int[] starts, int[] checksums) {
            this.from = from;
            this.next = next;
            this.child = child;
            this.starts = starts;
            this.checksums = checksums;
        }

        public Cursor from() {
            return from;
        }

        public Cursor next() {
            return next;
        }

        /** The shard that this seal splits off, or 0. */
        public int child() {
            return child;
        }

        public boolean isSeal() {
            return next.sealedMinute() != from.sealedMinute();
        }

        public int start(int counterShard) {
            return starts[counterShard];
        }

        /** It is 0 for a shard that the rows' day does not have. */
        public int length(int counterShard) {
            return counterShard < checksums.length ? starts[counterShard + 1] - starts[counterShard] : 0;
        }

        int counterShards() {
            return checksums.length;
        }

        int bodyBytes() {
            return starts[checksums.length];
        }

        /** Of a slice that is not empty. See {@link SliceSums}. */
        long sumOf(int counterShard) {
            return SliceSums.ofSlice(counterShard, length(counterShard), checksums[counterShard]);
        }

        /** Of all slices. */
        long sum() {
            long sum = 0;
            for (int shard = 0; shard < checksums.length; shard++) {
                sum += length(shard) > 0 ? sumOf(shard) : 0;
            }
            return sum;
        }

        boolean vouchesFor(int counterShard, byte[] slice) {
            return Crc.of(slice, 0, slice.length) == checksums[counterShard];
        }

        void writeTo(ByteWriter out) {
            from.writeTo(out);
            next.writeTo(out);
            out.writeVarint(child).writeVarint(checksums.length);
            for (int shard = 0; shard < checksums.length; shard++) {
                out.writeVarint(length(shard));
                if (length(shard) > 0) {
                    out.writeInt(checksums[shard]);
                }
            }
        }

        static Header readFrom(ByteReader in) {
            Cursor from = Cursor.readFrom(in);
            Cursor next = Cursor.readFrom(in);
            int child = in.readVarint();
            int[] checksums = new int[in.readCount()];
            int[] starts = new int[checksums.length + 1];
            for (int shard = 0; shard < checksums.length; shard++) {
                int length = in.readVarint();
                starts[shard + 1] = starts[shard] + length;
                checksums[shard] = length > 0 ? in.readInt() : 0;
            }
            return new Header(from, next, child, starts, checksums);
        }
    }

    /** Sorts rows into slices by counting: measure each, allocate, then put each. */
    static final class Builder {

        private final int counterShards;
        private final int[] starts;
        private int[] positions = {};
        private byte[] body = {};
        private long digest;

        Builder(int counterShards) {
            this.counterShards = counterShards;
            this.starts = new int[counterShards + 1];
        }

        /** Each slice is this one row. */
        static Builder forEveryShard(int counterShards, byte[] row, long digest) {
            Builder builder = new Builder(counterShards);
            Arrays.fill(builder.starts, 1, counterShards + 1, row.length);
            builder.allocate();
            for (int position : builder.positions) {
                System.arraycopy(row, 0, builder.body, position, row.length);
            }
            builder.digest = digest;
            return builder;
        }

        void measure(long keyHash, int rowBytes) {
            starts[Genesis.counterShardOf(keyHash, counterShards) + 1] += rowBytes;
        }

        void allocate() {
            for (int shard = 0; shard < counterShards; shard++) {
                starts[shard + 1] += starts[shard];
            }
            positions = Arrays.copyOf(starts, counterShards);
            body = new byte[starts[counterShards]];
        }

        void put(long keyHash, byte[] row, int offset, int rowBytes, long delta) {
            int shard = Genesis.counterShardOf(keyHash, counterShards);
            ShortBytes.copy(row, offset, body, positions[shard], rowBytes);
            positions[shard] += rowBytes;
            digest += (keyHash | 1) * delta;
        }

        Chunk build(Cursor from, int sealedMinute, int child) {
            int[] checksums = new int[counterShards];
            for (int shard = 0; shard < counterShards; shard++) {
                checksums[shard] = Crc.of(body, starts[shard], starts[shard + 1] - starts[shard]);
            }
            return new Chunk(new Header(from, from.after(digest, sealedMinute, child), child, starts, checksums), body);
        }
    }
}
