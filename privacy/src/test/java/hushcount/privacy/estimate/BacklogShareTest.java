package hushcount.privacy.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Delays;
import hushcount.privacy.estimate.DelayedEvents.Arrivals;
import hushcount.privacy.estimate.DelayedEvents.Noisy;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A day of 1,000 sampled events a minute, without noise. */
class BacklogShareTest {
    private static final int DAY = 1440;
    private static final double EVENTS_A_MINUTE = 1000;

    private final double[][] arrived = new double[Delays.CLASSES][DAY];

    private void delay(int own, int counted, double share) {
        arrived[Delays.classOf(own, counted)][counted] += share * EVENTS_A_MINUTE;
    }

    private boolean isMarked(int first, int minutes) {
        Noisy out = Noisy.ZERO;
        for (Arrivals some : DelayedEvents.outOf(first, first + minutes - 1, DAY)) {
            if (some.after() < DAY - 1) {
                out = out.plus(BacklogShare.of(
                        some.after(),
                        Math.min(some.through(), DAY - 1),
                        some.weight(),
                        (after, through) -> new Noisy(
                                Arrays.stream(arrived[some.delayClass()], after + 1, through + 1)
                                        .sum(),
                                0)));
            }
        }
        return new DelayedEvents(new Noisy(minutes * EVENTS_A_MINUTE, 0), Noisy.ZERO, out).haveManyLeft();
    }

    @Test
    void aPeriodThatLostATenthIsMarkedHoweverLateItsBacklogComes() {
        SplittableRandom random = new SplittableRandom(2700);
        for (int trial = 0; trial < 500; trial++) {
            Arrays.stream(arrived).forEach(ofClass -> Arrays.fill(ofClass, 0));
            int minutes = 15 << random.nextInt(4);
            int first = minutes * random.nextInt(480 / minutes);
            int sent = random.nextInt(first + minutes + 90, DAY - 10);
            for (int own = first; own < first + minutes; own++) {
                delay(own, sent + (own - first) * 10 / minutes, 0.1);
            }

            assertThat(isMarked(first, minutes))
                    .as("%d minutes from %d, sent at %d", minutes, first, sent)
                    .isTrue();
        }
    }

    @Test
    void aTrickleOfOnePercentMarksNoHour() {
        SplittableRandom random = new SplittableRandom(2100);
        for (int own = 0; own < DAY - 90; own++) {
            for (int event = 0; event < 10; event++) {
                delay(own, random.nextInt(own + 90, Math.min(DAY, own + 900)), 0.001);
            }
        }

        for (int first = 0; first < DAY; first += 60) {
            assertThat(isMarked(first, 60)).as("the hour from %d", first).isFalse();
        }
    }
}
