package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.view.ManualClock;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private final ManualClock clock = new ManualClock();
    private final Admission admission = new Admission(clock);
    private OptionalDouble pressure = OptionalDouble.of(0);
    private int looks;

    @Test
    void theBatchesOfOneBurstShareOneLook() {
        for (int batch = 0; batch < 200; batch++) {
            assertThat(admits(batch > 0)).isTrue();
        }
        assertThat(looks).isOne();
    }

    @Test
    void anEntrysFirstBatchSeesThatTheRoomHasGone() {
        assertThat(admits(false)).isTrue();
        pressure = OptionalDouble.empty();
        assertThat(admits(false)).isFalse();
    }

    @Test
    void soDoesAQueueThatNeverEmpties() {
        assertThat(admits(true)).isTrue();
        pressure = OptionalDouble.empty();
        clock.advanceMillis(Admission.LONGEST_SHARED.toMillis() + 1);
        assertThat(admits(true)).isFalse();
    }

    private boolean admits(boolean joinsOthers) {
        return admission.admits(1_000, joinsOthers, () -> {
            looks++;
            return pressure;
        });
    }
}
