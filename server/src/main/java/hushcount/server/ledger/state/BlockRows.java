package hushcount.server.ledger.state;

import static hushcount.server.ledger.slot.SlotJudge.CAPACITY;

import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.privacy.Delays;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.privacy.admission.Admission;
import hushcount.server.identity.Genesis;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventColumns;
import hushcount.wire.SipHash;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Notes what a block's events add to their keys and to the reserved ones, and then adds it to a sink.
 *
 * <p>The order of rows decides where chunks are cut, and counters hold the digests of chunks that stored logs have led to.
 * So it must stay: for each 128 events, the reserved keys by event, and then the others by key index.
 */
public final class BlockRows implements Admission.Sink {
    private static final int EVENTS_IN_GROUP = 128;
    // In place of a key index.
    private static final int ACTIVITY = -1;
    private static final int DELAY = -2;

    private static final int MOST_NOTES = CAPACITY * (2 * Parameters.MAX_KEYS + Activity.LEVELS + 1);

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record HashedKey(byte[] bytes, long hash) {}

    private final Genesis.HashKey countKey;
    private final EventColumns events;
    private final BlockKeys keys;
    private final RowSink sink;
    private final HashedKey[] levels;
    private final HashedKey delaySample;
    private final HashedKey[] delayClasses;
    /** By key index and tier: the tallies over everyone. */
    private final HashedKey[][] totals;
    /** The same for preferred keys. */
    private final HashedKey[][] preferredTotals;

    /** By event: a bit for each key index on which it counted. */
    private final int[] countedKeys = new int[CAPACITY];

    // For each reserved key that is due: the event, the key index, and the tier or level.
    private final short[] noteEvents = new short[MOST_NOTES];
    private final byte[] noteKeys = new byte[MOST_NOTES];
    private final byte[] noteSteps = new byte[MOST_NOTES];
    private int notes;

    private final int[] listed = new int[EVENTS_IN_GROUP];
    private final ByteWriter tallyKey = new ByteWriter();
    private int event;

    public BlockRows(Genesis.HashKey countKey, EventColumns events, BlockKeys keys, RowSink sink) {
        this.countKey = countKey;
        this.events = events;
        this.keys = keys;
        this.sink = sink;
        this.levels = Activity.keys().stream().map(this::hashed).toArray(HashedKey[]::new);
        this.delaySample = hashed(Delays.sampleKey(List.of()));
        this.delayClasses = IntStream.range(0, Delays.CLASSES)
                .mapToObj(delayClass -> hashed(Delays.classKey(List.of(), delayClass)))
                .toArray(HashedKey[]::new);
        this.totals = totals(false);
        this.preferredTotals = totals(true);
    }

    private HashedKey[][] totals(boolean preferred) {
        HashedKey[][] byKey = new HashedKey[Parameters.MAX_KEYS][TallyRule.tiers(RuleVersions.NEWEST)];
        for (int key = 0; key < byKey.length; key++) {
            for (int tier = 0; tier < byKey[key].length; tier++) {
                byKey[key][tier] = hashed(
                        KeyCodec.encode(Tallies.indexOfTier(tier, key, false), Tallies.fieldsOfTier(tier, preferred)));
            }
        }
        return byKey;
    }

    private HashedKey hashed(byte[] key) {
        return new HashedKey(key, SipHash.hash64(countKey.k0(), countKey.k1(), key));
    }

    /** Names the event that {@link #tally}, {@link #reach} and {@link #sampleDelay} are about. */
    public void turnTo(int eventInBlock) {
        event = eventInBlock;
    }

    public void count(int counted, int keyBits) {
        countedKeys[counted] = keyBits;
    }

    @Override
    public void tally(int keyIndex, int tier) {
        noteEvents[notes] = (short) event;
        noteKeys[notes] = (byte) keyIndex;
        noteSteps[notes++] = (byte) tier;
    }

    @Override
    public void reach(int level) {
        tally(ACTIVITY, level);
    }

    @Override
    public void sampleDelay() {
        tally(DELAY, 0);
    }

    /** Adds the rows of an event that counts in a later minute. It must be the last that was noted. */
    public void addAhead(CompiledDayRules book, int minute, int ahead) {
        addAlone(book, minute, ahead, countedKeys[ahead]);
        countedKeys[ahead] = 0;
    }

