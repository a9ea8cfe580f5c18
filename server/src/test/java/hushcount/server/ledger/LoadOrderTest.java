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
    private static final Lead FOLLOWING = new Lead(Role.FOLLOWER, true);
    private static final Lead OPENING = new Lead(Role.LEADER, true);
    private static final Lead OPEN = new Lead(Role.LEADER, false);

    private final ManualClock clock = new ManualClock();
    private List<Lead> leads = List.of();
    private final LoadOrder order = new LoadOrder(clock, () -> leads);

    @Test
    void followersWaitUntilEveryLeadHasOpenedItsSlotsHoweverLateTheFirstViewComes() {
        clock.advanceMillis(600_000);
        assertThat(order.followersWait()).isTrue();
        assertThat(followersWaitAfter(3, GATED, GATED)).isTrue();
        assertThat(followersWaitAfter(5, LOADING, GATED)).isTrue();
        assertThat(followersWaitAfter(1, FOLLOWING, FOLLOWING)).isTrue();
        assertThat(followersWaitAfter(10, OPEN, OPENING)).isTrue();
        assertThat(followersWaitAfter(2, OPEN, OPEN)).isFalse();
    }

    @Test
    void aShardThatLacksItsOtherNodesHoldsUpNoOther() {
        assertThat(followersWaitAfter(6, GATED)).isFalse();
    }

    @Test
    void aShardThatAnotherNodeServesHoldsUpNoOther() {
        assertThat(followersWaitAfter(2, FOLLOWING)).isFalse();
    }

    @Test
    void aLoadThatNeverEndsHoldsUpTheOthersOnlyForAWhile() {
        assertThat(followersWaitAfter(29, LOADING)).isTrue();
        assertThat(followersWaitAfter(2, LOADING)).isFalse();
    }

    private boolean followersWaitAfter(int seconds, Lead... present) {
        leads = List.of(present);
        for (int review = 0; review < 2 * seconds; review++) {
            clock.advanceMillis(500);
            order.review();
        }
        return order.followersWait();
    }
}
