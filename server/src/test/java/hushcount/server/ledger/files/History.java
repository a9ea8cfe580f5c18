package hushcount.server.ledger.files;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.admission.Admission;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.Slot;
import hushcount.server.ledger.slot.SlotJudge;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventColumns;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A day's effects as a leader would log them, kept whole in memory, and the check that files hold exactly a part of them. */
public final class History {
    public static final Calibration CALIBRATION =
            Calibration.of(Parameters.DEFAULT.withCaps(new Caps(300, 3, 0, Repeats.SPACED)));
    /** A few hundred effects make a run and a checkpoint, and a few thousand halve a slot. */
    public static final Limits TINY = new Limits(4 << 10, 8 << 10, 16 << 10, 6);

    private static final int EFFECT_BYTES = Effects.LEAST_BYTES;
    private static final Admission.Sink NO_ROWS = (Admission.Sink) Proxy.newProxyInstance(
            History.class.getClassLoader(), new Class<?>[] {Admission.Sink.class}, (_, _, _) -> null);

    private record Listener(long hash, int tag) {}

    private record Id(Listener listener, long id) {}

    private final List<Listener> listeners;
    private final ByteWriter effects = new ByteWriter();

    /** Some listeners share a hash, some are far busier than the rest, and all of them use the same few thousand ids. */
    public History(long seed, int listenerCount, int events) {
        var random = new SplittableRandom(seed);
        listeners = IntStream.range(0, listenerCount)
                .mapToObj(number -> new Listener(hashOf(number, seed), number))
                .toList();
        Map<Id, Boolean> counted = new HashMap<>();
        var judge = new SlotJudge(CALIBRATION);
        try (Slot slot = Slot.empty(CALIBRATION, HashRange.ALL, 0)) {
            for (int event = 0; event < events; event++) {
                int number = random.nextInt(4) == 0 ? random.nextInt(6) : random.nextInt(listenerCount);
                var id = new Id(listeners.get(number), random.nextInt(3000));
                int before = size();
                if (!counted.getOrDefault(id, false)) {
                    judge(judge, slot, id, random.nextInt(60), event * 1400 / events, counted.containsKey(id), effects);
                }
                if (size() > before) {
                    counted.put(id, Effects.isCounted(between(before, size()).mark(before * EFFECT_BYTES)));
                }
            }
        }
    }

    public int size() {
        return effects.size() / EFFECT_BYTES;
    }

    public Effects between(int from, int to) {
        return new Effects(effects.array(), from * EFFECT_BYTES, (to - from) * EFFECT_BYTES);
    }

    /** Appends those of the effects that belong to the shard. */
    public void append(ShardFiles files, int day, int from, int to) {
        files.append(day, CALIBRATION, within(files.range(), from, to));
    }

    /** Appends in small steps, and does all the upkeep that falls due. */
    public void feed(ShardFiles files, int day, int from, int to) throws IOException {
        for (int at = from; at < to; at += 50) {
            append(files, day, at, Math.min(to, at + 50));
            while (files.work()) {}
        }
    }

    public void assertHeldBy(ShardFiles files, int day, int count) throws IOException {
        try (Reading reading = files.reading()) {
            assertHeldBy(reading, files.range(), day, count);
        }
    }

    /** The reading must have the range's part of the first so many effects, and nothing of the later ones. */
    public void assertHeldBy(Reading reading, HashRange range, int day, int count) throws IOException {
        assertIds(reading, range, day, count);
        List<SlotInfo> slots = reading.slots(day);
        assertThat(slots.isEmpty())
                .isEqualTo(
                        within(range, 0, count).length() == 0 && !reading.days().contains(day));
        long next = range.first();
        for (SlotInfo slot : slots) {
            assertThat(slot.range().first()).as("slots tile the range").isEqualTo(next);
            next = slot.range().last() + 1;
            assertSlot(reading, slot.range(), day, count);
            assertExcerpt(reading, slot.range(), day, count);
        }
        assertThat(slots.isEmpty() || next == range.last() + 1).isTrue();
    }

