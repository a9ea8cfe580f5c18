package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code HUSHCOUNT_JUDGE_ONCE=1 bench/run simulate --seed N --verbose} shows what happens in one. */
class JudgingOnceSeedsTest {
    static LongStream seeds() {
        return LongStream.range(0, 6);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void thePromisesHoldWhenOnlyLeadersJudge(long seed) {
        Outcome outcome = Simulation.run(Scenario.of(seed), true, _ -> {});
        assertThat(outcome.violations()).isEmpty();
        assertThat(outcome.countedEvents()).isPositive();
    }
}
