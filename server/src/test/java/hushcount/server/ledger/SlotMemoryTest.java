package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.ledger.SlotMemory.Claim;
import hushcount.server.ledger.SlotMemory.Rank;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlotMemoryTest {
    private static final long GB = 1 << 30;
    private static final Claim LEADER = new Claim(Rank.LEADER, GB);
    private static final Claim WARM = new Claim(Rank.WARM, GB);
    private static final Claim COLD = new Claim(Rank.COLD, GB);

    @Test
    void withMemoryToSpareEveryCopyHoldsAllItsSlots() {
        long[] allowances = SlotMemory.divide(8 * GB, GB, List.of(COLD, LEADER, WARM));
        assertThat(LongStream.of(allowances).min().orElseThrow()).isGreaterThan(GB);
        assertThat(LongStream.of(allowances).sum()).isLessThanOrEqualTo(8 * GB);
    }

    @Test
    void aWarmFollowerKeepsItsPlaceAheadOfAColdOne() {
        long[] allowances = SlotMemory.divide(4 * GB, GB, List.of(COLD, LEADER, WARM));
        assertThat(allowances[0]).isZero();
        assertThat(allowances[1]).isGreaterThan(GB);
        assertThat(allowances[2]).isGreaterThan(GB);
    }

    @Test
    void anHeirTakesAWarmFollowersPlaceButNotAnotherHeirs() {
        Claim heir = new Claim(Rank.HEIR, GB);
        long wanted = heir.wantedBytes();

        assertThat(SlotMemory.divide(3 * GB, GB, List.of(WARM, LEADER, heir)))
                .containsExactly(0, 3 * GB - wanted, wanted);
        assertThat(SlotMemory.divide(3 * GB, GB, List.of(heir, LEADER, new Claim(Rank.WARM_HEIR, GB))))
                .containsExactly(0, 3 * GB - wanted, wanted);
    }

    @Test
    void leadersThatDoNotFitGetAllThereIsAndOnlyTheLastGoesShort() {
        long[] allowances = SlotMemory.divide(3 * GB / 2, GB, List.of(WARM, LEADER, LEADER));

        assertThat(allowances[0]).isZero();
        assertThat(allowances[1]).isBetween(GB + 1, GB + GB / 100);
        assertThat(allowances[1] + allowances[2]).isEqualTo(3 * GB / 2);
        assertThat(SlotMemory.divide(-GB, GB, List.of(WARM, LEADER))).containsExactly(0, 0);
    }

    @Test
    void theExcerptsThatEachStarvedLeaderReadsAreWithinTheBudget() {
        long[] allowances = SlotMemory.divide(2 * GB, GB, Collections.nCopies(17, LEADER));

        assertThat(LongStream.of(allowances).min().orElseThrow()).isPositive();
        assertThat(LongStream.of(allowances).sum()).isEqualTo(2 * GB);
    }

    @Test
    void aFollowerBorrowsNothing() {
        assertThat(SlotMemory.divide(3 * GB, GB, List.of(WARM, LEADER))).containsExactly(0, 3 * GB);
    }
}
