package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.privacy.RuleVersions;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.NodeRelease;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.settings.Settings;
import hushcount.server.view.Level;
import hushcount.wire.Program;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeTest {
    private static final int OLD = Program.LEVELS.newest();
    private static final int NEW = OLD + 1;
    private static final List<String> NODES = List.of("n1", "n2", "n3");

    private final PaperCluster cluster = new PaperCluster(3, 0);

    @Test
    void finalizingIsRefusedWhileANodeIsBehindOrSilent() {
        run(List.of("n1", "n2"), OLD);
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("without level " + NEW + ": n3");

        run(NODES, OLD);
        cluster.down.add("n2");
        cluster.waitUntilGone();
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("release is unknown: n2");
        assertThat(level()).isEqualTo(Level.at(OLD));
    }

    @Test
    void withoutANewReleaseItChangesNothing() {
        cluster.settle();
        long version = cluster.state.version();
        finalizeUpgrade();
        assertThat(cluster.state.version()).isEqualTo(version);
    }

    @Test
    void theLevelRisesOnlyOnceEveryFolderIsMarked() {
        run(NODES, OLD);
        finalizeUpgrade();
        run(List.of("n1", "n2"), NEW);
        // It went back just as the order was given.
        cluster.releases.remove("n3");
        assertThat(afterReports()).isEqualTo(new Level(OLD, NEW));
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .anyMatch(problem -> problem.contains("waits until every node has marked"));

        run(List.of("n3"), OLD);
        assertThat(afterReports()).isEqualTo(new Level(OLD, NEW));
        run(List.of("n3"), NEW);
        assertThat(afterReports()).isEqualTo(Level.at(NEW));

        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.settle();
        assertThat(level()).isEqualTo(Level.at(NEW));
    }

    @Test
    void aClusterOfAnOlderReleaseRisesUnaskedToTheOldestLevel() {
        cluster.state = cluster.state.withNext(cluster.state.topology().roster().with(Level.FIRST));
        int oldest = Program.LEVELS.oldest();
        run(NODES, Level.FIRST.current());
        run(List.of("n1", "n2"), oldest);
        assertThat(afterReports()).isEqualTo(Level.FIRST);

        run(NODES, oldest);
        assertThat(afterReports()).isEqualTo(Level.at(oldest));
        assertThat(afterReports()).isEqualTo(Level.at(oldest));
    }

    @Test
    void aNodeThatIsGoneDoesNotHoldItUp() {
        run(NODES, OLD);
        finalizeUpgrade();
        cluster.down.add("n3");
        run(List.of("n1", "n2"), NEW);
        assertThat(afterReports()).isEqualTo(new Level(OLD, NEW));
        cluster.waitUntilGone();
        assertThat(afterReports()).isEqualTo(Level.at(NEW));
    }

    @Test
    void settingsAreKeptUnderNoNewerRulesThanTheLevels() {
        RuleVersions older = new RuleVersions(2, 2);
        Settings kept = Settings.DEFAULT.atMost(older);
        assertThat(kept.privacy()).isEqualTo(Settings.DEFAULT.privacy().withVersions(older));
        assertThat(kept.atMost(RuleVersions.NEWEST)).isEqualTo(kept);
    }

    private void run(List<String> nodes, int folderLevel) {
        nodes.forEach(node -> cluster.releases.put(node, new NodeRelease("next", NEW, folderLevel)));
        cluster.plan();
    }

    private void finalizeUpgrade() {
        cluster.order(new AdminRequest.FinalizeUpgrade());
    }

    private Level afterReports() {
        cluster.plan();
        new Upgrade(cluster.state, cluster.nodeReports).finish().ifPresent(cluster::commit);
        return level();
    }

    private Level level() {
        return cluster.state.topology().roster().level();
    }
}
