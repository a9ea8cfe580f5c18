package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.FIELDS;
import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.fixtures.KnownBug;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.legacy.LedgerFile;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.ReplicatedMachine.Remainder;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.Manifest;
import hushcount.server.store.Scratch;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerMachineTest implements LedgerMachine.Surroundings {
    private static final long T0 = Minutes.startMillis(NOON);
    private static final int LISTENERS = 5000;
    private static final long RESERVE_BYTES = 1 << 30;
    private static final long FLOOR_BYTES = RESERVE_BYTES / 32;
    private static final HashRange UPPER = HashRange.ALL.split(2).getLast();
    private static final DayRules RULES = Fixtures.rules(DAY, new Caps(100, 2, 0));
    private static final byte[] SPLIT = new Entry(List.of(), T0 + Minutes.MILLIS, 2, List.of()).encode();

    @TempDir
    Path root;

    private @Nullable Ledger firstState;
    private boolean dropped;
    private long loadBytes;
    private boolean admitsLoads = true;
    private long freeBytes = Long.MAX_VALUE;
    private final DiskGuard disk = new DiskGuard(() -> freeBytes, RESERVE_BYTES);

    @Test
    void entriesWaitForASnapshotThatTheyHaveLeftTooFarBehind() throws Exception {
        try (var machine = new LedgerMachine(
                Environment.SYSTEM,
                GENESIS,
                Fixtures.origin(NOON, 0),
                1,
                root.resolve("1"),
                Fixtures.SCRATCH,
                this,
                100_000)) {
            machine.reset();
            play(machine, 1);
            Path snapshot = Files.createDirectory(root.resolve("snapshot"));
            Remainder remainder = machine.snapshot(snapshot);
            play(machine, 2);

            var third = new FutureTask<>(() -> play(machine, 3));
            Thread applying = Thread.ofPlatform().start(third);
            BareLedgers.until(() -> third.isDone() || applying.getState() == Thread.State.WAITING);
            assertThat(third).isNotDone();
            remainder.write();
            assertThat(third.get()).isEqualTo(LISTENERS);

            Manifest.seal(snapshot);
            machine.restore(snapshot);
            assertThat(play(machine, 1)).isZero();
            assertThat(play(machine, 2)).isEqualTo(LISTENERS);
        }
    }

    @ParameterizedTest(name = "restarted first: {0}")
    @ValueSource(booleans = {true, false})
    void rotInAnOutboxFileFailsTheNextSnapshotAndIsNeverVouchedFor(boolean restarted) throws Exception {
        try (var machine = machine(1)) {
            machine.reset();
            play(machine, 1);
            machine.apply(0, new Entry(List.of(), T0 + Minutes.MILLIS, 0, List.of()).encode());
            Path first = Files.createDirectory(root.resolve("first"));
            machine.snapshot(first).write();
            Manifest.seal(first);
            if (restarted) {
                machine.restore(first);
            }
            Path chunks = Directories.list(first).stream()
                    .filter(file -> file.toString().endsWith(".chunks"))
                    .findFirst()
                    .orElseThrow();
            byte[] rotten = Files.readAllBytes(chunks);
            rotten[rotten.length - 1] ^= 1;
            Files.write(chunks, rotten);

            Path second = Files.createDirectory(root.resolve("second"));
            assertThatThrownBy(machine.snapshot(second)::write).isInstanceOf(DamagedFileException.class);
            Manifest.seal(second);
            assertThatThrownBy(() -> Manifest.verify(second)).isInstanceOf(DamagedFileException.class);
        }
    }

    @Test
    void aParentFreesItsChildsHalfAndRemembersItsOwn() throws Exception {
        try (var machine = machine(1)) {
            machine.reset();
            for (int id = 1; id <= 60; id++) {
                play(machine, id);
            }
            long whole = machine.listenerBytes();
            split(machine);
            while (machine.tidySome()) {}
            assertThat(dropped).isFalse();
            machine.forgetChildsListeners();

            assertThat(dropped).isTrue();
            assertThat(machine.listenerBytes()).isLessThan(whole * 3 / 4);
            assertRemembers(machine, 60);
        }
    }

    @Test
    void archivedIdsOutlastASnapshotAndASplitAndTakeNoRoomInALoad() throws Exception {
        List<Event> events = heavyEvents();
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (var parent = machine(1);
                var child = machine(2)) {
            beginWithLargeCaps(parent);
            assertThat(countIn(parent, events, Verdict.COUNTED)).isEqualTo(events.size());
            long memory = parent.listenerBytes();
            parent.snapshot(snapshot).write();
            Manifest.seal(snapshot);
            parent.unload();

            assertThat(parent.mayLoad(Optional.of(snapshot))).isTrue();
            assertThat(loadBytes).isBetween(1L, memory);
            assertThat(Files.size(snapshot.resolve("ledger"))).isGreaterThan(loadBytes + 8L * events.size());
            parent.restore(snapshot);
            split(parent);
            claimFirstState(2).orElseThrow().close();
            assertThat(child.mayLoad(Optional.of(root.resolve("seed")))).isTrue();
            long expected = loadBytes;
            child.restore(root.resolve("seed"));
            assertThat(expected).isBetween(1L, child.listenerBytes());
            assertThat(Files.size(root.resolve("seed").resolve(LedgerFile.SEED)))
                    .isGreaterThan(expected + 2L * events.size());
            int upper =
                    (int) events.stream().filter(event -> isUpper(event.user())).count();
            assertThat(countIn(child, events, Verdict.DUPLICATE))
                    .isEqualTo(upper)
                    .isPositive();
            assertThat(countIn(parent, events, Verdict.DUPLICATE)).isEqualTo(events.size() - upper);
        }
    }

    @Test
    void withinTheDisksReserveALoadNeedsNoMoreMemoryThanOnAnEmptyDisk() throws Exception {
        List<Event> events = heavyEvents();
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (var machine = machine(1)) {
            beginWithLargeCaps(machine);
            assertThat(countIn(machine, events, Verdict.COUNTED)).isEqualTo(events.size());
            machine.snapshot(snapshot).write();
            Manifest.seal(snapshot);
            machine.unload();
            assertThat(machine.mayLoad(Optional.of(snapshot))).isTrue();
            long asked = loadBytes;
            machine.restore(snapshot);
            long taken = machine.listenerBytes();
            machine.unload();

            freeBytes = 2 * FLOOR_BYTES;
            assertThat(machine.mayLoad(Optional.of(snapshot))).isTrue();
            assertThat(loadBytes).isEqualTo(asked);
            machine.restore(snapshot);
            assertThat(machine.listenerBytes()).isEqualTo(taken);
            assertThat(countIn(machine, events, Verdict.DUPLICATE)).isEqualTo(events.size());
        }
    }

    @Test
    void atTheDisksFloorIdsCountAsMemoryUntilThereIsRoom() throws Exception {
        List<Event> events = heavyEvents();
        long idBytes = 8L * events.size();
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (var machine = machine(1)) {
            freeBytes = FLOOR_BYTES;
            beginWithLargeCaps(machine);
            assertThat(countIn(machine, events, Verdict.COUNTED)).isEqualTo(events.size());
            machine.snapshot(snapshot).write();
            Manifest.seal(snapshot);
            machine.unload();

            admitsLoads = false;
            assertThat(machine.mayLoad(Optional.of(snapshot))).isFalse();
            assertThat(machine.putOffBytes()).isEqualTo(loadBytes).isEqualTo(Files.size(snapshot.resolve("ledger")));
            freeBytes = Long.MAX_VALUE;
            assertThat(machine.putOffBytes()).isLessThan(loadBytes - idBytes);

            freeBytes = FLOOR_BYTES;
            machine.restore(snapshot);
            while (machine.tidySome()) {}
            assertThat(root.resolve("ids")).doesNotExist();
            assertThat(countIn(machine, events, Verdict.DUPLICATE)).isEqualTo(events.size());
            long memory = machine.listenerBytes();

            freeBytes = Long.MAX_VALUE;
            while (machine.tidySome()) {}
            assertThat(machine.listenerBytes()).isLessThan(memory - idBytes);
            assertThat(countIn(machine, events, Verdict.DUPLICATE)).isEqualTo(events.size());
        }
    }

    private static List<Event> heavyEvents() {
        return IntStream.range(0, 400_000)
                .mapToObj(id -> new Event(id % 40, id, T0, "t" + id))
                .toList();
    }

    private static void beginWithLargeCaps(LedgerMachine machine) throws IOException {
        machine.reset();
        machine.apply(
                0, new Entry(List.of(Fixtures.rules(RULES.day(), new Caps(50_000, 9, 0))), T0, 0, List.of()).encode());
    }

    private static int countIn(LedgerMachine machine, List<Event> events, Verdict verdict) throws IOException {
        int count = 0;
        for (int from = 0; from < events.size(); from += 10_000) {
            count +=
                    judge(machine, events.subList(from, from + 10_000).stream()).count(verdict);
        }
        return count;
    }

    /** A saturated shard's fair lock may leave the background no turn. */
    @Test
    void entriesAloneFreeTheChildsHalf() throws Exception {
        try (var machine = machine(1)) {
            machine.reset();
            for (int id = 1; id <= 60; id++) {
                play(machine, id);
            }
            long whole = machine.listenerBytes();
            split(machine);
            assertRemembers(machine, 60);

            assertThat(machine.listenerBytes()).isLessThan(whole * 3 / 4);
        }
    }

    @ParameterizedTest(name = "{0} steps before the split, in memory: {1}")
    @CsvSource({"0,true", "0,false", "2,true", "2,false", "20,true", "20,false"})
    void aChildRemembersAllThatItsListenersSentUntilTheSplit(int steps, boolean inMemory) throws Exception {
        try (var parent = machine(1);
                var child = machine(2)) {
            parent.reset();
            int id = 0;
            while (id < 10) {
                play(parent, ++id);
            }
            for (int step = 0; step < steps; step++) {
                parent.prepareSplit();
                parent.copySome();
                play(parent, ++id);
            }
            split(parent);
            if (!inMemory) {
                claimFirstState(2).orElseThrow().close();
            }
            child.restore(root.resolve("seed"));

            assertThat(firstState).isNull();
            assertThat(child.standing().range()).isEqualTo(UPPER);
            assertThat(child.standing().openMinute()).isEqualTo(NOON + 1);
            assertRemembers(child, id);
        }
    }

    @Test
    void anEventThatTheParentHadNoRoomForIsNewToTheChild() throws Exception {
        try (var parent = machine(1);
                var child = machine(2)) {
            parent.reset();
            parent.prepareSplit();
            long future = T0 + 2 * Minutes.MILLIS;
            Verdicts last;
            int id = 0;
            do {
                int round = ++id;
                last = judge(
                        parent,
                        users().filter(user -> !isUpper(user))
                                .mapToObj(user -> new Event(user, round, future, round + "-".repeat(200) + user)));
            } while (last.count(Verdict.RETRY) == 0);
            Event putOff = new Event(
                    users().filter(LedgerMachineTest::isUpper).findFirst().orElseThrow(), 1, future, "t");
            assertThat(judge(parent, Stream.of(putOff)).verdict(0)).isEqualTo(Verdict.RETRY);

            split(parent);
            child.restore(root.resolve("seed"));
            assertThat(judge(child, Stream.of(putOff)).verdict(0)).isEqualTo(Verdict.COUNTED);
        }
    }

    @Test
    void aRestartedCopyFoldsASplitWhoseChildIsOnItsNode() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (var parent = machine(1)) {
            parent.reset();
            play(parent, 1);
            parent.snapshot(snapshot).write();
            Manifest.seal(snapshot);
            split(parent);
        }
        claimFirstState(2).orElseThrow().close();

        try (var restarted = machine(1);
                var child = machine(2)) {
            Path folded = Files.createDirectory(root.resolve("folded"));
            restarted.fold(Optional.of(snapshot), apply -> apply.accept(SPLIT), folded);
            Manifest.seal(folded);

            restarted.restore(folded);
            child.restore(root.resolve("seed"));
            assertThat(restarted.standing().children()).containsExactly(2);
            assertRemembers(restarted, 1);
            assertRemembers(child, 1);
        }
    }

    @Test
    @KnownBug(
            ids = {"N14", "H89"},
            shownBy = "its log holds an unfinished split")
    void aCopyFoldsASplitThatItHasNotApplied() throws IOException {
        try (var machine = machine(1)) {
            assertFolds(machine, apply -> apply.accept(SPLIT));
        }
    }

    @Test
    @KnownBug(ids = "N14", shownBy = "it lacks the memory to erase its listeners")
    void aCopyFoldsWithoutTheMemoryToLoad() throws IOException {
        try (var machine = machine(1)) {
            admitsLoads = false;
            assertFolds(machine, _ -> {});
        }
    }

    /** From a snapshot with listeners. */
    private void assertFolds(LedgerMachine machine, ReplicatedMachine.Entries entries) throws IOException {
        machine.reset();
        play(machine, 1);
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        machine.snapshot(snapshot).write();
        Manifest.seal(snapshot);
        Path folded = Files.createDirectory(root.resolve("folded"));
        assertThatCode(() -> machine.fold(Optional.of(snapshot), entries, folded))
                .doesNotThrowAnyException();
    }

    @AfterEach
    void freeFirstState() {
        claimFirstState(2).ifPresent(Ledger::close);
    }

    private LedgerMachine machine(int shard) {
        return new LedgerMachine(
                Environment.SYSTEM,
                GENESIS,
                Fixtures.origin(NOON, 0),
                shard,
                root.resolve("shard-" + shard),
                new Scratch(root.resolve("ids"), disk),
                this,
                1 << 20);
    }

    private static void split(LedgerMachine parent) throws IOException {
        parent.apply(0, SPLIT);
    }

    private static void assertRemembers(LedgerMachine machine, int lastId) throws IOException {
        long own = users().filter(user -> machine.standing().range().contains(hashOf(user)))
                .count();
        assertThat(own).isPositive();
        for (int id = 1; id <= lastId; id++) {
            assertThat(judge(machine, events(id)).count(Verdict.DUPLICATE)).isEqualTo(own);
        }
        assertThat(play(machine, lastId + 1)).isEqualTo(own);
    }

    private static IntStream users() {
        return IntStream.range(0, LISTENERS);
    }

    private static long hashOf(int user) {
        return new Event(user, 0, T0, "t").listenerHash();
    }

    private static boolean isUpper(int user) {
        return UPPER.contains(hashOf(user));
    }

    /** Sends one event for each listener, and returns how many were counted. */
    private static int play(LedgerMachine machine, int id) throws IOException {
        return judge(machine, events(id)).count(Verdict.COUNTED);
    }

    private static Stream<Event> events(int id) {
        return users().mapToObj(user -> new Event(user, id, T0, "t" + id));
    }

    private static Verdicts judge(LedgerMachine machine, Stream<Event> events) throws IOException {
        Entry entry = new Entry(List.of(RULES), T0, 0, List.of(Fixtures.batch(FIELDS, events.toList())));
        return Entry.decodeAnswer(machine.apply(0, entry.encode())).getFirst();
    }

    @Override
    public void mayLead() {}

    @Override
    public boolean admitsLoad(int shard, long bytes) {
        loadBytes = bytes;
        return admitsLoads;
    }

    @Override
    public void loadEnded(int shard) {}

    @Override
    public boolean admitsCopy(int shard, long bytes, long replacedBytes) {
        return true;
    }

    @Override
    public void copyEnded(int shard) {}

    @Override
    public void chunkAdded() {}

    @Override
    public void sealed() {}

    @Override
    public void listenersDropped(int shard) {
        dropped = true;
    }

    @Override
    public void childBorn(int child, Path snapshot, Ledger state) throws IOException {
        Manifest.seal(snapshot);
        Files.move(snapshot, root.resolve("seed"));
        firstState = state;
    }

    @Override
    public boolean holdsChild(int child) {
        return child == 2 && Files.exists(root.resolve("seed"));
    }

    @Override
    public Optional<Ledger> claimFirstState(int child) {
        Optional<Ledger> claimed = Optional.ofNullable(firstState);
        firstState = null;
        return claimed;
    }
}
