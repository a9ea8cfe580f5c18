package hushcount.server.raft.run;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.raft.Tuning;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FollowersTest {
    private final Followers followers = new Followers(new RoundTrips(Environment.SYSTEM, Tuning.forDisk(0)));

    @Test
    void aSuccessorGetsItsLastBatchsTimeForEachEntryThatItLacks() {
        assertThat(followers.timeToLog("b", 100)).isZero();

        followers.hear("b", 1, 97, 97, false);
        followers.tookForABatch("b", Duration.ofMillis(1500));
        assertThat(followers.timeToLog("b", 100)).isEqualTo(Duration.ofMillis(4500));

        followers.hear("b", 1, 100, 97, true);
        assertThat(followers.timeToLog("b", 100)).isZero();
    }
}
