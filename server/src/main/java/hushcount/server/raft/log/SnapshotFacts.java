package hushcount.server.raft.log;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

/**
 * What a replica says of its snapshot, to one that might copy it.
 *
 * @param erasureIndex see {@link SnapshotLabel}
 */
public record SnapshotFacts(long index, long bytes, long erasureIndex) {
    public byte[] encode() {
        return new ByteWriter()
                .writeLong(index)
                .writeLong(bytes)
                .writeLong(erasureIndex)
                .toByteArray();
    }

    public static SnapshotFacts decode(byte[] encoded) {
        var in = new ByteReader(encoded);
        return new SnapshotFacts(in.readLong(), in.readLong(), in.readLong());
    }
}
