package hushcount.server.ledger.legacy.table;

import hushcount.server.store.RawMemory;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import hushcount.wire.LittleEndian;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies out some slots as they were at one moment, page after page, while counting goes on. Until a page's turn comes,
 * whatever is overwritten in it is noted, and then put back in the copy. So loading only appends pages.
 *
 * <pre>
 * piece:  records
 * record: BEGIN (1), the slot's first and last hash (8 each)
 *         | a region's place in the slot (1), a page's length (varint), its bytes
 *         | ARCHIVE (1), the number of listeners, and each one's number of archived ids (varints)
 *         | IDS (1), their number (varint), each id (8) and its minute (varint)
 *         | END (1)
 * </pre>
 */
public final class Dump implements AutoCloseable {
    private static final int PIECE_BYTES = 1 << 17;
    private static final int IDS_IN_STEP = PagePool.PAGE_BYTES / IdFile.RECORD_BYTES;
    private static final int ARCHIVE = 0xfc;
    private static final int IDS = 0xfd;
    private static final int BEGIN = 0xfe;
    private static final int END = 0xff;

    private sealed interface Step {}

    private record Begin(HashRange range) implements Step {}

    /** @param notes each is some earlier bytes, and then their offset and their length (4 together) */
    private record Page(int region, long address, int bytes, ByteWriter notes) implements Step {}

    private record Archive(IdArchive archive) implements Step {}

    private record Ids(int from, int to) implements Step {}

    private record End() implements Step {}

    private final PagePool pool;
    private final Deque<Step> steps = new ArrayDeque<>();
    private final Map<Long, Page> waiting = new HashMap<>();
    private final List<IdFile> files = new ArrayList<>();
    private IdFile.@Nullable Reader archived;
    private int idSteps;
    private long noteBytes;

    Dump(PagePool pool, List<Slot> slots) {
        this.pool = pool;
        for (Slot slot : slots) {
            steps.add(new Begin(slot.range));
            List<Region> regions = slot.regions();
            for (int place = 0; place < regions.size(); place++) {
                addPages(place, regions.get(place));
            }
            if (slot.archive != null) {
                addArchive(slot.archive);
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

    private void addArchive(IdArchive archive) {
        archive.file.retain();
        files.add(archive.file);
        steps.add(new Archive(archive));
        for (int from = 0; from < archive.file.size; from += IDS_IN_STEP) {
            steps.add(new Ids(from, Math.min(archive.file.size, from + IDS_IN_STEP)));
            idSteps++;
        }
    }

    /** The pages that are still to be written. */
    public long left() {
        return (long) waiting.size() + idSteps;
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
                case Archive(IdArchive archive) -> begin(archive, out);
                case Ids ids -> write(ids, Objects.requireNonNull(archived), out);
                case End _ -> out.writeByte(END);
            }
        }
        return !steps.isEmpty();
    }

    private void begin(IdArchive archive, ByteWriter out) {
        archived = archive.file.new Reader();
        out.writeByte(ARCHIVE).writeVarint(archive.listeners());
        IntStream.range(0, archive.listeners()).map(archive::count).forEach(out::writeVarint);
    }

    private void write(Ids ids, IdFile.Reader reader, ByteWriter out) {
        out.writeByte(IDS).writeVarint(ids.to() - ids.from());
        for (int place = ids.from(); place < ids.to(); place++) {
            out.writeLong(reader.id(place)).writeVarint(reader.minute(place));
        }
        idSteps--;
    }

    private void write(Page page, ByteWriter out) {
        int start = out.writeByte(page.region()).writeVarint(page.bytes()).size();
        RawMemory.copyTo(out, page.address(), page.bytes());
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
            RawMemory.copyTo(page.notes(), address, bytes);
            page.notes().writeInt(offset << Character.SIZE | bytes);
            noteBytes += bytes + Integer.BYTES;
        }
    }

    static void load(ByteReader piece, Slots slots) {
        while (piece.hasRemaining()) {
            int kind = piece.readByte();
            switch (kind) {
                case BEGIN -> slots.append(new HashRange(piece.readLong(), piece.readLong()));
                case ARCHIVE ->
                    slots.last()
                            .beginArchive(IntStream.generate(piece::readVarint)
                                    .limit(piece.readCount())
                                    .toArray());
                case IDS -> {
                    IdArchive archive = Objects.requireNonNull(slots.last().archive);
                    for (int left = piece.readCount(); left > 0; left--) {
                        archive.add(piece.readLong(), piece.readVarint());
                    }
                }
                case END -> slots.last().finishLoading();
                default -> slots.last().regions().get(kind).load(piece, piece.readVarint());
            }
        }
    }

    @Override
    public void close() {
        files.forEach(IdFile::release);
        files.clear();
        pool.endDump(this);
    }
}
