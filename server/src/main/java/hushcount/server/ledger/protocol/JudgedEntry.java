package hushcount.server.ledger.protocol;

import hushcount.server.ledger.slot.EffectPacker;
import hushcount.server.ledger.slot.Effects;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An entry of a shard's log: what a leader's judging has changed. Its parts take effect in the order below.
 *
 * <pre>
 * entry: version (1 byte), position, advance, stamp count (varint), stamps, day count (varint), days,
 *        each day's rows, each day's effects in {@linkplain EffectPacker packs}
 * stamp: producer (8), try number (8)
 * day:   number, and the bytes of its rows, of its effects and of their packs (varints)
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
    }

    /** Where one day's packed effects lie in an encoded entry. */
    public record Packs(int day, int offset, int length) {}

    private record PackedDay(Rows rows, int effectBytes, Packs packs) {
        DayPart unpack(byte[] entry) {
            byte[] effects = new byte[effectBytes];
            boolean isErased = packs.length > 0 && EffectPacker.bytesOfPack(entry, packs.offset) == 0;
            if (!isErased) {
                var packer = new EffectPacker();
                var in = new ByteReader(entry, packs.offset, packs.length);
                for (int end = 0; end < effectBytes; ) {
                    int length = Math.max(EffectPacker.HEAD_BYTES, EffectPacker.bytesOfPack(entry, in.position()));
                    end = packer.unpack(entry, in.skip(length), effects, end);
                }
                in.expectEnd();
            }
            return new DayPart(packs.day, rows, new Effects(effects, 0, effectBytes));
        }
    }

    private record PackedEntry(Position position, Advance advance, List<Stamp> stamps, List<PackedDay> days) {}

    public byte[] encode() {
        return encode(new ByteWriter());
    }

    /** @param packs a buffer to work in */
    byte[] encode(ByteWriter packs) {
        ByteWriter head = new ByteWriter();
        position.writeTo(head.writeByte(VERSION));
        advance.writeTo(head);
        head.writeVarint(stamps.size());
        stamps.forEach(stamp -> head.writeLong(stamp.producer()).writeLong(stamp.number()));
        head.writeVarint(days.size());
        packs.clear();
        int rowBytes = 0;
        for (DayPart part : days) {
            int start = packs.size();
            var packer = new EffectPacker();
            for (int effect = part.effects.offset(); effect < part.effects.end(); ) {
                effect = packer.pack(part.effects, effect, packs);
            }
            head.writeVarint(part.day).writeVarint(part.rows.length());
            head.writeVarint(part.effectBytes()).writeVarint(packs.size() - start);
            rowBytes += part.rows.length();
        }
        // An array of the exact size spares a copy of the whole entry.
        ByteWriter out = new ByteWriter(head.size() + rowBytes + packs.size());
        out.writeRaw(head.array(), 0, head.size());
        days.forEach(part -> out.writeRaw(part.rows.bytes(), part.rows.offset(), part.rows.length()));
        return out.writeRaw(packs.array(), 0, packs.size()).array();
    }

    /** Whether the bytes are such an entry, and not one of an older kind. */
    public static boolean isOne(byte[] bytes) {
        return bytes[0] == VERSION;
    }

    /** The rows are views of the array. */
    public static JudgedEntry decode(byte[] bytes) {
        PackedEntry entry = parse(bytes);
        List<DayPart> days = entry.days.stream().map(day -> day.unpack(bytes)).toList();
        return new JudgedEntry(entry.position, entry.advance, entry.stamps, days);
    }

    /** The parts of an encoded entry that name listeners. */
    public static List<Packs> packsIn(byte[] bytes) {
        return parse(bytes).days.stream().map(PackedDay::packs).toList();
    }

    private static PackedEntry parse(byte[] bytes) {
        record DayHead(int day, int rowBytes, int effectBytes, int packBytes) {}

        ByteReader in = new ByteReader(bytes);
        in.expectVersion(VERSION, "a ledger entry");
        Position position = Position.readFrom(in);
        Advance advance = Advance.readFrom(in);
        List<Stamp> stamps = Stream.generate(() -> new Stamp(in.readLong(), in.readLong()))
                .limit(in.readCount())
                .toList();
        List<DayHead> heads = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            heads.add(new DayHead(in.readVarint(), in.readVarint(), in.readVarint(), in.readVarint()));
        }
        int rowsAt = in.skip(heads.stream().mapToInt(DayHead::rowBytes).sum());
        List<PackedDay> days = new ArrayList<>();
        for (DayHead head : heads) {
            var packs = new Packs(head.day, in.skip(head.packBytes), head.packBytes);
            days.add(new PackedDay(new Rows(bytes, rowsAt, head.rowBytes), head.effectBytes, packs));
            rowsAt += head.rowBytes;
        }
        in.expectEnd();
        return new PackedEntry(position, advance, stamps, days);
    }
}
