package hushcount.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.settings.Settings;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.StagedViews;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster's day is not the one that this machine's clock shows. */
class VerdictTotalsTest extends StagedViews {
    private static final int TODAY = 20_000;
    private static final List<NodeAddress> NODES = List.of(new NodeAddress("n1", "host", 7700, ""));

    @TempDir
    Path folder;

    VerdictTotalsTest() {
        Roster roster = new Roster(1, NODES, Placement.on(List.of("n1")));
        show(new View(
                1,
                new Topology(1, roster, new Origin(1, 0, List.of()), List.of(), List.of(), List.of()),
                new Schedule(1, 1, 0, List.of()),
                new Progress(null, 1, 0, 0, 0)));
    }

    @Test
    void verdictsAreFiledByTheAgreedTime() throws IOException {
        try (VerdictTotals totals = start()) {
            assertThat(totals.today(current())).isEqualTo(TODAY);
        }
    }

    @Test
    void anOldCopyOfTheDiskIsALossThoughItWasTakenAfterACleanStop() throws IOException {
        start().close();
        Path losses = folder.resolve("ingest/losses");
        byte[] old = Files.readAllBytes(losses);
        try (VerdictTotals totals = start()) {
            assertThat(totals.of(totals.today(current())).join().losses()).isEmpty();
        }
        Files.write(losses, old);
        try (VerdictTotals totals = start()) {
            assertThat(totals.of(totals.today(current())).join().losses())
                    .singleElement()
                    .asString()
                    .contains("old copy");
        }
    }

    private VerdictTotals start() throws IOException {
        return new VerdictTotals(
                Environment.SYSTEM,
                Genesis.create(NODES, Settings.DEFAULT, List.of(), null),
                "n1",
                folder.resolve("ingest"),
                folder.resolve("started"),
                this,
                () -> OptionalLong.of(Minutes.startMillis(Minutes.firstOf(TODAY))));
    }
}
