package hushcount.server.ledger.table;

import java.util.Arrays;

/**
 * A listener's first events, each with its id, key and minute in 14 bytes. They fill the listener's record and then a
 * chain of chunks, and never move. 16 bits of an event's id and of its key, its marks, lie apart from its rest, so a
 * search reads one cache line of each chunk. A piece is named by the address of its marks.
 *
 * <pre>
 * record: head (24), a piece with room for 11 events
 * chunk:  a piece with room for 13
 * piece:  link (4), 13 events' marks (4 each), their rests
 * rest:   minute (2), the id's other bits (6), the key's other bits (2)
 * </pre>
 *
 * <p>A link is a chunk's number plus one, or 0. A record's leads to its newest chunk, and a chunk's to the one before.
 */
final class EventLists {
    /** Added to the minute of an event that was tallied and not counted, which is no play of any key. */
    static final int UNCOUNTED = 0x8000;

    private static final int IN_RECORD = 11;
    private static final int IN_CHUNK = 13;
    /** Enough for all that the default caps let a listener have counted and tallied. */
    static final int MOST_EVENTS = IN_RECORD + 13 * IN_CHUNK;

    private static final int BYTES = Head.RECORD_BYTES;
    private static final int LINK_BEFORE_MARKS = 4;
    private static final int REST_BYTES = 10;
    private static final int MARK_MASK = 0xffff;
    private static final long EACH_LANE = 0x0001_0001_0001_0001L;
    private static final long LANE_SIGNS = EACH_LANE << 15;

    /** Takes the events of a list. */
    interface Visitor {
        void event(long id, int key, int minute);
    }

    final Region chunks;
    private int deadChunks;
    /** The links of dead chunks that are known, and so can be used again. */
    private int[] spare = {};

    private int spareCount;

    EventLists(PagePool pool) {
        chunks = new Region(pool, BYTES);
    }

    static long firstPiece(long head) {
        return head + Head.BYTES + LINK_BEFORE_MARKS;
    }

    /** 0 after the last piece. */
    static int link(long piece) {
        return Memory.getInt(piece - LINK_BEFORE_MARKS, 0);
    }

    long piece(int link) {
        return chunks.address(link - 1) + LINK_BEFORE_MARKS;
    }

    static long pattern(long id, int key) {
        long marks = Integer.toUnsignedLong(marksOf(id, key));
        return marks << Integer.SIZE | marks;
    }

    /** A bit for each of a piece's marks that is the pattern's, and perhaps for others. */
    static long compare(long piece, long pattern) {
        return zeroLanes(Memory.getLong(piece, 0) ^ pattern) >>> 15
                | zeroLanes(Memory.getLong(piece, 8) ^ pattern) >>> 14
                | zeroLanes(Memory.getLong(piece, 16) ^ pattern) >>> 13
                | zeroLanes(Memory.getLong(piece, 24) ^ pattern) >>> 12
                | zeroLanes(Memory.getLong(piece, 32) ^ pattern) >>> 11
                | zeroLanes(Memory.getLong(piece, 40) ^ pattern) >>> 10
                | zeroLanes(Memory.getLong(piece, 48) ^ pattern) >>> 9;
    }

    private static long zeroLanes(long lanes) {
        return lanes - EACH_LANE & ~lanes & LANE_SIGNS;
    }

    /** The place in its piece of the event that the lowest bit of {@link #compare}'s answer stands for. */
    private static int placeOf(long matches) {
        int bit = Long.numberOfTrailingZeros(matches);
        return (bit & 7) << 1 | bit >> 5;
    }

    /** Where the rest of the first match lies. */
    static long restOfMatch(long piece, long matches) {
        return rest(piece, Math.min(placeOf(matches), IN_CHUNK - 1));
    }

    /** Whether the newest piece of a list with so many events is full. */
    static boolean needsChunk(int listed) {
        return listed >= IN_RECORD && placeOfEvent(listed) == 0;
    }

    /** The last byte that a listener's next event will take, if it needs no chunk. */
    long endOfNextRest(long head) {
        return rest(newestPiece(head), placeOfEvent(Head.listed(head))) + REST_BYTES - 1;
    }

    /** Returns the complement of the id's minute, unless that is before the first live one; else the key's {@link Plays}. */
    int search(long head, long id, int key, int firstLiveMinute) {
        long pattern = pattern(id, key);
        long piece = firstPiece(head);
        int used = Math.min(Head.listed(head), IN_RECORD);
        int usedInNext = placeOfEvent(Head.listed(head) - 1) + 1;
        int plays = 0;
        while (true) {
            for (long matches = compare(piece, pattern); matches != 0; matches &= matches - 1) {
                int place = placeOf(matches);
                boolean isKeysMark = (Long.numberOfTrailingZeros(matches) & Character.SIZE) != 0;
                int minute = place < used ? minute(piece, place) : -1;
                if (minute >= 0 && isKeysMark && minute < UNCOUNTED && key(piece, place) == key) {
                    plays = Plays.after(plays, minute);
                }
                if (minute >= 0 && !isKeysMark && id(piece, place) == id && (minute & ~UNCOUNTED) >= firstLiveMinute) {
                    return ~(minute & ~UNCOUNTED);
                }
            }
            if (link(piece) == 0) {
                return plays;
            }
            piece = piece(link(piece));
            used = usedInNext;
            usedInNext = IN_CHUNK;
        }
    }

