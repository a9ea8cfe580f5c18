package hushcount.privacy.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.DelaySample;
import hushcount.privacy.estimate.DelayedEvents.Noisy;
import hushcount.privacy.estimate.SampleWeights.Crossing;
import hushcount.privacy.estimate.SampleWeights.Volume;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Listeners play evenly through the day, and the real sample takes their events. Times are fractions of the day. */
class SampleWeightsTest {
    private static final int STEPS = 1000;
    private static final int DRAWN_LISTENERS = 4000;
    private static final long STRIDE = 10;

    private final Random random = new Random(2708);
    private final double[] sampled = new double[STEPS];
    private final double[] events = new double[STEPS];

    private void listen(int mostPlays, double listeners) {
        for (int listener = 0; listener < DRAWN_LISTENERS; listener++) {
            long hash = random.nextLong();
            int[] steps =
                    random.ints(random.nextInt(1, mostPlays), 0, STEPS).sorted().toArray();
            for (int play = 0; play < steps.length; play++) {
                events[steps[play]] += listeners / DRAWN_LISTENERS;
                boolean takes = DelaySample.takes(1000L * play, 1000L * (play + 1), hash);
                sampled[steps[play]] += takes ? listeners / DRAWN_LISTENERS : 0;
            }
        }
    }

    private static double sum(double[] bySteps, int from, int to) {
        return Arrays.stream(bySteps, from, to).sum();
    }

    private Noisy noisy(double value, double stddev) {
        return new Noisy(value + stddev * random.nextGaussian(), stddev * stddev);
    }

    private Volume volume(int from, int to) {
        return new Volume(
                noisy(sum(sampled, from, to), 3000),
                Volume.eventsOf(noisy(sum(events, from, to) / STRIDE, 1200), STRIDE));
    }

    /** A share of a period's events arrives after it, among those of some other steps. */
    private DelayedEvents movingOut(double share, int periodEnd, int from, int to) {
        double part = share * sum(events, 0, periodEnd) / sum(events, from, to);
        Noisy moved = noisy(part * sum(sampled, from, to), 1000);
        Volume period = volume(0, periodEnd);
        return new DelayedEvents(
                period.sampled(),
                Noisy.ZERO,
                moved,
                Noisy.ZERO,
                Noisy.ZERO,
                new SampleWeights(period, List.of(), List.of(new Crossing(moved, volume(from, to)))));
    }

    @Test
    void aTwentiethOfTheEventsIsManyAtAnyTimeOfDay() {
        listen(100, 20_000_000);
        for (int trial = 0; trial < 300; trial++) {
            int periodEnd = random.nextInt(100, STEPS);
            // The first steps stand for those of the next day.
            int from = random.nextBoolean() ? 0 : random.nextInt(STEPS - 70);

            assertThat(movingOut(0.06, periodEnd, from, from + 70).areMany()).isTrue();
            assertThat(movingOut(0.04, periodEnd, from, from + 70).areMany()).isFalse();
        }
    }

    @Test
    void talliesThatTookTooFewToTellChangeNothing() {
        Noisy moved = new Noisy(60, 0);
        for (long stride : new long[] {1000, 83_334}) {
            for (int taken = 0; taken <= 1; taken++) {
                Volume period = new Volume(new Noisy(1000, 0), Volume.eventsOf(new Noisy(3, 0), stride));
                Volume around = new Volume(new Noisy(100, 0), Volume.eventsOf(new Noisy(taken, 0), stride));

                assertThat(new SampleWeights(period, List.of(), List.of(new Crossing(moved, around))).ofMovedOut())
                        .isOne();
            }
        }
    }
}
