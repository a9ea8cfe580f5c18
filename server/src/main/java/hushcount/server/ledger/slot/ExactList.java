package hushcount.server.ledger.slot;

import hushcount.privacy.PlayHistory;
import hushcount.server.store.RawMemory;

/**
 * One account's plays in full, sorted by fingerprint.
 *
 * <pre>
 * list: the audit's account (8), each {@link Play} (8)
 * </pre>
 */
final class ExactList {
    private static final int PLAYS = 8;

    private ExactList() {}

    static long bytes(int length) {
        return length == 0 ? 0 : PLAYS + (long) Long.BYTES * length;
    }

    static long address(long list, int place) {
        return list + PLAYS + (long) Long.BYTES * place;
    }

    static long play(long list, int place) {
        return RawMemory.getLong(address(list, place));
    }

    /** Fingerprints are evenly spread, so a key lies near this place. */
    static int likelyPlace(int length, long play) {
        return Hashing.below(play, length);
    }

    /** Adds the plays whose fingerprints agree with the key's in their first bits. */
    static void collect(long list, int length, long play, int bits, PlayHistory history) {
        long wanted = Play.fingerprint(play, bits);
        int place = likelyPlace(length, play);
        while (place > 0 && Play.fingerprint(play(list, place - 1), bits) >= wanted) {
            place--;
        }
        for (; place < length; place++) {
            long found = Play.fingerprint(play(list, place), bits);
            if (found > wanted) {
                return;
            }
            if (found == wanted) {
                history.add(Play.minute(play(list, place)));
            }
        }
    }

    /** Writes a list's plays and new ones as another list, and tells the new plays what came before each. */
    static void merge(long old, int oldLength, NewPlays news, PlayHistory history, long list) {
        int read = 0;
        int written = 0;
        for (int next = 0; next < news.count(); ) {
            long fingerprint = news.fingerprint(next);
            history.clear();
            for (; read < oldLength; read++) {
                long play = play(old, read);
                long found = Play.fingerprint(play, Play.FINGERPRINT_BITS);
                if (found > fingerprint) {
                    break;
                }
                RawMemory.putLong(address(list, written++), play);
                if (found == fingerprint) {
                    history.add(Play.minute(play));
                }
            }
            for (int end = news.takeKey(next, history); next < end; next++) {
                RawMemory.putLong(address(list, written++), Play.withoutKeyIndex(news.play(next)));
            }
        }
        while (read < oldLength) {
            RawMemory.putLong(address(list, written++), play(old, read++));
        }
    }
}
