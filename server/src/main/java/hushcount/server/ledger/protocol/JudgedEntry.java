package hushcount.server.ledger.protocol;

import hushcount.server.ledger.slot.Effects;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Stamp;
import hushcount.wire.Varint;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An entry of a shard's log: what a leader's judging has changed. Its parts take effect in the order below.
 *
 * <pre>
 * entry: version (1 byte), position, advance, stamp count (varint), stamps, day count (varint), days, effects
 * stamp: producer (8), try number (8)
 * day:   number, bytes of its effects (varints), rows (length, bytes)
 * </pre>
 *
 * Only the effects name listeners. They come last, day after day, so that a log can treat them apart from the rest.
 *
 * @param stamps the try numbers of the batches that were put to the fence, in their order
 */
public record JudgedEntry(Position position, Advance advance, List<Stamp> stamps, List<DayPart> days) {
    /** Versions 1, 2, 4 and 5 belong to the package {@code legacy}. */
    private static final int VERSION = 3;

    /** What the entry's events add to one day. */
    public record DayPart(int day, Rows rows, Effects effects) {
        /** A log gives zeros for effects whose key it has destroyed. No real effect is all zeros, since it has charged or tallied. */
        boolean isErased() {
            int from = effects.offset();
            return effects.length() >= Effects.LEAST_BYTES
                    && IntStream.range(from, from + Effects.LEAST_BYTES).allMatch(at -> effects.bytes()[at] == 0);
        }

        public int effectBytes() {
            return effects.length();
        }

        private int bytes() {
            return Varint.size(day)
                    + Varint.size(effects.length())
                    + Varint.size(rows.length())
                    + rows.length()
                    + effectBytes();
        }
    }

    public byte[] encode() {
        ByteWriter head = new ByteWriter();
        position.writeTo(head.writeByte(VERSION));
        advance.writeTo(head);
        head.writeVarint(stamps.size());
        stamps.forEach(stamp -> head.writeLong(stamp.producer()).writeLong(stamp.number()));
        head.writeVarint(days.size());
        // An array of the exact size spares a copy of the whole entry.
        ByteWriter out = new ByteWriter(
                head.size() + days.stream().mapToInt(DayPart::bytes).sum());
        out.writeRaw(head.array(), 0, head.size());
        for (DayPart part : days) {
            out.writeVarint(part.day).writeVarint(part.effects.length());
            out.writeBytes(part.rows.bytes(), part.rows.offset(), part.rows.length());
        }
        for (DayPart part : days) {
            out.writeRaw(part.effects.bytes(), part.effects.offset(), part.effectBytes());
        }
        return out.array();
    }

    /** Whether the bytes are such an entry, and not one of an older kind. */
    public static boolean isOne(byte[] bytes) {
        return bytes[0] == VERSION;
    }

    /** The rows and effects are views of the array. */
    public static JudgedEntry decode(byte[] bytes) {
        record DayHead(int day, int effectBytes, Rows rows) {}

        ByteReader in = new ByteReader(bytes);
        in.expectVersion(VERSION, "a ledger entry");
        Position position = Position.readFrom(in);
        Advance advance = Advance.readFrom(in);
        List<Stamp> stamps = Stream.generate(() -> new Stamp(in.readLong(), in.readLong()))
                .limit(in.readCount())
                .toList();
        List<DayHead> heads = Stream.generate(() -> new DayHead(in.readVarint(), in.readVarint(), Rows.readFrom(in)))
                .limit(in.readCount())
                .toList();
        List<DayPart> days = new ArrayList<>();
        for (DayHead head : heads) {
            int offset = in.skip(head.effectBytes);
            days.add(new DayPart(head.day, head.rows, new Effects(bytes, offset, head.effectBytes)));
        }
        in.expectEnd();
        return new JudgedEntry(position, advance, stamps, days);
    }
}
