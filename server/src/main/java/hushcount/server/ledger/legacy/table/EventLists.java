package hushcount.server.ledger.legacy.table;

import static hushcount.server.store.RawMemory.LINE_BYTES;

import hushcount.server.store.RawMemory;
import java.util.Arrays;

/**
 * A listener's first events, each with its id, key and minute in 16 bytes. They fill the listener's record and then a
 * chain of chunks, and never move. 16 bits of an event's id and of its key, its marks, lie apart from its rest, so a
 * search reads one cache line of each chunk. A piece is named by the address of its marks.
 *
 * <pre>
 * record: head (24), a piece with room for 6 events
 * chunk:  a piece with room for 3 in one line, if it is the list's first, or else for 11 in three
 * piece:  link (4), its events' marks (4 each), their rests
 * rest:   minute (2), the id's other bits (6), the key's other bits (4)
 * </pre>
 *
 * <p>An earlier {@link ListShape} has 2 bytes less of the key, and more events in a piece. A link is the number of a chunk's first line plus one, or 0. A record's leads to its newest chunk, and a chunk's to
 * the one before. A piece's <i>end</i> is the number of events in it and in the older ones.
 */
final class EventLists {
    /** Added to the minute of an event that was tallied and not counted, which is no play of any key. */
    static final int UNCOUNTED = 0x8000;

    static final int LINK_BYTES = 4;
    private static final int CHUNK_LINES = 3;
    /** Enough for all that the default caps let a listener have counted and tallied. */
    static final int MOST_EVENTS = 180;

    private static final int MARK_MASK = 0xffff;
    private static final long EACH_LANE = 0x0001_0001_0001_0001L;
    private static final long LANE_SIGNS = EACH_LANE << 15;

    /** Takes the events of a list. */
    interface Visitor {
        void event(long id, long key, int minute);
    }

    final Region lines;
    private final ListShape shape;
    private int deadLines;
    /** The links of dead long chunks that are known, and so can be used again. */
    private int[] spare = {};

    private int spareCount;

    EventLists(PagePool pool, ListShape shape) {
        this.shape = shape;
        lines = new Region(pool, LINE_BYTES);
    }

    static long firstPiece(long head) {
        return head + Head.BYTES + LINK_BYTES;
    }

    /** 0 after the last piece, and for a listener who is unpacked. */
    static int link(long piece) {
        return RawMemory.getInt(piece - LINK_BYTES, 0);
    }

    static long piece(PageDirectory chunks, int place, int link) {
        return chunks.at(place, (link - 1L) * LINE_BYTES) + LINK_BYTES;
    }

    private long piece(int link) {
        return lines.address(link - 1) + LINK_BYTES;
    }

    static long pattern(long id, long key) {
        long marks = Integer.toUnsignedLong(marksOf(id, key));
        return marks << Integer.SIZE | marks;
    }

    /** Not 0 if a record's piece has one of the pattern's marks, and rarely otherwise. */
    static long scanRecord(long piece, long pattern) {
        return (borrows(piece, 0, pattern)
                        | borrows(piece, 8, pattern)
                        | borrows(piece, 16, pattern)
                        | borrows(piece, 24, pattern))
                & LANE_SIGNS;
    }

    /** The same for a chunk. */
    static long scanChunk(long piece, long pattern) {
        return scanRecord(piece, pattern)
                | ((borrows(piece, 32, pattern) | borrows(piece, 40, pattern) | borrows(piece, 48, pattern))
                        & LANE_SIGNS);
    }

    /** A bit for each of a piece's marks that is the pattern's, and perhaps for others. */
    static long compare(long piece, long pattern) {
        return (borrows(piece, 0, pattern) & LANE_SIGNS) >>> 15
                | (borrows(piece, 8, pattern) & LANE_SIGNS) >>> 14
                | (borrows(piece, 16, pattern) & LANE_SIGNS) >>> 13
                | (borrows(piece, 24, pattern) & LANE_SIGNS) >>> 12
                | (borrows(piece, 32, pattern) & LANE_SIGNS) >>> 11
                | (borrows(piece, 40, pattern) & LANE_SIGNS) >>> 10
                | (borrows(piece, 48, pattern) & LANE_SIGNS) >>> 9;
    }

