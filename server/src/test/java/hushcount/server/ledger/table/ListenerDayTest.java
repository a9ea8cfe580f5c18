package hushcount.server.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ListenerDayTest {
    private final EventBlock block = new EventBlock(1);

    @Test
    void aDumpHoldsTheMomentOfItsStartWhileCountingGoesOn() {
        int before = 300_000;
        int after = before;
        try (ListenerDay day = new ListenerDay(1);
                ListenerDay restored = new ListenerDay(1)) {
            for (int event = 0; event < before; event++) {
                count(day, event);
            }
            try (Dump dump = day.dump(HashRange.ALL)) {
                for (boolean more = true; more; ) {
                    for (int stop = after + 1_000; after < stop; after++) {
                        count(day, after);
                    }
                    ByteWriter piece = new ByteWriter();
                    more = dump.step(piece);
                    restored.load(new ByteReader(piece.toByteArray()));
                }
            }
            assertThat(after).isGreaterThan(before + 20_000);
            for (int event = 0; event < after; event++) {
                assertThat(minuteOf(restored, event)).isEqualTo(event < before ? event % 1440 : -1);
            }
            for (int event = before; event < after; event++) {
                count(restored, event);
            }
            for (int event = 0; event < after; event++) {
                assertThat(minuteOf(day, event)).isEqualTo(event % 1440).isEqualTo(minuteOf(restored, event));
                assertThat(statesOf(restored, event)).isEqualTo(statesOf(day, event));
            }
        }
    }

    @Test
    void everyBitOfAnIdCounts() {
        try (ListenerDay day = new ListenerDay(1)) {
            count(day, load(5, 0, 0), 9);
            for (int bit = 0; bit < Long.SIZE; bit++) {
                assertThat(day.turnTo(load(5, 1L << bit, 0), 0)).isEqualTo(-1);
            }
            assertThat(day.turnTo(load(5, 0, 0), 0)).isEqualTo(9);
        }
    }

    /** The hard case for memory: every event has a new key, and all listeners outgrow each size together. */
    @Test
    void memoryFollowsTheEvents() {
        int events = 1_500_000;
        for (int each : new int[] {30, 3_000}) {
            try (ListenerDay day = new ListenerDay(1)) {
                for (int event = 0; event < events; event++) {
                    count(day, load(event % (events / each), event, event), 0);
                }
                assertThat(day.bytes()).isLessThan(18L * events + 64L * events / each + (2 << 20));
            }
        }
    }

    @Test
    void aDumpOutlivesItsDay() {
        ListenerDay day = new ListenerDay(1);
        count(day, 1);
        try (Dump dump = day.dump(HashRange.ALL);
                ListenerDay restored = new ListenerDay(1)) {
            day.close();
            ByteWriter piece = new ByteWriter();
            assertThat(dump.step(piece)).isFalse();
            restored.load(new ByteReader(piece.toByteArray()));
            assertThat(minuteOf(restored, 1)).isEqualTo(1);
        }
    }

    /** Listeners have from one event to tens of thousands, and their ids are as regular as can be. */
    private EventBlock load(int event) {
        SplittableRandom random = new SplittableRandom(event);
        return load(random.nextInt(1 << random.nextInt(16)), (long) event << 16, random.nextInt(2_000));
    }

    private EventBlock load(long listener, long id, long key) {
        block.clear();
        block.setKey(block.add(listener, 0, id), 0, Scramble.of(key));
        return block;
    }

    private void count(ListenerDay day, int event) {
        count(day, load(event), event % 1440);
    }

    private static void count(ListenerDay day, EventBlock block, int minute) {
        day.prefetch(block, 1);
        day.turnTo(block, 0);
        int[] states = new int[1];
        long[] capStates = new long[1];
        day.readStates(block, 0, ListenerDayTest::next, capStates, states);
        capStates[0]++;
        day.count(block, 0, ListenerDayTest::next, minute, capStates, states);
    }

    private static int next(int state, int minute) {
        return state + 1 + minute % 3;
    }

    private int minuteOf(ListenerDay day, int event) {
        return day.turnTo(load(event), 0);
    }

    private long statesOf(ListenerDay day, int event) {
        day.turnTo(load(event), 0);
        int[] states = new int[1];
        long[] capStates = new long[1];
        day.readStates(block, 0, ListenerDayTest::next, capStates, states);
        return (capStates[0] << Character.SIZE) + states[0];
    }
}
