package hushcount.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import hushcount.env.Environment;
import hushcount.fixtures.Eventually;
import hushcount.formats.Minutes;
import hushcount.privacy.DayPlan;
import hushcount.server.admin.DayRuns;
import hushcount.server.admin.PriceCheck;
import hushcount.server.catalogue.SharedFiles.Need;
import hushcount.server.control.PaperCluster;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.settings.Lateness;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.FileCopier;
import hushcount.server.store.MemoryNetwork;
import hushcount.server.view.Day;
import hushcount.server.view.Level;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.StagedViews;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedFilesTest extends StagedViews {
    private static final String TEXT = "titles";
    private static final List<String> NODES = List.of("n1", "n2", "n3");

    private record Running(SharedFiles files, FileCopier copier) {}

    private static final long RESERVE = 10 << 20;

    private final AtomicLong freeBytes = new AtomicLong(1L << 30);
    private final DiskGuard disk = new DiskGuard(freeBytes::get, RESERVE);
    private final MemoryNetwork network = new MemoryNetwork();
    private final Map<String, Running> running = new HashMap<>();

    @TempDir
    Path root;

    @AfterEach
    void stopAll() {
        List.copyOf(running.keySet()).forEach(this::stop);
    }

    @Test
    void aNodeTakesAFileFromAnyOtherThatHasIt() throws IOException {
        String id = add(start("n1"));
        start("n2");
        running.get("n1").files.copyTo("n2", id, Need.READS).join();
        stop("n1");
        name(id);

        assertHolds(start("n3"), id);
    }

    @Test
    void aDamagedCopyIsReplacedAtTheNextStart() throws IOException {
        String id = add(start("n1"));
        name(id);
        assertHolds(start("n2"), id);
        stop("n2");
        damage("n2", id);

        assertHolds(start("n2"), id);
    }

    @Test
    void aCopyThatIsDamagedUnderARunningNodeIsNotReadAndIsReplaced() throws IOException {
        String id = add(start("n1"));
        name(id);
        SharedFiles files = start("n2");
        assertHolds(files, id);
        CheckedFile copy = files.content(id).orElseThrow();
        damage("n2", id);

        assertThatThrownBy(() -> copy.stream().readAllBytes()).isInstanceOf(CheckedFile.UnreadableException.class);
        assertHolds(files, id);
    }

    @Test
    void theOnlyCopyOutlivesItsDeletionUnderARunningNode() throws IOException {
        String id = add(start("n1"));
        name(id);
        // In one step, since the node may put the file back while its folder is being emptied.
        Directories.deleteTree(Files.move(root.resolve("n1"), root.resolve("deleted")));

        Eventually.await("it is back", () -> Files.exists(root.resolve("n1/files/" + id)));
        stop("n1");
        assertHolds(start("n1"), id);
    }

    @Test
    void aNodeDoesNotAnswerAnOfferForACopyThatWasDeleted() throws IOException {
        SharedFiles holder = start("n1");
        String id = add(holder);
        add(start("n2"));
        Files.delete(root.resolve("n2/files/" + id));

        holder.copyTo("n2", id, Need.READS).join();
        assertThat(root.resolve("n2/files/" + id)).hasContent(TEXT);
    }

    @Test
    void damageThatNobodyReadsIsMended() throws IOException {
        String id = add(start("n1"));
        name(id);
        assertHolds(start("n2"), id);
        damage("n2", id);

        File copy = root.resolve("n2/files/" + id).toFile();
        Eventually.await("it is replaced", () -> contentOf(copy).equals(TEXT));
    }

    @Test
    void onlyWhatReleasesNeedIsCopiedIntoTheReserve() throws IOException {
        SharedFiles holder = start("n1");
        String id = holder.add(Files.write(holder.draft(), new byte[4 << 20]));
        SharedFiles taker = start("n2");
        freeBytes.set(RESERVE + (3 << 20));

        assertThatThrownBy(() -> holder.copyTo("n2", id, Need.READS).join()).hasMessageContaining("could not copy");
        holder.copyTo("n2", id, Need.RELEASES).join();
        assertThat(taker.content(id)).isPresent();
    }

    @Test
    void aFileIsNotLostWhileThoseWhoHadItAreSilent() throws IOException {
        String nowhere = "0".repeat(64);
        AtomicLong searches = new AtomicLong();
        network.join("n3").register(PeerMethod.OPEN_FILES, _ -> {
            searches.incrementAndGet();
            throw new IllegalStateException("there is no such file");
        });
        name(nowhere);
        SharedFiles seeker = start("n2");
        Eventually.await("a whole search", () -> searches.get() > 1);
        assertThat(seeker.isLost(nowhere)).isFalse();

        start("n1");
        Eventually.await("the controller's node has denied it", () -> seeker.isLost(nowhere));
    }

    @Test
    void aFrozenCatalogueStaysOutOfTheReserveAndIsNotLostForThat() throws IOException {
        String frozen = start("n1").add(new byte[4 << 20]);
        String nowhere = "0".repeat(64);
        DayPlan plan = new PaperCluster(1, 0).state.schedule().days().getFirst().plan();
        freeBytes.set(RESERVE + (3 << 20));
        name(nowhere, new Day(plan.withCatalogue(frozen), Lateness.of(Duration.ZERO), Duration.ZERO, false, null));
        SharedFiles taker = start("n2");

        Eventually.await("both are sought", () -> taker.isLost(nowhere));
        assertThat(taker.content(frozen)).isEmpty();
        assertThat(taker.isLost(frozen)).isFalse();
    }

    @Test
    void atTheReserveAReplacedFileIsDeletedAndUnmappedButNotOneThatIsOnItsWay() throws IOException {
        String old = add(start("n1"));
        name(old);
        SharedFiles files = start("n2");
        assertHolds(files, old);
        CheckedFile mapped = files.content(old).orElseThrow();
        String onItsWay = files.add(Files.writeString(files.draft(), "next"));
        name(files.add(Files.writeString(files.draft(), "")));
        freeBytes.set(RESERVE - 1);

        Eventually.await("it is deleted", () -> !Files.exists(root.resolve("n2/files/" + old)));
        assertThatThrownBy(() -> mapped.stream().readAllBytes()).isInstanceOf(CheckedFile.UnreadableException.class);
        assertThat(files.content(onItsWay)).isPresent();
    }

    @Test
    void aDamagedCopyIsNeverTaken() throws IOException {
        SharedFiles holder = start("n1");
        String id = add(holder);
        damage("n1", id);
        SharedFiles taker = start("n2");

        assertThatThrownBy(() -> holder.copyTo("n2", id, Need.READS).join()).hasMessageContaining("could not copy");
        assertThat(taker.content(id)).isEmpty();
    }

    @Test
    void aClosedDaysPricesAreReadAgainWhenTheHoldersChange() throws IOException {
        SharedFiles files = start("n1");
        String table = add(files);
        Day closed = new PaperCluster(1, 0).yesterdayWithPrices(table);
        assertThat(checkOf(files, closed, "n1", "n2").lackedDays()).isEqualTo(DayRuns.NONE);

        damage("n1", table);
        assertThat(checkOf(files, closed, "n1").lackedDays()).isEqualTo(DayRuns.of(List.of(closed.number())));

        add(start("n2"));
        Eventually.await("it is copied", () -> files.priceCheck().lackedDays().equals(DayRuns.NONE));
    }

    private PriceCheck checkOf(SharedFiles files, Day closed, String... holders) {
        Topology topology = topologyOn(List.of(holders));
        int minute = Minutes.firstOf(closed.number() + 1);
        show(new View(
                topology.version(),
                topology,
                new Schedule(topology.version(), 0, 0, List.of(closed)),
                new Progress(null, minute + 1, minute, 1, 0)));
        Eventually.await(
                "the check",
                () -> files.priceCheck() != null
                        && files.priceCheck().holders().equals(PriceCheck.holdersIn(topology)));
        return files.priceCheck();
    }

    private SharedFiles start(String node) throws IOException {
        Peers peers = network.join(node);
        FileCopier copier = new FileCopier(Environment.SYSTEM, peers);
        SharedFiles files = new SharedFiles(Environment.SYSTEM, root.resolve(node), this, peers, copier, disk);
        running.put(node, new Running(files, copier));
        return files;
    }

    private void stop(String node) {
        network.leave(node);
        Running stopped = running.remove(node);
        stopped.files.close();
        stopped.copier.close();
    }

    private static String add(SharedFiles files) throws IOException {
        return files.add(Files.writeString(files.draft(), TEXT));
    }

    private void damage(String node, String id) throws IOException {
        Files.writeString(root.resolve(node).resolve("files").resolve(id), "X", StandardOpenOption.WRITE);
    }

    private void name(String id, Day... days) {
        Topology topology = topologyOn(List.of("n1"));
        show(new View(
                topology.version(),
                topology,
                new Schedule(topology.version(), 0, 0, List.of(days)).with(new StoredCatalogue(id, Instant.EPOCH)),
                new Progress(null, 1, 0, 1, 0)));
    }

    private Topology topologyOn(List<String> holders) {
        List<NodeAddress> nodes = NODES.stream()
                .map(node -> new NodeAddress(node, node, 7700, ""))
                .toList();
        Roster roster = new Roster(1, nodes, Placement.on(holders)).with(Level.at(5));
        return new Topology(nextVersion(), roster, new Origin(0, 0, List.of()), List.of(), List.of(), List.of());
    }

    private static void assertHolds(SharedFiles files, String id) {
        Eventually.await("the file arrives", () -> files.content(id).isPresent());
        assertThat(files.content(id).orElseThrow().stream()).hasContent(TEXT);
    }
}
