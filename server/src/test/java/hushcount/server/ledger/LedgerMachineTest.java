package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static hushcount.server.ledger.Fixtures.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Minutes;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.store.DayKey;
import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The ledger on real Raft and real files. Each listener may play a track twice a day. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LedgerMachineTest {
    private static final List<String> THREE = List.of("a", "b", "c");
    private static final int MIDNIGHT = Minutes.firstOf(DAY + 1);
    private static final int HORIZON = MIDNIGHT + 60;
    private static final int LISTENERS = 400;

    @TempDir
    Path root;

    @Test
    @Lengthy
    void idsAndCapsSurviveATakeoverAndARestartOfAll() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE, LedgerLimits.TINY)) {
            fillAndSnapshot(ledgers);
            String leader = leaderOf(ledgers);
            ledgers.stop(leader);
            assertAll(ledgers, 1, plays(1, HORIZON), Verdict.DUPLICATE);
            assertAcknowledged(ledgers, 1, plays(2, HORIZON));

            ledgers.start(leader);
            restart(ledgers, THREE);

            assertBothPlaysAreKnown(ledgers, 1, _ -> true);
        }
    }

    @Test
    @Lengthy
    void aMoveCopiesTheFiles() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a"), LedgerLimits.TINY)) {
            fillAndSnapshot(ledgers);
            assertAcknowledged(ledgers, 1, plays(2, HORIZON));
            ledgers.start("d");

            ledgers.place(new LedgerShard(1, HashRange.ALL, new Placement(List.of("a"), List.of("d")), 0, 0, null));
            until(() -> ledgers.copy("d", 1)
                    .filter(copy -> copy.leader() && copy.members().equals(List.of("d")))
                    .isPresent());
            ledgers.stop("a");

            assertThat(dayFilesInSnapshot(ledgers, "d")).isNotEmpty();
            assertBothPlaysAreKnown(ledgers, 1, _ -> true);
        }
    }

    @Test
    @Lengthy
    void aCopyWhoseFilesHaveRottedIsRefilled() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE, LedgerLimits.TINY)) {
            fillAndSnapshot(ledgers);
            assertAcknowledged(ledgers, 1, plays(2, HORIZON));
            ledgers.stop("a");
            for (Path file : dayFilesInSnapshot(ledgers, "a")) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
            }

            ledgers.start("a");

            // It is the preferred leader, and takes the lead only once it has opened all its slots.
            until(() -> leads(ledgers, "a"));
            assertBothPlaysAreKnown(ledgers, 1, _ -> true);
        }
    }

    @Test
    @Lengthy
    void aChildGoesOnFromItsParentsFiles() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a"), LedgerLimits.TINY)) {
            fillAndSnapshot(ledgers);
            assertAcknowledged(ledgers, 1, plays(2, HORIZON));

            List<LedgerShard> halves = split(ledgers, HORIZON + 1);
            restart(ledgers, List.of("a"));

            for (LedgerShard half : halves) {
                assertBothPlaysAreKnown(
                        ledgers, half.id(), event -> half.range().contains(event.listenerHash()));
            }
        }
    }

    @Test
    @Lengthy
    void onlyTheSuccessorStaysWarmAndOnlyWhileThereIsRoom() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE, LedgerLimits.TINY)) {
            fillAndSnapshot(ledgers);
            until(() -> leads(ledgers, "a"));
            LedgerService follower = ledgers.on("b");
            until(() -> follower.listenerBytes() > 0);

            follower.shareMemory(() -> 0, () -> false);
            until(() -> follower.listenerBytes() == 0);
            assertAcknowledged(ledgers, 1, plays(2, HORIZON));

            follower.shareMemory(() -> 0, () -> true);
            until(() -> follower.listenerBytes() > 0 && ledgers.on("c").listenerBytes() == 0);
        }
    }

    @Test
    @Lengthy
    void aCopyWithoutALeaderDestroysItsKeysOnTime() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE, LedgerLimits.TINY)) {
            fillAndSnapshot(ledgers);
            ledgers.planAnotherDay();
            ledgers.stop("b");
            ledgers.stop("c");
            assertThat(wholeKeys(ledgers)).isNotEmpty();

            ledgers.setClock(HORIZON + Minutes.firstOf(1));

            until(() -> wholeKeys(ledgers).isEmpty() && ledgers.on("a").listenerBytes() == 0);
        }
    }

    @Test
    @Lengthy
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCopyDestroysItsKeysOnTimeAlsoIfItWasCutOffBeforeTheDaysPlan() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE, LedgerLimits.TINY)) {
            int due = HORIZON + Minutes.firstOf(1);
            fillAndSnapshot(ledgers);
            ledgers.stop("b");
            ledgers.stop("c");

            // The node takes the clock's jump for a pause of its own, after which it waits for the plan.
            ledgers.set(new Progress(
                    null, due - 1, ledgers.current().progress().durableMinute(), Minutes.startMillis(due) - 1000, 0));
            assertThat(Eventually.holdsWithin(
                            Horizon.WAIT_FOR_PLAN, () -> wholeKeys(ledgers).isEmpty()))
                    .isFalse();
            ledgers.setClock(due);

            until(() -> wholeKeys(ledgers).isEmpty() && ledgers.on("a").listenerBytes() == 0);
        }
    }

    @Test
    @Lengthy
    void anOlderFormatsDayFinishesUnderItsOldJudgeAndItsIdsOutliveIt() throws IOException {
        try (BareLedgers ledgers = BareLedgers.onAnOlderDay(root, List.of("a"))) {
            int evening = MIDNIGHT - 2;
            until(() -> leads(ledgers, "a"));
            passTo(ledgers, evening);
            assertAcknowledged(ledgers, 1, plays(1, evening));
            restart(ledgers, List.of("a"));

            assertAll(ledgers, 1, plays(1, evening), Verdict.DUPLICATE);
            assertAcknowledged(ledgers, 1, plays(2, evening));
            assertAll(ledgers, 1, plays(3, evening), Verdict.CAPPED_PER_KEY);
            assertAll(ledgers, 1, plays(4, MIDNIGHT), Verdict.RETRY);

            passTo(ledgers, MIDNIGHT + 5);
            assertAcknowledged(ledgers, 1, plays(4, MIDNIGHT));
            List<LedgerShard> halves = split(ledgers, MIDNIGHT + 6);
            restart(ledgers, List.of("a"));

            for (LedgerShard half : halves) {
                Predicate<Event> own = event -> half.range().contains(event.listenerHash());
                assertAll(ledgers, half.id(), only(own, plays(2, evening)), Verdict.DUPLICATE);
                assertAll(ledgers, half.id(), only(own, plays(4, MIDNIGHT)), Verdict.DUPLICATE);
            }
            passTo(ledgers, HORIZON);
            for (LedgerShard half : halves) {
                Predicate<Event> own = event -> half.range().contains(event.listenerHash());
                assertAll(ledgers, half.id(), only(own, plays(2, evening)), Verdict.LATE);
            }
            until(() -> files(root).stream().noneMatch(file -> file.endsWith("ledger")));
        }
    }

    /** Leaves every listener with one play on the second day, and each copy with a snapshot in place of the log so far. */
    private static void fillAndSnapshot(BareLedgers ledgers) {
        assertAcknowledged(ledgers, 1, plays(0, Fixtures.NOON));
        passTo(ledgers, HORIZON - 1);
        assertAcknowledged(ledgers, 1, plays(1, HORIZON - 1));
        // The first day's erasure asks for the snapshot.
        passTo(ledgers, HORIZON);
        List<String> members =
                ledgers.current().topology().ledgers().getFirst().placement().members();
        until(() ->
                members.stream().noneMatch(id -> dayFilesInSnapshot(ledgers, id).isEmpty()));
        // The log is cut a moment later. Until then a new member could catch up from it, without any files.
        until(() -> members.stream()
                .flatMap(id -> files(ledgers.directoryOf(id).resolve("raft")).stream())
                .noneMatch(file -> file.getFileName().toString().matches("log_(0-.*|inprogress_0)")));
    }

    private static void assertBothPlaysAreKnown(BareLedgers ledgers, int shard, Predicate<Event> own) {
        assertAll(ledgers, shard, only(own, plays(1, HORIZON)), Verdict.DUPLICATE);
        assertAll(ledgers, shard, only(own, plays(2, HORIZON)), Verdict.DUPLICATE);
        assertAll(ledgers, shard, only(own, plays(3, HORIZON)), Verdict.CAPPED_PER_KEY);
    }

    /** Every listener's play of the same track, with ids that the number fixes. */
    private static List<Event> plays(int number, int minute) {
        return IntStream.range(0, LISTENERS)
                .mapToObj(user ->
                        new Event(user, (user * 8L + number) * 0x9e3779b97f4a7c15L, Minutes.startMillis(minute), "x"))
                .toList();
    }

    private static List<Event> only(Predicate<Event> wanted, List<Event> events) {
        return events.stream().filter(wanted).toList();
    }

    private static void assertAll(BareLedgers ledgers, int shard, List<Event> events, Verdict verdict) {
        assertThat(ledgers.send(shard, events.toArray(Event[]::new)).count(verdict))
                .as(verdict.name())
                .isEqualTo(events.size());
    }

    /** A change of leader may have made the test send them twice. */
    private static void assertAcknowledged(BareLedgers ledgers, int shard, List<Event> events) {
        Verdicts verdicts = ledgers.send(shard, events.toArray(Event[]::new));
        assertThat(verdicts.count(Verdict.COUNTED) + verdicts.count(Verdict.DUPLICATE))
                .isEqualTo(events.size());
    }

    private static void passTo(BareLedgers ledgers, int minute) {
        ledgers.setClock(minute);
        ledgers.on("a").awaitTime(Minutes.startMillis(minute)).join();
    }

    private static List<LedgerShard> split(BareLedgers ledgers, int firstMinute) {
        var splitting = new LedgerShard(1, HashRange.ALL, Placement.on(List.of("a")), 0, 2, null);
        ledgers.place(splitting);
        for (int minute = firstMinute;
                ledgers.copy("a", 1).orElseThrow().children().isEmpty();
                minute++) {
            passTo(ledgers, minute);
        }
        ledgers.place(splitting.halves().toArray(LedgerShard[]::new));
        until(() -> ledgers.copy("a", 2).filter(LedgerCopy::leader).isPresent());
        return splitting.halves();
    }

    private static void restart(BareLedgers ledgers, List<String> nodes) throws IOException {
        for (String id : nodes) {
            ledgers.stop(id);
        }
        for (String id : nodes) {
            ledgers.start(id);
        }
    }

    private static boolean leads(BareLedgers ledgers, String id) {
        return ledgers.copy(id, 1).filter(LedgerCopy::leader).isPresent();
    }

    private static String leaderOf(BareLedgers ledgers) {
        return Eventually.obtain(
                "a leader",
                () -> THREE.stream().filter(id -> leads(ledgers, id)).findFirst());
    }

    /** Those of the second day, but for its key. */
    private static List<Path> dayFilesInSnapshot(BareLedgers ledgers, String id) {
        return files(ledgers.directoryOf(id).resolve("raft")).stream()
                .filter(file -> file.toString().matches(".*/snapshot-[^/]*/day-" + (DAY + 1) + "/.*"))
                .filter(file -> !file.equals(DayKeys.keyIn(file.getParent())))
                .toList();
    }

    private static List<Path> wholeKeys(BareLedgers ledgers) {
        return files(ledgers.directoryOf("a")).stream()
                .filter(file -> file.equals(DayKeys.keyIn(file.getParent())) && !DayKey.isDestroyed(file))
                .toList();
    }

    private static List<Path> files(Path directory) {
        while (true) {
            try {
                return Directories.filesUnder(directory);
            } catch (IOException changedMeanwhile) {
                Thread.onSpinWait();
            }
        }
    }
}
