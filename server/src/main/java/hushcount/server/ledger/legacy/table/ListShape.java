package hushcount.server.ledger.legacy.table;

/**
 * Where the events of {@link EventLists} lie in their pieces, which follows from the length of a key's fingerprint. The
 * arrays go by an event's number in its list, and any byte is an index.
 */
@SuppressWarnings("ImmutableEnumChecker") // The arrays are private, and written once.
enum ListShape {
    /** Under the first two cap rules. Two of a listener's keys are confused once in 4 billion pairs. */
    SHORT_KEYS(32, 7, 4, 13),
    LONG_KEYS(48, 6, 3, 11);

    /** The high bits of a key's fingerprint that are kept. */
    final long keyBits;

    final int restBytes;
    final int inRecord;
    /** The events in the record and in the first, short chunk. */
    final int beforeLongChunks;

    final int inLongChunk;

    private final int[] places = new int[1 << Byte.SIZE];
    private final int[] rests = new int[1 << Byte.SIZE];
    private final int[] beginsChunk = new int[1 << Byte.SIZE];

    ListShape(int keyLength, int inRecord, int inShortChunk, int inLongChunk) {
        this.keyBits = -1L << (Long.SIZE - keyLength);
        this.restBytes = Long.BYTES + (keyLength - Character.SIZE) / Byte.SIZE;
        this.inRecord = inRecord;
        this.beforeLongChunks = inRecord + inShortChunk;
        this.inLongChunk = inLongChunk;
        for (int start = 0, room = inRecord; start < EventLists.MOST_EVENTS; ) {
            beginsChunk[start] = Integer.signum(start);
            for (int place = 0; place < room; place++) {
                places[start + place] = place;
                rests[start + place] = Integer.BYTES * room + restBytes * place;
            }
            start += room;
            room = start == inRecord ? inShortChunk : inLongChunk;
        }
    }

    /** The end of the piece before the one with this end. */
    int startOfPiece(int end) {
        return end - 1 - places[end - 1 & 0xff];
    }

    /** 1 if the newest piece of a list with so many events is full, and else 0, as for {@link Head#UNPACKED}. */
    int chunksNeeded(int listed) {
        return beginsChunk[listed & 0xff];
    }

    int marksOffset(int event) {
        return Integer.BYTES * places[event & 0xff];
    }

    long rest(long piece, int event) {
        return piece + rests[event & 0xff];
    }

    /** The last byte that the event with this number takes in its piece. */
    long endOfRest(long piece, int event) {
        return rest(piece, event) + restBytes - 1;
    }
}
