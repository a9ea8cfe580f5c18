package hushcount.server.ledger.legacy.table;

import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

/**
 * What a table keeps of each listener.
 *
 * @param ids whether it finds duplicates, which a rollup's table need not
 * @param bounded whether a heavy listener's plays go into a {@link PlayFilter}, and its ids into an {@link IdArchive}
 * @param older whether it is of the first two cap rules, under which keys have shorter fingerprints, and a bounded table
 *     lets ids expire and overfills its filters
 * @param spaced whether the minute of a key's latest play matters
 */
record Layout(boolean ids, boolean bounded, boolean older, boolean spaced, int points, int perKey) {
    // Bits of one byte, which in stored format 2 held only the first.
    private static final int BOUNDED = 1;
    private static final int NEWER = 2;

    static Layout of(Parameters day, int keyIndex) {
        Caps caps = day.capsOf(keyIndex);
        return new Layout(
                keyIndex == 0,
                day.hasLargeCaps(keyIndex),
                day.versions().hasOlderTables(),
                caps.repeats() == Repeats.SPACED,
                caps.points(),
                caps.perKey());
    }

    ListShape shape() {
        return older ? ListShape.SHORT_KEYS : ListShape.LONG_KEYS;
    }

    /** An entry of the keys' table. */
    long keyWord(long key, int plays) {
        return (key & shape().keyBits) | plays;
    }

    /** A list is the smallest home for an id with its key, and lets a filter start late. Otherwise it gains nothing. */
    boolean hasLists() {
        return ids || bounded;
    }

    int recordBytes() {
        return hasLists() ? Head.RECORD_BYTES : Head.BARE_RECORD_BYTES;
    }

    void writeTo(ByteWriter out) {
        out.writeBoolean(ids)
                .writeByte((bounded ? BOUNDED : 0) | (older ? 0 : NEWER))
                .writeBoolean(spaced);
        out.writeVarint(points).writeVarint(perKey);
    }

    static Layout readFrom(ByteReader in) {
        boolean ids = in.readBoolean();
        int kind = in.readByte();
        return new Layout(
                ids, (kind & BOUNDED) != 0, (kind & NEWER) == 0, in.readBoolean(), in.readVarint(), in.readVarint());
    }
}
