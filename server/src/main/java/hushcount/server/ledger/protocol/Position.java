package hushcount.server.ledger.protocol;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Comparator;

/**
 * Names an entry, and the state that it leads to. Along a shard's history, positions only rise.
 *
 * @param epoch one unbroken stretch of one leader's judging. Its upper half counts up. Its lower half is random, so that two
 *     leaders who open an epoch on the same state can tell whose opening was applied.
 * @param sequence 0 for the entry that opens the epoch, and one more for each later entry
 */
public record Position(long epoch, long sequence) implements Comparable<Position> {
    /** Of a shard that has applied no entry. */
    public static final Position START = new Position(0, 0);

    private static final Comparator<Position> ORDER =
            Comparator.comparingLong(Position::epoch).thenComparingLong(Position::sequence);

    public boolean opensEpoch() {
        return sequence == 0;
    }

    Position next() {
        return new Position(epoch, sequence + 1);
    }

    /** The opening of an epoch that is later than this one. */
    Position nextEpoch(int randomBits) {
        return new Position(((epoch >>> Integer.SIZE) + 1) << Integer.SIZE | Integer.toUnsignedLong(randomBits), 0);
    }

    /**
     * Whether the entry of this position may be applied to that state. An opening was judged on nothing, so it fits any state
     * of an earlier epoch. Every other entry fits only the state that it was judged on.
     */
    boolean follows(Position state) {
        return opensEpoch() ? epoch > state.epoch : equals(state.next());
    }

    boolean isAfter(Position other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }

    void writeTo(ByteWriter out) {
        out.writeLong(epoch).writeVarint(sequence);
    }

    static Position readFrom(ByteReader in) {
        return new Position(in.readLong(), in.readVarlong());
    }
}
