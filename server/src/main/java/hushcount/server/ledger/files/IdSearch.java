package hushcount.server.ledger.files;

import hushcount.server.ledger.slot.Effects;
import java.util.Arrays;
import java.util.BitSet;

/** The queries that fall into one slot, in a table by id, so that one pass over stored ids serves them all. */
final class IdSearch {
    /** Nearly every stored id then meets an empty cell, which the processor predicts. */
    private static final int CELLS_A_QUERY = 16;

    private static final int LEAST_CELLS = 256;

    private final IdQueries queries;
    private final int[] indexes;
    /** A place in {@link #indexes} plus one, or zero. Equal queries share a cell, or each would have to pass all the others. */
    private final int[] cells;

    /** By place, that of an earlier equal query plus one, or zero. */
    private final int[] equals;

    /** Kept from one filter to the next, since it takes up to 8 KiB. */
    private final BitSet fingerprints = new BitSet(0);

    private final int shift;
    private int uncounted;

    /** @param indexes in the order of their listeners' hashes */
    IdSearch(IdQueries queries, int[] indexes) {
        this.queries = queries;
        this.indexes = indexes;
        this.cells = new int[Math.max(LEAST_CELLS, Integer.highestOneBit(indexes.length) * CELLS_A_QUERY)];
        this.shift = Long.numberOfLeadingZeros(cells.length - 1L);
        this.uncounted = indexes.length;
        this.equals = new int[indexes.length];
        for (int place = 0; place < indexes.length; place++) {
            int index = indexes[place];
            int cell = find(queries.listenerHashes[index], queries.listenerTags[index], queries.ids[index]);
            equals[place] = cells[cell];
            cells[cell] = place + 1;
        }
    }

    /** An id is counted only once, so nothing further can change a counted mark. */
    boolean isDone() {
        return uncounted == 0;
    }

    /** The listeners of the queries that are still open, in rising order. */
    long[] openListeners() {
        return Arrays.stream(indexes)
                .filter(this::isOpen)
                .mapToLong(index -> queries.listenerHashes[index])
                .toArray();
    }

    /** Those that may hold an open query's id. */
    BitSet stretchesIn(RunFilter filter) {
        fingerprints.clear();
        for (int index : indexes) {
            if (isOpen(index)) {
                filter.suspect(queries.listenerHashes[index], queries.ids[index], fingerprints);
            }
        }
        return fingerprints.isEmpty() ? new BitSet(0) : filter.stretchesWith(fingerprints);
    }

    void scan(Effects effects) {
        for (int effect = effects.offset(); effect < effects.end(); effect = effects.next(effect)) {
            long hash = effects.listenerHash(effect);
            long id = effects.id(effect);
            if (cells[cellOf(hash, id)] != 0) {
                offer(hash, effects.listenerTag(effect), id, effects.mark(effect));
            }
        }
    }

    void offer(long listenerHash, int listenerTag, long id, int mark) {
        for (int entry = cells[find(listenerHash, listenerTag, id)]; entry != 0; entry = equals[entry - 1]) {
            int index = indexes[entry - 1];
            if (isOpen(index)) {
                queries.marks[index] = mark;
                uncounted -= Effects.isCounted(mark) ? 1 : 0;
            }
        }
    }

    /** The cell of the queries for that id, which is empty if there are none. */
    private int find(long listenerHash, int listenerTag, long id) {
        int cell = cellOf(listenerHash, id);
        for (; cells[cell] != 0; cell = (cell + 1) & (cells.length - 1)) {
            int index = indexes[cells[cell] - 1];
            if (queries.ids[index] == id
                    && queries.listenerHashes[index] == listenerHash
                    && queries.listenerTags[index] == listenerTag) {
                break;
            }
        }
        return cell;
    }

    private boolean isOpen(int index) {
        return queries.marks[index] == Effects.NO_MARK || !Effects.isCounted(queries.marks[index]);
    }

    private int cellOf(long listenerHash, long id) {
        return (int) (((listenerHash ^ id) * 0x9e37_79b9_7f4a_7c15L) >>> shift);
    }
}