    private void assertIds(Reading reading, HashRange range, int day, int count) throws IOException {
        Effects all = within(range, 0, size());
        Map<Id, Integer> marks = new HashMap<>();
        Effects held = within(range, 0, count);
        // An id is never tallied once it has been counted, so the later mark is the one that counts.
        held.stream().forEach(effect -> marks.put(idOf(held, effect), held.mark(effect)));
        // All at once, which reads whole files, and a few alone, which go by the filters and the indexes.
        for (int first = 0; first < 5; first++) {
            int[] asked = all.stream()
                    .skip((long) first * all.mostCount() / 5)
                    .limit(first == 0 ? all.mostCount() : 1)
                    .toArray();
            var queries = new IdQueries();
            for (int effect : asked) {
                queries.add(all.listenerHash(effect), all.listenerTag(effect), all.id(effect));
            }
            reading.findIds(day, queries);
            assertThat(IntStream.range(0, asked.length).map(queries::mark).toArray())
                    .isEqualTo(IntStream.of(asked)
                            .map(effect -> marks.getOrDefault(idOf(all, effect), Effects.NO_MARK))
                            .toArray());
        }
    }

    private void assertSlot(Reading reading, HashRange range, int day, int count) throws IOException {
        Effects held = within(range, 0, count);
        try (Slot opened = reading.open(day, range);
                Slot expected = Slot.empty(CALIBRATION, range, 0)) {
            expected.replay(held);
            assertThat(opened.listeners()).isEqualTo(expected.listeners());
            assertThat(held.stream().allMatch(effect -> opened.mayHaveId(held.listenerHash(effect), held.id(effect))))
                    .as("the filter has every id")
                    .isTrue();
            assertThat(laterEffectsOf(opened, listeners)).isEqualTo(laterEffectsOf(expected, listeners));
        }
    }

    /** For the ids of a few of the effects, which the files need not hold yet. */
    private void assertExcerpt(Reading reading, HashRange range, int day, int count) throws IOException {
        Effects all = within(range, 0, size());
        Effects held = within(range, 0, count);
        var random = new SplittableRandom(count);
        int wanted = 1 + random.nextInt(40);
        Set<Id> asked = all.stream()
                .filter(_ -> random.nextInt(all.mostCount()) < wanted)
                .mapToObj(effect -> idOf(all, effect))
                .collect(Collectors.toSet());
        var events = new IdQueries();
        asked.forEach(id -> events.add(id.listener().hash(), id.listener().tag(), id.id()));
        List<Listener> theirs = asked.stream().map(Id::listener).distinct().toList();

        try (Slot excerpt = reading.excerpt(day, range, events);
                Slot expected = Slot.empty(CALIBRATION, range, 0)) {
            expected.replay(held);
            assertThat(excerpt.listeners()).isLessThanOrEqualTo(2 * theirs.size());
            assertThat(held.stream().mapToObj(effect -> idOf(held, effect)).filter(asked::contains))
                    .allMatch(id -> excerpt.mayHaveId(id.listener().hash(), id.id()));
            assertThat(laterEffectsOf(excerpt, theirs)).isEqualTo(laterEffectsOf(expected, theirs));
        }
    }

    /** They show each listener's cap state, and the plays of a few keys. */
    private static byte[] laterEffectsOf(Slot slot, List<Listener> listeners) {
        var judge = new SlotJudge(CALIBRATION);
        var later = new ByteWriter();
        for (Listener listener : listeners) {
            for (int key = 0; key < 4 && slot.range().contains(listener.hash()); key++) {
                judge(judge, slot, new Id(listener, -1 - key), key, 1439, false, later);
            }
        }
        return later.toByteArray();
    }

    private Effects within(HashRange range, int from, int to) {
        var chosen = new ByteWriter();
        Effects all = between(0, size());
        between(from, to).stream()
                .filter(effect -> range.contains(all.listenerHash(effect)))
                .forEach(effect -> chosen.writeRaw(effects.array(), effect, EFFECT_BYTES));
        return Effects.in(chosen);
    }

    private static void judge(
            SlotJudge judge, Slot slot, Id id, long key, int minute, boolean wasTallied, ByteWriter out) {
        var event = new EventColumns(1);
        event.listenerHashes[0] = id.listener().hash();
        event.listenerTags[0] = id.listener().tag();
        event.fingerprints[0] = id.id() * 0x9e37_79b9_7f4a_7c15L;
        judge.judge(slot, event, 0, new long[][] {{key}}, minute, minute, false, wasTallied, true, NO_ROWS, out);
    }

    private static Id idOf(Effects effects, int effect) {
        return new Id(new Listener(effects.listenerHash(effect), effects.listenerTag(effect)), effects.id(effect));
    }

    /** The ends of the range and of its halves have listeners too. */
    private static long hashOf(int number, long seed) {
        return switch (number) {
            case 2 -> 0;
            case 3 -> -1;
            case 6 -> Long.MAX_VALUE;
            case 7 -> Long.MIN_VALUE;
            default -> new SplittableRandom(seed + (number % 10 == 1 ? number - 1 : number)).nextLong();
        };
    }
}
