package hushcount.server.ledger.slot;

import hushcount.privacy.Parameters;
import hushcount.privacy.PlayHistory;
import hushcount.server.store.RawMemory;

/**
 * The plays that a slot has taken since it was last repacked, in their order. Replaying an effect only appends to them.
 * Their index is brought up to date when the judge searches, so a copy that only makes checkpoints never builds it.
 *
 * <pre>
 * record: {@link Play} (8), listener's number (4)
 * </pre>
 */
final class RecentPlays {
    static final int RECORD_BYTES = 12;
    /** With its share of an index that is not yet full. */
    static final int USUAL_BYTES = 2 * RECORD_BYTES;

    private static final int LISTENER = 8;
    private static final int LEAST_ROOM = 32;

    private RecentPlays() {}

    /** The region must have {@linkplain Region#makeRoomForPlays room}. */
    static void append(Region region, int listener, long play) {
        long record = region.recentPlay(region.plays++);
        RawMemory.putLong(record, play);
        RawMemory.putInt(record + LISTENER, listener);
    }

    static long play(Region region, int number) {
        return RawMemory.getLong(region.recentPlay(number));
    }

    static int listener(Region region, int number) {
        return RawMemory.getInt(region.recentPlay(number) + LISTENER);
    }

    /** It uses no more of the fingerprint than a heavy listener is judged by. */
    static long indexHash(int listener, long play, Precision precision) {
        long account = (long) listener * Parameters.MAX_KEYS + Play.keyIndex(play);
        return Hashing.spreadUpwards((account << Integer.SIZE) + Play.fingerprint(play, precision.heavyBits()));
    }

    /** Enters the plays that the index lacks. The region may move. */
    static void index(Region region, Precision[] precisions) {
        if (region.plays > region.playRoom) {
            region.growPlayIndex(nextRoom(region.plays, region.expectedPlays));
        }
        if (region.plays - region.indexedPlays > region.keys) {
            region.playIndex.addAll(region.indexedPlays, region.plays, number -> indexHash(region, number, precisions));
            region.indexedPlays = region.plays;
        }
        // The cells of an event that has just been judged are in the cache.
        for (; region.indexedPlays < region.plays; region.indexedPlays++) {
            region.playIndex.add(indexHash(region, region.indexedPlays, precisions), region.indexedPlays);
        }
    }

    /** Each growth enters all plays again, so the index takes just two steps to a little more than is expected. */
    private static int nextRoom(int plays, int expected) {
        int ample = expected + expected / 8;
        return plays < ample / 2 ? ample / 2 : plays < ample ? ample : Math.max(LEAST_ROOM, 2 * plays);
    }

    private static long indexHash(Region region, int number, Precision[] precisions) {
        long play = play(region, number);
        return indexHash(listener(region, number), play, precisions[Play.keyIndex(play)]);
    }

    /** Adds the listener's indexed plays whose fingerprints agree with the key's in their first bits. */
    static void collect(Region region, int listener, long wanted, Precision precision, int bits, PlayHistory history) {
        NumberIndex index = region.playIndex;
        long hash = indexHash(listener, wanted, precision);
        for (long bucket = index.home(hash); ; bucket = index.next(bucket)) {
            for (long matches = NumberIndex.matches(bucket, hash); matches != 0; matches &= matches - 1) {
                int number = NumberIndex.number(bucket, matches);
                long play = play(region, number);
                if (listener(region, number) == listener && Play.areOnOneKey(play, wanted, bits)) {
                    history.add(Play.minute(play));
                }
            }
            if (!NumberIndex.isFull(bucket)) {
                return;
            }
        }
    }

    /** Lists what a search will read after the hash's first bucket. For a new key it adds lines that are of no use. */
    static void listRecord(Region region, long bucket, long hash, Lines lines) {
        long record = region.recentPlay(NumberIndex.number(bucket, NumberIndex.matches(bucket, hash)));
        lines.add(record);
        lines.add(record + RECORD_BYTES - 1);
        lines.add(region.playIndex.nextIfFull(bucket));
    }
}
