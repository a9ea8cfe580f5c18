package hushcount.server.view;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.wire.HashRange;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One Raft group and the listeners that it owns. Ids are positive and never reused.
 *
 * @param parent the shard that this one was split from, or 0 if it began empty at the {@link Origin}
 * @param splitChild if not 0, the shard must hand the upper half of its range to this new shard at its next seal. When
 *     a copy reports that child, the controller narrows the range and lists the child on the same nodes.
 * @param rescue the operator's latest order to go on from one surviving copy; it stays listed until the shard has
 *     three copies again
 * @param lastRescue the serial of the latest such order, also once it has ended, for a node that missed it; 0 if there was none
 */
@JsonIgnoreProperties("storing") // Stored formats 1 to 3 named a copy that applied nothing.
public record LedgerShard(
        int id,
        HashRange range,
        Placement placement,
        int parent,
        int splitChild,
        @Nullable Rescue rescue,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long lastRescue) {

    public static final Comparator<LedgerShard> BY_RANGE =
            (a, b) -> Long.compareUnsigned(a.range().first(), b.range().first());

    public LedgerShard {
        lastRescue = rescue == null ? lastRescue : rescue.serial();
    }

    public LedgerShard(
            int id, HashRange range, Placement placement, int parent, int splitChild, @Nullable Rescue rescue) {
        this(id, range, placement, parent, splitChild, rescue, 0);
    }

    /**
     * The survivor logs nothing until it has found that its history passes through the published place.
     *
     * @param serial tells one order from the next, so that the survivor obeys each once
     * @param published null if no release holds anything of this shard yet, or no counter has come as far
     * @param nextMinute the first that was not agreed when the order was given; 0 before stored format 3
     */
    public record Rescue(
            String survivor,
            long serial,
            @Nullable Place published,
            @JsonSetter(nulls = Nulls.AS_EMPTY) int nextMinute) {}

    /** A place in the shard's chain of chunks. */
    public record Place(long seq, long head, int sealedMinute) {}

    /**
     * Whether the survivor may yet turn out to lack what was published, so that the other copies must be kept. The shard neither
     * grows nor publishes before its survivor has passed that check.
     */
    public boolean awaitsProof(int nextMinute) {
        return rescue != null && rescue.nextMinute() == nextMinute && leftToSurvivor();
    }

    /** The share of all listeners that it owns. */
    public double share() {
        return ((range.last() - range.first()) >>> 1) / 0x1p63;
    }

    public boolean leftToSurvivor() {
        return rescue != null && placement.holders().equals(List.of(rescue.survivor()));
    }

    public LedgerShard with(Placement moved) {
        return new LedgerShard(id, range, moved, parent, splitChild, rescue, lastRescue);
    }

    public LedgerShard withRescueEnded() {
        return new LedgerShard(id, range, placement, parent, splitChild, null, lastRescue);
    }

    public LedgerShard splittingOff(int child) {
        return new LedgerShard(id, range, placement, parent, child, null, lastRescue);
    }

    /**
     * This shard and its child, once it has split. A survivor's child shares its rescue, since the copies that were written off may
     * have split off a child of the same id.
     */
    public List<LedgerShard> halves() {
        List<HashRange> ranges = range.split(2);
        long childsRescue = placement.members().size() == 1 ? lastRescue : 0;
        return List.of(
                new LedgerShard(id, ranges.getFirst(), placement, parent, 0, null, lastRescue),
                new LedgerShard(splitChild, ranges.getLast(), placement, id, 0, null, childsRescue));
    }

    /** Whether the node has the one copy that the latest rescue goes on from, or the only copy of that one's child. */
    public boolean goesOnFrom(String node) {
        return rescue == null
                ? placement.members().equals(List.of(node))
                : rescue.survivor().equals(node);
    }
}
