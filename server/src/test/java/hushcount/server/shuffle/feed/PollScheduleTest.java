package hushcount.server.shuffle.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PollScheduleTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 48, 192, 800})
    void pollsAreFewAndSpreadAndTheLastIsHeldForTheSeal(int nodes) {
        int[] endedBySecond = new int[60];
        for (int other = 0; other < nodes; other++) {
            PollSchedule schedule = PollSchedule.between("n1", "n" + other, nodes);
            int left = 60_000;
            while (left > 0) {
                int lastEnded = left;
                left -= schedule.pauseMillis(left);
                assertThat(left).as("time left when a poll is sent").isPositive();
                left -= schedule.waitMillis(left);
                if (left > 0) {
                    endedBySecond[left / 1000]++;
                } else {
                    assertThat(left).isEqualTo(-1000);
                    assertThat(lastEnded).isLessThanOrEqualTo(Math.max(400, nodes * 5 / 2));
                }
            }
        }

        assertThat(Arrays.stream(endedBySecond).sum()).isLessThan(60 * 110);
        assertThat(Arrays.stream(endedBySecond, 10, 60).max().orElseThrow()).isLessThan(130);
    }
}
