package hushcount.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SetClockSeedsTest {
    static LongStream seeds() {
        return Seeds.where(Scenario::testClock);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void thePromisesHold(long seed) {
        Seeds.assertPromisesHold(seed);
    }
}
