package hushcount.server.raft.log;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

/** What a replica says of its snapshot, to one that might copy it. */
public record SnapshotFacts(long index, long bytes) {
    public byte[] encode() {
        return new ByteWriter().writeLong(index).writeLong(bytes).toByteArray();
    }

    public static SnapshotFacts decode(byte[] encoded) {
        var in = new ByteReader(encoded);
        return new SnapshotFacts(in.readLong(), in.readLong());
    }
}
