package hushcount.bench.faults;

import static hushcount.bench.faults.FaultsIT.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.bench.faults.machine.Volume;
import hushcount.fixtures.Lengthy;
import hushcount.fixtures.Prerequisite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each defect once, briefly. It is apart from {@link FaultsIT} so that the two run side by side. */
@Lengthy
class OrdealsIT {
    @TempDir
    Path work;

    /** The seed leaves the most time until midnight. */
    @Test
    void serviceGoesOnWhileADiskOrPortStaysFaulty() throws IOException, InterruptedException {
        assertPasses(
                "--seed=10", "--ordeals=DROPPED_DIALS+MIDNIGHT,FAILING_WRITES+RESTART,FAILING_READS,STUCK_NEWCOMER");
    }

    @Test
    void serviceGoesOnInCellsWhileALinkStaysCut() throws IOException, InterruptedException {
        assertPasses("--nodes=6", "--config=" + ROOT.resolve("bench/faults/cells.toml"), "--ordeals=CUT_LINK");
    }

    private void assertPasses(String... options) throws IOException, InterruptedException {
        Prerequisite.require(Volume.isAvailable(), "the right to mount a file");
        List<String> command = new ArrayList<>(List.of(
                ROOT.resolve("bench/ordeals").toString(),
                "--ordeal-length=10s",
                "--rate=200",
                "--untimed",
                "--patience=2m"));
        command.addAll(List.of(options));
        assertThat(FaultsIT.runInNamespaces(work, command)).contains("is mended");
    }
}
