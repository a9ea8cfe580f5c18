package hushcount.server.view;

import hushcount.server.store.MemoryShares;
import java.util.Optional;

/**
 * How full a node's memory is. The three marks lie apart, so that a copy that has moved does not come straight
 * back.
 *
 * @param shareBytes what the node is configured to count on
 * @param spareBytes how much more its tables may take before it is full; negative beyond that
 * @param counterBytes what its counter copies take
 */
public record NodeMemory(long shareBytes, long spareBytes, long counterBytes) {
    public static final String IS_FULL = "its memory is full; add nodes";

    /** The most that further copies may take. The rest is for the day's growth. */
    public long roomBytes() {
        return spareBytes - new MemoryShares(shareBytes).margin();
    }

    /** The operator is warned, and counters' copies move to nodes with room. */
    public boolean nearlyFull() {
        return spareBytes < shareBytes / 10;
    }

    /** No further copy may arrive. */
    public boolean critical() {
        return spareBytes < shareBytes / 32;
    }

    public boolean full() {
        return spareBytes <= 0;
    }

    /** In words for the operator. */
    public Optional<String> warning() {
        if (full()) {
            return Optional.of(IS_FULL);
        }
        return nearlyFull()
                ? Optional.of("its memory is nearly full, with " + (spareBytes >> 20) + " MiB to spare; add nodes")
                : Optional.empty();
    }

    public NodeMemory afterFreeing(long bytes) {
        return new NodeMemory(shareBytes, spareBytes + bytes, counterBytes);
    }
}
