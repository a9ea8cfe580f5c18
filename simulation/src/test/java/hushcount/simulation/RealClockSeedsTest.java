package hushcount.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RealClockSeedsTest {
    private static final Seeds SEEDS = new Seeds();

    static LongStream seeds() {
        return Seeds.where(scenario -> !scenario.testClock());
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void thePromisesHold(long seed) {
        SEEDS.assertPromisesHold(seed);
    }

    @AfterAll
    static void enoughSeedsSplit() {
        SEEDS.assertATenthSplit();
    }
}
