package hushcount.server.shuffle.feed;

import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Slice;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The counters' way to the ledgers' rows. */
public interface DeltaFeed {
    /** An answer ends once it has this many bytes of rows, although more may be ready. */
    int ENOUGH_BYTES = 2 << 20;

    /** The same just now. It is less if so much from every ledger would not fit the heap. */
    default int enoughBytes() {
        return ENOUGH_BYTES;
    }

    /**
     * Fetches what follows a cursor, from whichever replica has it. The future stays open until there is something,
     * and never fails; cancel it to give up. What depends on it must not block. Pulls share requests, so ask again as
     * soon as an answer has been used.
     *
     * @param counterShards whose rows are wanted, in rising order
     */
    CompletableFuture<Outcome> pull(Cursor from, int[] counterShards);

    sealed interface Outcome {}

    /**
     * A few megabytes at most of consecutive chunks, which end at the first seal. Every row belongs to the open minute
     * of the cursor that was asked for. If {@code next.sealedMinute()} has moved, that minute is now whole, and the
     * later ones through {@code next.sealedMinute()} have no rows.
     *
     * @param slices a counter shard may have none or several, and a key may be in several
     * @param child the start of a shard that this seal split off; later minutes need its rows too
     */
    record Deltas(List<Slice> slices, Cursor next, @Nullable Cursor child) implements Outcome {
        public Deltas {
            slices = slices.stream()
                    .sorted(Comparator.comparingInt(Slice::counterShard))
                    .toList();
        }

        /** Of the rows that are not read yet. */
        public int bytes() {
            return slices.stream().mapToInt(Slice::bytes).sum();
        }

        public List<Slice> slicesOf(int counterShard) {
            return slices.subList(firstFrom(counterShard), firstFrom(counterShard + 1));
        }

        private int firstFrom(int counterShard) {
            int low = 0;
            for (int high = slices.size(); low < high; ) {
                int middle = (low + high) >>> 1;
                if (slices.get(middle).counterShard() < counterShard) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }

    /** Why nothing will ever follow a cursor. */
    enum DeadEnd implements Outcome {
        /** The ledgers have dropped those chunks. */
        TRIMMED,
        /** The ledger's history does not pass through the cursor. */
        DIVERGED
    }
}
