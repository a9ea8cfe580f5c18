package hushcount.server.counter;

import static hushcount.fixtures.Eventually.await;
import static hushcount.server.counter.CounterCluster.DAY;
import static hushcount.server.counter.CounterCluster.MIDNIGHT;
import static hushcount.server.counter.CounterCluster.SHARDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.privacy.Parameters;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.UnavailableException;
import hushcount.server.shuffle.feed.DeltaFeed.DeadEnd;
import hushcount.server.shuffle.feed.DeltaFeed.Deltas;
import hushcount.server.shuffle.feed.DeltaFeed.Outcome;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.store.Directories;
import hushcount.server.view.Placement;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test begins with three copies that have published the minutes before 23:50 of a day. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryTest {
    private static final List<String> NODES = List.of("n1", "n2", "n3");
    private static final int EVENING = MIDNIGHT + 1430;
    private static final int MORNING = MIDNIGHT + 1445;

    @TempDir
    Path root;

    private CounterCluster cluster;

    @BeforeEach
    void publishSomeMinutes() {
        cluster = new CounterCluster(root, 7, Parameters.DEFAULT, EVENING - 20, "n1", "n2", "n3");
        cluster.playThrough(EVENING - 20);
        cluster.playThrough(EVENING - 10);
        cluster.playThrough(EVENING - 1);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void allNodesStopBeforeTheirCheckpointsAndReplayTheLedgers() {
        cluster.play(30);
        NODES.forEach(cluster::stop);
        NODES.forEach(cluster::start);
        cluster.playThrough(MORNING);
        new Expect(cluster, DAY).everySeries();
    }

    @Test
    void noCopyLoadsWhileTheLedgersNeedTheCore() {
        var ledgersAreBusy = new AtomicBoolean(true);
        var rounds = new AtomicInteger();
        cluster.loadsWait = () -> rounds.incrementAndGet() > 0 && ledgersAreBusy.get();
        cluster.stop("n1");
        cluster.start("n1");

        await("the copies", () -> cluster.service("n1").report().size() == CounterCluster.SHARDS);
        int before = rounds.get();
        await("more rounds", () -> rounds.get() > before + 3);
        assertThat(cluster.service("n1").report()).noneMatch(CounterCopy::current);

        ledgersAreBusy.set(false);
        cluster.awaitWhole();
    }

    @Test
    void aCopyShowsItsProgressOnlyWhileItRecountsPublishedMinutes() {
        cluster.awaitWhole();
        cluster.stop("n1");
        cluster.playThrough(EVENING);
        cluster.start("n1");
        cluster.awaitWhole();
        long steps = cluster.service("n1").catchUpSteps();
        assertThat(steps).isPositive();
        assertThat(cluster.service("n1").isLoading()).isFalse();

        cluster.play(40);
        cluster.ledgers.seal(EVENING + 1, 0);
        await(
                "the next minute is counted",
                () -> cluster.service("n1").report().stream()
                        .allMatch(copy -> !copy.digests().isEmpty()));
        assertThat(cluster.service("n1").catchUpSteps()).isEqualTo(steps);
    }

    @Test
    void anEmptyDiskAndAnOldDiskAreRebuiltFromAPeer() throws IOException {
        cluster.awaitWhole();
        cluster.stop("n2");
        cluster.playThrough(MORNING);
        cluster.playThrough(MORNING + 1);
        cluster.trim();
        cluster.stop("n3");
        Directories.deleteTree(cluster.directory("n3"));
        cluster.start("n2");
        cluster.start("n3");
        cluster.awaitWhole();
        cluster.stop("n1");
        cluster.playThrough(MORNING + 2);
        expectOnlyFrom("n2", DAY, DAY + 1);
        cluster.start("n3");
        expectOnlyFrom("n3", DAY, DAY + 1);
    }

    @Test
    void aCopyThatLacksTheEndOfYesterdayIsNotCompleteAndIsRebuiltPastASilentPeer() throws IOException {
        cluster.awaitWhole();
        cluster.stop("n2");
        cluster.playThrough(MORNING);
        cluster.trim();
        awaitArchives("n1", "n3");
        cluster.network.isolate("n3");
        Path hidden = Files.move(cluster.file("n1", 0, DAY, "archive"), root.resolve("hidden"));
        cluster.start("n2");
        await(
                "today is copied",
                () -> cluster.service("n2").report().stream()
                        .anyMatch(copy -> copy.shard() == 0 && copy.durableMinute() == MORNING));
        assertThat(cluster.service("n2").report().getFirst().complete()).isFalse();
        Files.move(hidden, cluster.file("n1", 0, DAY, "archive"));
        expectOnlyFrom("n2", DAY, DAY + 1);
    }

    @Test
    void aCopyThatMiscountsIsNeverReadAndHeals() throws IOException {
        AtomicBoolean losing = new AtomicBoolean(true);
        cluster.stop("n1");
        Directories.deleteTree(cluster.directory("n1"));
        cluster.start(
                "n1",
                (from, shards) -> cluster.ledgers
                        .pull(from, shards)
                        .thenApply(outcome -> losing.get() ? withoutRows(outcome) : outcome));
        await("the mismatch is reported", () -> troubles("n1").contains("differ from the published ones"));
        new Expect(cluster, DAY).newest();
        losing.set(false);
        cluster.playThrough(EVENING);
        cluster.awaitWhole();
        expectOnlyFrom("n1", DAY);
    }

    @Test
    void rowsThatALedgerLostAreForgotten() {
        List<Cursor> published = cluster.ledgers.ends();
        await(
                "a copy knows the published cursor",
                () -> cluster.service("n1")
                        .publishedCursors(cluster.current())
                        .map(List::getFirst)
                        .filter(published.getFirst()::equals)
                        .isPresent());
        cluster.ledgers.write(1, List.of(Map.entry(Reference.key(1), 9999L)));
        cluster.ledgers.seal(EVENING, 0);
        await("the lost minute is closed", () -> closedMinutes() == 3 * SHARDS);
        cluster.ledgers.rollBackTo(published);
        await("the lost minute is forgotten", () -> closedMinutes() == 0);
        cluster.playThrough(EVENING);
        new Expect(cluster, DAY).everySeries();
        cluster.awaitWhole();
    }

    @Test
    void damageToALogIsNeverReadAndIsRepaired() throws IOException {
        cluster.trim();
        for (int shard = 0; shard < SHARDS; shard++) {
            flipByte(cluster.file("n1", shard, DAY, "log"), 30);
        }
        new Expect(cluster, DAY).everySeries();
        cluster.playThrough(EVENING);
        cluster.awaitWhole();
        expectOnlyFrom("n1", DAY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void logsThatNoCopyCouldReadAtItsStartAreTakenBack(boolean firstMinuteIsCountedAgain) throws IOException {
        cluster.awaitWhole();
        List<Path> logs = stopAndGarbleLogs(DAY);
        int offered = firstMinuteIsCountedAgain ? EVENING - 20 : 0;
        NODES.forEach(node -> cluster.start(
                node,
                (from, shards) -> from.openMinute() > offered && from.openMinute() < EVENING
                        ? CompletableFuture.completedFuture(DeadEnd.TRIMMED)
                        : cluster.ledgers.pull(from, shards)));
        await(
                "no copy can go on",
                () -> NODES.stream().allMatch(node -> troubles(node).contains("no node has")));
        if (firstMinuteIsCountedAgain) {
            await(
                    "the first minute is saved again",
                    () -> NODES.stream()
                            .allMatch(node ->
                                    cluster.service(node).report().getFirst().durableMinute() == offered));
        }
        mend(logs);
        cluster.playThrough(EVENING);
        new Expect(cluster, DAY).everySeries();
        cluster.awaitWhole();
        await(
                "nothing stays aside",
                () -> NODES.stream().noneMatch(node -> Files.exists(cluster.file(node, 0, DAY, "aside"))));
    }

    @Test
    void logsThatSeemedToEndEarlyAtEveryStartAreTakenBack() throws IOException {
        cluster.awaitWhole();
        Map<Path, Long> earlyEnds = new HashMap<>();
        for (int copy = 0; copy < NODES.size() * SHARDS; copy++) {
            Path log = cluster.file(NODES.get(copy / SHARDS), copy % SHARDS, DAY, "log");
            earlyEnds.put(log, Files.size(log));
        }
        cluster.playThrough(EVENING);
        cluster.playThrough(EVENING + 5);
        cluster.awaitWhole();
        NODES.forEach(cluster::stop);
        Map<Path, Long> links = new HashMap<>();
        for (var end : earlyEnds.entrySet()) {
            // By this name the same file is mended, wherever it is by then.
            links.put(Files.createLink(root.resolve("link" + links.size()), end.getKey()), end.getValue());
            flipByte(end.getKey(), end.getValue());
        }
        NODES.forEach(node -> cluster.start(
                node,
                (from, shards) -> from.openMinute() == EVENING + 1
                        ? CompletableFuture.completedFuture(DeadEnd.TRIMMED)
                        : cluster.ledgers.pull(from, shards)));
        await(
                "every copy has saved one minute again, and cannot go on",
                () -> NODES.stream()
                                .flatMap(node -> cluster.service(node).report().stream())
                                .filter(copy -> copy.durableMinute() == EVENING && copy.trouble() != null)
                                .count()
                        == links.size());
        for (var link : links.entrySet()) {
            flipByte(link.getKey(), link.getValue());
        }
        cluster.playThrough(EVENING + 6);
        new Expect(cluster, DAY).everySeries();
        cluster.awaitWhole();
    }

    @Test
    void aClosedDaysLogThatNoCopyCouldReadIsTakenBack() throws IOException {
        for (String node : NODES) {
            // In the way of the archive's draft, until the next start.
            Files.createDirectories(cluster.file(node, 0, DAY, "log").resolveSibling("scratch-draft/blocker"));
        }
        cluster.playThrough(MORNING);
        cluster.trim();
        List<Path> logs = stopAndGarbleLogs(DAY);
        NODES.forEach(cluster::start);
        cluster.playThrough(MORNING + 1);
        assertThat(cluster.service("n1").report().getFirst().complete()).isFalse();
        mend(logs);
        awaitArchives("n1", "n2", "n3");
        new Expect(cluster, DAY).everySeries();
    }

    /** Of shard 0. Returns other names of the same files, which follow them wherever they are moved. */
    private List<Path> stopAndGarbleLogs(int day) throws IOException {
        List<Path> links = new ArrayList<>();
        NODES.forEach(cluster::stop);
        for (String node : NODES) {
            links.add(Files.createLink(root.resolve(node + ".link"), cluster.file(node, 0, day, "log")));
            flipByte(links.getLast(), 30);
        }
        return links;
    }

    private static void mend(List<Path> garbled) throws IOException {
        for (Path log : garbled) {
            flipByte(log, 30);
        }
    }

    @Test
    void scrubbingRepairsAnArchiveThatNobodyReads() throws IOException {
        cluster.playThrough(MORNING);
        awaitArchives("n1", "n2", "n3");
        Path archive = cluster.file("n1", 0, DAY, "archive");
        flipByte(archive, Files.size(archive) / 2);
        Path damaged = Files.copy(archive, root.resolve("damaged"));
        Files.delete(cluster.file("n1", 1, DAY, "archive"));
        await("the archive is replaced", () -> differ(archive, damaged));
        awaitArchives("n1");
        expectOnlyFrom("n1", DAY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherShardsArchiveIsReplaced(boolean whileStopped) throws IOException {
        cluster.playThrough(MORNING);
        awaitArchives("n1", "n2", "n3");
        if (whileStopped) {
            cluster.stop("n1");
        }
        Path archive = cluster.file("n1", 0, DAY, "archive");
        Path foreign = cluster.file("n1", 1, DAY, "archive");
        Files.move(Files.copy(foreign, root.resolve("foreign")), archive, StandardCopyOption.ATOMIC_MOVE);
        if (whileStopped) {
            cluster.start("n1");
        }
        await("the archive is replaced", () -> differ(archive, foreign));
        expectOnlyFrom("n1", DAY);
    }

    @Test
    void aDiskThatRefusesWritesDelaysCheckpointsButNoRelease() throws IOException {
        cluster.stop("n3");
        cluster.awaitWhole();
        Path blocker = Files.createDirectory(cluster.file("n1", 0, DAY + 1, "log"));
        cluster.playThrough(MORNING);
        await("the disk is reported", () -> troubles("n1").contains("cannot write to its disk"));
        cluster.playThrough(MORNING + 1);
        assertThat(cluster.service("n1").report().getFirst().durableMinute()).isLessThan(MIDNIGHT + 1440);
        Files.delete(blocker);
        cluster.trim();
        cluster.stop("n1");
        cluster.start("n1");
        expectOnlyFrom("n1", DAY, DAY + 1);
    }

    @Test
    void anAbandonedDayKeepsItsReleasesAndDropsTheRest() {
        cluster.ledgers.write(1, List.of(Map.entry(Reference.key(1), 9999L), Map.entry(Reference.key(777), 9999L)));
        cluster.ledgers.seal(EVENING, 0);
        cluster.abandonDay();
        cluster.playThrough(MORNING);
        new Expect(cluster, DAY).everySeries();
        awaitArchives("n1");
        cluster.stop("n1");
        cluster.start("n1");
        expectOnlyFrom("n1", DAY, DAY + 1);
    }

    @Test
    void aSecondAbandonmentOfOneDayLeadsToItsOwnLedgers() {
        cluster.abandonDay();
        cluster.awaitWhole();
        cluster.abandonAgain();
        cluster.playThrough(MORNING);
        new Expect(cluster, DAY + 1).everySeries();
    }

    @Test
    void anotherPlanForAPublishedDayStopsTheShardAndKeepsItsFiles() {
        cluster.awaitWhole();
        cluster.replacePlan(new Reference(DAY, Parameters.DEFAULT.withEpsilon(1)));
        await(
                "the plan is reported",
                () -> troubles("n1").contains("a plan or secret that the controller does not have"));
        cluster.ledgers.seal(EVENING, 0);
        cluster.replacePlan(cluster.reference(DAY));
        cluster.publishThrough(EVENING);
        new Expect(cluster, DAY).everySeries();
    }

    @Test
    void aMovedShardLeavesNothingBehindAndExpiredDaysAreDeleted() {
        cluster.playThrough(MORNING);
        cluster.trim();
        cluster.start("n4");
        cluster.place(new Placement(List.of("n1", "n2", "n3"), List.of("n2", "n3", "n4")));
        cluster.play(30);
        cluster.awaitWhole();
        cluster.place(Placement.on(List.of("n2", "n3", "n4")));
        await(
                "the old copy is gone",
                () -> !Files.exists(cluster.directory("n1").resolve("3")));
        cluster.playThrough(MORNING + 1);
        expectOnlyFrom("n4", DAY, DAY + 1);
        cluster.retainFrom(DAY + 1);
        await("the old day is gone", () -> !Files.exists(cluster.file("n4", SHARDS - 1, DAY, "archive")));
        new Expect(cluster, DAY + 1).newest();
    }

    @Test
    void withinTheDisksReserveAMemberCatchesUpButANewcomerTakesNothing() {
        cluster.awaitWhole();
        cluster.stop("n2");
        cluster.playThrough(EVENING);
        cluster.trim();
        cluster.withinReserve.addAll(List.of("n2", "n4"));
        cluster.start("n2");
        cluster.awaitWhole();

        cluster.start("n4");
        cluster.place(new Placement(List.of("n1", "n2", "n3"), List.of("n2", "n3", "n4")));
        await("the disk is reported", () -> troubles("n4").contains("disk has no room"));
        assertThat(cluster.file("n4", 0, DAY, "log")).doesNotExist();

        cluster.withinReserve.clear();
        expectOnlyFrom("n4", DAY);
    }

    @Test
    void withinTheDisksReserveAClosedDayIsCopiedOnlyInPlaceOfADamagedOne() throws IOException {
        cluster.playThrough(MORNING);
        cluster.trim();
        awaitArchives("n1", "n2", "n3");
        cluster.withinReserve.addAll(List.of("n1", "n2", "n3"));
        for (String node : List.of("n1", "n2", "n3")) {
            cluster.stop(node);
        }
        Path missing = cluster.file("n1", 1, DAY, "archive");
        Files.delete(missing);
        Path archive = cluster.file("n1", 0, DAY, "archive");
        flipByte(archive, Files.size(archive) / 2);
        Path damaged = Files.copy(archive, root.resolve("damaged"));
        NODES.forEach(cluster::start);

        await("the archive is replaced", () -> differ(archive, damaged));
        await("the disk is reported", () -> troubles("n1").contains("lacksDisk=true"));
        assertThat(missing).doesNotExist();
        try (InputStream backup = cluster.service("n1").backups().export(cluster.current(), DAY, 1)) {
            assertThat(backup).isNotEmpty();
        }

        cluster.withinReserve.clear();
        expectOnlyFrom("n1", DAY);
    }

    @Test
    void readsGoRoundASilentNodeAndFailWholeWithoutAnyCopy() {
        cluster.awaitWhole();
        cluster.place(Placement.on(List.of("n2", "n3")));
        cluster.network.isolate("n2");
        assertThat(new Expect(cluster, DAY).release(EVENING - 1, KeyFilter.all(0)))
                .isPositive();
        new Expect(cluster, DAY).newest();
        cluster.stop("n2");
        cluster.stop("n3");
        assertThatThrownBy(() -> new Expect(cluster, DAY).newest()).hasCauseInstanceOf(UnavailableException.class);
    }

    @Test
    void aBackupRestoresAnArchiveThatEveryNodeLost() throws IOException {
        cluster.playThrough(MORNING);
        cluster.trim();
        awaitArchives("n1", "n2", "n3");
        byte[] backup;
        try (InputStream archive = cluster.service("n2").backups().export(cluster.current(), DAY, 2)) {
            backup = archive.readAllBytes();
        }
        for (String node : List.of("n1", "n2", "n3")) {
            cluster.stop(node);
            Files.delete(cluster.file(node, 2, DAY, "archive"));
        }
        NODES.forEach(cluster::start);
        cluster.playThrough(MORNING + 1);
        var backups = cluster.service("n3").backups();
        assertThatThrownBy(() -> backups.restore(cluster.current(), DAY, 1, out -> out.write(backup)))
                .isInstanceOf(DamageException.class);
        backups.restore(cluster.current(), DAY, 2, out -> out.write(backup));
        cluster.awaitWhole();
        expectOnlyFrom("n3", DAY);
    }

    /** Stops the other nodes. */
    private void expectOnlyFrom(String node, int... days) {
        cluster.awaitWhole();
        cluster.stopAllBut(node);
        for (int day : days) {
            new Expect(cluster, day).newest();
        }
    }

    private void awaitArchives(String... nodes) {
        for (String node : nodes) {
            await(
                    node + " has its archives",
                    () -> IntStream.range(0, SHARDS)
                            .allMatch(shard -> Files.exists(cluster.file(node, shard, DAY, "archive"))
                                    && !Files.exists(cluster.file(node, shard, DAY, "log"))));
        }
    }

    private String troubles(String node) {
        return cluster.service(node).report().toString();
    }

    private int closedMinutes() {
        return List.of("n1", "n2", "n3").stream()
                .flatMap(node -> cluster.service(node).report().stream())
                .mapToInt(copy -> copy.digests().size())
                .sum();
    }

    private static Outcome withoutRows(Outcome outcome) {
        return outcome instanceof Deltas deltas ? new Deltas(List.of(), deltas.next(), deltas.child()) : outcome;
    }

    private static void flipByte(Path path, long offset) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ 1);
        }
    }

    private static boolean differ(Path first, Path second) {
        try {
            return Files.mismatch(first, second) >= 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
