package hushcount.server.control.reports;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.Placement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fourth node reports, but finishes no move. */
class SlowNewcomersTest {
    private static final long PATIENCE_SECONDS = SlowNewcomers.FIRST_PATIENCE_MILLIS / 1000;

    private final PaperCluster cluster = new PaperCluster(3, 0);

    @BeforeEach
    void addIt() {
        cluster.neverArriving.add("n4");
        add(3);
    }

    @Test
    void itsMovesAreCalledOffAndTriedAgainWithTwiceTheTime() {
        pass(PATIENCE_SECONDS);
        assertThat(cluster.placements()).anyMatch(placement -> placement.heldBy("n4"));
        pass(10);
        assertThat(cluster.placements()).noneMatch(placement -> placement.heldBy("n4"));
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .anyMatch(problem -> problem.startsWith("n4 has not finished"));

        pass(PATIENCE_SECONDS * 5 / 2);
        assertThat(cluster.placements()).anyMatch(placement -> placement.heldBy("n4"));
        cluster.neverArriving.clear();
        cluster.settle();
        assertThat(cluster.placements())
                .anyMatch(placement -> placement.members().contains("n4"));
    }

    @Test
    void oneWithoutRoomForAnArchiveIsNotWaitedFor() {
        pass(30);
        assertThat(cluster.state.topology().counters()).anyMatch(placement -> placement.heldBy("n4"));
        cluster.lackingDisk.add("n4");
        pass(10);
        assertThat(cluster.placements()).noneMatch(placement -> placement.heldBy("n4"));
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .anyMatch(problem -> problem.startsWith("n4: its disk lacked the room"));
    }

    @Test
    void oneWhoseDiskWasFreedIsSoonTriedAgain() {
        pass(30);
        cluster.lackingDisk.add("n4");
        pass(10);
        cluster.lackingDisk.clear();
        cluster.neverArriving.clear();
        pass(2 * SlowNewcomers.FIRST_DISK_PAUSE_MILLIS / 1000);
        assertThat(cluster.placements())
                .anyMatch(placement -> placement.members().contains("n4"));
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .noneMatch(problem -> problem.contains("its disk"));
    }

    @Test
    void aDeadNodesCopiesWaitForItOnlyUntilThereIsAnother() {
        cluster.down.add("n1");
        cluster.waitUntilGone();
        pass(PATIENCE_SECONDS + 10);
        assertThat(cluster.placements()).anyMatch(placement -> placement.heldBy("n4"));

        add(4);
        cluster.settle();
        assertThat(cluster.placements()).flatMap(Placement::holders).containsOnly("n2", "n3", "n5");
    }

    private void add(int index) {
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(index, 0)));
    }

    private void pass(long seconds) {
        for (long second = 0; second < seconds; second++) {
            cluster.plan();
        }
    }
}
