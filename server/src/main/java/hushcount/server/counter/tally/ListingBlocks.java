package hushcount.server.counter.tally;

import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Section;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Writes one minute's {@link Listings} of one kind. Keys may be long and many, so all but a small rest leave the heap. */
final class ListingBlocks {
    private static final int BLOCK_BYTES = 1 << 20;

    /** Every shard may hold so much until its next checkpoint. */
    static final int MOST_HEAP_BYTES = 1 << 17;

    private final Section.Kind kind;
    private final int minute;
    private final UnaryOperator<Section> spill;
    private final List<Section> blocks = new ArrayList<>();
    private ByteWriter open = new ByteWriter(0);

    ListingBlocks(Section.Kind kind, int minute, UnaryOperator<Section> spill) {
        this.kind = kind;
        this.minute = minute;
        this.spill = spill;
    }

    void add(int ordinal, byte[] key) {
        Listings.write(open, minute, ordinal, key);
        if (open.size() >= BLOCK_BYTES) {
            endBlock();
        }
    }

    List<Section> finish() {
        if (open.size() > 0) {
            endBlock();
        }
        return blocks;
    }

    private void endBlock() {
        Section block = Section.of(kind, minute, minute, open);
        blocks.add(open.size() > MOST_HEAP_BYTES ? spill.apply(block) : block);
        open = new ByteWriter(0);
    }
}
