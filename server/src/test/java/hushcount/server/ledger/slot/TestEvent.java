package hushcount.server.ledger.slot;

import java.util.List;

/**
 * An event as the judge gets it.
 *
 * @param keyHashes by key index
 * @param priced whether its keys have prices, which their hashes then give
 */
record TestEvent(
        long listenerHash,
        int listenerTag,
        long id,
        List<Long> keyHashes,
        int minute,
        int ownMinute,
        boolean preferred,
        boolean priced) {
    /** An event that is on time. */
    static TestEvent of(long listenerHash, long id, long keyHash, int minute) {
        return new TestEvent(listenerHash, 0, id, List.of(keyHash), minute, minute, false, false);
    }

    int priceStep(int keyIndex) {
        return priced ? priceStepOf(keyHashes.get(keyIndex)) : 0;
    }

    static int priceStepOf(long keyHash) {
        return Math.floorMod(keyHash, 7);
    }
}
