package hushcount.server.shuffle.outbox;

import hushcount.server.view.LedgerShard;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.SipHash;

/**
 * A place in one ledger shard's chain of chunks.
 *
 * @param seq how many chunks lie before it
 * @param head a hash of all of them, and of the parent shard's before a split
 * @param sealedMinute every row of this minute and of earlier ones lies before it
 */
public record Cursor(int shard, long seq, long head, int sealedMinute) {
    /** The start of a shard that began empty, with {@code firstMinute} open. */
    public static Cursor first(int shard, int firstMinute) {
        return new Cursor(shard, 0, link(0, shard, firstMinute), firstMinute - 1);
    }

    public static Cursor at(int shard, LedgerShard.Place place) {
        return new Cursor(shard, place.seq(), place.head(), place.sealedMinute());
    }

    public LedgerShard.Place place() {
        return new LedgerShard.Place(seq, head, sealedMinute);
    }

    /** The start of the shard that was split off by the seal that ends here. */
    public Cursor child(int childShard) {
        return new Cursor(childShard, 0, link(head, childShard, sealedMinute), sealedMinute);
    }

    /** The minute that the next rows belong to. */
    public int openMinute() {
        return sealedMinute + 1;
    }

    /** Whether a chain that ends here may yet grow to the other cursor. */
    public boolean mayLeadTo(Cursor other) {
        return other.seq > seq && other.sealedMinute >= sealedMinute;
    }

    Cursor after(long rowsDigest, int nowSealed, int childShard) {
        return new Cursor(shard, seq + 1, link(head ^ rowsDigest, childShard, nowSealed), nowSealed);
    }

    public void writeTo(ByteWriter out) {
        out.writeVarint(shard).writeVarint(seq).writeLong(head).writeInt(sealedMinute);
    }

    public static Cursor readFrom(ByteReader in) {
        return new Cursor(in.readVarint(), in.readVarlong(), in.readLong(), in.readInt());
    }

    private static long link(long previous, int shard, int minute) {
        return SipHash.hash64(previous, (long) shard << Integer.SIZE | Integer.toUnsignedLong(minute), new byte[0]);
    }
}
