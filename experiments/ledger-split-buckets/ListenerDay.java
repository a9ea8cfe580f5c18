package hushcount.server.ledger.table;

import static hushcount.server.ledger.table.Listeners.CAP_STATE;
import static hushcount.server.ledger.table.Listeners.HASH;
import static hushcount.server.ledger.table.Listeners.IDS;
import static hushcount.server.ledger.table.Listeners.KEYS;
import static hushcount.server.ledger.table.Listeners.TAG;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import hushcount.wire.LittleEndian;
import java.util.ArrayList;
import java.util.List;

/**
 * What one shard's listeners had counted in one day: for each, its cap state, its event ids with their minutes, and a
 * state for each key. Nothing is shared between listeners, so none can change what another is told. Not thread-safe.
 */
public final class ListenerDay implements AutoCloseable {
    public static final int NONE = Listeners.NONE;

    // The addresses reach 16 GiB and the index 2^26 listeners. A weight is about 10 bytes.
    private static final long MOST_WEIGHT = 1_000_000_000;
    private static final int LISTENER_WEIGHT = 16;

    private final Memory memory = new Memory();
    private final Listeners listeners;
    private final FingerprintMaps ids;
    private final FingerprintMaps keys;
    private final List<Dump> dumps = new ArrayList<>();
    private final long[] records = new long[EventBlock.CAPACITY];
    private final long[] buckets = new long[EventBlock.CAPACITY];
    private long weight;
    private boolean closed;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads that warm the cache.
    private int touched;

    /** @param salt unknown to producers, so that they cannot crowd one bucket */
    public ListenerDay(long salt) {
        RecordPool.Pages pages = new RecordPool.Pages(memory);
        listeners = new Listeners(memory, salt);
        ids = new FingerprintMaps(memory, pages, Long.BYTES, Listeners.IDS_DEPTH - IDS, salt);
        keys = new FingerprintMaps(memory, pages, Integer.BYTES, Listeners.KEYS_DEPTH - KEYS, salt);
    }

    public long bytes() {
        return memory.bytes() + listeners.indexBytes();
    }

    /** Whether nothing more may be recorded. It depends on what was recorded alone, so all replicas agree. */
    public boolean isFull() {
        return weight >= MOST_WEIGHT;
    }

    /**
     * Brings what the block's events will need into the cache. An event needs a chain of loads that each miss; taking
     * one link of all the chains at a time lets the processor wait for them together.
     */
    public void prefetch(EventBlock block, int keyCount) {
        int size = block.size();
        int sum = 0;
        for (int event = 0; event < size; event++) {
            sum += listeners.touchSlot(block.hashes[event], block.tags[event]);
        }
        for (int event = 0; event < size; event++) {
            records[event] = listeners.record(listeners.guess(block.hashes[event], block.tags[event]));
        }
        for (int event = 0; event < size; event++) {
            sum += Memory.getInt(records[event] + TAG);
        }
        for (int event = 0; event < size; event++) {
            buckets[event] = ids.cellOf(records[event] + IDS, block.ids[event]);
        }
        sum += touchBuckets(ids, size);
        for (int key = 0; key < keyCount; key++) {
            for (int event = 0; event < size; event++) {
                buckets[event] = keys.cellOf(records[event] + KEYS, block.key(event, key));
            }
            sum += touchBuckets(keys, size);
        }
        touched = sum;
    }

    /** For a dump. Only a listener with one bucket gains, as a larger one's are read in long runs anyway. */
    private void prefetchListeners(int first, int count) {
        for (int index = 0; index < count; index++) {
            buckets[index] = ids.cellOf(listeners.record(first + index) + IDS, 0);
        }
        touched = touchBuckets(ids, count);
        for (int index = 0; index < count; index++) {
            buckets[index] = keys.cellOf(listeners.record(first + index) + KEYS, 0);
        }
        touched += touchBuckets(keys, count);
    }

    /** Starts from the buckets' cells. */
    private int touchBuckets(FingerprintMaps maps, int size) {
        int sum = 0;
        for (int event = 0; event < size; event++) {
            buckets[event] = memory.getAddress(buckets[event]);
        }
        for (int event = 0; event < size; event++) {
            sum += FingerprintMaps.countOf(buckets[event]);
        }
        for (int event = 0; event < size; event++) {
            sum += maps.touch(buckets[event]);
        }
        return sum;
    }

    /** The number of the event's listener, or {@link #NONE}, which the other methods take for one with no events. */
    public int find(EventBlock block, int event) {
        return listeners.find(block.hashes[event], block.tags[event]);
    }

    /** The minute of the day in which the event's id was counted, or -1. */
    public int countedMinute(int listener, EventBlock block, int event) {
        return ids.get(listeners.record(listener) + IDS, block.ids[event]) - 1;
    }

    public long capState(int listener) {
        return Memory.getLong(listeners.record(listener) + CAP_STATE);
    }

    /** Fills the array with the states of the event's keys. */
    public void keyStates(int listener, EventBlock block, int event, int[] states) {
        for (int key = 0; key < states.length; key++) {
            states[key] = keys.get(listeners.record(listener) + KEYS, block.key(event, key));
        }
    }

