package hushcount.server.control;

import static hushcount.server.control.PaperCluster.FIRST_MINUTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.fixtures.Eventually;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.rpc.RpcHandler;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.link.WitnessQuorum;
import hushcount.server.control.orders.LeaseBook;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.orders.ReceiptHalts;
import hushcount.server.control.release.Agreement;
import hushcount.server.control.reports.Heartbeat;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.salt.SaltKeeper;
import hushcount.server.control.state.Change;
import hushcount.server.control.state.ControllerMachine;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ViewPatch;
import hushcount.server.control.witness.Generations;
import hushcount.server.control.witness.ReceiptWait;
import hushcount.server.control.witness.Succession;
import hushcount.server.control.witness.Witness;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import hushcount.server.settings.StoreAddress;
import hushcount.server.store.Directories;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Level;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import hushcount.server.view.StoreWriter;
import hushcount.server.view.TestClock;
import hushcount.server.view.View;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader with real witness files: log, witness, then publish, and what it does about copies. */
class ControllerLeaderTest implements Peers {
    private static final List<String> NODES = List.of("n1", "n2", "n3");

    /** What the log held, and what nodes could read, when a witness was asked. */
    private record Moment(int asked, int logged, int posted) {}

    /** It is 23:00, so tomorrow has its secret too. */
    private final PaperCluster paper = new PaperCluster(3, 0);

    private final StagedReplica replica = new StagedReplica();
    private final Map<String, Witness> witnesses = new HashMap<>();
    private final Set<String> silent = new HashSet<>();
    private final List<Moment> moments = new ArrayList<>();
    private Environment env = Environment.SYSTEM;
    private Duration receiptWait = Duration.ZERO;
    private String self = "n1";
    private int silentFromMinute;
    private boolean archivesAreWhole;

    private CompletableFuture<Integer> storesMark = CompletableFuture.completedFuture(0);
    private final List<CompletableFuture<OptionalInt>> unansweredMarks = new ArrayList<>();
    private boolean storeIsSilent;
    private boolean hasSuccessor;
    private final Set<String> withStore = new HashSet<>();
    private ViewBoard board = new ViewBoard();
    private ControllerLeader leadership;

    @TempDir
    Path work;

    @BeforeEach
    void lead() throws Exception {
        for (String node : NODES) {
            new Witness(node, folder(node), System::nanoTime)
                    .record(new Witness.Request(0, Witness.Adopt.UNUSED, Generations.NONE));
        }
        replica.machine.apply(0, ControllerMachine.encode(Change.between(null, paper.state, null)));
        restart();
        // The first report only makes the leader draw a seed.
        report();
        moments.clear();
    }

    @Test
    void aMinuteIsLoggedThenWitnessedThenPosted() throws Exception {
        closeMinute();
        assertThat(moments).hasSize(3).containsOnly(new Moment(FIRST_MINUTE, FIRST_MINUTE, 0));
        assertThat(posted().accountedMinute()).isEqualTo(FIRST_MINUTE);
    }

