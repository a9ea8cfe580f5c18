package hushcount.server.shuffle.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SaveTimerTest {
    private final AtomicLong nanos = new AtomicLong();
    private final SaveTimer timer = new SaveTimer(nanos::get);

    @Test
    void singleSlowSavesAreNoOverload() {
        saveIn(20, 3000, 20, 3000);
        assertThat(timer.wasOverloadedLately()).isFalse();
    }

    @Test
    void anOverloadIsRememberedForHalfAnHour() {
        saveIn(150, 150, 20);
        nanos.addAndGet(Duration.ofMinutes(29).toNanos());
        assertThat(timer.wasOverloadedLately()).isTrue();
        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        assertThat(timer.wasOverloadedLately()).isFalse();
    }

    private void saveIn(int... millis) {
        for (int each : millis) {
            timer.time(() -> nanos.addAndGet(Duration.ofMillis(each).toNanos()));
        }
    }
}
