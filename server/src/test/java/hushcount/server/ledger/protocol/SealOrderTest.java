package hushcount.server.ledger.protocol;

import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.wire.Verdict;
import org.junit.jupiter.api.Test;

/** What a seal does while earlier events wait for the disk. */
class SealOrderTest extends LoneLeader {
    private static final Event OTHER_LISTENERS = new Event(4, 2, T0, "x");

    @Test
    void oneListenersResendDoesNotMoveAnothersEventIntoTheNextMinute() {
        submit(T0, Fixtures.batch(FIRST, OTHER_LISTENERS));
        assertThat(leader.reads).as("the resend's look-up").isNotEmpty();
        submit(T0 + Minutes.MILLIS);

        run(true);

        assertThat(answers.getLast().verdict(1)).isEqualTo(Verdict.COUNTED);
        assertThat(answers.getLast().minute(1)).isEqualTo(NOON);
    }

    /** Whether a round needs an excerpt depends on who has events in it. */
    @Test
    void oneListenersClosedSlotDoesNotMoveAnothersEventIntoTheNextMinute() {
        leader.allowance = 0;
        leader.judging.step();
        submit(T0, Fixtures.batch(OTHER_LISTENERS));
        assertThat(leader.reads).as("the excerpt").isNotEmpty();
        submit(T0 + Minutes.MILLIS);
        run(true);

        assertThat(answers.getLast().verdict(0)).isEqualTo(Verdict.COUNTED);
        assertThat(answers.getLast().minute(0)).isEqualTo(NOON);
    }

    @Test
    void aSealDoesNotWaitForSlotsToOpen() {
        leader.allowance = 0;
        leader.judging.step();
        leader.allowance = Long.MAX_VALUE / 4;
        submit(T0, Fixtures.batch(OTHER_LISTENERS));
        submit(T0 + Minutes.MILLIS);

        run(false);

        assertThat(leader.committed.standing().openMinute()).isEqualTo(NOON + 1);
        run(true);
        assertThat(answers.getLast().minute(0)).isEqualTo(NOON + 1);
    }
}