    @Test
    void aNewLeaderDoesNotDenyWithholdingBeforeItHasSeenAReleaseOnTime() throws Exception {
        // Its steady clock stands still.
        env = (Environment) Proxy.newProxyInstance(
                Environment.class.getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) -> method.getName().equals("nanoTime")
                        ? (Object) 0L
                        : method.invoke(Environment.SYSTEM, arguments));
        restart();
        assertThatThrownBy(leadership::requireKnownPunctuality).hasMessageContaining("Ask again");
        closeMinute();
        assertThatCode(leadership::requireKnownPunctuality).doesNotThrowAnyException();
    }

    @Test
    void aMinuteThatIsNotLoggedIsNeitherWitnessedNorPosted() {
        replica.committing = false;
        assertThatThrownBy(this::closeMinute).isInstanceOf(ExecutionException.class);
        assertThat(moments).isEmpty();
        assertThat(posted().published()).isNull();
    }

    @Test
    void aMinuteThatOnlyAMinorityWitnessedIsNotPostedByThisLeaderOrTheNext() throws Exception {
        silent.addAll(List.of("n2", "n3"));
        silentFromMinute = FIRST_MINUTE;
        assertThatThrownBy(this::closeMinute).isInstanceOf(ExecutionException.class);
        assertThat(posted().published()).isNull();
        assertThatThrownBy(this::restart).isInstanceOf(ExecutionException.class);
        assertThat(board.patchFrom(0)).isEmpty();

        silent.remove("n2");
        restart();
        assertThat(posted().accountedMinute()).isEqualTo(FIRST_MINUTE);
    }

    @Test
    void oneCopiedFolderOfThreeOnlyWaitsForBothOthers() throws Exception {
        silent.add("n2");
        restartFromCopies(List.of("n1"));
        closeMinute();
        assertThat(posted().published()).isNull();
        assertThat(adopts("n1")).isFalse();

        silent.clear();
        Eventually.await("the release", () -> {
            closeMinute();
            return posted().accountedMinute() == FIRST_MINUTE;
        });
        assertThat(adopts("n1")).isTrue();
    }

    @Test
    void oneCopyBesideADeadNodeIsAHoldThatTheOperatorCanEndWithoutLoss() throws Exception {
        silent.add("n3");
        restartFromCopies(List.of("n2"));
        closeMinute();
        assertThat(leadership.status().withheld().remedy()).contains("declare-moved");
        assertThat(leadership.status().problems()).anyMatch(problem -> problem.startsWith("n2: its folder is a copy"));

        order(new AdminRequest.DeclareMoved());
        closeMinute();
        assertThat(posted().accountedMinute()).isEqualTo(FIRST_MINUTE);
    }

    @Test
    void anUnusedFolderDoesNotMakeAMajorityWithOneThatMissedARelease() throws Exception {
        Directories.deleteTree(folder("n3").root());
        restartFromCopies(List.of("n2"));
        closeMinute();
        assertThat(posted().published()).isNull();
        assertThat(adopts("n2")).isFalse();
        assertThat(adopts("n3")).isFalse();
    }

    @Test
    void aWitnessThatWasAdoptedWhileItAskedKeepsVouching() throws Exception {
        silent.add("n3");
        assertThat(adopts("n1")).isTrue();
    }

    @Test
    void aNewcomerWithoutAVoteIsNotNeededAsAWitness() throws Exception {
        ControllerState old = replica.machine.state();
        Roster roster = old.topology().roster();
        Placement growing = new Placement(NODES, List.of("n1", "n2", "n3", "n4"));
        ControllerState next = old.with(old.topology().with(new Roster(roster.version() + 1, roster.nodes(), growing)));
        replica.machine.apply(0, ControllerMachine.encode(Change.between(old, next, null)));
        silent.addAll(List.of("n3", "n4"));
        restart();
        closeMinute();
        assertThat(posted().accountedMinute()).isEqualTo(FIRST_MINUTE);
    }

    @Test
    void ofTwoMembersOneDoesNotSpeakForBothSinceNobodyWouldKnowThatItIsRetired() throws Exception {
        startFromCopies(List.of("n1"));
        assertThat(new WitnessQuorum(this)
                        .ask(List.of("n1", "n2"), 0, Witness.Adopt.NONE)
                        .join()
                        .vouched())
                .isFalse();
    }

    @Test
    void aLeaderThatKeptItsTermLogsNoReleaseBesideCopies() throws Exception {
        startFromCopies(List.of("n2", "n3"));
        closeMinute();
        assertThat(posted().halted()).isTrue();
        assertThat(posted().published()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "n1", "n2", "n3"})
    void foldersThatWereMovedAwayFromOneAtATimeDoNotVouchAgain(String dead) throws Exception {
        for (String node : NODES) {
            Path original = Files.move(folder(node).root(), work.resolve("old-" + node));
            Files.copy(new NodeDirectory(original).witness(), folder(node).witness());
            restart();
            assertThat(adopts(node)).isTrue();
        }
        restart();
        assertThat(posted().halted()).isFalse();

        for (String node : NODES) {
            Directories.deleteTree(folder(node).root());
            Files.move(work.resolve("old-" + node), work.resolve(node));
        }
        silent.add(dead);
        restart();
        closeMinute();
        assertThat(posted().published()).isNull();
    }

    @Test
    void copiedFoldersLoseEveryDayWhoseSecretTheyHold() throws Exception {
        restartFromCopies(List.of("n1", "n2"));
        closeMinute();
        restart();
        closeMinute();
        assertThat(posted().halted()).isTrue();
        assertThat(posted().published()).isNull();
        assertThat(leadership.status().withheld().remedy()).contains("2026-03-07T00:00:00Z");

        order(new AdminRequest.AbandonDay(LocalDate.parse("2026-03-05")));
        restart();
        assertThat(posted().halted()).isFalse();
        assertThat(posted().nextMinute()).isEqualTo(FIRST_MINUTE + 60 + 1440);
    }

    @Test
    void theStatusNamesAnAbandonedDayUntilCountingResumes() throws Exception {
        restartFromCopies(List.of("n1", "n2"));
        closeMinute();
        assertThat(leadership.status().problems()).noneMatch(problem -> problem.contains("abandoned"));

        order(new AdminRequest.AbandonDay(LocalDate.parse("2026-03-05")));
        restart();
        assertThat(leadership.status().problems())
                .contains(
                        "the day was abandoned, so events get `retry` until counting resumes at 2026-03-07T00:00:00Z");

        order(new AdminRequest.SetClock(Instant.parse("2026-03-07T00:00:00Z")));
        assertThat(leadership.status().problems()).noneMatch(problem -> problem.contains("abandoned"));
    }

    @Test
    void aDeclaredMoveLosesNothingAndCoversNoLaterCopy() throws Exception {
        restartFromCopies(NODES);
        order(new AdminRequest.DeclareMoved());
        restart();
        closeMinute();
        assertThat(posted().accountedMinute()).isEqualTo(FIRST_MINUTE);

        restartFromCopies(NODES);
        assertThat(posted().halted()).isTrue();
    }

    @Test
    void aDeclaredMoveDoesNotExcuseARollback() throws Exception {
        witnesses
                .values()
                .forEach(witness ->
                        witness.record(new Witness.Request(FIRST_MINUTE + 5, Witness.Adopt.NONE, Generations.NONE)));
        restartFromCopies(NODES);
        order(new AdminRequest.DeclareMoved());
        assertThat(posted().halted()).isTrue();
    }

    /** An image of a disk keeps each file's identity, as these originals do while their copies run. */
    @Test
    void imagesOfWholeDisksThatArePutBackPublishNoMinuteAgainOnceAProducerShowsItsReceipt() throws Exception {
        publishAndPutImagesBack();
        show(replica.machine.state().view().run(), FIRST_MINUTE, Map.of());
        assertThatTheMinuteIsNotPublishedAgain();
        assertThat(leadership.status().problems())
                .anyMatch(problem -> problem.contains("the producer fleet") && problem.contains("the releases up to"));
    }

    @Test
    void aReceiptOfAnotherRunOrFromBeforeAWriteOffHaltsNothing() throws Exception {
        View view = replica.machine.state().view();
        LedgerShard shard = view.topology().ledgers().getFirst();
        show("another", FIRST_MINUTE + 5, Map.of(shard.id(), shard.lastRescue()));
        show(view.run(), 0, Map.of(shard.id(), shard.lastRescue() - 1));
        assertThat(posted().halted()).isFalse();

        show(view.run(), 0, Map.of(shard.id(), shard.lastRescue()));
        assertThat(posted().rolledBack()).isTrue();
    }

    @Test
    void theFirstReleaseUnderANewSaltWaitsForReceipts() throws Exception {
        AtomicLong seconds = new AtomicLong();
        env = withSteadyClock(seconds);
        receiptWait = ReceiptWait.USUAL;
        restart();
        closeMinute();
        assertThat(posted().published()).isNull();

        seconds.addAndGet(receiptWait.toSeconds());
        closeMinute();
        assertThat(posted().accountedMinute()).isEqualTo(FIRST_MINUTE);

        restart();
        closeMinute();
        assertThat(posted().accountedMinute()).as("under the same salt").isEqualTo(FIRST_MINUTE + 1);
    }

    @Test
    void twoRecoveriesOfOneDayAreTwoRuns() throws Exception {
        restartFromCopies(List.of("n1", "n2"));
        closeMinute();
        ControllerState halted = replica.machine.state();
        Set<String> runs = new HashSet<>(Set.of(halted.view().run()));
        for (int recovery = 0; recovery < 2; recovery++) {
            for (String node : NODES) {
                Directories.deleteTree(folder(node).root());
            }
            restartWith(halted);
            closeMinute();
            order(new AdminRequest.AbandonDay(LocalDate.parse("2026-03-05")));
            runs.add(replica.machine.state().view().run());
        }
        assertThat(runs).hasSize(3);
    }

    private void show(String run, int minute, Map<Integer, Long> lostLedgers) throws Exception {
        var receipt = new Protocol.UnhonouredReceipt("fleet", run, 1, minute, lostLedgers);
        leadership.carryOut(receipt.producer(), admin -> ReceiptHalts.decide(admin.state(), receipt));
    }

    private static Environment withSteadyClock(AtomicLong seconds) {
        return (Environment) Proxy.newProxyInstance(
                Environment.class.getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) -> method.getName().equals("nanoTime")
                        ? (Object) TimeUnit.SECONDS.toNanos(seconds.get())
                        : method.invoke(Environment.SYSTEM, arguments));
    }

    @Test
    void withAStoreTheyHaltTheCluster() throws Exception {
        addStore();
        publishAndPutImagesBack();
        assertThatTheMinuteIsNotPublishedAgain();
        assertThat(posted().halted()).isTrue();
    }

    @Test
    void noReleaseIsPublishedBeforeTheStoreHasItsMark() throws Exception {
        addStore();
        storeIsSilent = true;
        closeMinute();
        closeMinute();
        assertThat(posted().published()).isNull();
        assertThat(leadership.waitsForStore()).contains("it has not answered");

        assertThat(unansweredMarks.getLast().complete(OptionalInt.empty())).isTrue();
        report();
        assertThat(posted().accountedMinute()).isEqualTo(FIRST_MINUTE);
    }

    @Test
    void aMarkThatShowsAForgottenReleaseHaltsTheCluster() throws Exception {
        addStore();
        storeIsSilent = true;
        closeMinute();
        assertThat(unansweredMarks.getLast().complete(OptionalInt.of(FIRST_MINUTE)))
                .isTrue();
        report();
        assertThat(posted().halted()).isTrue();
        assertThat(posted().published()).isNull();
    }

    @Test
    void theOperatorsWordLetsReleasesGoWithoutMarksUntilTheStoreAnswers() throws Exception {
        addStore();
        storeIsSilent = true;
        closeMinute();
        leadership.goOnWithoutStore();
        report();
        closeMinute();
        int excused = posted().accountedMinute();
        assertThat(excused).isGreaterThan(FIRST_MINUTE);
        assertThat(unansweredMarks).as("requests that pile up").hasSize(2);

        // So late an answer has seen the cluster's own marks since.
        assertThat(unansweredMarks.getLast().complete(OptionalInt.of(excused + 5)))
                .isTrue();
        closeMinute();
        assertThat(posted().halted()).isFalse();
        assertThat(posted().accountedMinute()).isEqualTo(excused);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 7})
    void aReplacedClusterPublishesNothingUntilItTakesItsFolderBack(int level) throws Exception {
        ControllerState state = replica.machine.state();
        restartWith(state.withNext(state.topology().roster().with(Level.at(level))));
        addStore();
        storeIsSilent = true;
        closeMinute();
        assertThat(unansweredMarks.getLast().completeExceptionally(new Succession.ReplacedException()))
                .isTrue();
        closeMinute();
        assertThat(posted().published()).isNull();
        assertThat(posted().halted()).as("a hold that 6.0.0 cannot read").isEqualTo(level > 6);
        assertThat(posted().halted() || leadership.isReplaced()).isTrue();

        storeIsSilent = false;
        order(new AdminRequest.TakeOverStore(1));
        closeMinute();
        assertThat(posted().published()).isNotNull();
    }

    @Test
    void aLeaderThatCannotReachTheStoreHandsOverOnlyToANodeThatCan() throws Exception {
        AtomicLong seconds = new AtomicLong();
        env = withSteadyClock(seconds);
        restart();
        addStore();
        storeIsSilent = true;
        for (; seconds.get() < 30; seconds.incrementAndGet()) {
            report();
        }
        assertThat(replica.successors).as("while the store fails for all").isEmpty();

        withStore.add("n3");
        for (; seconds.get() < 45; seconds.incrementAndGet()) {
            report();
        }
        assertThat(replica.successors).containsOnly("n3");
    }

    @Test
    void aClusterThatReturnsTakesItsSuccessorsReleasesForNoRollback() throws Exception {
        addStore();
        closeMinute();
        storesMark = CompletableFuture.completedFuture(FIRST_MINUTE + Minutes.PER_DAY);
        hasSuccessor = true;
        storeIsSilent = true;
        restart();
        closeMinute();
        assertThat(posted().isHaltedOnlyBy(Progress.Hold.REPLACED)).isTrue();

        hasSuccessor = false;
        order(new AdminRequest.TakeOverStore(1));
        closeMinute();
        assertThat(posted().rolledBack()).as("once it has the folder back").isTrue();
    }

    private final class StagedStore implements Succession.Witness {
        @Override
        public CompletableFuture<Integer> newestMinute(StoreAddress store) {
            return storesMark;
        }

        @Override
        public CompletableFuture<Boolean> hasSuccessor(StoreAddress store, StoreWriter writer) {
            return CompletableFuture.completedFuture(hasSuccessor);
        }
    }

    private CompletableFuture<OptionalInt> mark(View view) {
        if (storeIsSilent) {
            unansweredMarks.add(new CompletableFuture<>());
            return unansweredMarks.getLast();
        }
        storesMark = CompletableFuture.completedFuture(view.progress().settledMinute());
        return CompletableFuture.completedFuture(OptionalInt.empty());
    }

    @Test
    void norDoOldCopiesThatAreWronglyDeclaredMoved() throws Exception {
        publishAndPutImagesBack();
        restartFromCopies(NODES);
        show(replica.machine.state().view().run(), FIRST_MINUTE, Map.of());
        order(new AdminRequest.DeclareMoved());
        assertThatTheMinuteIsNotPublishedAgain();
    }

    @Test
    void aStoreThatIsAddedAndKnowsALaterReleaseHaltsTheCluster() throws Exception {
        storesMark = CompletableFuture.completedFuture(FIRST_MINUTE + 5);
        addStore();
        closeMinute();
        assertThat(posted().halted()).isTrue();
        assertThat(posted().published()).isNull();
    }

    @Test
    void theStepFromLevel4IsNoTakeover() throws Exception {
        paper.state = replica.machine.state();
        paper.order(new AdminRequest.ApplyConfig(SettingsToml.parse("store.url = 's3://counts?region=north'")));
        assertThat(paper.state.schedule().writer()).isNull();

        restartWith(paper.state.withNext(paper.state.topology().roster().with(Level.FIRST)));
        report();
        assertThat(replica.machine.state().schedule().writer().generation()).isZero();
    }

    @Test
    void aReleaseThatWasCutOffReturnsOnceItsHoldersHaveIt() throws Exception {
        for (int minute = 0; minute < 3; minute++) {
            closeMinute();
        }
        int last = posted().accountedMinute();
        paper.state = replica.machine.state();
        paper.down.addAll(List.of("n2", "n3"));
        paper.unsavedMinutes = 1;
        paper.restarted = true;
        paper.waitUntilGone();
        paper.order(new AdminRequest.AbandonDay(LocalDate.parse("2026-03-05")), Minutes.startMillis(last + 2), true);
        paper.down.clear();

        restartWith(paper.state);
        closeMinute();
        assertThat(replica.machine.state().view().standing(last)).isNotInstanceOf(View.Published.class);

        archivesAreWhole = true;
        restart();
        closeMinute();
        assertThat(replica.machine.state().view().standing(last)).isInstanceOf(View.Published.class);
    }

    private void restartWith(ControllerState state) throws Exception {
        replica.machine.reset();
        replica.machine.apply(0, ControllerMachine.encode(Change.between(null, state, null)));
        restart();
    }

    private void addStore() throws Exception {
        order(new AdminRequest.ApplyConfig(SettingsToml.parse("store.url = 's3://counts?region=north'")));
    }

    private void publishAndPutImagesBack() throws Exception {
        ControllerState imaged = replica.machine.state();
        for (String node : NODES) {
            Path image = Files.move(folder(node).root(), work.resolve("image-" + node));
            Files.copy(new NodeDirectory(image).witness(), folder(node).witness());
        }
        restart();
        order(new AdminRequest.DeclareMoved());
        closeMinute();
        assertThat(posted().accountedMinute()).isEqualTo(FIRST_MINUTE);

        for (String node : NODES) {
            Directories.deleteTree(folder(node).root());
            Files.move(work.resolve("image-" + node), work.resolve(node));
        }
        restartWith(imaged);
    }

    private void assertThatTheMinuteIsNotPublishedAgain() throws Exception {
        closeMinute();
        assertThat(posted().published())
                .as("a second release of the minute under the same secret")
                .isNull();
    }

    private void restartFromCopies(List<String> nodes) throws Exception {
        startFromCopies(nodes);
        restart();
    }

    private void startFromCopies(List<String> nodes) throws Exception {
        for (String node : nodes) {
            Path file = folder(node).witness();
            Files.move(Files.copy(file, work.resolve("copy")), file, StandardCopyOption.REPLACE_EXISTING);
            witnesses.put(node, new Witness(node, folder(node), System::nanoTime));
        }
    }

    /** What a node whose witness does not vouch keeps trying. */
    private boolean adopts(String node) throws InterruptedException {
        self = node;
        new WitnessQuorum(this).adoptOwn(witnesses.get(node), NODES);
        self = "n1";
        return witnesses.get(node).vouches();
    }

    private void restart() throws Exception {
        for (String node : NODES) {
            witnesses.put(node, new Witness(node, folder(node), System::nanoTime));
        }
        board = new ViewBoard();
        var roster = replica.machine.state().topology().roster();
        Genesis genesis =
                Genesis.create(roster.nodes(), Settings.DEFAULT, List.of(), PaperCluster.START.toEpochMilli());
        leadership = new ControllerLeader(
                env,
                new ControllerLeader.Office(
                        new Founding(genesis, null, null, null, 1),
                        this,
                        replica,
                        replica.machine,
                        board,
                        new LeaseBook(env),
                        new TestClock(
                                PaperCluster.START.toEpochMilli(),
                                () -> replica.machine.state().progress()),
                        null,
                        null,
                        null,
                        _ -> Optional.empty(),
                        new StagedStore(),
                        receiptWait,
                        this::mark),
                roster,
                new NodeReports());
    }

    /** Every counter reports that it has closed the next minute, and then that it has saved what was agreed. */
    private void closeMinute() throws Exception {
        report();
        report();
    }

    private void report() throws Exception {
        paper.state = replica.machine.state();
        Progress progress = paper.state.progress();
        long seed = progress.salting().seedOf(progress.nextMinute());
        paper.report((_, shard) -> List.of(new Agreement.Claim(shard, 0, seed)));
        leadership.step(NODES.stream()
                .map(node ->
                        new Heartbeat(paper.nodeReports.report(node).orElseThrow(), 0, paper.state.version(), 0, 0))
                .toList());
    }

    private void order(AdminRequest request) throws Exception {
        assertThat(leadership.carryOut("root", admin -> admin.decide(request)).status())
                .isEqualTo(200);
    }

    private Progress posted() {
        View view = ViewPatch.unpack(board.patchFrom(0)).applyTo(null);
        return view.progress();
    }

    private NodeDirectory folder(String node) throws IOException {
        return new NodeDirectory(Directories.create(work.resolve(node)));
    }

    @Override
    public String self() {
        return self;
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        if (method == PeerMethod.CLAIM_SALT) {
            return CompletableFuture.completedFuture(Json.write(new SaltKeeper.Answer(NODES.indexOf(node), true)));
        }
        if (method == PeerMethod.DAY_ORIGIN) {
            return archivesAreWhole
                    ? CompletableFuture.completedFuture(Json.write(0))
                    : CompletableFuture.failedFuture(new IOException(node + " lacks the day's end"));
        }
        if (method == PeerMethod.TRY_STORE) {
            return withStore.contains(node)
                    ? CompletableFuture.completedFuture(new byte[0])
                    : CompletableFuture.failedFuture(new IOException(node + " lacks the keys"));
        }
        if (method == PeerMethod.FENCE) {
            return CompletableFuture.completedFuture(new byte[0]);
        }
        assertThat(method).isEqualTo(PeerMethod.WITNESS);
        Witness.Request asked = Json.read(request, Witness.Request.class);
        if (asked.minute() > 0) {
            moments.add(new Moment(
                    asked.minute(),
                    replica.machine.state().progress().accountedMinute(),
                    board.patchFrom(0).length == 0 ? 0 : posted().accountedMinute()));
        }
        return silent.contains(node) && asked.minute() >= silentFromMinute
                ? CompletableFuture.failedFuture(new IOException(node + " is down"))
                : CompletableFuture.completedFuture(
                        Json.write(witnesses.get(node).record(asked)));
    }

    @Override
    public void register(int method, RpcHandler handler) {}
}
