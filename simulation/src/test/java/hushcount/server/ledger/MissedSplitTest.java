package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.store.Directories;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.simulation.HostProcess;
import hushcount.simulation.disk.Disk;
import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.Scheduler;
import hushcount.simulation.machine.SimulatedProcess;
import hushcount.simulation.raft.ModelHost;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A split's child acknowledges an event on two nodes, and the disk of one, b, is emptied. Whether the child may go on
 * depends on what the others have done. Time is simulated, so no pause of the machine lets the child leave a member out first.
 */
class MissedSplitTest {
    private static final String FATE = "the acknowledged event";
    private static final List<String> THREE = List.of("a", "b", "c");
    private static final int CHILD = 2;
    private static final LedgerShard ORDERED = new LedgerShard(1, HashRange.ALL, Placement.on(THREE), 0, CHILD, null);
    private static final Event EVENT = IntStream.range(0, 99)
            .mapToObj(user -> new Event(user, 1, Minutes.startMillis(NOON), "x"))
            .filter(event -> ORDERED.halves().getLast().range().contains(event.listenerHash()))
            .findFirst()
            .orElseThrow();

    private enum Fate {
        KEPT,
        WITHHELD,
        LOST
    }

    private interface Story {
        void play(BareLedgers ledgers) throws IOException, InterruptedException;
    }

    private final Scheduler scheduler = new Scheduler(1, Instant.ofEpochMilli(Minutes.startMillis(NOON)));
    private final SimulatedProcess process = new SimulatedProcess(scheduler, new Machine("all", 8, 1));

    @BeforeAll
    static void prepareTheProcess() {
        HostProcess.prepare();
    }

    @Test
    void aMemberThatSawTheOrderCounts() {
        Fate fate = after(ledgers -> {
            orderSplit(ledgers);
            ledgers.stop("a");
            split(ledgers);
            acknowledgeAndEmptyB(ledgers);
            ledgers.start("a");
        });
        assertThat(fate).as(FATE).isEqualTo(Fate.KEPT);
    }

    @Test
    void aMemberThatWasDownAtTheOrderCounts() {
        Fate fate = after(ledgers -> {
            ledgers.stop("a");
            orderSplit(ledgers);
            split(ledgers);
            acknowledgeAndEmptyB(ledgers);
            ledgers.start("a");
        });
        assertThat(fate).as(FATE).isEqualTo(Fate.KEPT);
    }

    @Test
    void aMemberWhoseCopyOfTheChildWasDeletedDoesNotCount() {
        Fate fate = after(ledgers -> {
            splitAndAcknowledgeWithoutC(ledgers);
            Directories.deleteTree(ledgers.directoryOf("a").resolve("raft/" + CHILD));
            ledgers.start("a");
        });
        assertThat(fate).as(FATE).isEqualTo(Fate.WITHHELD);
    }

    /** The folder that a starts with in the end is that of a member that was only down. */
    @Test
    void aMemberThatTookPartWithAnotherFolderDoesNotCount() {
        assertThat(after(this::takePartWithAnotherFolder)).as(FATE).isEqualTo(Fate.WITHHELD);
    }

    @Test
    void norDoesItIfBothFoldersSawTheOrder() {
        Fate fate = after(ledgers -> {
            orderSplit(ledgers);
            takePartWithAnotherFolder(ledgers);
        });
        assertThat(fate).as(FATE).isEqualTo(Fate.WITHHELD);
    }

    @Test
    void aChildThatHasRunDoesNotBeginAgainFromItsSeed() {
        Fate fate = after(ledgers -> {
            orderSplit(ledgers);
            splitParent(ledgers, "c");
            ledgers.stop("c");
            split(ledgers);
            acknowledgeAndEmptyB(ledgers);
            ledgers.stop("a");
            Directories.deleteTree(ledgers.directoryOf("a").resolve("raft/" + CHILD));
            ledgers.start("a");
            ledgers.start("c");
        });
        assertThat(fate).as(FATE).isEqualTo(Fate.WITHHELD);
    }

    /** The power fails once the parent has split, before or after any node has opened the child, and c does not come back. */
    @ParameterizedTest(name = "a has opened the child: {0}")
    @ValueSource(booleans = {false, true})
    void declaringAMemberDeadStartsAChildThatAPowerCutCaughtUnborn(boolean opened) {
        Fate fate = on(ledgers -> {
            cutPowerAfterSeeding(ledgers, opened);
            ledgers.start("a");
            ledgers.start("b");
            process.sleep(Duration.ofSeconds(30));
            assertThat(ledgers.trySend(CHILD, EVENT)).as("before the order").isEmpty();

            await(() -> {
                List.of("a", "b").forEach(node -> ledgers.raftOf(node).goOnWithout(Set.of("c")));
                return ledgers.trySend(CHILD, EVENT).isPresent();
            });
        });
        assertThat(fate).as(FATE).isEqualTo(Fate.KEPT);
    }

