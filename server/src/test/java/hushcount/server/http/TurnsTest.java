package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.view.ManualClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TurnsTest {
    private final ManualClock clock = new ManualClock();
    private final ManualClock threadTime = new ManualClock();
    private boolean verdictsWait;

    @Test
    void aFloodOfLargeReadsGetsNoMoreThanHalfOfACore() throws InterruptedException {
        assertThat(timeForTwoSecondsOfReads(1)).isBetween(Duration.ofMillis(3500), Duration.ofSeconds(4));
    }

    @Test
    void oneReaderNeverRestsOnTwoCores() throws InterruptedException {
        assertThat(timeForTwoSecondsOfReads(2)).hasSeconds(2);
    }

    @Test
    void whileVerdictsWaitLargeReadsGetAnEighthOfTheCores() throws InterruptedException {
        verdictsWait = true;
        assertThat(timeForTwoSecondsOfReads(2)).isBetween(Duration.ofMillis(7500), Duration.ofSeconds(8));
    }

    @Test
    void anInterruptedRestGivesItsTurnBack() throws InterruptedException {
        Turns turns = new Turns(
                1,
                clock,
                threadTime::nanoTime,
                _ -> {
                    throw new InterruptedException();
                },
                () -> false);
        work(turns.take(), 1000);
        assertThatThrownBy(turns::take).isInstanceOf(InterruptedException.class);

        clock.advanceMillis(1000);
        assertThat(turns.take()).isNotNull();
    }

    private Duration timeForTwoSecondsOfReads(int cores) throws InterruptedException {
        Turns turns = new Turns(
                cores, clock, threadTime::nanoTime, rest -> clock.advanceMillis(rest.toMillis()), () -> verdictsWait);
        long startNanos = clock.nanoTime();
        for (int read = 0; read < 100; read++) {
            work(turns.take(), 20);
        }
        return Duration.ofNanos(clock.nanoTime() - startNanos);
    }

    private void work(Turns.Turn turn, long millis) {
        clock.advanceMillis(millis);
        threadTime.advanceMillis(millis);
        turn.end();
    }
}
