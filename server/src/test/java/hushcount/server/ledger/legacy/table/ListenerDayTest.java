package hushcount.server.ledger.legacy.table;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.CapRule;
import hushcount.server.ledger.Fixtures;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListenerDayTest {
    private static final Admission.Sink UNHEARD = new Admission.Sink() {
        @Override
        public void tally(int keyIndex, int tier) {}

        @Override
        public void reach(int level) {}

        @Override
        public void sampleDelay() {}
    };

    private static final Parameters LARGE = Parameters.DEFAULT.withCaps(new Caps(20_000, 9, 0, Repeats.SPACED));
    private static final HashRange UPPER = HashRange.ALL.split(2).getLast();

    private final EventBlock block = new EventBlock(1);
    private final BitSet counted = new BitSet();
    private Parameters parameters = LARGE.withVersions(RuleVersions.FIRST);
    private Admission admission = new Admission(Calibration.of(parameters));

    /** The original is cut into slots, expires or archives ids and unpacks listeners while it is dumped; the copy does so later. */
    @ParameterizedTest(name = "cap rule {0}")
    @ValueSource(ints = {1, 2, 3})
    void aDumpHoldsTheMomentOfItsStartWhileCountingGoesOn(int capRule) {
        use(LARGE.withVersions(new RuleVersions(capRule, 1)));
        boolean idsExpire = capRule == 2;
        int before = 200_000;
        int after = before;
        try (ListenerDay day = empty();
                ListenerDay undisturbed = empty();
                ListenerDay restored = sameLayoutAs(day)) {
            play(day, 0, before);
            play(undisturbed, 0, before);
            try (Dump dump = day.dump(HashRange.ALL).getFirst()) {
                for (boolean more = true; more; after += 3_000) {
                    play(day, after, after + 3_000);
                    more = step(dump, restored);
                }
            }
            assertThat(restored.archivedBytes() > 0).isEqualTo(capRule == 3);
            assertThat(after).isGreaterThan(before + 60_000);
            restored.expireIdsBefore(firstLiveMinute(before - 1));
            assertSame(restored, undisturbed, after);
            assertMinutes(restored, before, idsExpire, _ -> true);

            play(restored, before, after);
            assertSame(restored, day, after);
            assertMinutes(restored, after, idsExpire, _ -> true);
            assertThat(minuteOf(day, 0) < 0).isEqualTo(idsExpire);
        }
    }

    @ParameterizedTest(name = "cap rule {0}")
    @ValueSource(ints = {1, 2, 3})
    void aSplitHandsOverTheUpperListenersAndFreesTheirMemory(int capRule) {
        use(LARGE.withVersions(new RuleVersions(capRule, 1)));
        boolean idsExpire = capRule == 2;
        int events = 300_000;
        try (ListenerDay whole = empty();
                ListenerDay parent = empty();
                ListenerDay child = sameLayoutAs(parent)) {
            play(whole, 0, events);
            play(parent, 0, events);
            try (Dump dump = parent.dump(UPPER).getFirst()) {
                parent.narrowTo(HashRange.ALL.split(2).getFirst());
                while (step(dump, child)) {}
            }
            child.expireIdsBefore(firstLiveMinute(events - 1));
            while (parent.tidy()) {}

            assertThat(child.archivedBytes() > 0).isEqualTo(capRule == 3);
            assertThat(parent.bytes()).isLessThan(whole.bytes() * 3 / 4);
            assertMinutes(child, events, idsExpire, event -> UPPER.contains(load(event).hashes[0]));
            assertMinutes(parent, events, idsExpire, event -> !UPPER.contains(load(event).hashes[0]));
            for (int event = 0; event < events; event += 7) {
                ListenerDay half = UPPER.contains(load(event).hashes[0]) ? child : parent;
                assertThat(answers(half, event)).isEqualTo(answers(whole, event));
            }
        }
    }

    @ParameterizedTest(name = "after {0} other events")
    @ValueSource(ints = {0, 30, 500})
    void everyBitOfAnIdAndOfItsListenerCounts(int others) {
        try (ListenerDay day = empty()) {
            for (int listener = 0; listener < 2; listener++) {
                for (int event = 1; event <= others; event++) {
                    count(day, load(listener, 0, 3L * event, event), 1);
                }
            }
            count(day, load(0, 0, 0, 0), 9);
            for (int bit = 0; bit < Long.SIZE; bit++) {
                assertThat(turnTo(day, load(0, 0, 1L << bit, 0))).isNegative();
                assertThat(turnTo(day, load(1L << bit, 0, 0, 0))).isNegative();
                assertThat(turnTo(day, load(0, 1 << bit, 0, 0))).isNegative();
            }
            assertThat(turnTo(day, load(0, 0, 0, 0))).isEqualTo(9);
        }
    }

    @Test
    void veryManyListenersThatShareTheirRoutingHashAreToldApart() {
        int listeners = 400_000;
        try (ListenerDay day = empty()) {
            for (int tag = 0; tag < listeners; tag++) {
                assertThat(turnTo(day, load(42, tag, 0, 0))).isNegative();
                count(day, load(42, tag, 0, 0), tag % Minutes.PER_DAY);
            }
            assertThat(IntStream.range(0, listeners)
                            .filter(tag -> turnTo(day, load(42, tag, 0, 0)) != tag % Minutes.PER_DAY))
                    .isEmpty();
        }
    }

    @Test
    void aListedEventTakesLittleMoreThanItsFourteenBytes() {
        int listeners = 20_000;
        int events = 50 * listeners;
        try (ListenerDay day = empty()) {
            for (int event = 0; event < events; event++) {
                count(day, load(Scramble.of(event % listeners), 0, event, event), 0);
            }
            while (day.tidy()) {}
            assertThat(day.bytes()).isLessThan(16L * events + (2 << 20));
        }
    }

    @Test
    void aDumpOutlivesItsDay() {
        ListenerDay day = empty();
        play(day, 1, 2);
        try (Dump dump = day.dump(HashRange.ALL).getFirst();
                ListenerDay restored = sameLayoutAs(day)) {
            day.close();
            assertThat(step(dump, restored)).isFalse();
            assertThat(minuteOf(restored, 1)).isZero();
        }
        assertThat(day.bytes()).isZero();
    }

    private void use(Parameters chosen) {
        parameters = chosen;
        admission = new Admission(Calibration.of(chosen));
    }

    private ListenerDay empty() {
        return ListenerDay.empty(1, Fixtures.SCRATCH, parameters, HashRange.ALL);
    }

    private static ListenerDay sameLayoutAs(ListenerDay day) {
        ByteWriter layout = new ByteWriter();
        day.writeLayout(layout);
        return ListenerDay.readLayout(1, Fixtures.SCRATCH, new ByteReader(layout.toByteArray()));
    }

    private static boolean step(Dump dump, ListenerDay into) {
        ByteWriter piece = new ByteWriter();
        boolean more = dump.step(piece);
        into.load(0, new ByteReader(piece.toByteArray()));
        return more;
    }

    private void assertSame(ListenerDay actual, ListenerDay expected, int events) {
        assertThat(IntStream.range(0, events)
                        .filter(event -> !answers(actual, event).equals(answers(expected, event))))
                .isEmpty();
    }

    /** Each of the first events has the minute that it was counted in, unless it was capped or has expired. */
    private void assertMinutes(ListenerDay day, int events, boolean idsExpire, IntPredicate isHeld) {
        IntPredicate isLive =
                event -> counted.get(event) && (!idsExpire || minuteFor(event) >= firstLiveMinute(events - 1));
        assertThat(IntStream.range(0, events).filter(isHeld.and(isLive)).count())
                .isGreaterThan(10_000);
        assertThat(IntStream.range(0, events)
                        .filter(isHeld)
                        .filter(event ->
                                Math.max(-1, minuteOf(day, event)) != (isLive.test(event) ? minuteFor(event) : -1)))
                .isEmpty();
    }

    /** The id's minute, and the states that a new event on its key would meet. */
    private List<Number> answers(ListenerDay day, int event) {
        int minute = Math.max(-1, minuteOf(day, event));
        block.ids[0]++;
        turnTo(day, block);
        day.readStates(0, admission);
        return List.of(minute, admission.capStates[0], admission.keyStates[0]);
    }

    private static int minuteFor(int event) {
        return event / 1_000;
    }

    private static int firstLiveMinute(int event) {
        return minuteFor(event) - 60;
    }

    private void play(ListenerDay day, int from, int to) {
        for (int event = from; event < to; event++) {
            day.expireIdsBefore(firstLiveMinute(event));
            counted.set(event, count(day, load(event), minuteFor(event)));
            if (event % 1_000 == 0) {
                day.tidy();
            }
        }
    }

    /** Listeners have from one event to tens of thousands, and their ids are as regular as can be. */
    private EventBlock load(int event) {
        SplittableRandom random = new SplittableRandom(event);
        long listener = Scramble.of(random.nextInt(1 << random.nextInt(18)));
        return load(listener, 0, (long) event << 16, random.nextInt(1 << random.nextInt(24)));
    }

    private EventBlock load(long hash, int tag, long id, long key) {
        block.hashes[0] = hash;
        block.tags[0] = tag;
        block.ids[0] = id;
        block.setKeys(0, new long[] {Scramble.of(key)}, 0, 1);
        return block;
    }

    /** An event that does not fit is remembered as a tallied one is. Returns whether it fits. */
    private boolean count(ListenerDay day, EventBlock event, int minute) {
        turnTo(day, event);
        day.readStates(0, admission);
        boolean fits = admission.fit(minute, minute, 0) == CapRule.Fit.FITS;
        if (fits) {
            day.noteCounted(event, 0, admission, admission.count(minute, 0, 0, UNHEARD), minute);
        } else {
            day.noteTallied(event, 0, admission, minute);
        }
        day.store(event);
        return fits;
    }

    private int minuteOf(ListenerDay day, int event) {
        return turnTo(day, load(event));
    }

    private static int turnTo(ListenerDay day, EventBlock event) {
        day.find(event, 0, 1);
        return day.countedMinute(0);
    }
}
