package hushcount.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.server.admin.NodeReport.Load;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BusyGaugeTest implements Clock {
    private long nanos;
    private long busyNanos;
    private final BusyGauge gauge = new BusyGauge(this, () -> busyNanos, () -> Map.of(1, nanos / 1_000_000_000, 2, 7L));

    @Test
    void itTellsOfTheLastHalfMinuteOnceItHasSeenAllOfThat() {
        run(55, 1);
        assertThat(gauge.load()).isNull();
        run(10, 1);
        assertThat(gauge.load()).isEqualTo(new Load(100, Map.of(1, 30L)));
        run(20, 0.2);
        assertThat(gauge.load()).isEqualTo(new Load(60, Map.of(1, 30L)));
        run(15, 0.2);
        assertThat(gauge.load()).isEqualTo(new Load(20, Map.of(1, 30L)));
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
