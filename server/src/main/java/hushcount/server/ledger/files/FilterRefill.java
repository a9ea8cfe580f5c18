package hushcount.server.ledger.files;

import hushcount.server.ledger.slot.Slot;
import java.io.IOException;
import java.util.List;

/** Gives a slot's new filter all of its ids, some hundred at a time so that their cache misses overlap. */
final class FilterRefill implements IdGroups.Visitor {
    private static final int IDS_A_BATCH = 256;

    private final Slot slot;
    private final long[] listenerHashes = new long[IDS_A_BATCH];
    private final long[] ids = new long[IDS_A_BATCH];
    private int count;

    private FilterRefill(Slot slot) {
        this.slot = slot;
    }

    static void fill(Slot slot, DayFolder folder, List<IdFile> files) throws IOException {
        var refill = new FilterRefill(slot);
        for (IdFile file : files) {
            file.visitAll(folder, slot.range(), refill);
        }
        refill.flush();
    }

    @Override
    public void visit(long listenerHash, int listenerTag, long id, int mark) {
        listenerHashes[count] = listenerHash;
        ids[count++] = id;
        if (count == IDS_A_BATCH) {
            flush();
        }
    }

    private void flush() {
        slot.rememberIds(listenerHashes, ids, count);
        count = 0;
    }
}
