package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.control.release.Agreement.Claim;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Each release waits for the counters' disks, so their number is what crossing a day costs. */
class LeapReleaseTest {
    private final PaperCluster cluster = new PaperCluster(3, 0);

    @Test
    void aDayOnATestClockTakesTwoReleases() {
        assertThat(releasesOfADay()).isEqualTo(2);
    }

    @Test
    void onTheRealClockReportsStayShort() {
        cluster.useRealClock();

        assertThat(releasesOfADay()).isEqualTo(12);
    }

    private int releasesOfADay() {
        publishAllThatMayBe();
        int end = cluster.state.progress().nextMinute() + Minutes.PER_DAY;
        int releases = 0;
        for (; cluster.state.progress().nextMinute() < end; releases++) {
            publishAllThatMayBe();
        }
        return releases;
    }

    private void publishAllThatMayBe() {
        cluster.report((_, _) -> Collections.nCopies(Minutes.PER_DAY, new Claim(1, 1, 0)));
        assertThat(cluster.publish()).isTrue();
    }
}
