package hushcount.bench;

import hushcount.privacy.Admission;
import hushcount.privacy.Calibration;
import hushcount.server.ledger.files.IdQueries;
import hushcount.server.ledger.files.Reading;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.slot.EffectLayout;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.Slot;
import hushcount.server.ledger.slot.SlotJudge;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventColumns;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Makes of a day's plays the effects that a leader would log, and asks of the files what a leader would. */
final class StandInLeader implements AutoCloseable, Admission.Sink {
    private record Open(Slot slot, long generation) {}

    private final Calibration calibration;
    private final SlotJudge judge;
    private final NavigableMap<Long, Open> slots = new TreeMap<>(Long::compareUnsigned);
    private final SplittableRandom ids = new SplittableRandom(2);
    private final EventColumns event = new EventColumns(1);
    private final long[][] keyHashes = new long[1][1];
    private final ByteWriter effects = new ByteWriter();
    private IdQueries suspects = new IdQueries();

    StandInLeader(Calibration calibration, long firstIds) {
        this.calibration = calibration;
        this.judge = new SlotJudge(calibration);
        slots.put(0L, new Open(Slot.empty(calibration, HashRange.ALL, firstIds), 0));
    }

    /** Every id is new. The effects are valid until the next call. */
    Effects judge(long[] plays, int from, int to, int minute) {
        effects.clear();
        suspects = new IdQueries();
        for (int at = from; at < to; at++) {
            int listener = DayOfPlays.listenerOf(plays[at]);
            long hash = new SplittableRandom(listener).nextLong();
            event.listenerHashes[0] = hash;
            event.listenerTags[0] = listener;
            event.fingerprints[0] = ids.nextLong();
            keyHashes[0][0] = new SplittableRandom(plays[at]).nextLong();
            Slot slot =
                    Objects.requireNonNull(slots.floorEntry(hash)).getValue().slot();
            if (slot.mayHaveId(hash, event.fingerprints[0])) {
                suspects.add(hash, listener, event.fingerprints[0]);
            }
            judge.judge(slot, event, 0, keyHashes, minute, minute, false, false, true, this, effects);
        }
        int size = EffectLayout.of(calibration).size();
        return new Effects(effects.array(), 0, effects.size() / size, size);
    }

    /** The last events' ids that the filters took for known. */
    IdQueries suspects() {
        return suspects;
    }

    /** Swaps each slot that has had a checkpoint for a freshly opened one. */
    void reopen(Reading reading, int day) throws IOException {
        List<SlotInfo> stored = reading.slots(day);
        for (SlotInfo info : stored) {
            Open before = slots.get(info.range().first());
            if (before == null || before.generation() != info.generation()) {
                slots.put(info.range().first(), new Open(reading.open(day, info.range()), info.generation()));
                if (before != null) {
                    before.slot().close();
                }
            }
        }
    }

    long bytes() {
        return slots.values().stream().mapToLong(open -> open.slot().bytes()).sum();
    }

    @Override
    public void tally(int keyIndex, int tier) {}

    @Override
    public void reach(int level) {}

    @Override
    public void sampleDelay() {}

    @Override
    public void close() {
        slots.values().forEach(open -> open.slot().close());
    }
}
