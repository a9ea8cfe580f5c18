package hushcount.server.raft.run;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.server.raft.Tuning;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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
    void norDoThoseInWhichTheConnectionBreaks() {
        for (int i = 0; i < 3; i++) {
            var early = callTo("a");
            nanos += ofSeconds(4).toNanos();
            early.completeExceptionally(new IOException("the peer has gone silent"));
            answerAfter(ofSeconds(3), callTo("a"), callTo("a"));
        }
        assertThat(stalls.allowance()).isZero();

        assertStallsOfCount("a");
    }

    @Test
    void norDoThoseOfALeaderThatIsCalledOnlyOnceItIsMissed() {
        for (int i = 0; i < 3; i++) {
            stalls.told("a", Duration.ZERO);
            nanos += ofMillis(1500).toNanos();
            answerAfter(ofMillis(3500), callTo("a"), callTo("a"));
        }
        assertThat(stalls.allowance()).isZero();

        assertStallsOfCount("a");
    }

    @Test
    void aDeadMemberHidesNoStallsOfAnother() {
        callTo("a").completeExceptionally(new IOException("refused"));
        assertStallsOfCount("b");
    }

    @Test
    void aLeadersShortStallsCount() {
        for (int i = 0; i < 2; i++) {
            stalls.told("a", Duration.ZERO);
            nanos += ofSeconds(1).toNanos();
            answerAfter(ofSeconds(1), callTo("a"));
        }
        assertThat(stalls.allowance()).isEqualTo(ofSeconds(2));
    }

    @Test
    void whatALeaderToldIsHeededForAWhileButNotPassedOn() {
        stalls.told("a", ofSeconds(2));
        stalls.told("a", Duration.ZERO);
        assertThat(stalls.allowance()).isEqualTo(ofSeconds(2));
        assertThat(stalls.measured()).isZero();

        nanos += TUNING.stallMemory().toNanos();
        assertThat(stalls.allowance()).isZero();
    }

    private void assertStallsOfCount(String node) {
        answerAfter(ofSeconds(1), callTo(node));
        answerAfter(ofSeconds(1), callTo(node));
        assertThat(stalls.allowance()).isEqualTo(ofSeconds(2));
    }

    private CompletableFuture<?> callTo(String node) {
        var answer = new CompletableFuture<>();
        stalls.time(node, answer);
        return answer;
    }

    private void answerAfter(Duration time, CompletableFuture<?>... calls) {
        nanos += time.toNanos();
        for (var call : calls) {
            call.complete(null);
        }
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
