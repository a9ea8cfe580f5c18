package hushcount.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpeedProbeTest implements Clock {
    private long nanos;
    private long tickNanos;

    @Test
    void itFollowsOnlyALargeAndLastingChangeAndOutlastsARestart(@TempDir Path folder) throws IOException {
        var probe = new SpeedProbe(this, folder.resolve("speed"));
        assertThat(probe.workNanos()).isZero();

        assertThat(afterHalfAnHour(probe, _ -> 100)).isEqualTo(100);
        assertThat(afterHalfAnHour(probe, _ -> 120)).isEqualTo(100);
        assertThat(afterHalfAnHour(probe, sample -> sample % 3 == 0 ? 5000 : 100))
                .isEqualTo(100);
        assertThat(afterHalfAnHour(probe, _ -> 200)).isEqualTo(200);
        assertThat(new SpeedProbe(this, folder.resolve("speed")).workNanos()).isEqualTo(200);
    }

    private long afterHalfAnHour(SpeedProbe probe, IntToLongFunction workNanos) throws IOException {
        for (int sample = 0; sample < SpeedProbe.SAMPLES; sample++) {
            tickNanos = workNanos.applyAsLong(sample);
            probe.probe();
        }
        return probe.workNanos();
    }

    @Override
    public long nanoTime() {
        nanos += tickNanos;
        return nanos;
    }

    @Override
    public long currentTimeMillis() {
        return 0;
    }
}