    /** Records a counted event, and the states that it leads to. */
    public void count(int listener, EventBlock block, int event, int minuteOfDay, long capState, int[] keyStates) {
        for (int index = 0; index < dumps.size(); index++) {
            dumps.get(index).beforeChange(listener, block, event, block.ids[event], keyStates.length);
        }
        weight += 1L + keyStates.length + (listener == NONE ? LISTENER_WEIGHT : 0);
        long record =
                listeners.record(listener == NONE ? listeners.add(block.hashes[event], block.tags[event]) : listener);
        Memory.putLong(record + CAP_STATE, capState);
        ids.add(record + IDS, block.ids[event], minuteOfDay + 1);
        for (int key = 0; key < keyStates.length; key++) {
            keys.put(record + KEYS, block.key(event, key), keyStates[key]);
        }
    }

    public boolean wasTallied(int listener, EventBlock block, int event) {
        return ids.get(listeners.record(listener) + IDS, ~block.ids[event]) != 0;
    }

    /**
     * Records that a capped event was tallied, under the complement of its id: it is no duplicate if it comes again. The
     * listener must have had an event counted.
     */
    public void noteTallied(int listener, EventBlock block, int event, long capState) {
        for (int index = 0; index < dumps.size(); index++) {
            dumps.get(index).beforeChange(listener, block, event, ~block.ids[event], 0);
        }
        weight++;
        ids.add(listeners.record(listener) + IDS, ~block.ids[event], 1);
        Memory.putLong(listeners.record(listener) + CAP_STATE, capState);
    }

    /** Starts to write out the listeners in a range as they are now. Events may be counted between its steps. */
    public Dump dump(HashRange range) {
        Dump dump = new Dump(range);
        dumps.add(dump);
        return dump;
    }

    /** Takes in a piece of a dump. Pieces must come in their order. */
    public void load(ByteReader piece) {
        weight = piece.readVarlong();
        while (piece.hasRemaining()) {
            long hash = piece.readLong();
            int tag = piece.readInt();
            int listener = listeners.find(hash, tag);
            long record = listeners.record(listener == NONE ? listeners.add(hash, tag) : listener);
            Memory.putLong(record + CAP_STATE, piece.readLong());
            ids.read(record + IDS, piece);
            keys.read(record + KEYS, piece);
        }
    }

    /** Frees the memory, as soon as no dump needs it. */
    @Override
    public void close() {
        closed = true;
        if (dumps.isEmpty()) {
            memory.close();
        }
    }

    /**
     * Writes each listener as it is when its turn comes, and then undoes, newest first, the changes that reached
     * listeners before their turn. So the result is exact, and counting never waits for more than one step.
     */
    public final class Dump implements AutoCloseable {
        private static final int PIECE_BYTES = 1 << 17;

        private final HashRange range;
        private final int end = listeners.end();
        private final long weightThen = weight;
        private final ByteWriter undo = new ByteWriter();
        private int next = NONE + 1;

        private Dump(HashRange range) {
            this.range = range;
        }

        public int listenersLeft() {
            return end - next;
        }

        public int undoBytes() {
            return undo.size();
        }

        /** Appends the next piece, and says whether more follow. */
        public boolean step(ByteWriter out) {
            out.writeVarint(weightThen);
            while (next < end && out.size() < PIECE_BYTES) {
                if (next % EventBlock.CAPACITY == 0) {
                    prefetchListeners(next, Math.min(end - next, EventBlock.CAPACITY));
                }
                long record = listeners.record(next++);
                if (range.contains(Memory.getLong(record + HASH))) {
                    writeHead(record, out);
                    ids.write(record + IDS, out);
                    keys.write(record + KEYS, out);
                }
            }
            while (undo.size() > 0 && out.size() < PIECE_BYTES) {
                int last = undo.size() - Integer.BYTES;
                int start = LittleEndian.getInt(undo.array(), last);
                out.writeRaw(undo.array(), start, last - start);
                undo.truncate(start);
            }
            return next < end || undo.size() > 0;
        }

        private void beforeChange(int listener, EventBlock block, int event, long id, int keyCount) {
            if (listener >= next && listener < end && range.contains(block.hashes[event])) {
                int start = undo.size();
                long record = listeners.record(listener);
                writeHead(record, undo);
                ids.writeOne(record + IDS, id, undo);
                undo.writeByte(0);
                for (int key = 0; key < keyCount; key++) {
                    keys.writeOne(record + KEYS, block.key(event, key), undo);
                }
                undo.writeByte(0).writeInt(start);
            }
        }

        private void writeHead(long record, ByteWriter out) {
            out.writeLong(Memory.getLong(record + HASH))
                    .writeInt(Memory.getInt(record + TAG))
                    .writeLong(Memory.getLong(record + CAP_STATE));
        }

        @Override
        public void close() {
            if (dumps.remove(this) && closed) {
                ListenerDay.this.close();
            }
        }
    }
}
