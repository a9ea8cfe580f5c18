package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.CapRule;
import hushcount.privacy.admission.PlayHistory;
import hushcount.privacy.admission.SampleAudit;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventColumns;
import hushcount.wire.LittleEndian;
import hushcount.wire.Verdict;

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
    private final HeadLayout layout;
    private final Prefetcher prefetcher;

    private final PlayHistory history = new PlayHistory();
    private final int[] priceSteps;
    // By key index, for the keys whose earlier plays have been read: the play's cell and place in the listener's table.
    private final long[] soughtCells;
    private final long[] places;

    private int countedKeys;

    public SlotJudge(Calibration calibration) {
        admission = new Admission(calibration);
        sampleAudit = new SampleAudit(calibration);
        layout = new HeadLayout(calibration.parameters());
        prefetcher = new Prefetcher(layout);
        priceSteps = new int[layout.keys];
        soughtCells = new long[layout.keys];
        places = new long[layout.keys];
    }

    /**
     * Sets the price of the next events' keys with this index, as a step of {@link hushcount.privacy.admission.Charges}' ladder. It
     * starts at 0, which is a price of 1. Any other needs exact charges, and must be the same for a key all day.
     */
    public void setPriceStep(int keyIndex, int step) {
        priceSteps[keyIndex] = step;
    }

    /**
     * Sets the key indexes that have a key for the next events, with a bit for each. It starts with all.
     *
     * @param isResend whether the id has had an effect, on any day. A rollup that stands alone may then have counted the event,
     *     though it was refused, and is not offered it again.
     */
    public void offerTo(int rollups, boolean isResend) {
        admission.offered = isResend ? rollups & ~admission.standingAlone : rollups;
    }

    /**
     * Fetches the memory that a block's events will need, all at once. {@link #judge} is right without it, but slower.
     *
     * @param keyHashes from a {@link FieldHasher}: by key index, and then by event. Nothing is fetched for a hash of 0.
     */
    public void prepare(Slot[] slotOfEvent, EventColumns events, long[][] keyHashes) {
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
        long id = events.fingerprints[event];
        Region region = slot.region();
        if (slot.hasOnlyIds()
                || !region.layout.isShapedAs(layout)
                || !slot.range().contains(hash)) {
            throw new IllegalArgumentException("the slot does not hold this event's listener and day");
        }
        long head = turnTo(region, events, event);
        readHistory(head, hash, 0, playOf(keyHashes, 0, event, minuteOfDay));
        if (hasRoom && countIfPlainFirstPlay(minuteOfDay, id, hash)) {
            record(region, head, events, event, keyHashes, minuteOfDay, false, effects);
            return Verdict.COUNTED;
        }
        admission.preferred = preferred;
        admission.setPlays(0, history, minuteOfDay, priceSteps[0]);
        CapRule.Fit fit = admission.fit(minuteOfDay, ownMinute, id);
        boolean fits = fit == CapRule.Fit.FITS;
        int alone = admission.offered & admission.standingAlone;
        readRollups(head, hash, fits ? admission.offered : alone, keyHashes, event, minuteOfDay);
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
        record(region, head, events, event, keyHashes, minuteOfDay, true, effects);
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
        long head = turnTo(slot.region(), events, event);
        int rollups = wasCounted ? admission.offered : admission.offered & admission.standingAlone;
        readRollups(head, events.listenerHashes[event], rollups, keyHashes, event, minuteOfDay);
        countedKeys = admission.countOn(rollups, minuteOfDay, events.fingerprints[event]);
        if (countedKeys != 0) {
            record(slot.region(), head, events, event, keyHashes, minuteOfDay, true, effects);
        }
    }

    /** A bit for each key index on which the keys that were judged last must {@linkplain #note note} their listener. */
    public int dueNotes(long id) {
        return admission.dueNotes(admission.offered & ~countedKeys, id);
    }

    /** Appends the effect for the answer of {@link #dueNotes}. The caller adds the rows. */
    public void note(
            Slot slot,
            EventColumns events,
            int event,
            long[][] keyHashes,
            int minuteOfDay,
            int due,
            ByteWriter effects) {
        long head = turnTo(slot.region(), events, event);
        admission.note(due);
        record(slot.region(), head, events, event, keyHashes, minuteOfDay, true, effects);
    }

    /** Loads the listener's cap states, and returns its head. A new listener's is the region's head of zeros. */
    private long turnTo(Region region, EventColumns events, int event) {
        region.makeRoomForEffect();
        long head = region.head(Listeners.find(
                region, events.listenerHashes[event], events.listenerTags[event], prefetcher.guess(event, region)));
        // The main key stands apart, since most days have no other, and setting up a loop costs as much as its body.
        admission.capStates[0] = Account.capState(layout.account(head, 0));
        for (int rollup = 1; rollup < layout.keys; rollup++) {
            admission.capStates[rollup] = Account.capState(layout.account(head, rollup));
        }
        countedKeys = 0;
        return head;
    }

    private long playOf(long[][] keyHashes, int keyIndex, int event, int minuteOfDay) {
        return Play.of(keyHashes[keyIndex][event], keyIndex, minuteOfDay, priceSteps[keyIndex]);
    }

    private void readRollups(long head, long hash, int rollups, long[][] keyHashes, int event, int minuteOfDay) {
        for (int left = rollups & ((1 << layout.keys) - 2); left != 0; left &= left - 1) {
            int rollup = Integer.numberOfTrailingZeros(left);
            readHistory(head, hash, rollup, playOf(keyHashes, rollup, event, minuteOfDay));
            admission.setPlays(rollup, history, minuteOfDay, priceSteps[rollup]);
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
    private void readHistory(long head, long hash, int keyIndex, long play) {
        Precision precision = layout.precisions[keyIndex];
        long account = layout.account(head, keyIndex);
        long figures = Account.figures(account);
        long sought = PlayTable.sought(layout.fingerprinted(account, hash, play), precision);
        boolean isHeavy = precision.isHeavy(figures);
        int sizeBits = Account.sizeBits(figures);
        history.clear();
        soughtCells[keyIndex] = sought;
        places[keyIndex] = sizeBits == 0
                ? 0
                : PlayTable.collect(
                        Account.table(account),
                        sizeBits,
                        sought,
                        isHeavy ? precision.heavyBits() : Play.FINGERPRINT_BITS,
                        history);
        if (isHeavy) {
            int shape = Account.shape(account);
            if (shape != 0) {
                int reference = precision.keepsMinutes() ? Account.reference(figures) : CompactList.NO_MINUTES;
                CompactList.collect(Account.list(account), shape, reference, sought, precision.heavyBits(), history);
            }
            history.coarsen(Account.latestMinute(figures));
        }
    }

    /**
     * Changes the slot as the admission has decided, and appends the effect.
     *
     * @param mayBeSampled false if the event is known to have no samples
     */
    private void record(
            Region region,
            long found,
            EventColumns events,
            int event,
            long[][] keyHashes,
            int minuteOfDay,
            boolean mayBeSampled,
            ByteWriter effects) {
        long hash = events.listenerHashes[event];
        int tag = events.listenerTags[event];
        long id = events.fingerprints[event];
        long mainPlay = outcomeOf(keyHashes, 0, event, minuteOfDay);
        long head = found == region.head(Listeners.ABSENT) ? Listeners.add(region, hash, tag, mainPlay) : found;
        int at = effects.reserve(Effects.LEAST_BYTES);
        int samples = mayBeSampled ? samplesOf(head, 0, mainPlay) : 0;
        change(region, head, 0, mainPlay);
        for (int rollup = 1; rollup < layout.keys; rollup++) {
            if ((countedKeys >>> rollup & 1) != 0
                    || admission.capStates[rollup] != Account.capState(layout.account(head, rollup))) {
                long play = outcomeOf(keyHashes, rollup, event, minuteOfDay);
                samples = SampleAudit.joined(samples, samplesOf(head, rollup, play));
                change(region, head, rollup, play);
                effects.writeLong(play).writeLong(admission.capStates[rollup]);
                mainPlay += Effects.ONE_MORE_ROLLUP;
            }
        }
        region.filter.add(IdFilter.hash(hash, id));
        byte[] bytes = effects.array();
        LittleEndian.putLong(bytes, at, hash);
        LittleEndian.putLong(bytes, at + Effects.ID, id);
        LittleEndian.putLong(bytes, at + Effects.TAG, (long) samples << Integer.SIZE | Integer.toUnsignedLong(tag));
        LittleEndian.putLong(bytes, at + Effects.CHANGES, mainPlay);
        LittleEndian.putLong(bytes, at + Effects.CHANGES + Effects.CAP_STATE_IN_CHANGE, admission.capStates[0]);
    }

    private long outcomeOf(long[][] keyHashes, int keyIndex, int event, int minuteOfDay) {
        return playOf(keyHashes, keyIndex, event, minuteOfDay) | (~countedKeys >>> keyIndex & 1L) * Play.REFUSED;
    }

    private int samplesOf(long head, int keyIndex, long play) {
        return sampleAudit.samplesBetween(
                keyIndex,
                Account.capState(layout.account(head, keyIndex)),
                admission.capStates[keyIndex],
                Play.isCounted(play),
                Play.minute(play),
                HeadLayout.hash(head));
    }

    private void change(Region region, long head, int keyIndex, long play) {
        long account = layout.account(head, keyIndex);
        Account.setCapState(account, admission.capStates[keyIndex]);
        if (Play.isCounted(play)) {
            layout.noteOrigin(account, play);
            PlayTable.add(region, account, places[keyIndex], soughtCells[keyIndex]);
        }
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
