package hushcount.server.ledger.table;

/**
 * Brings what a block's events will need into the cache, and changes nothing. An event needs a chain of loads that each
 * miss; taking one link of all the chains at a time, in short loops, lets the processor wait for them together.
 */
final class Prefetcher {
    private static final int LINE = Memory.LINE_BYTES;
    /** Of one sheet, with some listed twice. */
    private static final int MOST_LINES = Sheet.bytesFor(Sheet.EVENTS, Sheet.MOST_EVENTS) / LINE + 4;

    private final SheetIndex index;
    private final Parts ids;
    private final Parts keys;
    private final Parts rollups;
    private final int[] codes = new int[EventBlock.CAPACITY];
    private final long[] firstSlots = new long[EventBlock.CAPACITY];
    private final long[] firstSheets = new long[EventBlock.CAPACITY];
    private final long[] partSlots = new long[EventBlock.CAPACITY];
    private final long[] partSheets = new long[EventBlock.CAPACITY];
    private final long[] lines = new long[EventBlock.CAPACITY * MOST_LINES];
    private int splitsThen;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads.
    private int touched;

    Prefetcher(SheetIndex index, Parts ids, Parts keys, Parts rollups) {
        this.index = index;
        this.ids = ids;
        this.keys = keys;
        this.rollups = rollups;
    }

    void fetch(EventBlock block, int keyCount) {
        for (int event = 0; event < block.size(); event++) {
            codes[event] = index.code(block.hashes[event], block.tags[event], 0);
        }
        splitsThen = index.splits();
        fetchHeads(block.size(), firstSlots, firstSheets);
        if (fetchBodies(block.size(), firstSheets, Sheet.EVENTS)) {
            fetchParts(block, ids, 0);
            for (int key = 0; key < keyCount; key++) {
                fetchParts(block, key == 0 ? keys : rollups, key);
            }
        }
    }

    /** A slot in use that is probably the event's listener's, or {@code ABSENT}. */
    long likelySlot(int event) {
        return index.splits() == splitsThen ? firstSlots[event] : SheetIndex.ABSENT;
    }

    private void fetchParts(EventBlock block, Parts parts, int key) {
        int kind = parts.kind;
        int count = 0;
        for (int event = 0; event < block.size(); event++) {
            long first = firstSheets[event];
            if (Sheet.parts(first, kind) > 0) {
                int part = parts.partFor(first, kind == Sheet.IDS ? block.id(event) : block.key(event, key));
                codes[count++] = index.code(block.hashes[event], block.tags[event], part);
            }
        }
        fetchHeads(count, partSlots, partSheets);
        fetchBodies(count, partSheets, kind);
    }

    private void fetchHeads(int count, long[] slots, long[] sheets) {
        for (int at = 0; at < count; at++) {
            sheets[at] = index.home(codes[at]);
        }
        touchEach(sheets, count, 0);
        for (int at = 0; at < count; at++) {
            slots[at] = index.guess(codes[at], sheets[at]);
            sheets[at] = index.sheetAt(slots[at]);
        }
        touchEach(sheets, count, LINE);
    }

    /** A neighbouring line costs half as much if it is asked for at the same time. */
    private void touchEach(long[] addresses, int count, int neighbour) {
        int sum = 0;
        for (int at = 0; at < count; at++) {
            sum += Memory.getByte(addresses[at], 0) + Memory.getByte(addresses[at] + neighbour, 0);
        }
        touched += sum;
    }

    /**
     * Fetches each sheet's marks and the place of its next rest, or all of it if it must grow. The lines are listed first,
     * since only a short loop keeps many loads under way. Returns whether any sheet has parts.
     */
    private boolean fetchBodies(int count, long[] sheets, int kind) {
        int wanted = 0;
        boolean parts = false;
        for (int at = 0; at < count; at++) {
            long sheet = sheets[at];
            int entries = Sheet.entries(sheet);
            int bytes = Sheet.bytes(sheet);
            int free = bytes - Sheet.bytesFor(kind, entries + 1);
            int marksEnd = (int) (Sheet.markAt(sheet, kind, entries + 1) - sheet);
            int last = Math.max(marksEnd, bytes & (free >> (Integer.SIZE - 1))) - 1;
            int rest = Math.max(0, marksEnd + free);
            wanted = want(wanted, sheet, Math.min(2 * LINE, last));
            wanted = want(wanted, sheet, last);
            wanted = want(wanted, sheet, rest + Sheet.restBytes(kind) - 1);
            wanted = want(wanted, sheet, rest);
            for (int offset = 3 * LINE; offset < last; offset += LINE) {
                lines[wanted++] = sheet + offset;
            }
            parts |= Sheet.hasParts(sheet);
        }
        touchEach(lines, wanted, 0);
        return parts;
    }

    /** Lists a place in a sheet, unless its line came with the head. It takes no branch. */
    private int want(int wanted, long sheet, int offset) {
        lines[wanted] = sheet + offset;
        return wanted + ((2 * LINE - 1 - ((int) sheet & (LINE - 1)) - offset) >>> (Integer.SIZE - 1));
    }
}
