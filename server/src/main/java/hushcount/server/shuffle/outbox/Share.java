package hushcount.server.shuffle.outbox;

import java.util.ArrayList;
import java.util.List;

/**
 * One counter shard's slices of consecutive chunks.
 *
 * @param sum of the slices and of the way from the first chunk to the last. The outbox makes it and a relay only adds
 *     such sums, so whatever else a relay does to the rows shows.
 */
public record Share(long sum, List<SliceBytes> slices) {
    /** Joins this to the share that follows it. */
    public Share then(Share later) {
        List<SliceBytes> both = new ArrayList<>(slices);
        both.addAll(later.slices);
        return new Share(sum + later.sum, both);
    }

    /** Whether these are the very slices that lie between the two cursors. */
    public boolean addsUp(int counterShard, Cursor from, Cursor next, int child) {
        long found = SliceSums.ofWay(counterShard, from, next, child);
        for (SliceBytes slice : slices) {
            found += SliceSums.ofSlice(counterShard, slice);
        }
        return found == sum;
    }
}
