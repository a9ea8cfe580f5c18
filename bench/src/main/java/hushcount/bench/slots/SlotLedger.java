package hushcount.bench.slots;

import hushcount.privacy.Admission;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeySpec;
import hushcount.server.ledger.slot.EffectLayout;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.Slot;
import hushcount.server.ledger.slot.SlotJudge;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.EventColumns;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * A leader's open slots, and one copy's checkpoints of them. Memory stands in for files: the slot that a checkpoint made
 * is its image, and the effects since then are its tail.
 */
final class SlotLedger implements AutoCloseable {
    private static final long LEAST_TAIL_BYTES = 2 << 20;

    final Meter screening = new Meter();
    final Meter judging = new Meter();
    /** A checkpoint's three steps. The leader reads each image once more. */
    final Meter reading = new Meter();

    final Meter replaying = new Meter();
    final Meter repacking = new Meter();

    /** No id is sent twice, so each is the filter's mistake. */
    long suspects;

    long effects;

    private final Calibration calibration;
    private final List<KeySpec> keys;
    private final double tailShare;
    private final int effectBytes;
    private final Slot[] open;
    private final Slot[] images;
    private final ByteWriter[] tails;
    /** Each slot's first checkpoint comes early by another amount, so that they do not all fall due together. */
    private final double[] haste;

    private final SlotJudge judge;
    private final Admission.Sink sink = new NoRows();
    private final EventColumns[] blocks;
    private final Slot[][] slotOfEvent;
    private final long[][][] keyHashes;
    private final boolean[] mayHaveId = new boolean[SlotJudge.CAPACITY];
    private final ByteWriter log = new ByteWriter();

    /** @param tailShare a checkpoint is due once a slot's tail has this share of its image's bytes */
    SlotLedger(Calibration calibration, int slots, long ids, double tailShare, int mostEvents) {
        this.calibration = calibration;
        this.tailShare = tailShare;
        keys = calibration.parameters().keys();
        effectBytes = EffectLayout.of(calibration).size();
        List<HashRange> ranges = HashRange.ALL.split(slots);
        open = ranges.stream()
                .map(range -> Slot.empty(calibration, range, ids / slots))
                .toArray(Slot[]::new);
        images = ranges.stream()
                .map(range -> Slot.empty(calibration, range, ids / slots))
                .toArray(Slot[]::new);
        tails = ranges.stream().map(_ -> new ByteWriter()).toArray(ByteWriter[]::new);
        haste = new double[slots];
        Arrays.setAll(haste, slot -> (slot + 1.0) / slots);
        judge = new SlotJudge(calibration);
        blocks = new EventColumns[mostEvents / SlotJudge.CAPACITY + 2];
        Arrays.setAll(blocks, _ -> new EventColumns(SlotJudge.CAPACITY));
        slotOfEvent = new Slot[blocks.length][SlotJudge.CAPACITY];
        keyHashes = new long[blocks.length][keys.size()][SlotJudge.CAPACITY];
    }

    /**
     * Judges a batch that holds these generated events from {@code first} on. Reading it and hashing its keys are not timed.
     *
     * @param countedKeys takes the judge's answer for each event of the batch
     */
    void judge(EventBatch batch, long[] generated, int first, int minute, int[] countedKeys) throws IOException {
        int count = 0;
        for (EventBatch.Cursor cursor = batch.cursor(); cursor.fill(blocks[count], HashRange.ALL); count++) {
            describe(count, generated, first);
        }
        screening.start();
        for (int block = 0; block < count; block++) {
            screen(block);
        }
        screening.stop();
        log.clear();
        judging.start();
        for (int block = 0; block < count; block++) {
            judgeBlock(block, minute, countedKeys);
        }
        judging.stop();
        keepEffects();
    }

    private void describe(int block, long[] generated, int first) {
        EventColumns events = blocks[block];
        for (int event = 0; event < events.size(); event++) {
            slotOfEvent[block][event] = open[slotOf(events.listenerHashes[event])];
            for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
                keyHashes[block][keyIndex][event] = GeneratedDay.hash(
                        generated[first + events.indexes[event]],
                        keys.get(keyIndex).fields());
            }
        }
    }

    private void screen(int block) {
        SlotJudge.screen(slotOfEvent[block], blocks[block], mayHaveId);
        for (int event = 0; event < blocks[block].size(); event++) {
            suspects += mayHaveId[event] ? 1 : 0;
        }
    }

    private void judgeBlock(int block, int minute, int[] countedKeys) {
        EventColumns events = blocks[block];
        Slot[] slots = slotOfEvent[block];
        judge.prepare(slots, events, keyHashes[block]);
        for (int event = 0; event < events.size(); event++) {
            judge.judge(slots[event], events, event, keyHashes[block], minute, minute, false, false, true, sink, log);
            countedKeys[events.indexes[event]] = judge.countedKeys();
        }
    }

    private void keepEffects() throws IOException {
        Effects logged = view(log);
        effects += logged.count();
        for (int effect = 0; effect < logged.count(); effect++) {
            tails[slotOf(logged.listenerHash(effect))].writeRaw(log.array(), effect * effectBytes, effectBytes);
        }
        for (int slot = 0; slot < open.length; slot++) {
            if (tails[slot].size() > haste[slot] * Math.max(LEAST_TAIL_BYTES, tailShare * images[slot].bytes())) {
                checkpoint(slot);
            }
        }
    }

    private void checkpoint(int slot) throws IOException {
        try (Slot scratch = read(images[slot])) {
            replaying.start();
            scratch.replay(view(tails[slot]));
            replaying.stop();
            repacking.start();
            images[slot].close();
            images[slot] = scratch.repack(scratch.range(), scratch.idCapacity());
            repacking.stop();
        }
        open[slot].close();
        open[slot] = read(images[slot]);
        tails[slot].clear();
        haste[slot] = 1;
    }

    private Slot read(Slot image) throws IOException {
        reading.start();
        Slot slot = Slot.read(calibration, image.image().byteSize(), memory -> memory.copyFrom(image.image()));
        reading.stop();
        return slot;
    }

    /** Takes the last checkpoints, so that all effects have been replayed and audited. Returns the images' bytes. */
    long finish() throws IOException {
        for (int slot = 0; slot < open.length; slot++) {
            checkpoint(slot);
        }
        return openBytes();
    }

    long openBytes() {
        return Arrays.stream(open).mapToLong(Slot::bytes).sum();
    }

    private Effects view(ByteWriter bytes) {
        return new Effects(bytes.array(), 0, bytes.size() / effectBytes, effectBytes);
    }

    private int slotOf(long listenerHash) {
        return (int) Math.unsignedMultiplyHigh(listenerHash, open.length);
    }

    @Override
    public void close() {
        Arrays.stream(open).forEach(Slot::close);
        Arrays.stream(images).forEach(Slot::close);
    }
}