    /** It overwrites nothing that mattered, but for the head. */
    void append(long head, long id, int key, int minute) {
        int listed = Head.listed(head);
        int place = placeOfEvent(listed);
        if (needsChunk(listed)) {
            int link = takeChunk();
            setLink(piece(link), link(firstPiece(head)));
            setLink(firstPiece(head), link);
        }
        // A new record is not in the cache, and a store need not wait for it as a load of its link would.
        long piece = listed < IN_RECORD ? firstPiece(head) : newestPiece(head);
        long rest = rest(piece, place);
        Memory.putInt(piece, Integer.BYTES * place, marksOf(id, key));
        Memory.putLong(rest, 0, (id & ~MARK_MASK) | minute);
        Memory.putChar(rest, Long.BYTES, key >>> Character.SIZE);
        Head.setListed(head, listed + 1);
    }

    void removeLast(long head) {
        int listed = Head.listed(head) - 1;
        if (needsChunk(listed)) {
            setLink(firstPiece(head), link(newestPiece(head)));
            deadChunks++;
        }
        Head.setListed(head, listed);
    }

    /** Visits the events, in no useful order. */
    void forEach(long head, Visitor visitor) {
        long piece = firstPiece(head);
        int used = Math.min(Head.listed(head), IN_RECORD);
        for (int usedInNext = placeOfEvent(Head.listed(head) - 1) + 1; ; usedInNext = IN_CHUNK) {
            for (int place = 0; place < used; place++) {
                visitor.event(id(piece, place), key(piece, place), minute(piece, place));
            }
            if (link(piece) == 0) {
                return;
            }
            piece = piece(link(piece));
            used = usedInNext;
        }
    }

    /** Marks the listener as unpacked, and clears its record past the head. */
    void drop(long head) {
        for (int link = link(firstPiece(head)); link != 0; link = link(piece(link))) {
            if (spareCount == spare.length) {
                spare = Arrays.copyOf(spare, 2 * spareCount + IN_CHUNK);
            }
            spare[spareCount++] = link;
            deadChunks++;
        }
        Memory.clear(head + Head.BYTES, BYTES - Head.BYTES);
        Head.setListed(head, Head.UNPACKED);
    }

    private int takeChunk() {
        if (spareCount == 0) {
            return chunks.add(1) + 1;
        }
        int link = spare[--spareCount];
        deadChunks--;
        chunks.pool.beforeWrite(chunks.address(link - 1), BYTES);
        return link;
    }

    /** Takes in copies of the chunks that a record links to among other lists, and makes it link to those. */
    void adopt(long head, EventLists from) {
        for (long piece = firstPiece(head); link(piece) != 0; ) {
            int link = chunks.add(1) + 1;
            Memory.copy(from.piece(link(piece)) - LINK_BEFORE_MARKS, piece(link) - LINK_BEFORE_MARKS, BYTES);
            setLink(piece, link);
            piece = piece(link);
        }
    }

    /** The memory of the chunks that no record leads to. */
    long deadBytes() {
        return (long) deadChunks * BYTES;
    }

    void countDead(Listeners listeners) {
        deadChunks = chunks.size();
        for (int number = 0; number < listeners.size(); number++) {
            deadChunks -= chunksFor(Head.listed(listeners.head(number)));
        }
    }

    private static int chunksFor(int listed) {
        return (listed + IN_CHUNK - 1 - IN_RECORD) / IN_CHUNK;
    }

    private long newestPiece(long head) {
        int link = link(firstPiece(head));
        return link == 0 ? firstPiece(head) : piece(link);
    }

    /** The place in its piece of a listener's event with this number. */
    private static int placeOfEvent(int event) {
        return event < IN_RECORD ? event : (event - IN_RECORD) % IN_CHUNK;
    }

    private static void setLink(long piece, int link) {
        Memory.putInt(piece - LINK_BEFORE_MARKS, 0, link);
    }

    private static int marksOf(long id, int key) {
        return key << Character.SIZE | ((int) id & MARK_MASK);
    }

    private static long rest(long piece, int place) {
        return piece + (IN_CHUNK * Integer.BYTES + REST_BYTES * (long) place);
    }

    private static int minute(long piece, int place) {
        return Memory.getChar(rest(piece, place), 0);
    }

    private static long id(long piece, int place) {
        return (Memory.getLong(rest(piece, place), 0) & ~MARK_MASK) | Memory.getChar(piece, Integer.BYTES * place);
    }

    private static int key(long piece, int place) {
        return Memory.getChar(rest(piece, place), Long.BYTES) << Character.SIZE
                | Memory.getChar(piece, Integer.BYTES * place + Character.BYTES);
    }
}
