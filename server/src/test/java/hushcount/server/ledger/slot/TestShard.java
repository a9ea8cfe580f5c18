package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.EventColumns;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Slots that cover all hashes, with a judge and the log of its effects. */
final class TestShard implements AutoCloseable {
    static final long ID_CAPACITY = 5_000;

    final List<Slot> slots = new ArrayList<>();
    final ByteWriter log = new ByteWriter();

    private final Calibration calibration;
    private final SlotJudge judge;
    private final int keys;
    private final EventColumns columns = new EventColumns(SlotJudge.CAPACITY);
    private final long[][] keyHashes = new long[Parameters.MAX_KEYS][SlotJudge.CAPACITY];
    private final Slot[] slotOfEvent = new Slot[SlotJudge.CAPACITY];
    private int blocks;

    TestShard(Calibration calibration) {
        this.calibration = calibration;
        this.judge = new SlotJudge(calibration);
        this.keys = calibration.parameters().keys().size();
        slots.add(Slot.empty(calibration, HashRange.ALL, ID_CAPACITY));
    }

    Outcome judge(TestEvent event) {
        return judge(List.of(event), _ -> false, true).getFirst();
    }

    List<Outcome> judge(List<TestEvent> block, Predicate<TestEvent> wasTallied, boolean hasRoom) {
        load(block);
        // The judge must be right without this too, when its guesses are those of an earlier block.
        if (blocks++ % 3 != 2) {
            judge.prepare(slotOfEvent, columns, keyHashes);
        }
        List<Outcome> outcomes = new ArrayList<>();
        for (int at = 0; at < block.size(); at++) {
            TestEvent event = block.get(at);
            List<String> reserved = new ArrayList<>();
            int logged = log.size();
            for (int keyIndex = 0; keyIndex < keys; keyIndex++) {
                judge.setPriceStep(keyIndex, event.priceStep(keyIndex));
            }
            Verdict verdict = judge.judge(
                    slotOfEvent[at],
                    columns,
                    at,
                    keyHashes,
                    event.minute(),
                    event.ownMinute(),
                    event.preferred(),
                    wasTallied.test(event),
                    hasRoom,
                    Outcome.noting(reserved),
                    log);
            outcomes.add(new Outcome(verdict, judge.countedKeys(), reserved, log.size() > logged));
        }
        return outcomes;
    }

    boolean[] screen(List<TestEvent> block) {
        load(block);
        boolean[] mayHaveId = new boolean[block.size()];
        SlotJudge.screen(slotOfEvent, columns, mayHaveId);
        return mayHaveId;
    }

    private void load(List<TestEvent> block) {
        EventBatch.Writer writer = new EventBatch.Writer(List.of());
        for (int at = 0; at < block.size(); at++) {
            TestEvent event = block.get(at);
            writer.add(event.listenerHash(), event.listenerTag(), event.id(), 0);
            slotOfEvent[at] = slotOf(event.listenerHash());
            for (int keyIndex = 0; keyIndex < keys; keyIndex++) {
                keyHashes[keyIndex][at] = event.keyHashes().get(keyIndex);
            }
        }
        writer.finish().cursor().fill(columns, HashRange.ALL);
    }

    Slot slotOf(long listenerHash) {
        return slots.stream()
                .filter(slot -> slot.range().contains(listenerHash))
                .findAny()
                .orElseThrow();
    }

    /** The effects from a place in the log on. */
    Effects effectsFrom(int offset) {
        int size = EffectLayout.of(calibration).size();
        return new Effects(log.array(), offset, (log.size() - offset) / size, size);
    }

    void replay(Effects effects) {
        slots.forEach(slot -> slot.replay(effects));
    }

    /** Replaces a slot by so many repacked parts. */
    void repack(int index, int parts) throws AuditException {
        try (Slot old = slots.remove(index)) {
            for (HashRange part : old.range().split(parts)) {
                slots.add(old.repack(part, old.idCapacity()));
            }
        }
    }

    /** Replaces a slot by one that is read from its image. */
    void reopen(int index) throws IOException {
        try (Slot old = slots.get(index)) {
            slots.set(index, Slot.read(calibration, old.image().byteSize(), image -> image.copyFrom(old.image())));
        }
    }

    @Override
    public void close() {
        slots.forEach(Slot::close);
    }
}
