package hushcount.server.ledger.leader;

import static hushcount.server.ledger.leader.Pace.GAP_NANOS;
import static hushcount.server.ledger.leader.Pace.GATHERING_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
    private static final long MILLI = 1_000_000;

    private final Pace pace = new Pace(0);

    @Test
    void oneCallerAtATimeIsNotPaced() {
        for (int entry = 0; entry <= Pace.BURST; entry++) {
            assertThat(send(0, 1)).isZero();
        }
        assertThat(send(0, 1)).isEqualTo(GAP_NANOS);
        assertThat(send(GAP_NANOS, 1)).as("after one vain wait").isEqualTo(GAP_NANOS);
    }

    @Test
    void aSteadyStreamIsPacedUntilOneWaitIsInVain() {
        for (int entry = 0; entry <= Pace.BURST; entry++) {
            assertThat(send(0, 5)).isZero();
        }
        assertThat(send(0, 5)).isEqualTo(GAP_NANOS);
        assertThat(send(GAP_NANOS, 1)).isEqualTo(2 * GAP_NANOS);
        assertThat(pace.nanosUntilNext(2 * GAP_NANOS, 5, 2 * GAP_NANOS))
                .as("after one vain wait")
                .isZero();
    }

    @Test
    void oneCallerAtATimeWaitsTwiceAtMostForACrowdThatHasLeft() {
        send(0, 5);

        assertThat(send(100 * MILLI, 1)).isEqualTo(100 * MILLI + GATHERING_NANOS);
        assertThat(send(200 * MILLI, 1)).isEqualTo(200 * MILLI + GATHERING_NANOS);
        assertThat(send(300 * MILLI, 1)).isEqualTo(300 * MILLI);
    }

    @Test
    void anEntryLeavesWithTheLastUsualSenderOrSoonAfterTheFirst() {
        send(0, 16);

        assertThat(dueAt(160 * MILLI, 15)).isEqualTo(160 * MILLI + GATHERING_NANOS);
        assertThat(dueAt(160 * MILLI, 16)).isEqualTo(160 * MILLI);
    }

    @Test
    void aSenderThatWasLateOnceIsAwaitedTheNextTime() {
        send(0, 16);
        send(160 * MILLI, 15);

        assertThat(dueAt(320 * MILLI, 15)).isEqualTo(320 * MILLI + GATHERING_NANOS);
    }

    @Test
    void aCrowdsLateSendersSoonWaitLittleAgainAfterAllThatWasSavedIsSpent() {
        for (int entry = 0; entry <= Pace.BURST; entry++) {
            send(0, 200);
        }
        for (int round = 1; round < 100; round++) {
            long late = send(320 * MILLI * round, 188) + 10 * MILLI;
            long waited = send(late, 12) - late;
            assertThat(waited).isLessThanOrEqualTo(round < 3 ? GAP_NANOS : GATHERING_NANOS);
        }
    }

    @Test
    void aPartThatComesLongAfterTheCrowdGoesAtOnce() {
        send(0, 16);

        assertThat(send(1600 * MILLI, 1)).isEqualTo(1600 * MILLI);
        assertThat(send(1640 * MILLI, 1)).isEqualTo(1640 * MILLI);
    }

    /** Returns when the parts leave. */
    private long send(long arrivalNanos, int parts) {
        long dueNanos = dueAt(arrivalNanos, parts);
        pace.sent(dueNanos, parts, arrivalNanos);
        return dueNanos;
    }

    private long dueAt(long arrivalNanos, int parts) {
        return arrivalNanos + pace.nanosUntilNext(arrivalNanos, parts, arrivalNanos);
    }
}
