package hushcount.server.counter.file;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Rise;
import hushcount.privacy.noise.Salts;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.view.Histories;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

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

    /** It must have the stamps of the whole day so far. */
    public Salts salts(Calibration day) {
        List<Rise> rises = List.of();
        for (int index = 0; index < stamps.size(); index++) {
            rises = Histories.risesThrough(
                    day, rises, first() + index, stamps.get(index).history());
        }
        return Salts.of(first(), stamps.stream().mapToLong(MinuteStamp::seed).toArray())
                .withRises(rises);
    }

    public Section toSection() {
        ByteWriter out = new ByteWriter();
        out.writeInt(identity.shard()).writeInt(identity.day()).writeInt(identity.origin());
        out.writeLong(identity.fingerprint()).writeInt(keyCount).writeBytes(position);
        stamps.forEach(stamp -> out.writeLong(stamp.history()).writeLong(stamp.digest()));
        stamps.forEach(stamp -> out.writeLong(stamp.seed()));
        return Section.of(Kind.COMMIT, first(), last, out);
    }

    public static Commit read(Section section) {
        ByteReader in = new ByteReader(section.bytes());
        Identity identity = new Identity(in.readInt(), in.readInt(), in.readInt(), in.readLong());
        int keyCount = in.readInt();
        byte[] position = in.readBytes();
        long[] hashes = LongStream.generate(in::readLong)
                .limit(2L * (section.last() + 1 - section.first()))
                .toArray();
        List<MinuteStamp> stamps = new ArrayList<>();
        for (int at = 0; at < hashes.length; at += 2) {
            // Stored formats 1 and 2 have no seeds.
            stamps.add(new MinuteStamp(hashes[at], hashes[at + 1], in.hasRemaining() ? in.readLong() : 0));
        }
        return new Commit(identity, section.last(), keyCount, stamps, position);
    }
}
