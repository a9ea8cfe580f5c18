package hushcount.server.control.state;

import static hushcount.server.control.PaperCluster.FIRST_MINUTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement.Claim;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The changes that are refused. {@link PaperCluster} checks every change of the other tests, which must all pass. */
class InvariantsTest {
    private final PaperCluster cluster = new PaperCluster(3, 0);

    @BeforeEach
    void publishOneMinute() {
        cluster.report((_, shard) -> List.of(new Claim(shard, 0, 0)));
        assertThat(cluster.publish()).isTrue();
    }

    @Test
    void aReleaseIsNeitherChangedNorForgotten() {
        assertRefused(publishing(new Publication(FIRST_MINUTE, List.of(7L))), "keeps its digests");
        assertRefused(publishing(new Publication(FIRST_MINUTE - 1, List.of(7L))), "is forgotten");
    }

    @Test
    void aReleaseNeedsAnAgreementAndNoHold() {
        var next = new Publication(FIRST_MINUTE + 1, List.of(7L));
        assertRefused(publishing(next), "what was agreed");
        cluster.commit(
                cluster.state.with(cluster.state.progress().withAgreed(next).with(Progress.Hold.FAILED_AUDIT)));
        assertRefused(publishing(next), "halted");
    }

    @Test
    void aDayGetsNoSecondSecretAndDoesNotOpenAgain() {
        Day day = cluster.state.schedule().days().getFirst();
        var other = new DayPlan(day.number(), day.plan().calibration(), new DaySecret("f".repeat(64)));
        assertRefused(with(new Day(other, day.lateness(), day.earliness(), false, null)), "keeps its secret");
        cluster.commit(with(day.closedWith(cluster.state.progress().published())));
        assertRefused(with(day), "stays closed");
    }

    @Test
    void theLedgersLeaveNoGapAndDoNotOverlap() {
        List<LedgerShard> all = cluster.state.topology().ledgers();
        List<LedgerShard> twice =
                Collections.nCopies(2, all).stream().flatMap(List::stream).toList();
        for (List<LedgerShard> wrong : List.of(all.subList(0, 2), all.subList(1, 3), twice)) {
            assertRefused(cluster.state.with(cluster.state.topology().withLedgers(wrong)), "exactly one ledger");
        }
    }

    private ControllerState publishing(Publication release) {
        return cluster.state.with(new Progress(release, release.minute() + 1, 0, 0, 0));
    }

    private ControllerState with(Day day) {
        return cluster.state.with(cluster.state.schedule().with(day));
    }

    private void assertRefused(ControllerState next, String invariant) {
        assertThatIllegalStateException()
                .isThrownBy(() -> Invariants.check(cluster.state, next))
                .withMessageContaining(invariant);
    }
}
