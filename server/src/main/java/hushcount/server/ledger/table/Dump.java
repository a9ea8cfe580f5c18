package hushcount.server.ledger.table;

import static hushcount.server.ledger.table.Memory.LINE_BYTES;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import hushcount.wire.LittleEndian;
import java.util.function.Consumer;

/**
 * Copies out each listener's sheets as they are when its turn comes, in the order of the index, and then undoes, newest
 * first, the changes that reached listeners before their turn. So the result is exact, and counting never waits for more
 * than one step.
 *
 * <pre>
 * piece: the table's weight (varint), whether notes follow and not sheets (1), the sheets or notes
 * note:  listener hash (8), tag (4), earlier cap state (8), added id (8), key count (1), each key (4) and earlier state
 * </pre>
 *
 * <p>A note without keys added no id.
 */
public final class Dump implements AutoCloseable {
    private static final int PIECE_BYTES = 1 << 17;
    private static final long CODES = 1L << Integer.SIZE;
    /** A page of the index is listed in this many runs, whose sheets fit in the cache. */
    private static final int RUNS_IN_PAGE = 4;

    private final SheetIndex index;
    private final HashRange range;
    private final long weight;
    private final Consumer<Dump> onClose;
    private final ByteWriter undo = new ByteWriter();
    private final long[] sheets = new long[SheetIndex.MOST_IN_PAGE + 1];
    private long nextCode;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads that warm the cache.
    private int touched;

    Dump(SheetIndex index, HashRange range, long weight, Consumer<Dump> onClose) {
        this.index = index;
        this.range = range;
        this.weight = weight;
        this.onClose = onClose;
    }

    /** How much of the table is still to be written, in a unit that all dumps share. */
    public long left() {
        return Math.ceilDiv(weight * (CODES - nextCode), CODES);
    }

    public int undoBytes() {
        return undo.size();
    }

    /** Appends the next piece, and says whether more follow. */
    public boolean step(ByteWriter out) {
        out.writeVarint(weight).writeBoolean(nextCode == CODES);
        if (nextCode < CODES) {
            do {
                writeRun(out);
            } while (nextCode < CODES && out.size() < PIECE_BYTES);
        } else {
            while (undo.size() > 0 && out.size() < PIECE_BYTES) {
                int last = undo.size() - Integer.BYTES;
                int start = LittleEndian.getInt(undo.array(), last);
                out.writeRaw(undo.array(), start, last - start);
                undo.truncate(start);
            }
        }
        return nextCode < CODES || undo.size() > 0;
    }

    private void writeRun(ByteWriter out) {
        long span = index.span((int) nextCode) / RUNS_IN_PAGE;
        int count = index.list((int) nextCode, span, sheets);
        nextCode += span;
        fetch(count);
        for (int at = 0; at < count; at++) {
            long first = sheets[at];
            if (Sheet.part(first) == 0 && range.contains(Sheet.hash(first))) {
                Sheet.write(first, out);
                for (int kind = Sheet.IDS; Sheet.hasParts(first) && kind <= Sheet.ROLLUPS; kind++) {
                    writeParts(first, kind, out);
                }
            }
        }
    }

    /** Two lines of every sheet, then two more, and then all of the few first sheets that are longer. */
    private void fetch(int count) {
        int sum = 0;
        for (int at = 0; at < count; at++) {
            sum += Sheet.bytes(sheets[at]) + Memory.getByte(sheets[at], LINE_BYTES);
        }
        for (int at = 0; at < count; at++) {
            int last = Sheet.bytes(sheets[at]) - 1;
            sum += Memory.getByte(sheets[at], Math.min(2 * LINE_BYTES, last)) + Memory.getByte(sheets[at], last);
        }
        for (int at = 0; at < count; at++) {
            if (Sheet.bytes(sheets[at]) > 3 * LINE_BYTES && Sheet.part(sheets[at]) == 0) {
                sum += Memory.touch(sheets[at], sheets[at] + Sheet.bytes(sheets[at]));
            }
        }
        touched = sum;
    }

    private void writeParts(long first, int kind, ByteWriter out) {
        for (int number = 0; number < Sheet.parts(first, kind); number++) {
            long slot = index.find(Sheet.hash(first), Sheet.tag(first), Sheet.partOf(kind, number));
            Sheet.write(index.sheetAt(slot), out);
        }
    }

    /** The id is about to be added, and the states are about to change. */
    void beforeChange(EventBlock block, int event, long id, long capState, int[] keyStates) {
        long hash = block.hashes[event];
        int tag = block.tags[event];
        if (awaitsItsTurn(hash, tag)) {
            int start = undo.size();
            undo.writeLong(hash).writeInt(tag).writeLong(capState);
            undo.writeLong(id).writeByte(keyStates.length);
            for (int key = 0; key < keyStates.length; key++) {
                undo.writeInt(block.key(event, key)).writeVarint(keyStates[key]);
            }
            undo.writeInt(start);
        }
    }

    void beforeCapStateChange(long hash, int tag, long capState) {
        if (awaitsItsTurn(hash, tag)) {
            int start = undo.size();
            undo.writeLong(hash).writeInt(tag).writeLong(capState);
            undo.writeLong(0).writeByte(0).writeInt(start);
        }
    }

    private boolean awaitsItsTurn(long hash, int tag) {
        return Integer.toUnsignedLong(index.code(hash, tag, 0)) >= nextCode && range.contains(hash);
    }

    /** Returns the table's weight. */
    static long load(ByteReader piece, SheetIndex index, SheetPools pools, Listener listener) {
        long weight = piece.readVarlong();
        boolean notes = piece.readBoolean();
        while (piece.hasRemaining()) {
            if (notes) {
                undo(piece, listener);
            } else {
                index.add(Sheet.read(piece, pools));
            }
        }
        return weight;
    }

    /** A listener that was new stays, empty, which reads the same as its absence. */
    private static void undo(ByteReader note, Listener listener) {
        listener.turnTo(note.readLong(), note.readInt(), SheetIndex.ABSENT);
        listener.setCapState(note.readLong());
        long id = note.readLong();
        int keyCount = note.readByte();
        if (keyCount > 0) {
            listener.remove(id, note.readInt(), note.readVarint());
        }
        for (int key = 1; key < keyCount; key++) {
            listener.setRollupState(note.readInt(), note.readVarint());
        }
    }

    @Override
    public void close() {
        onClose.accept(this);
    }
}
