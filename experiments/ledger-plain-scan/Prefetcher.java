package hushcount.server.ledger.table;

/**
 * Brings what a block's events will need into the cache, and changes nothing. An event needs a chain of loads that each
 * miss; taking one link of all the chains at a time, in short loops, lets the processor wait for them together.
 */
final class Prefetcher {
    private final SheetIndex index;
    private final long salt;
    private final int[] codes = new int[EventBlock.CAPACITY];
    private final long[] sheets = new long[EventBlock.CAPACITY];
    /** The events whose listeners have several sheets, and those listeners' depths. */
    private final int[] deepEvents = new int[EventBlock.CAPACITY];

    private final int[] depths = new int[EventBlock.CAPACITY];

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads.
    private int touched;

    Prefetcher(SheetIndex index, long salt) {
        this.index = index;
        this.salt = salt;
    }

    void fetch(EventBlock block, int keyCount) {
        for (int event = 0; event < block.size(); event++) {
            codes[event] = index.code(block.hashes[event], block.tags[event], 0);
        }
        fetchHeads(block.size());
        int deep = fetchLoneSheets(block.size());
        if (deep > 0) {
            fetchParts(block, deep, -1);
            for (int key = 0; key < keyCount; key++) {
                fetchParts(block, deep, key);
            }
        }
    }

    private void fetchHeads(int count) {
        for (int at = 0; at < count; at++) {
            sheets[at] = index.home(codes[at]);
        }
        touchEach(count);
        for (int at = 0; at < count; at++) {
            sheets[at] = index.guess(codes[at]);
        }
        touchEach(count);
    }

    private void touchEach(int count) {
        int sum = 0;
        for (int at = 0; at < count; at++) {
            sum += Memory.getByte(sheets[at]);
        }
        touched += sum;
    }

    /** Returns how many events need other sheets. */
    private int fetchLoneSheets(int count) {
        int deep = 0;
        int sum = 0;
        for (int event = 0; event < count; event++) {
            long sheet = sheets[event];
            if (Sheet.depth(sheet) == 0) {
                sum += Sheet.touch(sheet, sheet + Sheet.bytes(sheet));
            } else {
                deepEvents[deep] = event;
                depths[deep++] = Sheet.depth(sheet);
            }
        }
        touched += sum;
        return deep;
    }

    /** Fetches the sheets of one of the keys, or of the ids if that is -1: the half to scan, or all if it must grow. */
    private void fetchParts(EventBlock block, int count, int key) {
        for (int at = 0; at < count; at++) {
            int event = deepEvents[at];
            int part = Listener.partOf(key < 0 ? block.id(event) : block.key(event, key), depths[at], salt);
            codes[at] = index.code(block.hashes[event], block.tags[event], part);
        }
        fetchHeads(count);
        int sum = 0;
        for (int at = 0; at < count; at++) {
            long sheet = sheets[at];
            long gap = sheet + Sheet.frontBytes(sheet);
            long end = sheet + Sheet.bytes(sheet);
            boolean whole = Sheet.freeBytes(sheet) < (key < 0 ? Sheet.ID_BYTES : Sheet.KEY_BYTES);
            sum += Sheet.touch(whole || key >= 0 ? sheet : gap, whole || key < 0 ? end : gap + Sheet.KEY_BYTES);
        }
        touched += sum;
    }
}
