package hushcount.server.ledger.legacy.table;

import hushcount.wire.EventColumns;

/** Events as the tables see them: as many as it pays to fetch from memory together. */
public final class EventBlock {
    public static final int CAPACITY = 256;

    public final EventColumns events = new EventColumns(CAPACITY);

    final long[] hashes = events.listenerHashes;
    final int[] tags = events.listenerTags;
    final long[] ids = events.fingerprints;
    /** By key index, and then by event. */
    final long[][] keys;

    public EventBlock(int mostKeys) {
        this.keys = new long[mostKeys][CAPACITY];
    }

    /** A key's fingerprint depends on the listener too, so that no two keys are confused for everyone. */
    public void setKeys(int keyIndex, long[] keyHashes, int from, int to) {
        long[] fingerprints = keys[keyIndex];
        for (int event = from; event < to; event++) {
            fingerprints[event] = Scramble.of(keyHashes[event] ^ hashes[event]);
        }
    }
}
