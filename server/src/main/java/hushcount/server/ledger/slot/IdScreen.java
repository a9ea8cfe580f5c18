package hushcount.server.ledger.slot;

import hushcount.wire.EventColumns;

/** Asks the slots' filters about a block of events at once, so that their cache misses overlap. Not thread-safe. */
public final class IdScreen {
    private static final int USUAL_LAYERS = 4;

    private final Lines lines = new Lines(USUAL_LAYERS * SlotJudge.CAPACITY);
    private final long[] hashes = new long[SlotJudge.CAPACITY];

    /** Gives {@link Slot#mayHaveId} for each event. */
    public void ask(Slot[] slotOfEvent, EventColumns events, boolean[] mayHaveId) {
        for (int event = 0; event < events.size(); event++) {
            hashes[event] = IdFilter.hash(events.listenerHashes[event], events.fingerprints[event]);
            slotOfEvent[event].region().filter.listForAsking(hashes[event], lines);
        }
        lines.fetch();
        for (int event = 0; event < events.size(); event++) {
            mayHaveId[event] = slotOfEvent[event].region().filter.mayHave(hashes[event]);
        }
    }
}
