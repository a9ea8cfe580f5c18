package hushcount.server.ledger.leader;

import static hushcount.env.Beat.GAP_MILLIS;
import static hushcount.server.ledger.leader.Pace.SLACK_MILLIS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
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
        pace.sent(NEXT_BEAT, 5, MILLISECONDS.toNanos(GAP_MILLIS));
        assertThat(dueAt(NEXT_BEAT, 1)).isEqualTo(NEXT_BEAT + GAP_MILLIS + SLACK_MILLIS);
        long later = NEXT_BEAT + GAP_MILLIS + SLACK_MILLIS;
        pace.sent(later, 1, MILLISECONDS.toNanos(GAP_MILLIS));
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
        return nowMillis + NANOSECONDS.toMillis(pace.nanosUntilNext(nowMillis, waitingParts));
    }
}
