package hushcount.server.ledger.files;

import hushcount.privacy.Tree;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

/**
 * When a slot's effects have come so far, as minutes of the day. It only sizes things, and never changes a verdict.
 *
 * @param minute that of the last effect
 */
record Pace(int minute, double meanMinute) {
    static final Pace FIRST = new Pace(0, 0);

    /** @param share of all effects, those that the later pace is of */
    Pace followedBy(Pace later, double share) {
        return new Pace(Math.max(minute, later.minute), meanMinute + share * (later.meanMinute - meanMinute));
    }

    /**
     * The effects that the rest of the day will bring for each one so far, if they keep coming as they did. It goes by their
     * mean age, so traffic that began in the evening is not taken for a slow day's.
     */
    double stillToCome() {
        return (Tree.MINUTES - 1 - minute) / (2 * Math.max(0, minute - meanMinute) + 1);
    }

    void writeTo(ByteWriter out) {
        out.writeVarint(minute).writeLong(Double.doubleToLongBits(meanMinute));
    }

    static Pace readFrom(ByteReader in) {
        return new Pace(in.readVarint(), Double.longBitsToDouble(in.readLong()));
    }
}
