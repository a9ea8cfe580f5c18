package hushcount.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BusyGaugeTest implements Clock {
    private long nanos;
    private long busyNanos;
    private final BusyGauge gauge = new BusyGauge(this, () -> busyNanos);

    @Test
    void itTellsOfTheLastHalfMinuteOnceItHasSeenAllOfThat() {
        run(55, 1);
        assertThat(gauge.percent()).isNull();
        run(10, 1);
        assertThat(gauge.percent()).isEqualTo(100);
        run(20, 0.2);
        assertThat(gauge.percent()).isEqualTo(60);
        run(15, 0.2);
        assertThat(gauge.percent()).isEqualTo(20);
    }

    private void run(int seconds, double busyShare) {
        for (long end = nanos + Duration.ofSeconds(seconds).toNanos(); nanos < end; ) {
            long restNanos = gauge.sample().toNanos();
            nanos += restNanos;
            busyNanos += Math.round(busyShare * restNanos);
        }
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long currentTimeMillis() {
        return 0;
    }
}
