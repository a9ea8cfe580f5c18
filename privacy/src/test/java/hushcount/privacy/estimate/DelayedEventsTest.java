package hushcount.privacy.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Delays;
import hushcount.privacy.estimate.DelayedEvents.Arrivals;
import hushcount.privacy.estimate.DelayedEvents.Noisy;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelayedEventsTest {
    private static boolean hold(List<Arrivals> all, int own, int counted) {
        return all.stream()
                .anyMatch(some -> some.delayClass() == Delays.classOf(own, counted)
                        && some.after() < counted
                        && counted <= some.through());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 60, 100, 1440})
    void everyDelayedEventThatCrossesAPeriodsEdgeIsAmongTheArrivals(int lateness) {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 20_000; trial++) {
            int own = random.nextInt(-2000, 2000);
            int counted = own + random.nextInt(Delays.SMALLEST_MINUTES, lateness + 1);
            int edge = random.nextInt(own, counted);
            assertThat(hold(DelayedEvents.into(edge + 1, counted + random.nextInt(90), lateness), own, counted))
                    .isTrue();
            assertThat(hold(DelayedEvents.outOf(own - random.nextInt(90), edge, lateness), own, counted))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 60, 120})
    void wholeQuartersOfAnHourHaveNoOtherArrivals(int length) {
        int first = 300;
        int last = first + length - 1;
        for (int own = 200; own < 500; own++) {
            for (int counted = own; counted <= own + 60; counted++) {
                boolean delayed = counted - own >= Delays.SMALLEST_MINUTES;
                assertThat(hold(DelayedEvents.into(first, last, 60), own, counted))
                        .isEqualTo(delayed && own < first && counted >= first && counted <= last);
                assertThat(hold(DelayedEvents.outOf(first, last, 60), own, counted))
                        .isEqualTo(delayed && own >= first && own <= last && counted > last);
            }
        }
    }

    @Test
    void aLatenessOfAMinuteLeavesNothingToRead() {
        assertThat(DelayedEvents.into(300, 359, 1)).isEmpty();
        assertThat(DelayedEvents.outOf(300, 359, 1)).isEmpty();
    }

    private static DelayedEvents movedOut(double counted, double moved, double stddev) {
        return new DelayedEvents(new Noisy(counted, 0), Noisy.ZERO, new Noisy(moved, stddev * stddev));
    }

    @Test
    void eventsAreManyFromATwentiethOfThePeriodsAndBeyondTheNoise() {
        assertThat(movedOut(100_000, 5_000, 1_000).areMany()).isTrue();
        assertThat(movedOut(100_000, 4_900, 1_000).areMany()).isFalse();
        assertThat(movedOut(100_000, 5_000, 1_300).areMany()).isFalse();
        assertThat(movedOut(0, 5, 0).areMany()).isTrue();
        assertThat(movedOut(0, 4, 0).areMany()).isFalse();
    }

    @Test
    void aGroupSharesEveryonesDelayUnlessItCanRuleItOut() {
        DelayedEvents outage = movedOut(1_000_000, 500_000, 1_000);
        DelayedEvents calm = movedOut(1_000_000, 0, 1_000);
        assertThat(movedOut(2_000, 300, 1_000).areManyBeside(outage)).isTrue();
        assertThat(movedOut(200_000, 300, 1_000).areManyBeside(outage)).isFalse();
        assertThat(movedOut(2_000, 300, 1_000).areManyBeside(calm)).isFalse();
        assertThat(movedOut(2_000, 9_000, 1_000).areManyBeside(calm)).isTrue();
    }
}
