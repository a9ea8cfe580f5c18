package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.EventColumns;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** All effects, both those that it has judged and those that it has replayed. */
    private final ByteWriter applied = new ByteWriter();

    private final Map<HashRange, Stored> stored = new HashMap<>();

    /** A slot's last image, which is empty if it has none, and how much had been applied then. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Stored(byte[] image, int appliedBytes) implements ImageSource {
        static final Stored NOTHING = new Stored(new byte[0], 0);

        @Override
        public void fill(MemorySegment memory) {
            memory.copyFrom(MemorySegment.ofArray(image));
        }
    }

    static final class NoIdFile implements Repacker.IdSink {
        @Override
        public void beginListener(long hash, int tag, int ids) {}

        @Override
        public void add(long id, int mark) {}
    }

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
            applied.writeRaw(log.array(), logged, log.size() - logged);
            outcomes.add(new Outcome(verdict, judge.countedKeys(), reserved, log.size() > logged));
        }
        return outcomes;
    }

    boolean[] screen(List<TestEvent> block) {
        load(block);
        boolean[] mayHaveId = new boolean[block.size()];
        new IdScreen().ask(slotOfEvent, columns, mayHaveId);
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
        return new Effects(log.array(), offset, log.size() - offset);
    }

    void replay(Effects effects) {
        applied.writeRaw(effects.bytes(), effects.offset(), effects.length());
        slots.forEach(slot -> slot.replay(effects));
    }

    /** Replaces a slot by so many repacked parts. */
    void repack(int index, int parts) throws IOException {
        repack(index, parts, ID_CAPACITY);
    }

    /** An image keeps its filter if it can. A new one has room for so many ids, or for all so far if those are more. */
    void repack(int index, int parts, long idCapacity) throws IOException {
        HashRange range = slots.get(index).range();
        Stored old = stored.getOrDefault(range, Stored.NOTHING);
        var earlier = new Effects(applied.array(), 0, old.appliedBytes);
        try (var repacker = new Repacker(calibration, range, tailOf(old).length())) {
            if (old.image.length > 0) {
                repacker.readImage(old.image.length, old);
            }
            repacker.add(tailOf(old));
            for (HashRange part : range.split(parts)) {
                if (parts > 1 || idCapacity != ID_CAPACITY || !repacker.hasRoomForIds(0)) {
                    repacker.beginFilter(
                            Math.max(idCapacity, Effects.in(applied).mostCount()));
                    earlier.stream()
                            .forEach(effect -> repacker.rememberId(earlier.listenerHash(effect), earlier.id(effect)));
                }
                var image = new ByteWriter();
                repacker.write(part, piece -> image.writeRaw(piece.toArray(ValueLayout.JAVA_BYTE)), new NoIdFile());
                stored.put(part, new Stored(image.toByteArray(), applied.size()));
                slots.add(open(part));
            }
        }
        slots.remove(index).close();
    }

    /** That of the first slot's last repacking. */
    byte[] image() {
        return stored.getOrDefault(slots.getFirst().range(), Stored.NOTHING).image;
    }

    /** Replaces a slot by one that is read from its image, and replays the later effects. */
    void reopen(int index) throws IOException {
        slots.set(index, open(slots.get(index).range())).close();
    }

    private Slot open(HashRange range) throws IOException {
        Stored last = stored.getOrDefault(range, Stored.NOTHING);
        Slot slot = last.image.length == 0
                ? Slot.empty(calibration, range, ID_CAPACITY)
                : Slot.read(calibration, range, last.image.length, last, true);
        slot.replay(tailOf(last));
        return slot;
    }

    private Effects tailOf(Stored last) {
        return new Effects(applied.array(), last.appliedBytes, applied.size() - last.appliedBytes);
    }

    @Override
    public void close() {
        slots.forEach(Slot::close);
    }
}
