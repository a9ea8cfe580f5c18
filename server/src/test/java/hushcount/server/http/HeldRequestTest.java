package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.fixtures.Lengthy;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

@Lengthy
class HeldRequestTest {
    private static final int STEPS = 5;
    private static final int STEP_BYTES = 100;

    /** A body takes its memory in steps, and each of these waits is bearable by itself. */
    @Test
    void aRequestThatWaitsForMemoryIsAnsweredWithinEightSeconds() throws InterruptedException {
        Admission admission = new Admission(100, STEPS * STEP_BYTES, Long.MAX_VALUE);
        try (ScheduledExecutorService others = Executors.newSingleThreadScheduledExecutor();
                Admission.Ticket overdrawn = admission.enter("producer");
                Admission.Ticket request = admission.enter("producer")) {
            overdrawn.reserve(10 * STEPS * STEP_BYTES);
            for (int step = 1; step <= STEPS; step++) {
                Admission.Ticket other = admission.enter("producer");
                other.reserve(STEP_BYTES);
                var _ = others.schedule(other::close, 2L * step, TimeUnit.SECONDS);
            }

            long start = System.nanoTime();
            assertThatThrownBy(() -> {
                        for (int step = 0; step < STEPS; step++) {
                            request.reserve(STEP_BYTES);
                        }
                    })
                    .hasMessage(Admission.busy().getMessage());

            assertThat(Duration.ofNanos(System.nanoTime() - start))
                    .as("the wait without an answer")
                    .isLessThan(Duration.ofSeconds(8));
        }
    }
}
