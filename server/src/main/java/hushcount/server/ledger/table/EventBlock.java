package hushcount.server.ledger.table;

/** A run of events as the table sees them: as many as it pays to fetch from memory together. */
public final class EventBlock {
    public static final int CAPACITY = 256;

    final long[] hashes = new long[CAPACITY];
    final int[] tags = new int[CAPACITY];
    final long[] ids = new long[CAPACITY];
    private final int[] keys;
    private int size;

    public EventBlock(int mostKeys) {
        this.keys = new int[CAPACITY * mostKeys];
    }

    public void clear() {
        size = 0;
    }

    public int size() {
        return size;
    }

    /** Returns the event's place in the block. */
    public int add(long listenerHash, int listenerTag, long id) {
        hashes[size] = listenerHash;
        tags[size] = listenerTag;
        ids[size] = id;
        return size++;
    }

    public long listenerHash(int event) {
        return hashes[event];
    }

    public long id(int event) {
        return ids[event];
    }

    /** A key's fingerprint depends on the listener too, so that no two keys are confused for everyone. */
    public void setKey(int event, int keyIndex, long keyHash) {
        keys[keyIndex * CAPACITY + event] = Scramble.spread(keyHash, hashes[event]);
    }

    public void setKeys(int keyIndex, long[] keyHashes) {
        for (int event = 0; event < size; event++) {
            setKey(event, keyIndex, keyHashes[event]);
        }
    }

    int key(int event, int keyIndex) {
        return keys[keyIndex * CAPACITY + event];
    }
}
