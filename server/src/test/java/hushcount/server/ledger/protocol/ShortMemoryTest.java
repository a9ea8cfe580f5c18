package hushcount.server.ledger.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader whose slots are half as large again as its allowance. {@link JudgingTest} checks such a leader's verdicts under faults. */
class ShortMemoryTest extends LoneLeader {
    private static final int LISTENERS = 2000;

    private int ids = 1;

    @BeforeEach
    void outgrowTheMemory() throws IOException {
        for (int first = 0; first < LISTENERS; first += 20) {
            submit(
                    T0,
                    Fixtures.batch(IntStream.range(first, first + 20)
                            .mapToObj(this::newEventOf)
                            .toArray(Event[]::new)));
            run(true);
            for (int step = 0; step < 4; step++) {
                leader.tendFiles();
                run(true);
            }
        }
        leader.allowance = leader.judging.neededBytes() * 2 / 3;
        leader.judging.step();
        run(true);
    }

    @Test
    void whatFitsStaysOpenAndAnEventCostsAtMostTheExcerptOfItsOwnSlot() {
        long openBytes = leader.judging.slotBytes();
        assertThat(openBytes).isBetween(leader.allowance * 3 / 4, leader.allowance);

        int excerpts = 0;
        for (int listener = 0; listener < 30; listener++) {
            submit(T0, Fixtures.batch(newEventOf(listener)));
            assertThat(leader.reads).hasSizeLessThanOrEqualTo(1);
            excerpts += leader.reads.size();
            run(true);
            assertThat(answers.getLast().verdict(0)).isEqualTo(Verdict.COUNTED);
        }

        assertThat(excerpts).isBetween(1, 20);
        assertThat(leader.judging.slotBytes()).isGreaterThanOrEqualTo(openBytes);
        assertThat(leader.judging.isWarm()).isFalse();
    }

    @Test
    void closedSlotsStillKnowTheirIdsAndCaps() {
        Event[] second = IntStream.range(0, 200).mapToObj(this::newEventOf).toArray(Event[]::new);
        Event[] third = IntStream.range(0, 200).mapToObj(this::newEventOf).toArray(Event[]::new);
        submit(T0, Fixtures.batch(second));
        submit(T0, Fixtures.batch(second), Fixtures.batch(third));
        run(true);

        assertThat(answers.subList(answers.size() - 3, answers.size()))
                .map(batch -> IntStream.range(0, batch.size())
                        .mapToObj(batch::verdict)
                        .distinct()
                        .toList()
                        .toString())
                .containsExactly("[COUNTED]", "[DUPLICATE]", "[CAPPED_PER_KEY]");
    }

    private Event newEventOf(int listener) {
        return new Event(10 + listener, ++ids, T0, "x");
    }
}
