package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.ledger.LoadOrder.Lead;
import hushcount.server.raft.ReplicaStatus.Role;
import hushcount.server.view.ManualClock;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadOrderTest {
    private static final Lead GATED = new Lead(Role.GATED, false);
    private static final Lead LOADING = new Lead(Role.LOADING, false);
    private static final Lead FOLLOWING = new Lead(Role.FOLLOWER, false);
    private static final Lead OPENING = new Lead(Role.LEADER, true);
    private static final Lead OPEN = new Lead(Role.LEADER, false);

    private final ManualClock clock = new ManualClock();
    private List<Lead> leads = List.of();
    private final LoadOrder order = new LoadOrder(clock, () -> leads);

    @Test
    void othersWaitUntilEveryLeadHasOpenedItsSlotsHoweverLateTheFirstViewComes() {
        clock.advanceMillis(600_000);
        assertThat(order.othersWait()).isTrue();
        assertThat(othersWaitAfter(3, GATED, GATED)).isTrue();
        assertThat(othersWaitAfter(5, LOADING, GATED)).isTrue();
        assertThat(othersWaitAfter(1, FOLLOWING, FOLLOWING)).isTrue();
        assertThat(othersWaitAfter(10, OPEN, OPENING)).isTrue();
        assertThat(othersWaitAfter(2, OPEN, OPEN)).isFalse();
    }

    @Test
    void slotsThatOpenBeforeTheLeadHasComeGoFirstToo() {
        assertThat(othersWaitAfter(6, new Lead(Role.GATED, true))).isTrue();
        assertThat(othersWaitAfter(6, new Lead(Role.FOLLOWER, true))).isTrue();
    }

    @Test
    void aLateReviewDoesNotEndTheWait() {
        assertThat(othersWaitAfter(1, LOADING)).isTrue();
        clock.advanceMillis(5_000);
        assertThat(order.othersWait()).isTrue();
        clock.advanceMillis(30_000);
        assertThat(order.othersWait()).isFalse();
    }

    @Test
    void aShardThatLacksItsOtherNodesHoldsUpNoOther() {
        assertThat(othersWaitAfter(6, GATED)).isFalse();
    }

    @Test
    void aShardThatAnotherNodeServesHoldsUpNoOther() {
        assertThat(othersWaitAfter(2, FOLLOWING)).isFalse();
    }

    @Test
    void aLoadThatNeverEndsHoldsUpTheOthersOnlyForAWhile() {
        assertThat(othersWaitAfter(29, LOADING)).isTrue();
        assertThat(othersWaitAfter(2, LOADING)).isFalse();
    }

    private boolean othersWaitAfter(int seconds, Lead... present) {
        leads = List.of(present);
        for (int review = 0; review < 2 * seconds; review++) {
            clock.advanceMillis(500);
            order.review();
        }
        return order.othersWait();
    }
}
