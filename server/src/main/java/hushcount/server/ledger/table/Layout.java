package hushcount.server.ledger.table;

import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

/**
 * What a table keeps of each listener.
 *
 * @param ids whether it finds duplicates, which a rollup's table need not
 * @param bounded whether ids expire, and a heavy listener's plays go into a {@link PlayFilter}
 * @param spaced whether the minute of a key's latest play matters
 */
record Layout(boolean ids, boolean bounded, boolean spaced, int points, int perKey) {
    static Layout of(Parameters day, int keyIndex) {
        Caps caps = day.capsOf(keyIndex);
        return new Layout(
                keyIndex == 0,
                day.hasLargeCaps(keyIndex),
                caps.repeats() == Repeats.SPACED,
                caps.points(),
                caps.perKey());
    }

    /** A list is the smallest home for an id with its key, and lets a filter start late. Otherwise it gains nothing. */
    boolean hasLists() {
        return ids || bounded;
    }

    int recordBytes() {
        return hasLists() ? Head.RECORD_BYTES : Head.BARE_RECORD_BYTES;
    }

    void writeTo(ByteWriter out) {
        out.writeBoolean(ids).writeBoolean(bounded).writeBoolean(spaced);
        out.writeVarint(points).writeVarint(perKey);
    }

    static Layout readFrom(ByteReader in) {
        return new Layout(in.readBoolean(), in.readBoolean(), in.readBoolean(), in.readVarint(), in.readVarint());
    }
}
