package hushcount.server.counter.file;

import hushcount.formats.Minutes;
import hushcount.server.counter.file.Section.Kind;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The section that ends a checkpoint. Whatever follows a file's last commit was never finished.
 *
 * @param stamps of the minutes since the previous commit, up to {@code last}
 * @param position where the ledgers' streams stand at the end of {@code last}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Commit(Identity identity, int last, int keyCount, List<MinuteStamp> stamps, byte[] position) {
    public int first() {
        return last + 1 - stamps.size();
    }

    public int lastSinceEpoch() {
        return Minutes.firstOf(identity.day()) + last;
    }

    Section toSection() {
        ByteWriter out = new ByteWriter();
        out.writeInt(identity.shard()).writeInt(identity.day()).writeInt(identity.origin());
        out.writeLong(identity.fingerprint()).writeInt(keyCount).writeBytes(position);
        stamps.forEach(stamp -> out.writeLong(stamp.history()).writeLong(stamp.digest()));
        return Section.of(Kind.COMMIT, first(), last, out);
    }

    static Commit read(Section section) {
        ByteReader in = new ByteReader(section.bytes());
        Identity identity = new Identity(in.readInt(), in.readInt(), in.readInt(), in.readLong());
        int keyCount = in.readInt();
        byte[] position = in.readBytes();
        List<MinuteStamp> stamps = new ArrayList<>();
        while (in.hasRemaining()) {
            stamps.add(new MinuteStamp(in.readLong(), in.readLong()));
        }
        return new Commit(identity, section.last(), keyCount, stamps, position);
    }
}
