package hushcount.server.counter;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.view.ManualClock;
import org.junit.jupiter.api.Test;

class CountingBacklogTest {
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

    private void round(long millis, boolean hadFullAnswer) {
        backlog.roundBegins();
        clock.advanceMillis(millis);
        backlog.roundEnds(hadFullAnswer);
    }
}