    /** Adds the rows of the event that was noted last: first the keys with these bits, by index, and then the reserved ones. */
    public void addAlone(CompiledDayRules book, int minute, int alone, int keyBits) {
        for (int left = keyBits; left != 0; left &= left - 1) {
            keys.count(Integer.numberOfTrailingZeros(left), alone, minute, sink);
        }
        int first = notes;
        while (first > 0 && noteEvents[first - 1] == alone) {
            first--;
        }
        addReserved(book, minute, first, alone + 1);
        notes = first;
    }

    /** Adds an event's rows among the {@link RefusedListeners}, for the keys with these bits. */
    public void addNotes(CompiledDayRules book, int minute, int noted, int keyBits) {
        for (int left = keyBits; left != 0; left &= left - 1) {
            int key = Integer.numberOfTrailingZeros(left);
            add(minute, hashed(RefusedListeners.keyOf(keys.copyOf(key, noted))));
            HashedKey ofEveryone = hashed(RefusedListeners.keyOfGroup(key, List.of()));
            if (book.hasGroups(key)) {
                addForGroup(book, minute, noted, RefusedListeners.indexOfGroups(key), ofEveryone.bytes());
            } else {
                add(minute, ofEveryone);
            }
        }
    }

    /** Adds all other rows. */
    public void addOpen(CompiledDayRules book, int minute, int size) {
        for (int from = 0, note = 0; from < size; from += EVENTS_IN_GROUP) {
            note = addReserved(book, minute, note, from + EVENTS_IN_GROUP);
            addKeys(book, minute, from, Math.min(size, from + EVENTS_IN_GROUP));
        }
        Arrays.fill(countedKeys, 0);
        notes = 0;
    }

    private void addKeys(CompiledDayRules book, int minute, int from, int to) {
        for (int key = 0; key < book.keyCount(); key++) {
            keys.count(key, listed, listCounted(key, from, to), minute, sink);
        }
    }

    private int listCounted(int key, int from, int to) {
        int count = 0;
        for (int at = from; at < to; at++) {
            listed[count] = at;
            count += countedKeys[at] >>> key & 1;
        }
        return count;
    }

    /** Goes from a note on to the first of an event that is not before the end, and returns that. */
    private int addReserved(CompiledDayRules book, int minute, int firstNote, int endEvent) {
        int note = firstNote;
        for (; note < notes && noteEvents[note] < endEvent; note++) {
            int key = noteKeys[note];
            switch (key) {
                case ACTIVITY -> add(minute, levels[noteSteps[note]]);
                case DELAY -> addDelay(book, minute, noteEvents[note]);
                default -> addTally(book, minute, noteEvents[note], key, noteSteps[note]);
            }
        }
        return note;
    }

    private void addTally(CompiledDayRules book, int minute, int sampled, int key, int tier) {
        HashedKey total = (keys.isPreferred(sampled, book) ? preferredTotals : totals)[key][tier];
        add(minute, total);
        if (book.hasGroups(key)) {
            addForGroup(book, minute, sampled, Tallies.indexOfTier(tier, key, true), total.bytes());
        }
    }

    private void addDelay(CompiledDayRules book, int minute, int sampled) {
        addDelayKey(book, minute, sampled, delaySample);
        int delayClass = Delays.classOf(Minutes.of(events.timesMillis[sampled]), minute);
        if (delayClass != Delays.NOT_DELAYED) {
            addDelayKey(book, minute, sampled, delayClasses[delayClass]);
        }
    }

    private void addDelayKey(CompiledDayRules book, int minute, int sampled, HashedKey total) {
        add(minute, total);
        if (book.hasGroups(0)) {
            addForGroup(book, minute, sampled, Delays.indexByGroup(KeyCodec.keyIndex(total.bytes(), 0)), total.bytes());
        }
    }

    private void add(int minute, HashedKey reserved) {
        sink.add(minute, reserved.hash(), reserved.bytes(), 0, reserved.bytes().length);
    }

    /** The key of the event's group ends with the same fields as that over everyone. */
    private void addForGroup(CompiledDayRules book, int minute, int sampled, int keyIndex, byte[] total) {
        tallyKey.clear();
        tallyKey.writeByte(keyIndex);
        keys.writeGroup(sampled, book, tallyKey);
        tallyKey.writeRaw(total, 1, total.length - 1);
        long hash = SipHash.hash64(countKey.k0(), countKey.k1(), tallyKey.array(), 0, tallyKey.size());
        sink.add(minute, hash, tallyKey.array(), 0, tallyKey.size());
    }
}
