package hushcount.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PaceTest {
    private final Pace spike = new Pace(List.of(
            new Pace.Stage(1000, Duration.ofSeconds(10)),
            new Pace.Stage(4000, Duration.ofSeconds(5)),
            new Pace.Stage(1000, Duration.ofSeconds(10))));

    @Test
    void eventsAreDueAtTheirStagesRate() {
        assertThat(spike.events()).isEqualTo(40_000);
        assertThat(spike.length()).hasSeconds(25);
        assertThat(spike.dueNanos(0)).isZero();
        assertThat(spike.dueNanos(10_000)).isEqualTo(10_000_000_000L);
        assertThat(spike.dueNanos(14_000)).isEqualTo(11_000_000_000L);
        assertThat(spike.dueNanos(39_999)).isEqualTo(24_999_000_000L);
    }

    @Test
    void dueBeforeIsTheInverseOfDueNanos() {
        for (long index = 0; index < spike.events(); index += 7) {
            assertThat(spike.dueBefore(spike.dueNanos(index))).isEqualTo(index);
            assertThat(spike.dueBefore(spike.dueNanos(index) + 1)).isEqualTo(index + 1);
        }
        assertThat(spike.dueBefore(-1_000_000_000)).isZero();
        assertThat(spike.dueBefore(Long.MAX_VALUE)).isEqualTo(spike.events());
    }

    @Test
    void senselessStagesAreRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Pace.steady(0, Duration.ofSeconds(1)))
                .withMessageContaining("rate");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Pace.steady(1, Duration.ZERO))
                .withMessageContaining("duration");
    }
}
