package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.Genesis;
import hushcount.server.settings.Settings;
import hushcount.server.store.MemoryNetwork;
import hushcount.server.view.Progress;
import java.util.List;
import org.junit.jupiter.api.Test;

class CopiedFoldersTest {
    private final CopiedFolders copies = new CopiedFolders(new MemoryNetwork().join("n1"), null);
    private final ControllerState running = Calendar.create(
            Genesis.create(List.of(PaperCluster.node(0, 0)), Settings.DEFAULT, List.of(), null), 1_800_000_000_000L);

    @Test
    void aReplicaThatAsksLateHaltsTheClusterAgainOnlyUnderAnotherLeader() {
        copies.noteLed(2, running.progress());
        Progress halted = copies.halt(running).next().progress();
        assertThat(halted.holds()).containsExactly(Progress.Hold.COPIED);

        copies.noteLed(2, halted);
        copies.noteLed(2, running.progress());
        assertThat(copies.halt(running).next()).isEqualTo(running);

        copies.noteLed(3, running.progress());
        assertThat(copies.halt(running).next().progress().halted()).isTrue();
    }
}
