package hushcount.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import hushcount.formats.Minutes;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Level;
import hushcount.server.view.Progress;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cluster keeps two days, and has stored its first minute at the level of 4.0.0. */
class StoreUpgradeTest {
    private static final int DAY = Minutes.day(PaperCluster.FIRST_MINUTE);

    private final MemoryBucket bucket = new MemoryBucket();
    private final StoringCluster cluster =
            new StoringCluster(StoringCluster.genesis("live", 2), PaperCluster.FIRST_MINUTE, bucket, new Random(1));

    @BeforeEach
    void storeTheFirstMinute() throws IOException {
        moveTo(Level.FIRST);
        storeThrough(PaperCluster.FIRST_MINUTE);
        assertThat(bucket.namesWith("writers/")).isEmpty();
    }

    @Test
    void aClusterThatIsPutBackPastItsUpgradeMustTakeTheFolderOver() throws IOException {
        ControllerState snapshot = cluster.paper.state;
        finalizeUpgrade();
        cluster.backUp();
        cluster.paper.state = snapshot;
        finalizeUpgrade();
        assertThatThrownBy(cluster::backUp)
                .as("finalizing is no takeover")
                .isInstanceOf(FolderClaim.TakenException.class);
        cluster.takeOver();
    }

    @Test
    void aClusterThatIsUpgradedKeepsItsFolder() throws IOException {
        finalizeUpgrade();
        storeThrough(PaperCluster.FIRST_MINUTE + 1);
        assertThat(bucket.namesWith("writers/")).hasSize(1);
    }

    /** Nothing tells it from a trial. */
    @Test
    void oneThatIsUpgradedOnAnAbandonedDayIsToldToTakeItOver() throws IOException {
        cluster.abandon(DAY);
        cluster.backUp();
        finalizeUpgrade();
        cluster.publishThrough(Minutes.firstOf(DAY + 1));
        assertThatThrownBy(cluster::backUp).hasMessageContaining("take-over-store");
        cluster.takeOver();
        assertThat(cluster.backedUpMinute()).contains(Minutes.firstOf(DAY + 1));
    }

    @Test
    void aTrialOnCopiesThatIsFinalizedLeavesTheLiveFolderAlone() throws IOException {
        ControllerState copy = cluster.paper.state;
        storeThrough(PaperCluster.FIRST_MINUTE + 5);
        cluster.paper.state = copy.with(copy.progress().with(Progress.Hold.COPIED));
        cluster.abandon(DAY);
        finalizeUpgrade();
        Throwable refusal = catchThrowable(cluster::backUp);
        assertThat(bucket.namesWith("writers/")).as("claims of a trial").isEmpty();
        assertThat(refusal).isInstanceOf(FolderClaim.TakenException.class);
    }

    @Test
    void theOldVersionsOfADayThatRelease4ExpiredGoToo() throws IOException {
        List<String> expired = bucket.namesWith(StoredDay.nameOf(cluster.day(DAY)));
        storeThrough(Minutes.firstOf(DAY + 3));
        // 4.0.0 deletes only the current versions.
        bucket.oldVersions.addAll(expired);
        List<String> next = bucket.namesWith(StoredDay.nameOf(cluster.day(DAY + 1)));
        bucket.oldVersions.addAll(next);
        finalizeUpgrade();
        storeThrough(Minutes.firstOf(DAY + 4));
        assertThat(bucket.oldVersions).doesNotContainAnyElementsOf(next);
        assertThat(bucket.oldVersions)
                .as("versions of the day that 4.0.0 expired")
                .isEmpty();
    }

    private void storeThrough(int minute) throws IOException {
        cluster.publishThrough(minute);
        cluster.backUp();
    }

    private void finalizeUpgrade() {
        moveTo(Level.at(5));
    }

    private void moveTo(Level level) {
        ControllerState state = cluster.paper.state;
        cluster.paper.state = state.withNext(state.topology().roster().with(level));
    }
}
