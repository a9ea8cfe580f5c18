package hushcount.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RealClockSeedsTest {
    static LongStream seeds() {
        return Seeds.where(scenario -> !scenario.testClock());
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void thePromisesHold(long seed) {
        Seeds.assertPromisesHold(seed);
    }
}
