package hushcount.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.rpc.RpcHandler;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.Peers;
import hushcount.server.settings.Settings;
import hushcount.server.store.ChecksummedOutput;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.RealTime;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.StagedViews;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster's day is not the one that this machine's clock shows. */
class VerdictTotalsTest extends StagedViews {
    private static final int TODAY = 20_000;
    private static final List<NodeAddress> NODES = List.of(new NodeAddress("n1", "host", 7700, ""));

    private final Map<String, RpcHandler> registrars = new ConcurrentHashMap<>();

    @TempDir
    Path folder;

    VerdictTotalsTest() {
        setRealTime(RealTime.at(Minutes.startMillis(Minutes.firstOf(TODAY))));
        Roster roster = new Roster(1, NODES, Placement.on(List.of("n1")));
        show(new View(
                1,
                new Topology(1, roster, new Origin(1, 0, List.of()), List.of(), List.of(), List.of()),
                new Schedule(1, 1, 0, List.of()),
                new Progress(null, 1, 0, 0, 0)));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void theReleasesDecideBetweenARightClockAndAWrongOne(int errorDays) throws IOException {
        int noon = Minutes.firstOf(TODAY) + 720;
        long right = Minutes.startMillis(noon + 1);
        long wrong = Minutes.startMillis(noon + 1 + errorDays * 1440);
        show(new Progress(new Publication(noon, List.of()), noon + 1, noon, 0, 0));
        setRealTime(new RealTime(Math.min(right, wrong), Math.max(right, wrong)));
        try (VerdictTotals totals = start()) {
            assertThat(totals.today(current())).isEqualTo(TODAY);
        }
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

    @Test
    void aPeerShowsThatAWholeFolderWasPutBackAndOnlyThat() throws IOException {
        try (VerdictTotals _ = start()) {
            assertThat(lossesAfterAStartOfN2()).isEmpty();
            List<Path> files = List.of(folder.resolve("n2/started"), folder.resolve("n2/ingest/losses"));
            List<byte[]> old = List.of(Files.readAllBytes(files.get(0)), Files.readAllBytes(files.get(1)));
            assertThat(lossesAfterAStartOfN2()).isEmpty();
            Files.write(files.get(0), old.get(0));
            Files.write(files.get(1), old.get(1));
            assertThat(lossesAfterAStartOfN2()).singleElement().asString().contains("old copy");
            assertThat(lossesAfterAStartOfN2()).singleElement().asString().contains("old copy");
        }
    }

    @Test
    void aPeerShowsThatAnAddedNodesFolderWasInstalledAgainThoughItRestartedSince() throws IOException {
        try (VerdictTotals _ = start()) {
            assertThat(lossesAfterAStartOfN2()).isEmpty();
        }
        Files.move(folder.resolve("n2"), folder.resolve("lost"));
        try (VerdictTotals _ = start()) {
            assertThat(lossesAfterAStartOfN2()).singleElement().asString().contains("empty disk");
        }
    }

    @Test
    void totalsAreNotCalledCompleteUntilAPeerHasAnswered() throws IOException {
        assertThat(lossesAfterAStartOfN2()).singleElement().asString().contains("not heard yet");
    }

    @Test
    void anOldFolderCannotCatchUpWithTheCountWhileNoPeerAnswers() throws IOException {
        List<Path> files = List.of(folder.resolve("n2/started"), folder.resolve("n2/ingest/losses"));
        try (VerdictTotals _ = start()) {
            assertThat(lossesAfterAStartOfN2()).isEmpty();
            List<byte[]> old = List.of(Files.readAllBytes(files.get(0)), Files.readAllBytes(files.get(1)));
            assertThat(lossesAfterAStartOfN2()).isEmpty();
            Files.write(files.get(0), old.get(0));
            Files.write(files.get(1), old.get(1));
            RpcHandler peer = registrars.remove("n1");
            setRealTime(RealTime.at(Minutes.startMillis(Minutes.firstOf(TODAY + 1))));
            lossesAfterAStartOfN2();
            lossesAfterAStartOfN2();

            registrars.put("n1", peer);
            assertThat(lossesAfterAStartOfN2()).singleElement().asString().contains("old copy");
        }
    }

    @Test
    void aStartWhoseAnswerWasLostIsNoLoss() throws IOException {
        try (VerdictTotals _ = start()) {
            assertThat(lossesAfterAStartOfN2()).isEmpty();
            RpcHandler peer = registrars.get("n1");
            registrars.put(
                    "n1",
                    request -> peer.handle(request)
                            .thenCompose(_ -> CompletableFuture.failedFuture(new IOException("cut"))));
            assertThat(lossesAfterAStartOfN2()).singleElement().asString().contains("not heard yet");

            registrars.put("n1", peer);
            assertThat(lossesAfterAStartOfN2()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesOfAllFoldersAreALossUnlessTheyWereMoved(boolean moved) throws IOException {
        assertThat(lossesAfterAStart()).isEmpty();
        Progress before = current().progress();
        show(before.with(Progress.Hold.COPIED));
        assertThat(lossesAfterAStart()).singleElement().asString().contains("not heard yet");

        show(moved ? before : new Progress(null, 1441, 1440, 0, 1440));
        assertThat(lossesAfterAStart()).hasSize(moved ? 0 : 1).allMatch(loss -> loss.contains("put back"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunThatCouldSaveNothingIsALoss(boolean markFailsToo) throws IOException {
        Path home = folder.resolve("n2");
        Path mark = home.resolve("started");
        try (VerdictTotals _ = start()) {
            assertThat(lossesAfterAStartOfN2()).isEmpty();
            if (!markFailsToo) {
                registrars.remove("n1");
            }
            byte[] lastMark = Files.readAllBytes(mark);
            Path losses = home.resolve("ingest/losses");
            byte[] lastLosses = Files.readAllBytes(losses);
            Path obstacle = Files.createDirectories(draftOf(losses).resolve("obstacle"));
            lossesAfterAStartOfN2();
            assertThat(losses).hasBinaryContent(lastLosses);
            Directories.deleteTree(obstacle.getParent());
            if (markFailsToo) {
                Files.write(mark, lastMark);
            }

            assertThat(lossesAfterAStartOfN2()).anyMatch(loss -> loss.contains("could save nothing"));
        }
    }

    @Test
    void aRunMayGiveNoVerdictUntilItsStartIsOnRecord() throws IOException {
        Path losses = Files.createDirectories(folder.resolve("ingest")).resolve("losses");
        Path obstacle = Files.createDirectories(draftOf(losses).resolve("obstacle"));
        Files.createSymbolicLink(folder.resolve("started"), folder.resolve("nowhere/started"));
        try (VerdictTotals totals = start()) {
            assertThat(totals.hasLeftATrace()).isFalse();
            Directories.deleteTree(obstacle.getParent());
            totals.saveNow().join();
            assertThat(totals.hasLeftATrace()).isTrue();
        }
    }

    @Test
    void aWriteThatFailsAfterItReplacedTheFileCountsNothingTwice() throws IOException {
        VerdictsBySource tally = VerdictsBySource.of("fleet", List.of(new Verdicts(1)));
        Path day = folder.resolve("ingest").resolve(Minutes.formatDay(TODAY));
        try (VerdictTotals totals = start()) {
            totals.add(TODAY, tally);
        }
        Path replaced = Files.move(day, folder.resolve("replaced"));
        Path obstacle = Files.createDirectories(draftOf(day).resolve("obstacle"));
        try (VerdictTotals totals = start()) {
            totals.add(TODAY, tally);
            totals.saveNow().join();
            Files.move(replaced, day);
            Directories.deleteTree(obstacle.getParent());
            assertThat(totals.of(TODAY).join().tally()).isEqualTo(tally);
        }
        try (VerdictTotals totals = start()) {
            assertThat(totals.of(TODAY).join().tally()).isEqualTo(tally);
        }
    }

    private static Path draftOf(Path file) throws IOException {
        try (var output = new ChecksummedOutput(file, new FileFormat("TEST", 1))) {
            return output.draft();
        }
    }

    @Test
    void aDeletedDayIsALoss() throws IOException {
        try (VerdictTotals totals = start()) {
            totals.add(TODAY, VerdictsBySource.of("fleet", List.of(new Verdicts(1))));
        }
        Files.delete(folder.resolve("ingest").resolve(Minutes.formatDay(TODAY)));
        try (VerdictTotals totals = start()) {
            assertThat(totals.of(TODAY).join().losses()).containsExactly("n1 found its totals deleted.");
            assertThat(totals.of(TODAY - 1).join().losses()).isEmpty();
        }
    }

    private void show(Progress progress) {
        show(new View(current().version() + 1, current().topology(), current().schedule(), progress));
    }

    private List<String> lossesAfterAStart() throws IOException {
        try (VerdictTotals totals = start()) {
            return totals.of(TODAY).join().losses();
        }
    }

    private List<String> lossesAfterAStartOfN2() throws IOException {
        try (VerdictTotals totals = start("n2", folder.resolve("n2"))) {
            return totals.of(TODAY).join().losses();
        }
    }

    private VerdictTotals start() throws IOException {
        return start("n1", folder);
    }

    private VerdictTotals start(String self, Path home) throws IOException {
        Peers peers = new Peers() {
            @Override
            public String self() {
                return self;
            }

            @Override
            public CompletableFuture<byte[]> call(
                    Lane lane, String node, int method, byte[] request, Duration timeout) {
                return registrars
                        .getOrDefault(node, _ -> CompletableFuture.failedFuture(new IOException("down")))
                        .handle(request);
            }

            @Override
            public void register(int method, RpcHandler handler) {
                registrars.put(self, handler);
            }
        };
        return new VerdictTotals(
                Environment.SYSTEM,
                Genesis.create(NODES, Settings.DEFAULT, List.of(), null),
                peers,
                home.resolve("ingest"),
                home.resolve("started"),
                this);
    }
}
