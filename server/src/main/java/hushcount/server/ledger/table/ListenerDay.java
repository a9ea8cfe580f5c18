package hushcount.server.ledger.table;

import hushcount.wire.ByteReader;
import hushcount.wire.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;

/**
 * What one shard's listeners had counted in one day: for each, its cap states, its event ids with their minutes, and a
 * state for each key. Nothing is shared between listeners, so none can change what another is told. Not thread-safe.
 *
 * <p>{@link #turnTo} names the event that the calls after it are about. A rollup's cap state is kept as that of a
 * listener without events, who has the same hash and another tag.
 */
public final class ListenerDay implements AutoCloseable {
    // A weight is about 10 bytes.
    private static final long MOST_WEIGHT = 1_000_000_000;
    private static final int LISTENER_WEIGHT = 16;

    private final Memory memory = new Memory();
    private final SheetIndex index;
    private final SheetPools pools;
    private final Listener listener;
    private final Listener ofRollup;
    private final Prefetcher prefetcher;
    private final List<Dump> dumps = new ArrayList<>();
    /** What {@link #readStates} found, which a dump under way needs. */
    private int[] keyStatesBefore = {};

    private long weight;
    private boolean closed;

    /** @param salt unknown to producers, so that they cannot crowd one sheet; the same for all who share dumps */
    public ListenerDay(long salt) {
        index = new SheetIndex(memory, salt);
        pools = new SheetPools(memory, index);
        listener = new Listener(index, pools, salt);
        ofRollup = new Listener(index, pools, salt);
        prefetcher = new Prefetcher(index, listener.ids, listener.keys, listener.rollups);
    }

    public long bytes() {
        return memory.bytes();
    }

    /** Whether nothing more may be recorded. It depends on what was recorded alone, so all replicas agree. */
    public boolean isFull() {
        return weight >= MOST_WEIGHT;
    }

    /** What {@link #isFull} goes by. */
    public long weight() {
        return weight;
    }

    public void setWeight(long weight) {
        this.weight = weight;
    }

    /** Brings what the block's events will need into the cache. */
    public void prefetch(EventBlock block, int keyCount) {
        prefetcher.fetch(block, keyCount);
    }

    /** Returns the minute of the day in which the event's id was counted, or -1. */
    public int turnTo(EventBlock block, int event) {
        listener.turnTo(block.hashes[event], block.tags[event], prefetcher.likelySlot(event));
        int minute = listener.search(block.id(event), block.key(event, 0));
        // Only a producer that makes up its fingerprints can meet a tallied event's complement.
        return minute == Listener.UNCOUNTED ? 0 : minute;
    }

    /**
     * Fills the arrays with the states of the listener and of the event's keys, if it is no duplicate.
     *
     * @param nextMainState the main key's state after an event, from its state before and the event's minute of the day;
     *     the order of events must not matter to it, and it must be the same in all calls
     */
    public void readStates(
            EventBlock block, int event, IntBinaryOperator nextMainState, long[] capStates, int[] keyStates) {
        if (keyStatesBefore.length != keyStates.length) {
            keyStatesBefore = new int[keyStates.length];
        }
        capStates[0] = listener.capState();
        keyStates[0] = keyStatesBefore[0] = listener.mainState(block.key(event, 0), nextMainState);
        for (int key = 1; key < keyStates.length; key++) {
            keyStates[key] = keyStatesBefore[key] = listener.rollupState(block.key(event, key));
        }
        for (int rollup = 1; rollup < capStates.length; rollup++) {
            ofRollup.turnTo(block.hashes[event], rollupTag(block, event, rollup), SheetIndex.ABSENT);
            capStates[rollup] = ofRollup.capState();
        }
    }

    /** Records a counted event, after {@link #readStates}, with the new states. The first cap state is not 0. */
    public void count(
            EventBlock block,
            int event,
            IntBinaryOperator nextMainState,
            int minuteOfDay,
            long[] capStates,
            int[] keyStates) {
        beforeChange(block, event, block.id(event));
        weight += 1L + keyStates.length + (listener.capState() == 0 ? (long) LISTENER_WEIGHT * capStates.length : 0);
        listener.setCapState(capStates[0]);
        listener.add(block.id(event), minuteOfDay, block.key(event, 0), nextMainState);
        for (int key = 1; key < keyStates.length; key++) {
            listener.setRollupState(block.key(event, key), keyStates[key]);
        }
        setRollupCapStates(block, event, capStates);
    }

    /** Changes the main key's cap state of a listener who has one, and nothing else. */
    public void setCapState(EventBlock block, int event, long capState) {
        for (int dump = 0; dump < dumps.size(); dump++) {
            dumps.get(dump).beforeCapStateChange(block.hashes[event], block.tags[event], listener.capState());
        }
        listener.setCapState(capState);
    }

    public boolean wasTallied(EventBlock block, int event) {
        return listener.search(~block.id(event), 0) >= 0;
    }

    /** Records that a capped event was tallied, under the complement of its id: it is no duplicate if it comes again. */
    public void noteTallied(EventBlock block, int event, IntBinaryOperator nextMainState, long[] capStates) {
        beforeChange(block, event, ~block.id(event));
        weight++;
        listener.setCapState(capStates[0]);
        listener.add(~block.id(event), Listener.UNCOUNTED, 0, nextMainState);
        setRollupCapStates(block, event, capStates);
    }

    /** It may move the listener's sheets, so it comes last. */
    private void setRollupCapStates(EventBlock block, int event, long[] capStates) {
        for (int rollup = 1; rollup < capStates.length; rollup++) {
            long hash = block.hashes[event];
            int tag = rollupTag(block, event, rollup);
            ofRollup.turnTo(hash, tag, SheetIndex.ABSENT);
            for (int dump = 0; dump < dumps.size(); dump++) {
                dumps.get(dump).beforeCapStateChange(hash, tag, ofRollup.capState());
            }
            ofRollup.setCapState(capStates[rollup]);
        }
    }

    private static int rollupTag(EventBlock block, int event, int rollup) {
        return block.tags[event] ^ (int) Scramble.of(rollup);
    }

    private void beforeChange(EventBlock block, int event, long id) {
        for (int dump = 0; dump < dumps.size(); dump++) {
            dumps.get(dump).beforeChange(block, event, id, listener.capState(), keyStatesBefore);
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
