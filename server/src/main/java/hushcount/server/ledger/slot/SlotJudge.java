package hushcount.server.ledger.slot;

import hushcount.privacy.Admission;
import hushcount.privacy.Calibration;
import hushcount.privacy.CapRule;
import hushcount.privacy.PlayHistory;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventColumns;
import hushcount.wire.LittleEndian;
import hushcount.wire.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Holds events against their listeners' caps, changes the slots, and writes each change as an effect. There is one for
 * each day and judging thread.
 *
 * <p>A verdict depends on the event and on its own listener's earlier effects, and on nothing else in the slot.
 */
public final class SlotJudge {
    /** The most events in a block. */
    public static final int CAPACITY = 256;

    private final Admission admission;
    private final Precision[] precisions;
    private final Prefetcher prefetcher;
    private final int effectBytes;
    private final PlayHistory history = new PlayHistory();
    /** By key index, the event's {@link Play#onKey}. */
    private final long[] onKeys;

    private int countedKeys;

    public SlotJudge(Calibration calibration) {
        admission = new Admission(calibration);
        precisions = Precision.of(calibration.parameters());
        prefetcher = new Prefetcher(precisions);
        effectBytes = EffectLayout.of(calibration).size();
        onKeys = new long[precisions.length];
    }

    /** Gives {@link Slot#mayHaveId} for each event of a block, and false for one without a slot. */
    public static void screen(@Nullable Slot[] slotOfEvent, EventColumns events, boolean[] mayHaveId) {
        for (int event = 0; event < events.size(); event++) {
            Slot slot = slotOfEvent[event];
            mayHaveId[event] = slot != null && slot.mayHaveId(events.listenerHashes[event], events.fingerprints[event]);
        }
    }

    /**
     * Fetches the memory that a block's events will need, all at once. {@link #judge} is right without it, but slower.
     *
     * @param keyHashes by key index, and then by event
     */
    public void prepare(@Nullable Slot[] slotOfEvent, EventColumns events, long[][] keyHashes) {
        prefetcher.fetch(slotOfEvent, events, keyHashes);
    }

    /**
     * Judges an event that is neither a duplicate, late nor early. If it counts, or is newly in the sample of refusals,
     * the slot changes and one effect is appended. Otherwise nothing changes.
     *
     * @param minuteOfDay the one that the event would count in
     * @param ownMinute that of its own time, which is negative before this day
     * @param wasTallied whether its id is in the sample of refusals already
     * @param hasRoom false if no rows can be added now. An event that would add one then gets {@link Verdict#RETRY}.
     */
    public Verdict judge(
            Slot slot,
            EventColumns events,
            int event,
            long[][] keyHashes,
            int minuteOfDay,
            int ownMinute,
            boolean preferred,
            boolean wasTallied,
            boolean hasRoom,
            Admission.Sink sink,
            ByteWriter effects) {
        long hash = events.listenerHashes[event];
        int tag = events.listenerTags[event];
        long id = events.fingerprints[event];
        if (slot.hasOnlyIds()
                || slot.precisions.length != precisions.length
                || !slot.range().contains(hash)) {
            throw new IllegalArgumentException("the slot does not hold this event's listener and day");
        }
        slot.makeSearchable();
        Region region = slot.region();
        int listener = Listeners.find(region, hash, tag);
        for (int keyIndex = 0; keyIndex < onKeys.length; keyIndex++) {
            onKeys[keyIndex] = Play.onKey(hash, keyIndex, keyHashes[keyIndex][event]);
            admission.capStates[keyIndex] =
                    listener == Listeners.ABSENT ? 0 : Head.capState(Head.account(region.head(listener), keyIndex));
        }
        countedKeys = 0;
        admission.preferred = preferred;
        readPlays(region, listener, 0);
        CapRule.Fit fit = admission.fit(minuteOfDay, ownMinute, id);
        if (fit != CapRule.Fit.FITS && (wasTallied || !admission.samplesRefusal(id))) {
            return verdictFor(fit);
        }
        if (!hasRoom) {
            return Verdict.RETRY;
        }
        if (fit == CapRule.Fit.FITS) {
            for (int rollup = 1; rollup < onKeys.length; rollup++) {
                readPlays(region, listener, rollup);
            }
            countedKeys = admission.count(minuteOfDay, id, hash, sink);
        } else {
            admission.sampleRefusal(minuteOfDay, id, sink);
        }
        record(slot, listener, hash, tag, id, minuteOfDay, effects);
        return verdictFor(fit);
    }

    /** A bit for each key index on which the event that was judged last has counted. */
    public int countedKeys() {
        return countedKeys;
    }

    /** Tells the admission of the listener's earlier plays of one of the event's keys. */
    private void readPlays(Region region, int listener, int keyIndex) {
        history.clear();
        if (listener != Listeners.ABSENT) {
            Precision precision = precisions[keyIndex];
            long account = Head.account(region.head(listener), keyIndex);
            boolean heavy = precision.isHeavy(Head.capState(account));
            int bits = heavy ? precision.heavyBits() : Play.FINGERPRINT_BITS;
            if (Head.hasCompactList(account)) {
                CompactList.collect(
                        region.list(account),
                        Head.listLength(account),
                        onKeys[keyIndex],
                        precision.heavyBits(),
                        history);
            } else {
                ExactList.collect(region.list(account), Head.listLength(account), onKeys[keyIndex], bits, history);
            }
            RecentPlays.collect(region, listener, onKeys[keyIndex], precision, bits, history);
            if (heavy) {
                history.coarsen(Head.latestMinute(account));
            }
        }
        admission.setPlays(keyIndex, history.plays(), history.latestMinute());
    }

    private void record(Slot slot, int found, long hash, int tag, long id, int minute, ByteWriter effects) {
        int at = effects.reserve(effectBytes);
        byte[] bytes = effects.array();
        LittleEndian.putLong(bytes, at, hash);
        LittleEndian.putLong(bytes, at + Effects.ID, id);
        LittleEndian.putInt(bytes, at + Effects.TAG, tag);
        slot.rememberId(hash, id);
        int listener = slot.admit(found, hash, tag);
        for (int keyIndex = 0; keyIndex < onKeys.length; keyIndex++) {
            long play = Play.of(onKeys[keyIndex], minute, 0) | ((countedKeys >>> keyIndex & 1) == 0 ? Play.REFUSED : 0);
            int keyAt = at + Effects.KEYS + Effects.KEY_BYTES * keyIndex;
            LittleEndian.putLong(bytes, keyAt, play);
            LittleEndian.putLong(bytes, keyAt + Effects.CAP_STATE_IN_KEY, admission.capStates[keyIndex]);
            slot.apply(listener, keyIndex, play, admission.capStates[keyIndex]);
        }
        slot.makeSearchable();
    }

    private static Verdict verdictFor(CapRule.Fit fit) {
        return switch (fit) {
            case FITS -> Verdict.COUNTED;
            case PER_KEY -> Verdict.CAPPED_PER_KEY;
            case POINTS -> Verdict.CAPPED_POINTS;
            case PER_HOUR -> Verdict.CAPPED_PER_HOUR;
        };
    }
}
