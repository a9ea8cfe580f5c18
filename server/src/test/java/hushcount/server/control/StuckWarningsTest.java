package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StuckWarningsTest {
    @Test
    void aChangedReasonIsToldSoonAndTheSameOneSeldom() {
        StuckWarnings warnings = new StuckWarnings();
        warnings.noteWorking(0);
        assertThat(IntStream.range(0, 100)
                        .filter(second -> warnings.take(
                                second < 12 ? "waiting to hear from n3" : "too few copies are intact",
                                Duration.ofSeconds(second).toNanos()))
                        .toArray())
                .containsExactly(11, 15, 76);
    }
}
