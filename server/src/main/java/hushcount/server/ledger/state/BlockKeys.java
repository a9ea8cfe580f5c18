package hushcount.server.ledger.state;

import hushcount.privacy.Parameters;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.table.EventBlock;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.SipLanes;
import org.jspecify.annotations.Nullable;

/** The keys of a block's events, encoded and hashed. Each step is a short loop over the block, which compiles best. */
final class BlockKeys {
    private static final int EVENTS = EventBlock.CAPACITY;

    private final Genesis.HashKey countKey;
    private final SipLanes hasher = new SipLanes(EVENTS);
    /** Starts with a copy of the events. A main key is usually there already, but for its first byte. */
    private final ByteWriter bytes = new ByteWriter();

    // In the batch: the byte before each event's values, and their end.
    private final int[] befores = new int[EVENTS];
    private final int[] ends = new int[EVENTS];

    // By key, and then by event. An event without the key has an empty one.
    private final int[][] starts = new int[Parameters.MAX_KEYS][EVENTS];
    private final int[][] lengths = new int[Parameters.MAX_KEYS][EVENTS];
    private final long[][] hashes = new long[Parameters.MAX_KEYS][EVENTS];

    BlockKeys(Genesis.HashKey countKey) {
        this.countKey = countKey;
    }

    void noteValues(int event, EventBatch.Cursor source) {
        befores[event] = source.valuesOffset() - 1;
        ends[event] = source.valuesEnd();
    }

    /** Makes the keys of the events that have a book, and tells the block of them. */
    void make(EventBlock block, byte[] batch, @Nullable CompiledDayRules[] books) {
        bytes.clear();
        bytes.writeRaw(batch, befores[0], ends[block.size() - 1] - befores[0]);
        for (int key = 0, mostKeys = 1; key < mostKeys; key++) {
            mostKeys = encode(key, block.size(), batch, books);
            hasher.hash64(
                    countKey.k0(), countKey.k1(), bytes.array(), starts[key], lengths[key], block.size(), hashes[key]);
            block.setKeys(key, hashes[key]);
        }
    }

    /** Returns the most keys that any event has. */
    private int encode(int key, int events, byte[] batch, @Nullable CompiledDayRules[] books) {
        int[] keyStarts = starts[key];
        int[] keyLengths = lengths[key];
        int mostKeys = 0;
        for (int event = 0; event < events; event++) {
            CompiledDayRules book = books[event];
            int keyCount = book == null ? 0 : book.keyCount();
            if (book != null && key == 0 && book.mainKeyIsAllValues()) {
                keyStarts[event] = befores[event] - befores[0];
                keyLengths[event] = ends[event] - befores[event];
                bytes.array()[keyStarts[event]] = 0;
            } else {
                keyStarts[event] = bytes.size();
                if (book != null && key < keyCount) {
                    book.writeKey(key, batch, befores[event], bytes);
                }
                keyLengths[event] = bytes.size() - keyStarts[event];
            }
            mostKeys = Math.max(mostKeys, keyCount);
        }
        return mostKeys;
    }

    void count(int event, int key, int minute, Outflow outflow) {
        outflow.add(minute, hashes[key][event], bytes.array(), starts[key][event], lengths[key][event]);
    }

    void writeGroup(int event, CompiledDayRules book, ByteWriter out) {
        book.writeGroup(bytes.array(), starts[0][event], out);
    }
}
