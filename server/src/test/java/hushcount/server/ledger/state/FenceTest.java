package hushcount.server.ledger.state;

import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.legacy.judge.Image;
import hushcount.server.ledger.legacy.judge.Ledger;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Stamp;
import hushcount.wire.Verdict;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FenceTest {
    @Test
    void anOutrankedTryStaysShutOutHoweverManyProducersCome() {
        SplittableRandom random = new SplittableRandom(1);
        long[] numbers = new long[5 * Fence.MOST_PRODUCERS];
        Fence fence = new Fence();
        for (int producer = 0; producer < numbers.length; producer++) {
            numbers[producer] = fence.floor() + random.nextInt(100);
            assertThat(fence.admit(new Stamp(producer, numbers[producer]))).isTrue();
        }
        ByteWriter image = new ByteWriter();
        fence.writeTo(image);
        Fence restored = Fence.readFrom(new ByteReader(image.toByteArray()));

        assertThat(image.size()).isLessThan(17 * Fence.MOST_PRODUCERS);
        for (int producer = 0; producer < numbers.length; producer++) {
            assertThat(restored.admit(new Stamp(producer, numbers[producer] - 1)))
                    .isFalse();
        }
    }

    @Test
    void oneProducerCannotShutOutAnother() {
        Fence fence = new Fence();
        for (long number = 0; number < 2 * Fence.MOST_PRODUCERS; number++) {
            fence.admit(new Stamp(1, number));
        }
        fence.admit(new Stamp(1, Fence.ceiling(NOON)));
        assertThat(fence.admit(new Stamp(2, 0))).isTrue();

        for (int producer = 3; producer < 2 * Fence.MOST_PRODUCERS; producer++) {
            fence.admit(new Stamp(producer, fence.floor() + 1));
        }
        assertThat(fence.floor()).isEqualTo(1);
    }

    @Test
    void aLedgersImageKeepsItsFence() {
        try (Ledger ledger = Fixtures.emptyLedger(Fixtures.origin(NOON, 0))) {
            assertThat(judge(ledger, new Stamp(7, 1), NOON)).isEqualTo(Verdict.EARLY);
            try (Image image = ledger.image();
                    Ledger restored =
                            Ledger.restore(Fixtures.GENESIS, Fixtures.SCRATCH, Objects.requireNonNull(image.next()))) {
                assertThat(judge(restored, new Stamp(7, 0), NOON + 10)).isEqualTo(Verdict.RETRY);
                assertThat(judge(restored, new Stamp(7, 1), NOON + 10)).isEqualTo(Verdict.COUNTED);
            }
        }
    }

    private static Verdict judge(Ledger ledger, Stamp stamp, int minute) {
        Fixtures.Event event = new Fixtures.Event(1, 1, Minutes.startMillis(NOON + 10), "a");
        Entry entry = new Entry(
                List.of(Fixtures.rules(Fixtures.DAY, new Caps(10, 3, 0))),
                Minutes.startMillis(minute),
                0,
                List.of(Fixtures.batch(Fixtures.FIELDS, List.of(event), stamp)));
        return ledger.apply(entry).verdicts().getFirst().verdict(0);
    }
}
