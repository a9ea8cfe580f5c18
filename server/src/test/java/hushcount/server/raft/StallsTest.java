package hushcount.server.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallsTest implements Clock {
    private static final Tuning TUNING = Tuning.forDisk(1L << 30);

    private long nanos;
    private final Stalls stalls = new Stalls(this, TUNING);

    @Test
    void waitsWithinTheTimeOutChangeNothing() {
        for (int i = 0; i < 10; i++) {
            stallFor(TUNING.electionTimeout());
        }
        assertThat(stalls.allowance()).isZero();
    }

    @Test
    void oneStallChangesNothingHoweverManyCallsItHeldUp() {
        nanos += ofSeconds(3).toNanos();
        stalls.waitedSince(ofSeconds(2).toNanos());
        stalls.waitedSince(0);
        nanos += ofMillis(5).toNanos();
        stalls.waitedSince(ofSeconds(1).toNanos());
        assertThat(stalls.allowance()).isZero();
    }

    @Test
    void aStallThatRepeatsIsAllowedForUntilItIsForgotten() {
        stallFor(ofSeconds(1));
        stallFor(ofSeconds(3));
        assertThat(stalls.allowance()).isEqualTo(ofSeconds(2));
        stallFor(ofSeconds(3));
        assertThat(stalls.allowance()).isEqualTo(ofMillis(4200));

        nanos += TUNING.stallMemory().toNanos();
        assertThat(stalls.allowance()).isZero();
    }

    @Test
    void outagesDoNotSlowTheNextFailover() {
        for (int i = 0; i < 3; i++) {
            long began = nanos;
            stallFor(ofSeconds(6));
            stalls.waitedSince(began + ofSeconds(5).toNanos());
        }
        assertThat(stalls.allowance()).isZero();
    }

    @Test
    void whatALeaderToldIsHeededForAWhileButNotPassedOn() {
        stalls.told(ofSeconds(2));
        stalls.told(Duration.ZERO);
        assertThat(stalls.allowance()).isEqualTo(ofSeconds(2));
        assertThat(stalls.measured()).isZero();

        nanos += TUNING.stallMemory().toNanos();
        assertThat(stalls.allowance()).isZero();
    }

    private void stallFor(Duration time) {
        long began = nanos;
        nanos += time.toNanos();
        stalls.waitedSince(began);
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
