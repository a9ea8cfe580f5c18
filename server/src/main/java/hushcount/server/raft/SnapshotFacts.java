package hushcount.server.raft;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

/**
 * What a replica says of its snapshot, to one that might copy it.
 *
 * @param erasureIndex see {@link SnapshotLabel}
 */
record SnapshotFacts(long index, long bytes, long erasureIndex) {
    byte[] encode() {
        return new ByteWriter()
                .writeLong(index)
                .writeLong(bytes)
                .writeLong(erasureIndex)
                .toByteArray();
    }

    static SnapshotFacts decode(byte[] encoded) {
        var in = new ByteReader(encoded);
        return new SnapshotFacts(in.readLong(), in.readLong(), in.readLong());
    }
}
