package hushcount.server.ledger.slot;

/** Finds and adds the heads of a region. A listener's number is the place of its head. */
final class Listeners {
    static final int ABSENT = -1;

    private static final int LEAST_ROOM = 16;

    private Listeners() {}

    static long indexHash(Region region, long hash, int tag) {
        return Hashing.mix(hash ^ region.salt, tag);
    }

    /** The likely number of a listener, or {@link #ABSENT}. Only {@link #find} is sure. */
    static int guess(Region region, long indexHash) {
        return region.listenerIndex.guess(indexHash);
    }

    /** For an absent listener it adds lines that are of no use, which costs less than a branch. */
    static void listHead(Region region, int guess, Lines lines) {
        lines.add(region.head(guess));
        if (region.keys > 1) {
            lines.add(region.head(guess) + region.headBytes / 2);
            lines.add(region.head(guess + 1) - 1);
        }
    }

    /** The listener's number, or {@link #ABSENT}. A right guess spares the search, and any other does no harm. */
    static int find(Region region, long hash, int tag, int guess) {
        return guess >= 0 && guess < region.listeners && Head.is(region.head(guess), hash, tag)
                ? guess
                : search(region, hash, tag);
    }

    private static int search(Region region, long hash, int tag) {
        NumberIndex index = region.listenerIndex;
        long indexHash = indexHash(region, hash, tag);
        for (long bucket = index.home(indexHash); ; bucket = index.next(bucket)) {
            for (long matches = NumberIndex.matches(bucket, indexHash); matches != 0; matches &= matches - 1) {
                int listener = NumberIndex.number(bucket, matches);
                if (Head.is(region.head(listener), hash, tag)) {
                    return listener;
                }
            }
            if (!NumberIndex.isFull(bucket)) {
                return ABSENT;
            }
        }
    }

    /** Adds a listener who is absent, with the plays of its first effect, and returns its number. The region may move. */
    static int add(Region region, long hash, int tag, long[] plays) {
        if (region.listeners == 0) {
            region.salt = plays[0];
        }
        if (region.listeners == region.listenerRoom) {
            region.growListeners(Math.max(LEAST_ROOM, 2 * region.listeners));
            indexAll(region);
        }
        int listener = region.listeners++;
        Head.begin(region.head(listener), hash, tag, plays);
        region.listenerIndex.add(indexHash(region, hash, tag), listener);
        return listener;
    }

    /** Fills an empty index. */
    static void indexAll(Region region) {
        region.listenerIndex.addAll(
                0,
                region.listeners,
                listener -> indexHash(region, Head.hash(region.head(listener)), Head.tag(region.head(listener))));
    }
}