    /** Sets the top bit of each lane in a word of marks that is the pattern's. */
    private static long borrows(long piece, int offset, long pattern) {
        long lanes = RawMemory.getLong(piece, offset) ^ pattern;
        return lanes - EACH_LANE & ~lanes;
    }

    /** The place in its piece of the event that the lowest bit of {@link #compare}'s answer stands for. */
    private static int placeOf(long matches) {
        int bit = Long.numberOfTrailingZeros(matches);
        return (bit & 7) << 1 | bit >> 5;
    }

    /** Where the rest of the first match lies. */
    static long restOfMatch(ListShape shape, long piece, int end, long matches) {
        return shape.rest(piece, Math.min(shape.startOfPiece(end) + placeOf(matches), end - 1));
    }

    /** Adds a piece's matches to what the other pieces have answered, in the form of {@link Found#answers}. */
    static int check(
            ListShape shape,
            long piece,
            int end,
            long matches,
            long id,
            long key,
            int firstLiveMinute,
            int answerSoFar) {
        int answer = answerSoFar;
        for (long left = matches; left != 0 && answer >= 0; left &= left - 1) {
            int event = shape.startOfPiece(end) + placeOf(left);
            if (event < end) {
                int minute = minute(shape, piece, event);
                if ((Long.numberOfTrailingZeros(left) & Character.SIZE) != 0) {
                    answer = minute < UNCOUNTED && key(shape, piece, event) == (key & shape.keyBits)
                            ? Plays.after(answer, minute)
                            : answer;
                } else if (id(shape, piece, event) == id && (minute & ~UNCOUNTED) >= firstLiveMinute) {
                    answer = ~(minute & ~UNCOUNTED);
                }
            }
        }
        return answer;
    }

    /** What {@link ListSearch} finds for one event. */
    int search(long head, long id, long key, int firstLiveMinute) {
        int answer = 0;
        long piece = firstPiece(head);
        for (int end = Head.listed(head); end > 0; end = shape.startOfPiece(end)) {
            piece = before(piece, head);
            answer = check(shape, piece, end, compare(piece, pattern(id, key)), id, key, firstLiveMinute, answer);
        }
        return answer;
    }

    /** Leads from a record's piece through its chunks, newest first, and back to itself. */
    private long before(long piece, long head) {
        return link(piece) == 0 ? firstPiece(head) : piece(link(piece));
    }

    /** Gives a full list a further chunk, and returns its piece. */
    long grow(long head) {
        int link = takeChunk(linesOfChunk(Head.listed(head) + 1));
        long piece = piece(link);
        setLink(piece, link(firstPiece(head)));
        setLink(firstPiece(head), link);
        return piece;
    }

    /** Writes the event with this number. It overwrites nothing that mattered. */
    static void put(ListShape shape, long piece, int event, long id, long key, int minute) {
        long rest = shape.rest(piece, event);
        RawMemory.putInt(piece, shape.marksOffset(event), marksOf(id, key));
        RawMemory.putLong(rest, 0, (id & ~MARK_MASK) | minute);
        // With short keys, the second overwrites the first.
        RawMemory.putChar(rest, shape.restBytes - Character.BYTES, (int) key >>> Character.SIZE);
        RawMemory.putChar(rest, Long.BYTES, (int) (key >>> (3 * Character.SIZE)));
    }

    /** What {@link Additions} do for one event. */
    void append(long head, long id, long key, int minute) {
        int listed = Head.listed(head);
        put(
                shape,
                shape.chunksNeeded(listed) > 0 ? grow(head) : before(firstPiece(head), head),
                listed,
                id,
                key,
                minute);
        Head.setListed(head, listed + 1);
    }

    void removeLast(long head) {
        int listed = Head.listed(head) - 1;
        if (shape.chunksNeeded(listed) > 0) {
            setLink(firstPiece(head), link(before(firstPiece(head), head)));
            deadLines += linesOfChunk(listed + 1);
        }
        Head.setListed(head, listed);
    }

