package hushcount.server.ledger.files;

import hushcount.server.ledger.slot.Effects;
import java.util.Arrays;
import java.util.Objects;

/** Ids to look up, and their marks once {@link Reading#findIds} has found them. Not thread-safe. */
public final class IdQueries {
    private static final int FIRST_CAPACITY = 8;

    long[] listenerHashes = new long[FIRST_CAPACITY];
    int[] listenerTags = new int[FIRST_CAPACITY];
    long[] ids = new long[FIRST_CAPACITY];
    int[] marks = new int[FIRST_CAPACITY];
    private int size;

    /** Returns the query's index. The same id may be added twice. */
    public int add(long listenerHash, int listenerTag, long id) {
        if (size == ids.length) {
            listenerHashes = Arrays.copyOf(listenerHashes, 2 * size);
            listenerTags = Arrays.copyOf(listenerTags, 2 * size);
            ids = Arrays.copyOf(ids, 2 * size);
            marks = Arrays.copyOf(marks, 2 * size);
        }
        listenerHashes[size] = listenerHash;
        listenerTags[size] = listenerTag;
        ids[size] = id;
        marks[size] = Effects.NO_MARK;
        return size++;
    }

    public int size() {
        return size;
    }

    /** {@link Effects#NO_MARK} if the listener had no such id. If it was both tallied and counted, this is the count's. */
    public int mark(int index) {
        return marks[Objects.checkIndex(index, size)];
    }

    void forgetMarks() {
        Arrays.fill(marks, 0, size, Effects.NO_MARK);
    }
}
