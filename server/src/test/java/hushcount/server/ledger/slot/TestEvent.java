package hushcount.server.ledger.slot;

import java.util.List;

/**
 * An event as the judge gets it.
 *
 * @param keyHashes by key index
 */
record TestEvent(
        long listenerHash,
        int listenerTag,
        long id,
        List<Long> keyHashes,
        int minute,
        int ownMinute,
        boolean preferred) {
    /** An event that is on time. */
    static TestEvent of(long listenerHash, long id, long keyHash, int minute) {
        return new TestEvent(listenerHash, 0, id, List.of(keyHash), minute, minute, false);
    }
}
