package hushcount.server.ledger.legacy.table;

import hushcount.server.store.HugePages;
import hushcount.server.store.RawMemory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table's memory, as pages that its regions take and give back. Only a page's region knows its address, so the
 * highest pages can move into the gaps, and whole huge pages go back to the system.
 */
final class PagePool implements AutoCloseable {
    static final int PAGE_BITS = 16;
    static final int PAGE_BYTES = 1 << PAGE_BITS;

    private static final int IN_HUGE_PAGE = HugePages.BYTES / PAGE_BYTES;
    // The first slabs are too short for a huge page, so that a small table takes little.
    private static final int SHORT_SLABS = 4;
    private static final int IN_SHORT_SLAB = IN_HUGE_PAGE - 1;
    private static final int IN_SHORT_SLABS = SHORT_SLABS * IN_SHORT_SLAB;
    private static final int IN_SLAB = 16 * IN_HUGE_PAGE;
    private static final int MOST_MOVES = 256;

    private record Use(Region region, int place) {}

    private final List<HugePages> slabs = new ArrayList<>();
    /** By page number. Null for a gap, and for a page that only a dump still needs. */
    private final List<@Nullable Use> uses = new ArrayList<>();

    private final BitSet gaps = new BitSet();
    private final BitSet keptForDumps = new BitSet();
    private final List<Dump> dumps = new ArrayList<>();
    private boolean beingDumped;
    private boolean closed;

    /** Returns the number of a page of zeros. */
    int take(Region region, int place) {
        int number = gaps.nextSetBit(0);
        if (number >= 0) {
            gaps.clear(number);
        } else {
            number = uses.size();
            if (slabOf(number) == slabs.size()) {
                slabs.add(new HugePages((long) PAGE_BYTES * (slabs.size() < SHORT_SLABS ? IN_SHORT_SLAB : IN_SLAB)));
            }
            uses.add(null);
        }
        uses.set(number, new Use(region, place));
        RawMemory.clear(address(number), PAGE_BYTES);
        return number;
    }

    void giveBack(int number) {
        uses.set(number, null);
        boolean needed = dumps.stream().anyMatch(dump -> dump.needs(address(number)));
        (needed ? keptForDumps : gaps).set(number);
    }

    long address(int number) {
        return slabs.get(slabOf(number)).memory().address() + offsetOf(number);
    }

    /** All that the system has had to provide. */
    long bytes() {
        return (long) PAGE_BYTES * roundUp(uses.size());
    }

    /** Must precede each change to bytes that mattered before it. They lie within one page. */
    void beforeWrite(long address, int bytes) {
        if (beingDumped) {
            dumps.forEach(dump -> dump.beforeWrite(address, bytes));
        }
    }

    boolean isBeingDumped() {
        return beingDumped;
    }

    void beginDump(Dump dump) {
        dumps.add(dump);
        beingDumped = true;
    }

    void endDump(Dump dump) {
        if (dumps.remove(dump) && dumps.isEmpty()) {
            beingDumped = false;
            gaps.or(keptForDumps);
            keptForDumps.clear();
            if (closed) {
                close();
            }
        }
    }

    /** Closes some gaps if there are too many, and says whether it did. No dump may be under way. */
    boolean shrink() {
        int tolerated = 4 + uses.size() / 64;
        if (gaps.cardinality() <= tolerated) {
            return false;
        }
        for (int moves = 0; moves < MOST_MOVES && !gaps.isEmpty(); moves++) {
            int last = uses.size() - 1;
            Use use = uses.removeLast();
            int gap = use == null ? last : gaps.nextSetBit(0);
            gaps.clear(gap);
            if (use != null) {
                RawMemory.copy(address(last), address(gap), PAGE_BYTES);
                uses.set(gap, use);
                use.region().moved(use.place(), gap);
            }
        }
        releaseFrom(roundUp(uses.size()));
        return true;
    }

    /** Frees the memory, as soon as no dump needs it. */
    @Override
    public void close() {
        closed = true;
        if (dumps.isEmpty()) {
            uses.clear();
            releaseFrom(0);
        }
    }

    private void releaseFrom(int number) {
        long offset = offsetOf(number);
        while (slabs.size() > slabOf(number) + Long.signum(offset)) {
            slabs.removeLast().close();
        }
        if (offset > 0) {
            HugePages slab = slabs.getLast();
            slab.discard(offset, slab.memory().byteSize() - offset);
            slab.preferHugePages();
        }
    }

    private static int roundUp(int pages) {
        return pages <= IN_SHORT_SLABS ? pages : pages + Math.floorMod(IN_SHORT_SLABS - pages, IN_HUGE_PAGE);
    }

    private static int slabOf(int number) {
        return number < IN_SHORT_SLABS ? number / IN_SHORT_SLAB : SHORT_SLABS + (number - IN_SHORT_SLABS) / IN_SLAB;
    }

    private static long offsetOf(int number) {
        return (long) PAGE_BYTES
                * (number < IN_SHORT_SLABS ? number % IN_SHORT_SLAB : (number - IN_SHORT_SLABS) % IN_SLAB);
    }
}