    /** Visits the events, the newest piece's first. */
    void forEach(long head, Visitor visitor) {
        long piece = firstPiece(head);
        for (int end = Head.listed(head); end > 0; end = shape.startOfPiece(end)) {
            piece = before(piece, head);
            for (int event = shape.startOfPiece(end); event < end; event++) {
                visitor.event(id(shape, piece, event), key(shape, piece, event), minute(shape, piece, event));
            }
        }
    }

    /** Marks the listener as unpacked, and clears its record past the head. */
    void drop(long head) {
        int link = link(firstPiece(head));
        for (int end = Head.listed(head); end > shape.beforeLongChunks; end = shape.startOfPiece(end)) {
            if (spareCount == spare.length) {
                spare = Arrays.copyOf(spare, 2 * spareCount + shape.inLongChunk);
            }
            spare[spareCount++] = link;
            link = link(piece(link));
        }
        deadLines += linesOfList(Head.listed(head));
        RawMemory.clear(head + Head.BYTES, Head.RECORD_BYTES - Head.BYTES);
        Head.setListed(head, Head.UNPACKED);
    }

    private int takeChunk(int lineCount) {
        if (spareCount == 0 || lineCount < CHUNK_LINES) {
            return lines.addInOnePage(lineCount) + 1;
        }
        int link = spare[--spareCount];
        deadLines -= lineCount;
        lines.pool.beforeWrite(lines.address(link - 1), lineCount * LINE_BYTES);
        return link;
    }

    /** Takes in copies of the chunks that a record links to among other lists, and makes it link to those. */
    void adopt(long head, EventLists from) {
        long piece = firstPiece(head);
        for (int end = Head.listed(head); end > shape.inRecord; end = shape.startOfPiece(end)) {
            int link = lines.addInOnePage(linesOfChunk(end)) + 1;
            RawMemory.copy(
                    from.piece(link(piece)) - LINK_BYTES,
                    piece(link) - LINK_BYTES,
                    (long) linesOfChunk(end) * LINE_BYTES);
            setLink(piece, link);
            piece = piece(link);
        }
    }

    /** The memory of the chunks that no record leads to. */
    long deadBytes() {
        return (long) deadLines * LINE_BYTES;
    }

    void countDead(Listeners listeners) {
        deadLines = lines.size();
        for (int number = 0; number < listeners.size(); number++) {
            deadLines -= linesOfList(Head.listed(listeners.head(number)));
        }
    }

    private int linesOfChunk(int end) {
        return end <= shape.beforeLongChunks ? 1 : CHUNK_LINES;
    }

    private int linesOfList(int listed) {
        return listed <= shape.inRecord
                ? 0
                : 1 + CHUNK_LINES * Math.ceilDiv(listed - shape.beforeLongChunks, shape.inLongChunk);
    }

    private static void setLink(long piece, int link) {
        RawMemory.putInt(piece - LINK_BYTES, 0, link);
    }

    private static int marksOf(long id, long key) {
        return (int) (key >>> Integer.SIZE) << Character.SIZE | ((int) id & MARK_MASK);
    }

    private static int minute(ListShape shape, long piece, int event) {
        return RawMemory.getChar(shape.rest(piece, event), 0);
    }

    private static long id(ListShape shape, long piece, int event) {
        return (RawMemory.getLong(shape.rest(piece, event), 0) & ~MARK_MASK)
                | RawMemory.getChar(piece, shape.marksOffset(event));
    }

    private static long key(ListShape shape, long piece, int event) {
        long rest = shape.rest(piece, event);
        return ((long) RawMemory.getChar(rest, Long.BYTES) << (3 * Character.SIZE)
                        | (long) RawMemory.getChar(piece, shape.marksOffset(event) + Character.BYTES) << Integer.SIZE
                        | (long) RawMemory.getChar(rest, shape.restBytes - Character.BYTES) << Character.SIZE)
                & shape.keyBits;
    }
}
