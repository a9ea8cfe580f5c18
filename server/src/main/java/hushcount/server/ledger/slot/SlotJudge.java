package hushcount.server.ledger.slot;

import hushcount.privacy.Admission;
import hushcount.privacy.Calibration;
import hushcount.privacy.CapRule;
import hushcount.privacy.PlayHistory;
import hushcount.privacy.SampleAudit;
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
    private final SampleAudit sampleAudit;
    private final Precision[] precisions;
    private final Prefetcher prefetcher;
    private final int effectBytes;
    private final PlayHistory history = new PlayHistory();
    /** By key index, the event's {@link Play} as its effect would hold it. */
    private final long[] plays;

    private final int[] priceSteps;

    private int countedKeys;

    public SlotJudge(Calibration calibration) {
        admission = new Admission(calibration);
        sampleAudit = new SampleAudit(calibration);
        precisions = Precision.of(calibration.parameters());
        prefetcher = new Prefetcher(precisions);
        effectBytes = EffectLayout.of(calibration).size();
        plays = new long[precisions.length];
        priceSteps = new int[precisions.length];
    }

    /**
     * Sets the price of the next events' keys with this index, as a step of {@link hushcount.privacy.Charges}' ladder. It
     * starts at 0, which is a price of 1. Any other needs exact charges, and must be the same for a key all day.
     */
    public void setPriceStep(int keyIndex, int step) {
        priceSteps[keyIndex] = step;
    }

    /**
     * Sets the rollups that have a key for the next events, with a bit for each. It starts with all.
     *
     * @param isResend whether the id has had an effect, on any day. A rollup that stands alone may then have counted the event,
     *     though it was refused, and is not offered it again.
     */
    public void offerTo(int rollups, boolean isResend) {
        admission.offered = isResend ? rollups & ~admission.standingAlone : rollups;
    }

    /** Gives {@link Slot#mayHaveId} for each event of a block, and false for one without a slot. */
    public static void screen(@Nullable Slot[] slotOfEvent, EventColumns events, boolean[] mayHaveId) {
        Lines lines = new Lines(IdFilter.MOST_LISTED_LINES * events.size());
        for (int event = 0; event < events.size(); event++) {
            Slot slot = slotOfEvent[event];
            if (slot != null) {
                slot.region()
                        .filter
                        .list(IdFilter.hash(events.listenerHashes[event], events.fingerprints[event]), lines);
            }
        }
        lines.fetch();
        for (int event = 0; event < events.size(); event++) {
            Slot slot = slotOfEvent[event];
            mayHaveId[event] = slot != null && slot.mayHaveId(events.listenerHashes[event], events.fingerprints[event]);
        }
    }

    /**
     * Fetches the memory that a block's events will need, all at once. {@link #judge} is right without it, but slower.
     *
     * @param keyHashes from a {@link FieldHasher}: by key index, and then by event
     */
    public void prepare(@Nullable Slot[] slotOfEvent, EventColumns events, long[][] keyHashes) {
        prefetcher.fetch(slotOfEvent, events, keyHashes);
    }

    /**
     * Judges an event that is neither a duplicate, late nor early. If it counts on any key, or is newly in the sample of refusals,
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
        Region region = slot.region();
        int listener = turnTo(slot, events, event, keyHashes, minuteOfDay);
        readHistory(region, listener, 0);
        if (hasRoom && countIfPlainFirstPlay(minuteOfDay, id, hash)) {
            record(slot, listener, hash, tag, id, effects);
            return Verdict.COUNTED;
        }
        admission.preferred = preferred;
        admission.setPlays(0, history, minuteOfDay, priceSteps[0]);
        CapRule.Fit fit = admission.fit(minuteOfDay, ownMinute, id);
        boolean fits = fit == CapRule.Fit.FITS;
        int alone = admission.offered & admission.standingAlone;
        readRollups(region, listener, fits ? admission.offered : alone, minuteOfDay);
        boolean isSampled = !fits && !wasTallied && admission.samplesRefusal(minuteOfDay, id);
        if (!fits && !isSampled && admission.fitting(alone, minuteOfDay, id) == 0) {
            return verdictFor(fit);
        }
        if (!hasRoom) {
            return Verdict.RETRY;
        }
        if (fits) {
            countedKeys = admission.count(minuteOfDay, id, hash, sink);
        } else if (isSampled) {
            admission.sampleRefusal(minuteOfDay, id, sink);
        }
        countedKeys |= admission.countOn(alone, minuteOfDay, id);
        record(slot, listener, hash, tag, id, effects);
        return verdictFor(fit);
    }

    /**
     * Offers the event that was judged last one more key in each of some rollups, such as its track's second artist. If any
     * counts, that is an effect of its own, in which the main key is refused. So each key is charged as if it were another event's.
     *
     * @param wasCounted whether the main key took the event
     */
    public void judgeFurtherKeys(
            Slot slot,
            EventColumns events,
            int event,
            long[][] keyHashes,
            int minuteOfDay,
            boolean wasCounted,
            ByteWriter effects) {
        int listener = turnTo(slot, events, event, keyHashes, minuteOfDay);
        int rollups = wasCounted ? admission.offered : admission.offered & admission.standingAlone;
        readRollups(slot.region(), listener, rollups, minuteOfDay);
        countedKeys = admission.countOn(rollups, minuteOfDay, events.fingerprints[event]);
        if (countedKeys != 0) {
            record(
                    slot,
                    listener,
                    events.listenerHashes[event],
                    events.listenerTags[event],
                    events.fingerprints[event],
                    effects);
        }
    }

    /** Loads the event's plays and its listener's cap states, and returns the listener's number. */
    private int turnTo(Slot slot, EventColumns events, int event, long[][] keyHashes, int minuteOfDay) {
        Region region = slot.region();
        int listener = Listeners.find(
                region, events.listenerHashes[event], events.listenerTags[event], prefetcher.guesses[event]);
        if (listener != Listeners.ABSENT) {
            slot.makeSearchable();
        }
        for (int keyIndex = 0; keyIndex < plays.length; keyIndex++) {
            plays[keyIndex] = Play.of(keyHashes[keyIndex][event], keyIndex, minuteOfDay, priceSteps[keyIndex]);
            admission.capStates[keyIndex] =
                    listener == Listeners.ABSENT ? 0 : Head.capState(Head.account(region.head(listener), keyIndex));
        }
        countedKeys = 0;
        return listener;
    }

    private void readRollups(Region region, int listener, int rollups, int minuteOfDay) {
        for (int rollup = 1; rollup < plays.length; rollup++) {
            if ((rollups >>> rollup & 1) != 0) {
                readHistory(region, listener, rollup);
                admission.setPlays(rollup, history, minuteOfDay, priceSteps[rollup]);
            }
        }
    }

    /** A bit for each key index on which the event that was judged last has counted. */
    public int countedKeys() {
        return countedKeys;
    }

    private boolean countIfPlainFirstPlay(int minute, long id, long hash) {
        long charged = history.plays() == 0 && priceSteps[0] == 0
                ? admission.countFirstPlay(admission.capStates[0], minute, id, hash)
                : 0;
        if (charged != 0) {
            admission.capStates[0] = charged;
            countedKeys = 1;
        }
        return charged != 0;
    }

    /** Fills the history with the listener's earlier plays of one of the event's keys, at the listener's precision. */
    private void readHistory(Region region, int listener, int keyIndex) {
        history.clear();
        if (listener == Listeners.ABSENT) {
            return;
        }
        Precision precision = precisions[keyIndex];
        long account = Head.account(region.head(listener), keyIndex);
        long play = Head.fingerprinted(region.head(listener), plays.length, keyIndex, plays[keyIndex]);
        boolean heavy = precision.isHeavy(account);
        int bits = heavy ? precision.heavyBits() : Play.FINGERPRINT_BITS;
        long list = region.list(account);
        if (Head.hasCompactList(account)) {
            CompactList.collect(
                    list, Head.listSize(account), Head.reference(account), play, precision.heavyBits(), history);
        } else {
            ExactList.collect(list, Head.listSize(account), play, bits, history);
        }
        RecentPlays.collect(region, listener, play, precision, bits, history);
        if (heavy) {
            history.coarsen(Head.latestMinute(account));
        }
    }

    private void record(Slot slot, int listener, long hash, int tag, long id, ByteWriter effects) {
        int at = effects.reserve(effectBytes);
        byte[] bytes = effects.array();
        LittleEndian.putLong(bytes, at, hash);
        LittleEndian.putLong(bytes, at + Effects.ID, id);
        LittleEndian.putInt(bytes, at + Effects.TAG, tag);
        for (int keyIndex = 0; keyIndex < plays.length; keyIndex++) {
            plays[keyIndex] |= (countedKeys >>> keyIndex & 1) == 0 ? Play.REFUSED : 0;
            int keyAt = at + Effects.KEYS + Effects.KEY_BYTES * keyIndex;
            LittleEndian.putLong(bytes, keyAt, plays[keyIndex]);
            LittleEndian.putLong(bytes, keyAt + Effects.CAP_STATE_IN_KEY, admission.capStates[keyIndex]);
        }
        slot.rememberId(hash, id);
        int samples = slot.apply(sampleAudit, listener, hash, tag, plays, admission.capStates);
        bytes[at + Effects.SAMPLES] = (byte) samples;
        bytes[at + Effects.SAMPLES + 1] = (byte) (samples >>> Byte.SIZE);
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
