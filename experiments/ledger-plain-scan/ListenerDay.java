package hushcount.server.ledger.table;

import hushcount.wire.ByteReader;
import hushcount.wire.HashRange;
import java.util.ArrayList;
import java.util.List;

/**
 * What one shard's listeners had counted in one day: for each, its cap state, its event ids with their minutes, and a
 * state for each key. Nothing is shared between listeners, so none can change what another is told. Not thread-safe.
 *
 * <p>{@link #turnTo} names the event that the calls after it are about.
 */
public final class ListenerDay implements AutoCloseable {
    // A weight is about 10 bytes.
    private static final long MOST_WEIGHT = 1_000_000_000;
    private static final int LISTENER_WEIGHT = 16;

    private final Memory memory = new Memory();
    private final SheetIndex index;
    private final SheetPools pools;
    private final Listener listener;
    private final Prefetcher prefetcher;
    private final List<Dump> dumps = new ArrayList<>();
    private long firstKeyPlace;
    private long weight;
    private boolean closed;

    /** @param salt unknown to producers, so that they cannot crowd one sheet; the same for all who share dumps */
    public ListenerDay(long salt) {
        index = new SheetIndex(memory, salt);
        pools = new SheetPools(memory, index);
        listener = new Listener(memory, index, pools, salt);
        prefetcher = new Prefetcher(index, salt);
    }

    public long bytes() {
        return memory.bytes();
    }

    /** Whether nothing more may be recorded. It depends on what was recorded alone, so all replicas agree. */
    public boolean isFull() {
        return weight >= MOST_WEIGHT;
    }

    /** Brings what the block's events will need into the cache. */
    public void prefetch(EventBlock block, int keyCount) {
        prefetcher.fetch(block, keyCount);
    }

    /** Returns the minute of the day in which the event's id was counted, or -1. */
    public int turnTo(EventBlock block, int event) {
        listener.turnTo(block.hashes[event], block.tags[event]);
        return listener.valueOf(block.id(event)) - 1;
    }

    public long capState() {
        return listener.capState();
    }

    /** Fills the array with the states of the event's keys. */
    public void keyStates(EventBlock block, int event, int[] states) {
        firstKeyPlace = listener.findKey(block.key(event, 0));
        states[0] = Listener.valueAt(firstKeyPlace);
        for (int key = 1; key < states.length; key++) {
            states[key] = Listener.valueAt(listener.findKey(block.key(event, key)));
        }
    }

    /** After {@link #keyStates}, records a counted event and the states that it leads to. The cap state is not 0. */
    public void count(EventBlock block, int event, int minuteOfDay, long capState, int[] keyStates) {
        beforeChange(block, event, block.id(event), keyStates.length);
        weight += 1L + keyStates.length + (listener.capState() == 0 ? LISTENER_WEIGHT : 0);
        listener.setCapState(capState);
        for (int key = 0; key < keyStates.length; key++) {
            int fingerprint = block.key(event, key);
            listener.putKey(key == 0 ? firstKeyPlace : listener.findKey(fingerprint), fingerprint, keyStates[key]);
        }
        listener.addId(block.id(event), minuteOfDay + 1);
    }

    public boolean wasTallied(EventBlock block, int event) {
        return listener.valueOf(~block.id(event)) != 0;
    }

    /** Records that a capped event was tallied, under the complement of its id: it is no duplicate if it comes again. */
    public void noteTallied(EventBlock block, int event, long capState) {
        beforeChange(block, event, ~block.id(event), 0);
        weight++;
        listener.setCapState(capState);
        listener.addId(~block.id(event), 1);
    }

    private void beforeChange(EventBlock block, int event, long id, int keyCount) {
        for (int dump = 0; dump < dumps.size(); dump++) {
            dumps.get(dump).beforeChange(listener, block, event, id, keyCount);
        }
    }

    /** Starts to write out the listeners in a range as they are now. Events may be counted between its steps. */
    public Dump dump(HashRange range) {
        dumps.add(new Dump(index, range, weight, this::forget));
        return dumps.getLast();
    }

    /** Takes in a piece of a dump. Pieces must come in their order. */
    public void load(ByteReader piece) {
        weight = Dump.load(piece, index, pools, listener);
    }

    /** Frees the memory, as soon as no dump needs it. */
    @Override
    public void close() {
        closed = true;
        if (dumps.isEmpty()) {
            memory.close();
        }
    }

    private void forget(Dump dump) {
        if (dumps.remove(dump) && closed) {
            close();
        }
    }
}
