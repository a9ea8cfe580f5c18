package hushcount.server.ledger.files;

import hushcount.wire.HashRange;
import hushcount.wire.LittleEndian;
import java.io.IOException;

/**
 * A cursor over ids in groups, as the body of an {@link IdFile} has them. A group is one listener's hash (8 bytes), tag (4)
 * and count of ids (4), and then each id (8) with its mark (2). Groups are in the order of their hashes. The ids within one are
 * in no order, so merging two files takes one copy for each listener and never looks at an id.
 */
final class IdGroups {
    static final int HEAD_BYTES = 16;
    static final int ID_BYTES = 10;

    private static final int TAG_AT = 8;
    private static final int COUNT_AT = 12;
    private static final int MARK_AT = 8;

    interface Visitor {
        void visit(long listenerHash, int listenerTag, long id, int mark);
    }

    private final Window window;
    private final HashRange range;
    private long listenerHash;
    private int listenerTag;
    /** The ids of this group that have not been taken. */
    private int left;

    /** Starts before the first group, and passes over those outside the range. */
    IdGroups(Window window, HashRange range) {
        this.window = window;
        this.range = range;
    }

    static void putHead(byte[] bytes, int at, long listenerHash, int listenerTag, int count) {
        LittleEndian.putLong(bytes, at, listenerHash);
        LittleEndian.putInt(bytes, at + TAG_AT, listenerTag);
        LittleEndian.putInt(bytes, at + COUNT_AT, count);
    }

    static void putId(byte[] bytes, int at, long id, int mark) {
        LittleEndian.putLong(bytes, at, id);
        bytes[at + MARK_AT] = (byte) mark;
        bytes[at + MARK_AT + 1] = (byte) (mark >>> Byte.SIZE);
    }

    /** Moves to the next group, and returns false if there is none. */
    boolean next() throws IOException {
        do {
            while (left > 0) {
                var _ = take(shownIds());
            }
            if (!window.show(HEAD_BYTES)) {
                return false;
            }
            listenerHash = LittleEndian.getLong(window.bytes, window.at);
            listenerTag = LittleEndian.getInt(window.bytes, window.at + TAG_AT);
            left = LittleEndian.getInt(window.bytes, window.at + COUNT_AT);
            window.at += HEAD_BYTES;
        } while (!range.contains(listenerHash));
        return true;
    }

    long listenerHash() {
        return listenerHash;
    }

    int listenerTag() {
        return listenerTag;
    }

    boolean isOf(long hash, int tag) {
        return listenerHash == hash && listenerTag == tag;
    }

    int count() {
        return left;
    }

    void copyIdsTo(BlockWriter writer) throws IOException {
        while (left > 0) {
            int count = shownIds();
            writer.write(window.bytes, take(count), count * ID_BYTES);
        }
    }

    void visitIds(Visitor visitor) throws IOException {
        while (left > 0) {
            int count = shownIds();
            byte[] bytes = window.bytes;
            for (int at = take(count), end = at + count * ID_BYTES; at < end; at += ID_BYTES) {
                visitor.visit(
                        listenerHash,
                        listenerTag,
                        LittleEndian.getLong(bytes, at),
                        LittleEndian.getInt(bytes, at + ID_BYTES - Integer.BYTES) >>> Short.SIZE);
            }
        }
    }

    /** How many of this group's ids the window shows: at least one. */
    private int shownIds() throws IOException {
        if (!window.show(ID_BYTES)) {
            throw new IllegalStateException("a group of ids goes on beyond its stretch");
        }
        return Math.min(left, (window.limit - window.at) / ID_BYTES);
    }

    /** Returns where they start. */
    private int take(int count) {
        left -= count;
        window.at += count * ID_BYTES;
        return window.at - count * ID_BYTES;
    }
}
