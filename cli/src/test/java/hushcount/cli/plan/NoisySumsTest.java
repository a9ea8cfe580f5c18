package hushcount.cli.plan;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.cli.plan.NoisySums.Part;
import hushcount.cli.plan.NoisySums.Sum;
import hushcount.privacy.Accountant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NoisySumsTest {
    private static final int SUMS = 4;
    private static final List<Part> CROWD = nCopies(1000, Part.of(3, 4));

    private static NoisySums withSameNoise() {
        return new NoisySums(2, 1e-9, SUMS, new Random(1));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 4, 1e3, 1e30})
    void oneListenerMovesASumByNoMoreThanItsShareOfTheBudgetAllows(double amount) {
        List<Part> withHer = new ArrayList<>(CROWD);
        withHer.add(Part.of(amount, amount));

        Sum without = withSameNoise().of(CROWD, 2, part -> part);
        Sum with = withSameNoise().of(withHer, 2, part -> part);

        double shift = Math.hypot(with.cells()[0] - without.cells()[0], with.cells()[1] - without.cells()[1]);
        assertThat(shift / with.stddev()).isLessThan(Math.sqrt(0.7 / SUMS) / Accountant.multiplier(2, 1e-9) + 1e-9);
    }

    @Test
    void cellsThatNobodyTouchesHaveTheStatedNoise() {
        Sum sum = withSameNoise().of(CROWD, 100_000, part -> part);

        double variance = Arrays.stream(sum.cells())
                .skip(2)
                .map(cell -> cell * cell)
                .average()
                .orElseThrow();
        assertThat(Math.sqrt(variance)).isCloseTo(sum.stddev(), withinPercentage(1));
    }

    @Test
    void thereAreNoMoreSumsThanTheBudgetWasDividedAmong() {
        NoisySums sums = withSameNoise();
        for (int sum = 0; sum < SUMS; sum++) {
            var _ = sums.of(CROWD, 2, part -> part);
        }

        assertThatThrownBy(() -> sums.of(CROWD, 2, part -> part)).hasMessageContaining("spent");
    }
}
