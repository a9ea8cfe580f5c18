package hushcount.server.read.figure;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.TimingBias;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MovementTest {
    private final Random random = new Random(2706);

    @Test
    void withoutNoiseItHoldsWheneverBothPeriodsIntervalsDo() {
        int verdicts = 0;
        for (int draw = 0; draw < 10_000; draw++) {
            Figure before = biasedFigure();
            Figure after = biasedFigure();
            long least = after.estimate().low(after.count()) - before.estimate().high();
            long most = after.estimate().high() - before.estimate().low(before.count());

            Movement movement = Movement.ofEstimates(before, after, 0);

            assertThat(movement.low()).isEqualTo(least);
            assertThat(movement.high()).isEqualTo(most);
            if (movement.pValue() <= 0.05) {
                verdicts++;
                assertThat(Long.signum(least)).isEqualTo(Long.signum(most)).isEqualTo(Long.signum(movement.size()));
            }
        }
        assertThat(verdicts).isGreaterThan(1000);
    }

    @Test
    void withoutBiasItIsNoWiderThanTheNoise() {
        Movement movement = Movement.ofEstimates(figure(1000, 30, 0, 0), figure(2000, 40, 0, 0), 0);

        assertThat(movement.low()).isEqualTo(1000 - 98);
        assertThat(movement.high()).isEqualTo(1000 + 98);
    }

    private Figure biasedFigure() {
        long value = random.nextLong(100, 100_000);
        return figure(value, 0, value * random.nextDouble(0.2), value * random.nextDouble(0.1));
    }

    private Figure figure(long value, double stddev, double down, double up) {
        double variance = stddev * stddev;
        return new Figure(
                Interval.ofRow(value, stddev),
                new Estimate(
                        value,
                        variance,
                        down,
                        up,
                        new Estimate.UpperEnd(variance, up * random.nextDouble(1, 12)),
                        TimingBias.NONE,
                        0.3,
                        1,
                        false,
                        false,
                        true));
    }
}
