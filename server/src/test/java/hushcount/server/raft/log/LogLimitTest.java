package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LogLimitTest {
    @Test
    void aLargeStatesLogIsLongOnlyWhileAnotherSnapshotWouldBeCostly() {
        LogLimit limit = new LogLimit(240 << 20, 64 << 20, 1);

        assertThat(limit.after(Duration.ofSeconds(479))).isEqualTo(360 << 20);
        assertThat(limit.after(Duration.ofSeconds(481))).isEqualTo(64 << 20);
    }

    @Test
    void aSmallStatesLogIsKeptShortAtTheCostOfASnapshotAMinute() {
        LogLimit limit = new LogLimit(1 << 20, 64 << 20, 0.75);

        assertThat(limit.after(Duration.ZERO)).isEqualTo(96 << 20);
        assertThat(limit.after(Duration.ofSeconds(60))).isEqualTo(48 << 20);
        assertThat(limit.after(Duration.ofSeconds(61))).isEqualTo(768 << 10);
    }
}
