package hushcount.server.ledger.table;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

/**
 * A list of one listener's entries in one run of memory. An entry starts with 16 bits of each of its fingerprints, its
 * marks. Marks fill the sheet from the front and the entries' rests from the back, so a search reads few cache lines.
 *
 * <pre>
 * sheet: listener hash (8), cap state or part (8), listener tag (4), shape (4), marks, free space, rests
 * shape: from the low bits, entries (8 bits), size in units (7), kind (2), levels of each kind of part (5 each)
 *
 * kind           marks     rest
 * EVENTS         id, key   value (2), the id's other bits (6), the key's other bits (2)
 * IDS            id        value (2), the id's other bits (6)
 * KEYS, ROLLUPS  key       state (2), the key's other bits (2)
 * </pre>
 */
final class Sheet {
    /** The kind of a listener's first sheet. The others are its parts. */
    static final int EVENTS = 0;

    static final int IDS = 1;
    static final int KEYS = 2;
    static final int ROLLUPS = 3;

    /** Enough for all that the default caps let a listener have counted and tallied. */
    static final int MOST_EVENTS = 160;

    static final int MOST_IN_PART = 128;
    static final int HEAD_BYTES = 24;
    static final int MARK_MASK = 0xffff;
    /** Marks are compared this many bytes at a time. */
    static final int GROUP_BYTES = 32;

    private static final int HASH = 0;
    private static final int STATE = 8;
    private static final int TAG = 16;
    private static final int SHAPE = 20;
    private static final int UNITS_SHIFT = 8;
    private static final int UNITS_MASK = 0x7f;
    private static final int KIND_SHIFT = 15;
    private static final int KIND_BITS = 2;
    private static final int KIND_MASK = 3;
    private static final int LEVELS_BITS = 5;
    private static final long EACH_LANE = 0x0001_0001_0001_0001L;
    private static final long LANE_SIGNS = 0x8000_8000_8000_8000L;

    private Sheet() {}

    /** What tells a listener's sheets apart. The first sheet's is 0. */
    static int partOf(int kind, int number) {
        return number << KIND_BITS | kind;
    }

    static int bytesFor(int kind, int entries) {
        return HEAD_BYTES + entries * (markBytes(kind) + restBytes(kind));
    }

    private static int markBytes(int kind) {
        return kind == EVENTS ? 4 : 2;
    }

    static int restBytes(int kind) {
        return kind == EVENTS ? 10 : kind == IDS ? 8 : 4;
    }

    /** Fills in the head of a sheet that has just been taken. */
    static void begin(long sheet, long hash, int tag, int part) {
        Memory.putLong(sheet, HASH, hash);
        Memory.putLong(sheet, STATE, part);
        Memory.putInt(sheet, TAG, tag);
        Memory.putInt(sheet, SHAPE, shape(sheet) | (part & KIND_MASK) << KIND_SHIFT);
    }

    /** Clears the shape but for the size, which is 0 if the sheet is not in use. */
    static void reset(long sheet, int bytes) {
        Memory.putInt(sheet, SHAPE, bytes >> Memory.UNIT_BITS << UNITS_SHIFT);
    }

    static long hash(long sheet) {
        return Memory.getLong(sheet, HASH);
    }

    static int tag(long sheet) {
        return Memory.getInt(sheet, TAG);
    }

    static int part(long sheet) {
        return kind(sheet) == EVENTS ? 0 : Memory.getInt(sheet, STATE);
    }

    static boolean is(long sheet, long hash, int tag, int part) {
        return hash(sheet) == hash && tag(sheet) == tag && part(sheet) == part;
    }

    static long capState(long sheet) {
        return Memory.getLong(sheet, STATE);
    }

    static void setCapState(long sheet, long state) {
        Memory.putLong(sheet, STATE, state);
    }

    private static int shape(long sheet) {
        return Memory.getInt(sheet, SHAPE);
    }

    static int entries(long sheet) {
        return shape(sheet) & 0xff;
    }

    static int bytes(long sheet) {
        return (shape(sheet) >>> UNITS_SHIFT & UNITS_MASK) << Memory.UNIT_BITS;
    }

    static int kind(long sheet) {
        return shape(sheet) >>> KIND_SHIFT & KIND_MASK;
    }

    /** How many parts of a kind the listener of this first sheet has: 0, or a power of two. */
    static int parts(long sheet, int kind) {
        return 1 << (shape(sheet) >>> levelsShift(kind) & (1 << LEVELS_BITS) - 1) >> 1;
    }

    static boolean hasParts(long sheet) {
        return shape(sheet) >>> levelsShift(IDS) != 0;
    }

    /** From 0 to 1, and then to twice as many. */
    static void raiseParts(long sheet, int kind) {
        Memory.putInt(sheet, SHAPE, shape(sheet) + (1 << levelsShift(kind)));
    }

    private static int levelsShift(int kind) {
        return KIND_SHIFT + KIND_BITS + (kind - IDS) * LEVELS_BITS;
    }

    static boolean isFull(long sheet, int kind) {
        return bytesFor(kind, entries(sheet) + 1) > bytes(sheet);
    }

    static long markAt(long sheet, int kind, int entry) {
        return sheet + (HEAD_BYTES + entry * markBytes(kind));
    }

    static long restAt(long sheet, int kind, int entry) {
        return sheet + (bytes(sheet) - (entry + 1) * restBytes(kind));
    }

    /**
     * Compares a group's 16 marks with the four of a pattern, repeated. Returns a bit for each that is equal, and perhaps
     * for others. A group may reach past the marks, but not past the sheet.
     */
    static long compare(long group, long pattern) {
        return zeroLanes(Memory.getLong(group, 0) ^ pattern) >>> 3
                | zeroLanes(Memory.getLong(group, 8) ^ pattern) >>> 2
                | zeroLanes(Memory.getLong(group, 16) ^ pattern) >>> 1
                | zeroLanes(Memory.getLong(group, 24) ^ pattern);
    }

