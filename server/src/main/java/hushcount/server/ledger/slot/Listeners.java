package hushcount.server.ledger.slot;

/** Finds and adds the heads of a region. A listener's number is the place of its head. */
final class Listeners {
    static final int ABSENT = -1;

    private static final int LEAST_ROOM = 16;

    private Listeners() {}

    static long indexHash(long hash, int tag) {
        return Hashing.mix(tag, hash);
    }

    /** The listener's number, or {@link #ABSENT}. */
    static int find(Region region, long hash, int tag) {
        NumberIndex index = region.listenerIndex;
        long indexHash = indexHash(hash, tag);
        for (long cell = index.home(indexHash); ; cell = index.next(cell)) {
            cell = index.seek(cell, indexHash);
            int listener = index.number(cell);
            if (listener == ABSENT
                    || (Head.hash(region.head(listener)) == hash && Head.tag(region.head(listener)) == tag)) {
                return listener;
            }
        }
    }

    /** Adds a listener who is absent, and returns its number. The region may move. */
    static int add(Region region, long hash, int tag) {
        if (region.listeners == region.listenerRoom) {
            region.resize(Math.max(LEAST_ROOM, 2 * region.listeners), region.playRoom);
            indexAll(region);
        }
        int listener = region.listeners++;
        Head.begin(region.head(listener), hash, tag, region.keys);
        region.listenerIndex.add(indexHash(hash, tag), listener);
        return listener;
    }

    /** Fills an empty index. */
    static void indexAll(Region region) {
        for (int listener = 0; listener < region.listeners; listener++) {
            long head = region.head(listener);
            region.listenerIndex.add(indexHash(Head.hash(head), Head.tag(head)), listener);
        }
    }
}
