package hushcount.server.ledger.files;

import hushcount.wire.HashRange;
import java.util.List;

/**
 * A slot as its files have it.
 *
 * @param generation changes with each checkpoint, after which opening the slot anew gives a tidier one
 * @param bytesWhenOpen an estimate
 */
public record SlotInfo(HashRange range, long generation, long bytesWhenOpen) {
    public static long bytesOf(List<SlotInfo> slots) {
        return slots.stream().mapToLong(SlotInfo::bytesWhenOpen).sum();
    }
}
