package hushcount.wire;

import java.util.Arrays;

/**
 * What {@link IdHasher} makes of many events' users and ids, computed a column at a time. Events whose texts have as many
 * words as the first one's go that way, and the others one by one. Not thread-safe.
 */
public final class IdColumns {
    /** Longer texts are rare, and would make the columns large. */
    private static final int MOST_BYTES = 79;

    /** So many are hashed together, which keeps their words in the first-level cache. */
    private static final int LANES = 256;

    private final IdHasher hasher;
    private final SipLanes lanes;
    private final Words users;
    private final Words eventIds;
    private final long[] firstHalves;
    private final long[] secondHalves;
    private final long[] idHashes;
    private final long[] userHash = new long[2];
    /** For each lane whose event was hashed by itself: the lane, and its three results. */
    private long[] singles = {};

    private int singlesEnd;
    private int filledLanes;
    /** Three for each event: the user's two, and the fingerprint. */
    private final long[] results;

    private int resultsEnd;

    public IdColumns(IdHasher hasher, int capacity) {
        this.hasher = hasher;
        int width = Math.min(capacity, LANES);
        lanes = new SipLanes(width);
        users = new Words(width);
        eventIds = new Words(width);
        firstHalves = new long[width];
        secondHalves = new long[width];
        idHashes = new long[width];
        results = new long[3 * capacity];
    }

    /**
     * Adds the usual event, whose texts are ASCII and about as long as the others', and so need no other check. Otherwise
     * it returns false. A text that is missing has a negative length.
     */
    public boolean addIfUsual(byte[] user, int userOffset, int userLength, byte[] eventId, int idOffset, int idLength) {
        boolean usual = filledLanes > 0
                && users.fits(userLength)
                && eventIds.fits(idLength)
                && EventRules.isAscii(users.put(filledLanes, user, userOffset, userLength)
                        | eventIds.put(filledLanes, eventId, idOffset, idLength));
        if (usual) {
            endLane();
        }
        return usual;
    }

    /** Reads the texts at once, so the caller may then change them. */
    public void add(byte[] user, int userOffset, int userLength, byte[] eventId, int idOffset, int idLength) {
        if (filledLanes == 0) {
            users.shapeFor(Math.min(userLength, MOST_BYTES));
            eventIds.shapeFor(Math.min(idLength, MOST_BYTES));
        }
        if (users.fits(userLength) && eventIds.fits(idLength)) {
            users.put(filledLanes, user, userOffset, userLength);
            eventIds.put(filledLanes, eventId, idOffset, idLength);
        } else {
            hasher.hashUser(user, userOffset, userLength, userHash);
            addSingle(hasher.fingerprint(userHash, eventId, idOffset, idLength));
        }
        endLane();
    }

    private void addSingle(long fingerprint) {
        if (singlesEnd == singles.length) {
            singles = Arrays.copyOf(singles, Math.max(16, 2 * singlesEnd));
        }
        singles[singlesEnd++] = filledLanes;
        singles[singlesEnd++] = userHash[0];
        singles[singlesEnd++] = userHash[1];
        singles[singlesEnd++] = fingerprint;
    }

    private void endLane() {
        if (++filledLanes == idHashes.length) {
            hashLanes();
        }
    }

    /** Hashes what is left, and starts anew. The results stay until more is added. */
    public void finish() {
        hashLanes();
        resultsEnd = 0;
    }

    private void hashLanes() {
        lanes.start128(hasher.listenerK0(), hasher.listenerK1(), filledLanes);
        users.feed(lanes, filledLanes);
        lanes.finish128(filledLanes, firstHalves, secondHalves);
        lanes.start(hasher.eventK0(), firstHalves, hasher.eventK1(), secondHalves, filledLanes);
        eventIds.feed(lanes, filledLanes);
        lanes.finish64(filledLanes, idHashes);
        for (int lane = 0; lane < filledLanes; lane++) {
            setResults(lane, firstHalves[lane], secondHalves[lane], idHashes[lane]);
        }
        for (int at = 0; at < singlesEnd; at += 4) {
            setResults((int) singles[at], singles[at + 1], singles[at + 2], singles[at + 3]);
        }
        resultsEnd += 3 * filledLanes;
        singlesEnd = 0;
        filledLanes = 0;
    }

    private void setResults(int lane, long listenerHash, long listenerTag, long fingerprint) {
        int at = resultsEnd + 3 * lane;
        results[at] = listenerHash;
        results[at + 1] = listenerTag;
        results[at + 2] = fingerprint;
    }

    public long listenerHash(int event) {
        return results[3 * event];
    }

    public int listenerTag(int event) {
        return (int) results[3 * event + 1];
    }

    public long fingerprint(int event) {
        return results[3 * event + 2];
    }

    /** Texts as SipHash reads them. Each word's place has an array of its own, or the JIT would use no vectors. */
    private static final class Words {
        private long[][] columns;
        private int wholeWords;

        Words(int capacity) {
            columns = new long[1][capacity];
        }

        void shapeFor(int length) {
            wholeWords = length / Long.BYTES;
            if (columns.length <= wholeWords) {
                columns = new long[wholeWords + 1][columns[0].length];
            }
        }

        boolean fits(int length) {
            return length > 0 && length >>> 3 == wholeWords;
        }

        /** Returns the union of the words' bits. */
        long put(int text, byte[] bytes, int offset, int length) {
            long seen = SipHash.lastWord(bytes, offset, length);
            columns[wholeWords][text] = seen;
            // Spelled out for a UUID's four words, since a loop would cost more to enter than they take.
            if (wholeWords == 4) {
                return seen
                        | put(text, 0, bytes, offset)
                        | put(text, 1, bytes, offset)
                        | put(text, 2, bytes, offset)
                        | put(text, 3, bytes, offset);
            }
            for (int word = 0; word < wholeWords; word++) {
                seen |= put(text, word, bytes, offset);
            }
            return seen;
        }

        private long put(int text, int word, byte[] bytes, int offset) {
            long bits = LittleEndian.getLong(bytes, offset + word * Long.BYTES);
            columns[word][text] = bits;
            return bits;
        }

        void feed(SipLanes lanes, int count) {
            for (int word = 0; word <= wholeWords; word++) {
                lanes.compress(columns[word], count);
            }
        }
    }
}
