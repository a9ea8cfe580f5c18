package hushcount.server.counter;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.view.ManualClock;
import org.junit.jupiter.api.Test;

class CountingBacklogTest {
    private static final int BUSY_LEDGER = 1;
    private static final int QUIET_LEDGER = 2;

    private final ManualClock clock = new ManualClock();
    private final CountingBacklog backlog = new CountingBacklog(clock);

    @Test
    void fullAnswersMakeOneBacklogThoughOtherRoundsComeBetweenThem() {
        round(100, false);
        assertThat(backlog.age()).isZero();

        for (int second = 0; second < 20; second++) {
            round(500, true);
            round(500, false);
        }
        assertThat(backlog.age()).hasSeconds(20);

        round(600, false);
        assertThat(backlog.age()).isZero();
        round(300, true);
        assertThat(backlog.age()).hasMillis(300);
    }

    @Test
    void aLongRoundCountsBeforeItEnds() {
        backlog.roundBegins();
        clock.advanceMillis(30_000);
        assertThat(backlog.age()).hasSeconds(30);
    }

    /** A busy ledger fills an answer while the counters rest between two rounds. */
    @Test
    void countersThatReachALedgersEndAfterEachFullAnswerAreNotBehind() {
        for (int turn = 0; turn < 100; turn++) {
            round(20, BUSY_LEDGER, true);
            assertThat(backlog.age()).hasMillis(20);
            clock.advanceMillis(230);
            round(5, BUSY_LEDGER, false);
            assertThat(backlog.age()).isZero();
        }
    }

    @Test
    void onlyRowsThatPiledUpBeforeACopyWasLoadedAreARecount() {
        round(100, BUSY_LEDGER, false);
        backlog.noteLoadedCopy();
        round(100, QUIET_LEDGER, false);
        round(500, BUSY_LEDGER, true);
        assertThat(backlog.isRecount()).isTrue();

        round(100, BUSY_LEDGER, false);
        round(500, BUSY_LEDGER, true);
        assertThat(backlog.isRecount()).isFalse();
    }

    private void round(long millis, boolean hadFullAnswer) {
        round(millis, hadFullAnswer ? BUSY_LEDGER : QUIET_LEDGER, hadFullAnswer);
    }

    private void round(long millis, int ledger, boolean isFull) {
        backlog.roundBegins();
        backlog.noteAnswer(ledger, isFull);
        clock.advanceMillis(millis);
        backlog.roundEnds();
    }
}
