package hushcount.server.ledger.table;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

/**
 * The layout of a listener's day, or of a part of it, in one run of memory. Keys fill it from the front and ids from the
 * back, so that they share its free space. Both are searched by a scan.
 *
 * <pre>
 * sheet: listener hash (8), cap state or part number (8), listener tag (4), keys, ids, depth, units (1 each),
 *        keys, free space, ids
 * key:   fingerprint (4), state (2)
 * id:    fingerprint (8), value (2)
 * </pre>
 *
 * A listener has 2^depth sheets. Part 0 holds that depth and the cap state; the others hold their numbers.
 */
final class Sheet {
    static final int KEY_BYTES = 6;
    static final int ID_BYTES = 10;
    static final int HEAD_BYTES = 24;
    /** It keeps scans short, and each count within a byte. */
    static final int MOST_BYTES = Integer.getInteger("most", 1536);

    private static final int HASH = 0;
    private static final int STATE = 8;
    private static final int TAG = 16;
    private static final int KEYS = 20;
    private static final int IDS = 21;
    private static final int DEPTH = 22;
    private static final int UNITS = 23;
    /** In place of the depth. */
    private static final int LATER_PART = 0xff;

    private Sheet() {}

    /** Makes the sheet an empty one of its size. */
    static void begin(long sheet, long hash, int tag, int part) {
        Memory.putLong(sheet + HASH, hash);
        Memory.putLong(sheet + STATE, part);
        Memory.putInt(sheet + TAG, tag);
        Memory.putChar(sheet + KEYS, 0);
        setDepth(sheet, part == 0 ? 0 : LATER_PART);
    }

    static long hash(long sheet) {
        return Memory.getLong(sheet + HASH);
    }

    static int tag(long sheet) {
        return Memory.getInt(sheet + TAG);
    }

    static int part(long sheet) {
        return depth(sheet) == LATER_PART ? Memory.getInt(sheet + STATE) : 0;
    }

    static long capState(long sheet) {
        return Memory.getLong(sheet + STATE);
    }

    static void setCapState(long sheet, long state) {
        Memory.putLong(sheet + STATE, state);
    }

    static int depth(long sheet) {
        return Memory.getByte(sheet + DEPTH);
    }

    static void setDepth(long sheet, int depth) {
        Memory.putByte(sheet + DEPTH, depth);
    }

    /** 0 if the sheet is not in use. */
    static int bytes(long sheet) {
        return Memory.getByte(sheet + UNITS) * Memory.UNIT_BYTES;
    }

    static void setBytes(long sheet, int bytes) {
        Memory.putByte(sheet + UNITS, bytes / Memory.UNIT_BYTES);
    }

    static int usedBytes(long sheet) {
        return frontBytes(sheet) + backBytes(sheet);
    }

    static int freeBytes(long sheet) {
        return bytes(sheet) - usedBytes(sheet);
    }

    /** Of the head and the keys. */
    static int frontBytes(long sheet) {
        return HEAD_BYTES + Memory.getByte(sheet + KEYS) * KEY_BYTES;
    }

    /** Of the ids. */
    static int backBytes(long sheet) {
        return Memory.getByte(sheet + IDS) * ID_BYTES;
    }

    /** The address of the key's state, or 0. */
    static long findKey(long sheet, int key) {
        for (long at = sheet + frontBytes(sheet) - KEY_BYTES; at >= sheet + HEAD_BYTES; at -= KEY_BYTES) {
            if (Memory.getInt(at) == key) {
                return at + Integer.BYTES;
            }
        }
        return 0;
    }

    /** The address of the id's value, or 0. */
    static long findId(long sheet, long id) {
        long end = sheet + bytes(sheet);
        for (long at = end - backBytes(sheet); at < end; at += ID_BYTES) {
            if (Memory.getLong(at) == id) {
                return at + Long.BYTES;
            }
        }
        return 0;
    }

    /** The key is absent, and there is room. */
    static void addKey(long sheet, int key, int state) {
        long at = sheet + frontBytes(sheet);
        Memory.putByte(sheet + KEYS, Memory.getByte(sheet + KEYS) + 1);
        Memory.putInt(at, key);
        Memory.putChar(at + Integer.BYTES, state);
    }

    /** The id is absent, and there is room. */
    static void addId(long sheet, long id, int value) {
        long at = sheet + bytes(sheet) - backBytes(sheet) - ID_BYTES;
        Memory.putByte(sheet + IDS, Memory.getByte(sheet + IDS) + 1);
        Memory.putLong(at, id);
        Memory.putChar(at + Long.BYTES, value);
    }

    /** The id is present. */
    static void removeId(long sheet, long id) {
        Memory.copy(sheet + bytes(sheet) - backBytes(sheet), findId(sheet, id) - Long.BYTES, ID_BYTES);
        Memory.putByte(sheet + IDS, Memory.getByte(sheet + IDS) - 1);
    }

    /** Deals the keys and ids to two empty sheets, by a bit of their {@link Scramble#spread}. */
    static void deal(long sheet, long salt, int bit, long ifClear, long ifSet) {
        for (long at = sheet + HEAD_BYTES; at < sheet + frontBytes(sheet); at += KEY_BYTES) {
            int key = Memory.getInt(at);
            addKey((Scramble.spread(key, salt) & bit) == 0 ? ifClear : ifSet, key, Memory.getChar(at + Integer.BYTES));
        }
        long end = sheet + bytes(sheet);
        for (long at = end - backBytes(sheet); at < end; at += ID_BYTES) {
            long id = Memory.getLong(at);
            addId((Scramble.spread(id, salt) & bit) == 0 ? ifClear : ifSet, id, Memory.getChar(at + Long.BYTES));
        }
    }

    /** The target keeps its size, which must be enough. */
    static void copy(long from, long to) {
        int bytes = bytes(to);
        int back = backBytes(from);
        Memory.copy(from, to, frontBytes(from));
        Memory.copy(from + bytes(from) - back, to + bytes - back, back);
        setBytes(to, bytes);
    }

    /** Loads the lines from one address up to another, for the effect on the cache. */
    static int touch(long from, long to) {
        int sum = 0;
        for (long line = from & -Memory.LINE_BYTES; line < to; line += Memory.LINE_BYTES) {
            sum += Memory.getByte(line);
        }
        return sum;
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
        setBytes(sheet, bytes);
        return sheet;
    }
}
