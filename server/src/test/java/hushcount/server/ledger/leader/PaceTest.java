package hushcount.server.ledger.leader;

import static hushcount.env.Beat.GAP_MILLIS;
import static hushcount.server.ledger.leader.Pace.SLACK_MILLIS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
    private static final long BEAT = 1_000_000 * GAP_MILLIS;
    private static final long NEXT_BEAT = BEAT + GAP_MILLIS;

    private final Pace pace = new Pace();

    @Test
    void aSteadyStreamIsPacedButOneCallerAtATimeIsNot() {
        for (int entry = 0; entry <= Pace.BURST; entry++) {
            assertThat(dueAt(BEAT + SLACK_MILLIS, 1)).isEqualTo(BEAT + SLACK_MILLIS);
            pace.sent(BEAT + SLACK_MILLIS, 1, 0);
        }
        assertThat(dueAt(BEAT, 1)).isEqualTo(NEXT_BEAT - SLACK_MILLIS);
        pace.sent(NEXT_BEAT, 5, GAP_MILLIS);
        assertThat(dueAt(NEXT_BEAT, 1)).isEqualTo(NEXT_BEAT + GAP_MILLIS + SLACK_MILLIS);
        long later = NEXT_BEAT + GAP_MILLIS + SLACK_MILLIS;
        pace.sent(later, 1, GAP_MILLIS);
        later += GAP_MILLIS;
        pace.sent(later, 1, GAP_MILLIS);
        assertThat(dueAt(later, 1)).isEqualTo(later);
    }

    @Test
    void anEntryLeavesWithTheLastUsualSenderOrSoonAfterTheWallClocksBeat() {
        beSteadyWith(16);

        assertThat(dueAt(BEAT + 60, 16)).isEqualTo(NEXT_BEAT - SLACK_MILLIS);
        assertThat(dueAt(NEXT_BEAT - 10, 15)).isEqualTo(NEXT_BEAT + SLACK_MILLIS);
        assertThat(dueAt(NEXT_BEAT - 10, 16)).isEqualTo(NEXT_BEAT - 10);
    }

    @Test
    void aSenderThatMissedOneBeatIsAwaitedAtTheNext() {
        beSteadyWith(16);
        pace.sent(NEXT_BEAT + SLACK_MILLIS, 15, 0);

        assertThat(dueAt(NEXT_BEAT + GAP_MILLIS, 15)).isEqualTo(NEXT_BEAT + GAP_MILLIS + SLACK_MILLIS);
    }

    @Test
    void aCrowdThatSendsOnEverySecondBeatGetsOneEntryAndItsLateSendersAnother() {
        pace.sent(BEAT, 200, 0);
        long crowdsBeat = BEAT + 2 * GAP_MILLIS;

        assertThat(dueAt(crowdsBeat - 70, 12)).isEqualTo(crowdsBeat + SLACK_MILLIS);
        assertThat(dueAt(crowdsBeat - 5, 200)).isEqualTo(crowdsBeat - 5);
        pace.sent(crowdsBeat + SLACK_MILLIS, 188, 95);
        assertThat(dueAt(crowdsBeat + 40, 12)).isEqualTo(crowdsBeat + 40);
    }

    @Test
    void aPartThatComesLongAfterTheCrowdGoesAtOnce() {
        beSteadyWith(16);
        long later = BEAT + 10 * GAP_MILLIS + 60;

        assertThat(dueAt(later, 1)).isEqualTo(later);
        pace.sent(later, 1, 0);
        assertThat(dueAt(later + 40, 1)).isEqualTo(later + 40);
    }

    @Test
    void aClockThatIsSetBackHoldsNothingUp() {
        beSteadyWith(16);
        long earlier = BEAT - 10_000 * GAP_MILLIS;

        assertThat(dueAt(earlier, 1)).isEqualTo(earlier);
        pace.sent(earlier, 16, 0);
        assertThat(dueAt(earlier, 16)).isEqualTo(earlier + GAP_MILLIS - SLACK_MILLIS);
    }

    private void beSteadyWith(int senders) {
        for (int entry = 0; entry <= Pace.BURST; entry++) {
            pace.sent(BEAT, senders, 0);
        }
    }

    private long dueAt(long nowMillis, int waitingParts) {
        return nowMillis + NANOSECONDS.toMillis(pace.nanosUntilNext(nowMillis, waitingParts, 0));
    }
}
