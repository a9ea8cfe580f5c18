package hushcount.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.Administration;
import hushcount.server.control.orders.Auditing;
import hushcount.server.control.orders.StoreOrders;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.control.witness.Succession;
import hushcount.server.identity.Genesis;
import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs of one cluster that know of each other only through the store's marks. No minute may get two different releases. */
class OneBudgetTest {
    private final Random random = new Random(0);
    private final Genesis genesis = StoringCluster.genesis("live", 30);
    private final Map<StoreAddress, MemoryBucket> folders = new HashMap<>();
    private final ReleaseMarks marks = new ReleaseMarks(Environment.SYSTEM, genesis, this::folderAt);
    private final Map<Integer, Publication> published = new HashMap<>();
    private int now = PaperCluster.FIRST_MINUTE;

    static LongStream seeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void runsThatTakeAFolderFromEachOtherPublishNoMinuteTwice(long seed) throws IOException {
        random.setSeed(seed);
        List<Run> runs = new ArrayList<>(List.of(new Run(genesis)));
        assertThat(runs.getFirst().publish()).isTrue();
        for (int step = 0; step < 30; step++) {
            Run run = runs.get(random.nextInt(runs.size()));
            switch (random.nextInt(8)) {
                case 0 -> runs.add(successorFrom(now - random.nextInt(3)));
                case 1 -> run.takeOver();
                case 2 -> {
                    // The successor comes between this run's look at the claims and its mark.
                    run.folder().beforeNextPut = () -> {
                        runs.add(successorFrom(run.state.progress().nextMinute()));
                        runs.getLast().publish();
                    };
                    run.publish();
                    run.folder().beforeNextPut = () -> {};
                }
                default -> run.publish();
            }
        }
        assertThat(successor().publish()).as("the last successor goes on").isTrue();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void disksThatArePutBackToBeforeAMovePublishNoMinuteTwice(long seed) {
        random.setSeed(seed);
        Run run = new Run(genesis);
        List<ControllerState> snapshots = new ArrayList<>();
        assertThat(run.publish()).isTrue();
        for (int step = 0; step < 12; step++) {
            snapshots.add(run.state);
            switch (random.nextInt(6)) {
                case 0 -> run.folder().failAfter(0);
                case 1 -> folders.values().forEach(MemoryBucket::heal);
                case 2 -> run.moveTo(StoreAddress.parse("s3://counts/" + random.nextInt(3) + "?region=north"));
                case 3 -> run = new Run(run.state);
                default -> run.publish();
            }
        }
        folders.values().forEach(MemoryBucket::heal);
        for (int minute = 0; minute < 3; minute++) {
            assertThat(run.publish())
                    .as("a cluster that was not put back goes on")
                    .isTrue();
        }
        for (ControllerState snapshot : snapshots) {
            Run putBack = new Run(snapshot);
            assertThat(putBack.publish()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoreThatIsTakenOutOfTheSettingsGetsAMarkToo(boolean answersOnlyLater) {
        Run run = new Run(genesis);
        run.publish();
        ControllerState snapshot = run.state;
        MemoryBucket former = run.folder();
        former.failAfter(answersOnlyLater ? 0 : Integer.MAX_VALUE);
        run.moveTo(null);
        run.publish();
        former.heal();
        new Run(run.state).publish();
        assertThat(new Run(snapshot).publish()).isFalse();
    }

    @Test
    void aFormerFolderThatIsEmptiedAfterTheMoveStaysEmptyThroughARestart() {
        Run run = new Run(genesis);
        run.publish();
        MemoryBucket former = run.folder();
        run.moveTo(StoreAddress.parse("s3://counts/next?region=north"));
        for (int minute = 0; minute < 3; minute++) {
            run.publish();
        }
        former.objects.clear();
        assertThat(new Run(run.state).publish()).isTrue();
        assertThat(former.objects).isEmpty();
    }

    @Test
    void aFolderThatIsEmptiedDuringAMarkStaysItsWriters() {
        Run run = new Run(genesis);
        run.publish();
        ControllerState snapshot = run.state;
        run.folder().beforeNextPut = run.folder().objects::clear;
        assertThat(run.publish()).isTrue();
        assertThat(run.folder().namesWith("writers/")).hasSize(1);
        assertThat(new Run(snapshot).publish()).isFalse();
    }

    @Test
    void aReplacedClusterIsToldSoAndAnotherClustersFolderTakesNoRelease() throws IOException {
        Run first = new Run(genesis);
        first.publish();
        assertThat(first.hasSuccessor()).isFalse();
        assertThat(new Run(genesis).hasSuccessor()).as("of a rehearsal").isFalse();
        assertThat(successor().hasSuccessor()).isFalse();
        assertThat(first.hasSuccessor()).isTrue();
        assertThatThrownBy(first::mark).hasCauseInstanceOf(Succession.ReplacedException.class);
        first.order(new AdminRequest.TakeOverStore(1));
        assertThat(first.hasSuccessor())
                .as("once it is ordered to take the folder back")
                .isFalse();
        assertThatThrownBy(new Run(StoringCluster.genesis("test", 1))::mark).hasMessageContaining("another cluster");
    }

    private Run successor() throws IOException {
        return successorFrom(now);
    }

    private Run successorFrom(int firstMinute) throws IOException {
        Run next = new Run(Calendar.create(genesis, Minutes.startMillis(firstMinute)));
        next.takeOver();
        return next;
    }

    private MemoryBucket folderAt(StoreAddress address) {
        return folders.computeIfAbsent(address, _ -> new MemoryBucket());
    }

    /** One leader's term. */
    private final class Run {
        ControllerState state;
        private final FolderClaim claim;
        private final ReleaseMarker marker;
        private final FormerStores formerStores;

        Run(Genesis of) {
            this(Calendar.create(of, Minutes.startMillis(now)), of);
        }

        Run(ControllerState from) {
            this(from, genesis);
        }

        private Run(ControllerState from, Genesis of) {
            state = new StoreOrders(from, new NodeReports())
                    .nameWriter(() -> random)
                    .orElse(from);
            claim = new FolderClaim(of.clusterId(), marks);
            marker = new ReleaseMarker(Runnable::run, OneBudgetTest.this::folderAt, claim, marks);
            formerStores = new FormerStores(
                    of.settings().store(),
                    OneBudgetTest.this::folderAt,
                    claim,
                    marks,
                    (_, _) -> {},
                    entry -> state = Auditing.add(state, entry).next());
        }

        MemoryBucket folder() {
            return folderAt(Objects.requireNonNull(state.schedule().store()).address());
        }

        boolean hasSuccessor() throws IOException {
            return FolderClaim.hasSuccessor(
                    Objects.requireNonNull(state.schedule().writer()), folder());
        }

        void takeOver() throws IOException {
            order(new AdminRequest.TakeOverStore(
                    FolderClaim.newestClaim(folder()).orElseThrow().generation()));
            claim.tryToHold(state.view(), folder());
        }

        void moveTo(@Nullable StoreAddress next) {
            order(new AdminRequest.ApplyConfig(
                    state.policy().settings().withStore(next == null ? null : new StoreSettings(next, null))));
        }

        /** Whether the store lets the next minute go. A release that it holds back stays agreed. */
        boolean mark() {
            if (state.progress().agreed() == null) {
                Publication release = new Publication(state.progress().nextMinute(), List.of(random.nextLong()));
                state = state.with(state.progress().withAgreed(release));
                now = Math.max(now, release.minute() + 1);
            }
            return state.schedule().store() == null
                    || marker.mark(state.view()).join().isEmpty();
        }

        boolean publish() {
            try {
                if (!mark()) {
                    return false;
                }
            } catch (CompletionException e) {
                assertThat(e).hasRootCauseInstanceOf(IOException.class);
                return false;
            }
            formerStores.takeLeave(state);
            Publication release = Objects.requireNonNull(state.progress().agreed());
            assertThat(published.computeIfAbsent(release.minute(), _ -> release))
                    .as("the release of a minute")
                    .isEqualTo(release);
            state = state.with(new Progress(release, release.minute() + 1, release.minute(), 1, 0));
            return true;
        }

        private void order(AdminRequest request) {
            long millis = Minutes.startMillis(now);
            Administration.Decision decision = new Administration(
                            state, new NodeReports(), millis, false, (_, _) -> Optional.empty())
                    .decide(request);
            state = decision.action() == null
                    ? decision.next()
                    : decision.next()
                            .withAction(new AuditEntry(Instant.ofEpochMilli(millis), "root", decision.action()));
        }
    }
}
