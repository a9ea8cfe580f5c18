package hushcount.wire;

/** Some events of a batch as columns, which {@link EventBatch.Cursor#fill} writes over. */
public final class EventColumns {
    /** Each event's place in its batch. */
    public final int[] indexes;

    public final long[] listenerHashes;
    public final int[] listenerTags;
    public final long[] fingerprints;
    public final long[] timesMillis;
    /** Where the values lie in the batch's array, each with its length in front. */
    public final int[] valuesOffsets;

    public final int[] valuesEnds;

    int size;

    public EventColumns(int capacity) {
        indexes = new int[capacity];
        listenerHashes = new long[capacity];
        listenerTags = new int[capacity];
        fingerprints = new long[capacity];
        timesMillis = new long[capacity];
        valuesOffsets = new int[capacity];
        valuesEnds = new int[capacity];
    }

    public int size() {
        return size;
    }
}
