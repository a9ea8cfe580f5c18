package hushcount.server.ledger.legacy.table;

import hushcount.wire.ByteReader;
import hushcount.wire.LittleEndian;
import java.util.Arrays;

/**
 * Loads the listeners of a format-1 image into a {@link ListenerDay} of the first cap rule. A piece has sheets, or notes that undo what
 * happened to them while the image was written.
 *
 * <pre>
 * piece: a weight (varint), whether notes follow and not sheets (1), the sheets or notes
 * sheet: the lengths of front and back (varints), front, back
 * front: listener hash (8), cap state (8), tag (4), shape (4), each entry's marks
 * shape: from the low bits, entries (8 bits), size (7), kind (2), whether ids are in parts (5)
 * back:  each entry's rest, the last first
 * note:  listener hash (8), tag (4), earlier cap state (8), added id (8), key count (1), each key (4) and earlier state
 *
 * kind           marks (2 each)   rest
 * EVENTS         id, key          minute plus one (2), the id's other bits (6), the key's other bits (2)
 * IDS            id               minute plus one (2), the id's other bits (6)
 * KEYS, ROLLUPS  key              state (2), the key's other bits (2)
 * </pre>
 */
public final class FormatOne {
    private static final int EVENTS = 0;
    private static final int IDS = 1;
    private static final int KEYS = 2;
    private static final int LOW = 0xffff;
    /** In place of a minute plus one: an event that was tallied and not counted. */
    private static final int UNCOUNTED = 0xffff;

    private final ListenerDay day;
    private final ByteReader in;

    private Slot slot;
    private int listener;
    private long head;

    private FormatOne(ListenerDay day, ByteReader in) {
        this.day = day;
        this.in = in;
        this.slot = day.tables.getFirst().last();
    }

    public static void load(ListenerDay day, ByteReader piece) {
        var reader = new FormatOne(day, piece);
        piece.readVarlong();
        boolean notes = piece.readBoolean();
        while (piece.hasRemaining()) {
            if (notes) {
                reader.undo();
            } else {
                reader.readSheet();
            }
        }
    }

    private void readSheet() {
        int frontBytes = in.readVarint();
        int backBytes = in.readVarint();
        ByteReader front = new ByteReader(in.readRaw(frontBytes));
        // Padded, so that the shortest rest can be read as a word.
        byte[] back = Arrays.copyOf(in.readRaw(backBytes), backBytes + Long.BYTES);
        long hash = front.readLong();
        long capState = front.readLong();
        int tag = front.readInt();
        int shape = front.readInt();
        int entries = shape & 0xff;
        int kind = shape >>> 15 & 3;
        turnTo(0, hash, tag);
        if (kind == EVENTS) {
            Head.setCapState(head, capState);
            if ((shape >>> 17 & 31) != 0) {
                slot.lists.drop(head);
            }
        }
        for (int entry = 0; entry < entries; entry++) {
            int at = backBytes - (entry + 1) * (backBytes / entries);
            long rest = LittleEndian.getLong(back, at);
            int value = (int) rest & LOW;
            long fingerprint = (rest & ~LOW) | readMark(front);
            int minute = value == UNCOUNTED ? EventLists.UNCOUNTED : value - 1;
            switch (kind) {
                case EVENTS -> {
                    int key = LittleEndian.getInt(back, at + Long.BYTES) << Character.SIZE | readMark(front);
                    slot.lists.append(head, fingerprint, (long) key << Integer.SIZE, minute);
                }
                case IDS -> slot.ids.add(listener, fingerprint, minute & ~EventLists.UNCOUNTED);
                default -> setKeyState(kind == KEYS ? 0 : 1, hash, tag, (int) fingerprint, value);
            }
        }
    }

    private static int readMark(ByteReader front) {
        return front.readByte() | front.readByte() << Byte.SIZE;
    }

    private void undo() {
        long hash = in.readLong();
        int tag = in.readInt();
        turnTo(0, hash, tag);
        Head.setCapState(head, in.readLong());
        long id = in.readLong();
        int keyCount = in.readByte();
        int mainKey = in.readInt();
        int mainState = in.readVarint();
        if (Head.listed(head) == Head.UNPACKED) {
            slot.ids.change(slot.ids.find(listener, id), 0, -1);
            setKeyState(0, hash, tag, mainKey, mainState);
        } else {
            slot.lists.removeLast(head);
        }
        for (int key = 1; key < keyCount; key++) {
            setKeyState(1, hash, tag, in.readInt(), in.readVarint());
        }
    }

    /** A day that is over has no table for rollups. A spaced key's state is laid out as {@link Plays} are. */
    private void setKeyState(int table, long hash, int tag, int key, int state) {
        if (table < day.tables.size()) {
            turnTo(table, hash, tag);
            slot.setExactPlays(
                    listener,
                    (long) key << Integer.SIZE,
                    day.tables.get(table).layout.spaced() ? state : Plays.of(state, 0));
        }
    }

    private void turnTo(int table, long hash, int tag) {
        slot = day.tables.get(table).of(hash);
        listener = slot.enter(hash, tag);
        head = slot.listeners.head(listener);
    }
}
