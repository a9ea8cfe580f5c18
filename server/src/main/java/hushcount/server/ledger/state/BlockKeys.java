package hushcount.server.ledger.state;

import static hushcount.server.ledger.slot.SlotJudge.CAPACITY;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.slot.FieldHasher;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventColumns;
import hushcount.wire.SipHash;
import hushcount.wire.SipLanes;
import java.util.Arrays;

/** The keys of a block's events, encoded and hashed. */
public final class BlockKeys {
    private final Genesis.HashKey countKey;
    private final EventColumns events;
    private final SipLanes hasher = new SipLanes(CAPACITY);
    /** Starts with a copy of the events. A main key is usually there already, but for its first byte. */
    private final ByteWriter bytes = new ByteWriter();
    /** The batch's offset of the copy's first byte. */
    private int origin;

    // By key, and then by event.
    private final int[][] starts = new int[Parameters.MAX_KEYS][CAPACITY];
    private final int[][] lengths = new int[Parameters.MAX_KEYS][CAPACITY];
    private final long[][] hashes = new long[Parameters.MAX_KEYS][CAPACITY];

    public BlockKeys(Genesis.HashKey countKey, EventColumns events) {
        this.countKey = countKey;
        this.events = events;
    }

    /** By key index, and then by event. */
    public long[][] hashes() {
        return hashes;
    }

    /** Takes the values of the block's new events from their batch. */
    public void copy(byte[] batch) {
        origin = events.valuesOffsets[0] - 1;
        bytes.clear();
        bytes.writeRaw(batch, origin, events.valuesEnds[events.size() - 1] - origin);
    }

    /** Makes every event's keys. */
    public void make(CompiledDayRules book) {
        make(book, book.keyCount());
    }

    /** The same for a judge whose rows are hashed later. Only the main keys get their hashes. */
    public void makeForSlots(CompiledDayRules book) {
        make(book, 1);
    }

    private void make(CompiledDayRules book, int hashedKeys) {
        int size = events.size();
        for (int key = 0; key < book.keyCount(); key++) {
            if (key == 0 && book.mainKeyIsAllValues()) {
                useValues(size);
            } else {
                encode(book, key, 0, size);
            }
            if (key < hashedKeys) {
                hasher.hash64(
                        countKey.k0(), countKey.k1(), bytes.array(), starts[key], lengths[key], size, hashes[key]);
            }
        }
    }

    /** The same for one event of another day. */
    public void makeAnew(CompiledDayRules book, int event) {
        for (int key = 0; key < book.keyCount(); key++) {
            encode(book, key, event, event + 1);
            hashes[key][event] = SipHash.hash64(
                    countKey.k0(), countKey.k1(), bytes.array(), starts[key][event], lengths[key][event]);
        }
    }

    /** Gives the hashes that slots take, by key index and then by event, for some events whose keys have been made. */
    public void hashFields(CompiledDayRules book, FieldHasher fields, int from, int to, long[][] out) {
        for (int key = 0; key < book.keyCount(); key++) {
            for (int event = from; event < to; event++) {
                // A rollup from the catalogue that has no key for the event has only its index here.
                out[key][event] = lengths[key][event] == 1
                        ? 0
                        : fields.hash(bytes.array(), starts[key][event], hashes[key][event]);
            }
        }
    }

    /** The block's events and keys. Writing a key may replace the array. */
    byte[] array() {
        return bytes.array();
    }

    /** Where a value of an event starts in that array, with its length. */
    int valueOffset(int event, int field) {
        return KeyCodec.fieldOffset(bytes.array(), events.valuesOffsets[event] - 1 - origin, field);
    }

    /** Starts a key that takes the place of the event's present one. The caller writes its fields, and calls {@link #endKey}. */
    ByteWriter beginKey(int key, int event) {
        starts[key][event] = bytes.size();
        return bytes.writeByte(key);
    }

    /** It needs no hash of the whole key, which {@link FieldHasher} takes only on a day without rollups. */
    void endKey(int key, int event) {
        lengths[key][event] = bytes.size() - starts[key][event];
    }

    private void useValues(int size) {
        int[] keyStarts = starts[0];
        int[] keyLengths = lengths[0];
        byte[] copy = bytes.array();
        for (int event = 0; event < size; event++) {
            int before = events.valuesOffsets[event] - 1;
            keyStarts[event] = before - origin;
            keyLengths[event] = events.valuesEnds[event] - before;
            copy[before - origin] = 0;
        }
    }

    private void encode(CompiledDayRules book, int key, int from, int to) {
        for (int event = from; event < to; event++) {
            starts[key][event] = bytes.size();
            book.writeKey(key, bytes.array(), events.valuesOffsets[event] - 1 - origin, bytes);
            lengths[key][event] = bytes.size() - starts[key][event];
        }
    }

    /** Counts one key of each of the listed events. */
    void count(int key, int[] listed, int count, int minute, RowSink sink) {
        sink.addAll(minute, hashes[key], bytes.array(), starts[key], lengths[key], listed, count);
    }

    void count(int key, int event, int minute, RowSink sink) {
        sink.add(minute, hashes[key][event], bytes.array(), starts[key][event], lengths[key][event]);
    }

    byte[] copyOf(int key, int event) {
        return Arrays.copyOfRange(bytes.array(), starts[key][event], starts[key][event] + lengths[key][event]);
    }

    public boolean isPreferred(int event, CompiledDayRules book) {
        return !book.preferences.isEmpty()
                && book.preferences.contains(bytes.array(), starts[0][event], lengths[0][event]);
    }

    public int priceStep(int event, Prices prices) {
        return prices.stepOf(bytes.array(), starts[0][event], lengths[0][event]);
    }

    void writeGroup(int event, CompiledDayRules book, ByteWriter out) {
        book.writeGroup(bytes.array(), starts[0][event], out);
    }
}
