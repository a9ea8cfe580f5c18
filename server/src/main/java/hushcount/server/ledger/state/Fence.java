package hushcount.server.ledger.state;

import hushcount.server.view.LedgerShard;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Stamp;
import java.util.Map;
import java.util.TreeMap;

/**
 * Shuts out tries that their producer has since outranked. It keeps each producer's highest number, and a floor that
 * stands for all producers that it does not list. Forgetting one raises the floor, so no fence is ever lowered.
 */
public final class Fence {
    /** A stamp in this name raises the floor. Only a shard's leader may log one. */
    public static final long EVERY_PRODUCER = Long.MIN_VALUE;

    static final int MOST_PRODUCERS = 4096;

    /** Room for the tries that one producer gives up between two rescues of one minute. */
    private static final int TRY_BITS = 20;

    private final Map<Long, Long> aboveFloor = new TreeMap<>();
    private long floor;

    public Fence() {}

    /** Grows with time, so that producers who send wild numbers can never leave the others without a higher one. */
    public static long ceiling(int openMinute) {
        return (long) openMinute << Integer.SIZE;
    }

    /**
     * Above the numbers that producers had reached before that order, from earlier orders' floors too, and far below every
     * shard's ceiling. The lost copies may have refused events whose earlier tries are still on their way.
     */
    public static long floorAfter(LedgerShard.Rescue order) {
        return ceiling(order.nextMinute()) / 2 + (order.serial() << TRY_BITS);
    }

    public Fence copy() {
        Fence copy = new Fence();
        copy.floor = floor;
        copy.aboveFloor.putAll(aboveFloor);
        return copy;
    }

    public long floor() {
        return floor;
    }

    /** Whether a batch may be judged. If so, its producer's lower numbers are shut out from now on. */
    public boolean admit(Stamp stamp) {
        if (stamp.producer() == EVERY_PRODUCER) {
            raiseFloor(stamp.number());
            return false;
        }
        long least = aboveFloor.getOrDefault(stamp.producer(), floor);
        if (stamp.number() > least) {
            aboveFloor.put(stamp.producer(), stamp.number());
            if (aboveFloor.size() > MOST_PRODUCERS) {
                forgetLowerHalf();
            }
        }
        return stamp.number() >= least;
    }

    /** Half at once, since each rise of the floor costs the producers below it a round trip. */
    private void forgetLowerHalf() {
        raiseFloor(aboveFloor.values().stream().sorted().toList().get(MOST_PRODUCERS / 2));
    }

    private void raiseFloor(long least) {
        floor = Math.max(floor, least);
        aboveFloor.values().removeIf(number -> number <= floor);
    }

    public void writeTo(ByteWriter out) {
        out.writeLong(floor).writeVarint(aboveFloor.size());
        aboveFloor.forEach((producer, number) -> out.writeLong(producer).writeLong(number));
    }

    public static Fence readFrom(ByteReader in) {
        Fence fence = new Fence();
        fence.floor = in.readLong();
        for (int left = in.readCount(); left > 0; left--) {
            fence.aboveFloor.put(in.readLong(), in.readLong());
        }
        return fence;
    }
}
