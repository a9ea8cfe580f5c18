package hushcount.server.ledger.state;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * What a leader hands to its shard's judge. Stored formats 1 to 3 logged it as it is. Its parts take effect in the order
 * below. There is no seal entry: a time in a later minute seals all minutes before it.
 *
 * @param rules days that the shard may not know yet; the first rules given for a day stand
 * @param splitChild if not 0 and this entry seals, the shard that takes over the upper half of the range
 * @param batches already validated
 * @param tag in stored format 3, the leader's random number, which goes into the noise of the minutes that this entry seals. Formats 1 and 2 have none.
 */
public record Entry(List<DayRules> rules, long timeMillis, int splitChild, List<EventBatch> batches, OptionalLong tag) {
    /** The tag of every new entry, since the controller now draws the seeds. */
    public static final OptionalLong NO_SALT = OptionalLong.of(0);

    private static final int UNTAGGED = 1;
    private static final int TAGGED = 2;

    public Entry(List<DayRules> rules, long timeMillis, int splitChild, List<EventBatch> batches) {
        this(rules, timeMillis, splitChild, batches, OptionalLong.empty());
    }

    public byte[] encode() {
        ByteWriter head = new ByteWriter().writeByte(tag.isPresent() ? TAGGED : UNTAGGED);
        tag.ifPresent(head::writeLong);
        DayRules.writeAll(rules, head);
        head.writeLong(timeMillis).writeVarint(splitChild).writeVarint(batches.size());
        batches.forEach(batch -> head.writeVarint(batch.size()));
        ByteWriter out = new ByteWriter(
                head.size() + batches.stream().mapToInt(EventBatch::size).sum());
        out.writeRaw(head.array(), 0, head.size());
        batches.forEach(batch -> batch.writeTo(out));
        return out.array();
    }

    public static Entry decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        boolean tagged = bytes[0] != UNTAGGED;
        in.expectVersion(tagged ? TAGGED : UNTAGGED, "a ledger entry");
        OptionalLong tag = tagged ? OptionalLong.of(in.readLong()) : OptionalLong.empty();
        List<DayRules> rules = DayRules.readAll(in);
        long timeMillis = in.readLong();
        int splitChild = in.readVarint();
        int[] sizes = new int[in.readCount()];
        for (int index = 0; index < sizes.length; index++) {
            sizes[index] = in.readVarint();
        }
        List<EventBatch> batches = new ArrayList<>(sizes.length);
        for (int size : sizes) {
            batches.add(EventBatch.wrap(bytes, in.skip(size), size));
        }
        in.expectEnd();
        return new Entry(rules, timeMillis, splitChild, batches, tag);
    }

    public static byte[] encodeAnswer(List<Verdicts> byBatch) {
        ByteWriter out = new ByteWriter();
        byBatch.forEach(verdicts -> verdicts.writeTo(out));
        return out.toByteArray();
    }

    public static List<Verdicts> decodeAnswer(byte[] answer) {
        List<Verdicts> byBatch = new ArrayList<>();
        for (ByteReader in = new ByteReader(answer); in.hasRemaining(); ) {
            byBatch.add(Verdicts.read(in));
        }
        return byBatch;
    }
}