    @Test
    void soDoesDeclaringThatAllFoldersWereMovedMeanwhile() {
        Fate fate = on(ledgers -> {
            cutPowerAfterSeeding(ledgers, false);
            for (String node : THREE) {
                replaceByCopy(ledgers.directoryOf(node));
                ledgers.start(node);
                ledgers.raftOf(node).adoptCopies();
            }
            await(() -> ledgers.trySend(CHILD, EVENT).isPresent());
        });
        assertThat(fate).as(FATE).isEqualTo(Fate.KEPT);
    }

    private void cutPowerAfterSeeding(BareLedgers ledgers, boolean opened) throws IOException, InterruptedException {
        orderSplit(ledgers);
        for (String node : THREE) {
            splitParent(ledgers, node);
        }
        ledgers.stop("b");
        ledgers.stop("c");
        if (!opened) {
            ledgers.stop("a");
        }
        ledgers.place(ORDERED.halves().toArray(LedgerShard[]::new));
        if (opened) {
            await(() -> ledgers.copy("a", CHILD).isPresent());
            ledgers.stop("a");
        }
        assertThat(ledgers.directoryOf("b").resolve("raft/" + CHILD + "/seed")).exists();
    }

    private static void replaceByCopy(Path folder) throws IOException {
        Path original = folder.resolveSibling("original");
        Directories.move(folder, original);
        try (Stream<Path> files = Files.walk(original)) {
            for (Path file : files.toList()) {
                Path copy = folder.resolve(original.relativize(file));
                if (Files.isDirectory(file)) {
                    Files.createDirectories(copy);
                } else {
                    Files.write(copy, Files.readAllBytes(file));
                }
            }
        }
        Directories.deleteTree(original);
    }

    /** For a story that ends with a and c running. */
    private Fate after(Story story) {
        return on(ledgers -> {
            story.play(ledgers);
            ledgers.start("b");
        });
    }

    private Fate on(Story story) {
        return scheduler.run(process, () -> {
            try (BareLedgers ledgers = new BareLedgers(
                    process,
                    (directory, peers, copier) -> new ModelHost(process, directory, peers, copier, 1 << 20),
                    new Disk(scheduler).mount(),
                    THREE)) {
                awaitParent(ledgers);
                story.play(ledgers);
                return fateOfEvent(ledgers);
            }
        });
    }

    private Fate fateOfEvent(BareLedgers ledgers) throws InterruptedException {
        for (int second = 0; second < 120; second++) {
            var verdicts = ledgers.trySend(CHILD, EVENT);
            if (verdicts.isPresent()) {
                return verdicts.get().verdict(0) == Verdict.DUPLICATE ? Fate.KEPT : Fate.LOST;
            }
            process.sleep(Duration.ofSeconds(1));
        }
        assertThat(ledgers.copy("b", CHILD).orElseThrow().trouble())
                .asString()
                .containsAnyOf("too few copies are intact", "no member holds");
        return Fate.WITHHELD;
    }

    private void takePartWithAnotherFolder(BareLedgers ledgers) throws IOException, InterruptedException {
        Path original = ledgers.directoryOf("original");
        ledgers.stop("a");
        Directories.move(ledgers.directoryOf("a"), original);
        ledgers.start("a");
        awaitParent(ledgers);
        splitAndAcknowledgeWithoutC(ledgers);
        Directories.deleteTree(ledgers.directoryOf("a"));
        Directories.move(original, ledgers.directoryOf("a"));
        ledgers.start("a");
    }

    private void splitAndAcknowledgeWithoutC(BareLedgers ledgers) throws IOException, InterruptedException {
        orderSplit(ledgers);
        split(ledgers);
        await(() -> ledgers.on("c")
                .replicaStatus(CHILD)
                .filter(status -> status.lastIndex() > status.snapshotIndex() && status.snapshotIndex() >= 0)
                .isPresent());
        ledgers.stop("c");
        acknowledgeAndEmptyB(ledgers);
        ledgers.stop("a");
        ledgers.start("c");
    }

    private void orderSplit(BareLedgers ledgers) throws InterruptedException {
        ledgers.place(ORDERED);
        process.sleep(Duration.ofSeconds(1));
    }

    private void split(BareLedgers ledgers) throws InterruptedException {
        splitParent(ledgers, "b");
        ledgers.place(ORDERED.halves().toArray(LedgerShard[]::new));
    }

    private void splitParent(BareLedgers ledgers, String node) throws InterruptedException {
        ledgers.setClock(NOON + 1);
        await(() -> ledgers.copy(node, 1).orElseThrow().children().contains(CHILD));
    }

    private void acknowledgeAndEmptyB(BareLedgers ledgers) throws IOException, InterruptedException {
        await(() -> ledgers.trySend(CHILD, EVENT).isPresent());
        ledgers.stop("b");
        Directories.deleteTree(ledgers.directoryOf("b"));
    }

    private void awaitParent(BareLedgers ledgers) throws InterruptedException {
        await(() -> THREE.stream()
                .allMatch(
                        node -> ledgers.copy(node, 1).filter(LedgerCopy::ready).isPresent()));
    }

    private void await(BooleanSupplier condition) throws InterruptedException {
        for (int tries = 0; !condition.getAsBoolean(); tries++) {
            assertThat(tries).as("the looks at a condition").isLessThan(600);
            process.sleep(Duration.ofMillis(100));
        }
    }
}