    private static long zeroLanes(long lanes) {
        return lanes - EACH_LANE & ~lanes & LANE_SIGNS;
    }

    /** Which of a group's marks the lowest bit of {@link #compare}'s answer stands for. */
    static int markOf(long matches) {
        int bit = Long.numberOfTrailingZeros(matches);
        return (bit & 3) << 2 | bit >> 4;
    }

    /** The entry with this id or key, or -1. In a first sheet it finds ids. */
    static int find(long sheet, int kind, long fingerprint) {
        long pattern = (fingerprint & MARK_MASK) * EACH_LANE;
        int entries = entries(sheet);
        int perGroup = GROUP_BYTES / markBytes(kind);
        for (int first = 0; first < entries; first += perGroup) {
            for (long matches = compare(markAt(sheet, kind, first), pattern); matches != 0; matches &= matches - 1) {
                int entry = first + markOf(matches) * Character.BYTES / markBytes(kind);
                if (entry < entries && fingerprint(sheet, kind, entry) == fingerprint) {
                    return entry;
                }
            }
        }
        return -1;
    }

    /** An entry's id, or in a part with keys its key. */
    static long fingerprint(long sheet, int kind, int entry) {
        long rest = restAt(sheet, kind, entry);
        return ((kind >= KEYS ? Memory.getInt(rest, 0) : Memory.getLong(rest, 0)) & ~MARK_MASK)
                | Memory.getChar(markAt(sheet, kind, entry), 0);
    }

    static int value(long sheet, int kind, int entry) {
        return Memory.getChar(restAt(sheet, kind, entry), 0);
    }

    static void setValue(long sheet, int kind, int entry, int value) {
        Memory.putChar(restAt(sheet, kind, entry), 0, value);
    }

    /** The key of an entry in a first sheet. */
    static int key(long sheet, int entry) {
        return Memory.getChar(restAt(sheet, EVENTS, entry), Long.BYTES) << Character.SIZE
                | Memory.getChar(markAt(sheet, EVENTS, entry), Character.BYTES);
    }

    static void appendEvent(long sheet, long id, int value, int key) {
        int entry = entries(sheet);
        long rest = restAt(sheet, EVENTS, entry);
        addEntries(sheet, 1);
        Memory.putInt(markAt(sheet, EVENTS, entry), 0, key << Character.SIZE | ((int) id & MARK_MASK));
        Memory.putLong(rest, 0, (id & ~MARK_MASK) | value);
        Memory.putChar(rest, Long.BYTES, key >>> Character.SIZE);
    }

    static void appendToPart(long sheet, int kind, long fingerprint, int value) {
        int entry = entries(sheet);
        long rest = restAt(sheet, kind, entry);
        addEntries(sheet, 1);
        Memory.putChar(markAt(sheet, kind, entry), 0, (int) fingerprint);
        if (kind >= KEYS) {
            Memory.putInt(rest, 0, ((int) fingerprint & ~MARK_MASK) | value);
        } else {
            Memory.putLong(rest, 0, (fingerprint & ~MARK_MASK) | value);
        }
    }

    static void remove(long sheet, int kind, int entry) {
        int last = entries(sheet) - 1;
        Memory.copy(markAt(sheet, kind, last), markAt(sheet, kind, entry), markBytes(kind));
        Memory.copy(restAt(sheet, kind, last), restAt(sheet, kind, entry), restBytes(kind));
        addEntries(sheet, -1);
    }

    static void addEntries(long sheet, int more) {
        Memory.putInt(sheet, SHAPE, shape(sheet) + more);
    }

    private static int frontBytes(long sheet) {
        return HEAD_BYTES + entries(sheet) * markBytes(kind(sheet));
    }

    private static int backBytes(long sheet) {
        return entries(sheet) * restBytes(kind(sheet));
    }

    /** Copies whole units, so the target must have a unit to spare. Reading its size would wait for memory. */
    static void copy(long from, long to, int bytes) {
        int shape = shape(from);
        int front = frontBytes(from);
        int back = backBytes(from);
        long fromEnd = from + bytes(from);
        for (int done = 0; done < front; done += Memory.UNIT_BYTES) {
            Memory.copyUnit(from + done, to + done);
        }
        for (int done = Memory.UNIT_BYTES; done < back + Memory.UNIT_BYTES; done += Memory.UNIT_BYTES) {
            Memory.copyUnit(fromEnd - done, to + bytes - done);
        }
        setShape(to, shape, bytes);
    }

    private static void setShape(long sheet, int shape, int bytes) {
        Memory.putInt(
                sheet, SHAPE, (shape & ~(UNITS_MASK << UNITS_SHIFT)) | (bytes >> Memory.UNIT_BITS << UNITS_SHIFT));
    }

    /** Leaves out the free space, which holds scraps of other sheets. */
    static void write(long sheet, ByteWriter out) {
        int back = backBytes(sheet);
        out.writeVarint(frontBytes(sheet)).writeVarint(back);
        Memory.copyTo(out, sheet, frontBytes(sheet));
        Memory.copyTo(out, sheet + bytes(sheet) - back, back);
    }

    static long read(ByteReader in, SheetPools pools) {
        int front = in.readVarint();
        int back = in.readVarint();
        long sheet = pools.take(Math.addExact(front, back));
        int bytes = bytes(sheet);
        Memory.copyFrom(in, sheet, front);
        Memory.copyFrom(in, sheet + bytes - back, back);
        setShape(sheet, shape(sheet), bytes);
        return sheet;
    }
}
