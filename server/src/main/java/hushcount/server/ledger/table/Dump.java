package hushcount.server.ledger.table;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import hushcount.wire.LittleEndian;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Copies out some slots as they were at one moment, page after page, while counting goes on. Until a page's turn comes,
 * whatever is overwritten in it is noted, and then put back in the copy. So loading only appends pages.
 *
 * <pre>
 * piece:  records
 * record: BEGIN (1), the slot's first and last hash (8 each)
 *         | a region's place in the slot (1), a page's length (varint), its bytes
 *         | END (1)
 * </pre>
 */
public final class Dump implements AutoCloseable {
    private static final int PIECE_BYTES = 1 << 17;
    private static final int BEGIN = 0xfe;
    private static final int END = 0xff;

    private sealed interface Step {}

    private record Begin(HashRange range) implements Step {}

    /** @param notes each is some earlier bytes, and then their offset and their length (4 together) */
    private record Page(int region, long address, int bytes, ByteWriter notes) implements Step {}

    private record End() implements Step {}

    private final PagePool pool;
    private final Deque<Step> steps = new ArrayDeque<>();
    private final Map<Long, Page> waiting = new HashMap<>();
    private long noteBytes;

    Dump(PagePool pool, List<Slot> slots) {
        this.pool = pool;
        for (Slot slot : slots) {
            steps.add(new Begin(slot.range));
            List<Region> regions = slot.regions();
            for (int place = 0; place < regions.size(); place++) {
                addPages(place, regions.get(place));
            }
            steps.add(new End());
        }
        pool.beginDump(this);
    }

    private void addPages(int place, Region region) {
        for (int number = 0; number < region.pages(); number++) {
            Page page = new Page(place, region.pageAddress(number), region.bytesInPage(number), new ByteWriter(0));
            steps.add(page);
            waiting.put(page.address() / PagePool.PAGE_BYTES, page);
        }
    }

    /** The pages that are still to be written. */
    public long left() {
        return waiting.size();
    }

    /** The heap that the notes take. */
    public long undoBytes() {
        return noteBytes;
    }

    /** Appends the next piece, and says whether more follow. */
    public boolean step(ByteWriter out) {
        while (!steps.isEmpty() && out.size() < PIECE_BYTES) {
            switch (steps.removeFirst()) {
                case Begin(HashRange range) ->
                    out.writeByte(BEGIN).writeLong(range.first()).writeLong(range.last());
                case Page page -> write(page, out);
                case End _ -> out.writeByte(END);
            }
        }
        return !steps.isEmpty();
    }

    private void write(Page page, ByteWriter out) {
        int start = out.writeByte(page.region()).writeVarint(page.bytes()).size();
        Memory.copyTo(out, page.address(), page.bytes());
        byte[] notes = page.notes().array();
        for (int end = page.notes().size(); end > 0; ) {
            int where = LittleEndian.getInt(notes, end - Integer.BYTES);
            int bytes = where & Character.MAX_VALUE;
            end -= Integer.BYTES + bytes;
            System.arraycopy(notes, end, out.array(), start + (where >>> Character.SIZE), bytes);
        }
        noteBytes -= page.notes().size();
        waiting.remove(page.address() / PagePool.PAGE_BYTES);
    }

    boolean needs(long address) {
        return waiting.containsKey(address / PagePool.PAGE_BYTES);
    }

    void beforeWrite(long address, int bytes) {
        Page page = waiting.get(address / PagePool.PAGE_BYTES);
        int offset = (int) (address % PagePool.PAGE_BYTES);
        if (page != null && offset < page.bytes()) {
            Memory.copyTo(page.notes(), address, bytes);
            page.notes().writeInt(offset << Character.SIZE | bytes);
            noteBytes += bytes + Integer.BYTES;
        }
    }

    static void load(ByteReader piece, Slots slots) {
        while (piece.hasRemaining()) {
            int kind = piece.readByte();
            switch (kind) {
                case BEGIN -> slots.append(new HashRange(piece.readLong(), piece.readLong()));
                case END -> slots.last().finishLoading();
                default -> slots.last().regions().get(kind).load(piece, piece.readVarint());
            }
        }
    }

    @Override
    public void close() {
        pool.endDump(this);
    }
}
