package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.fixtures.Eventually;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.admin.LedgerTrouble;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.counter.file.Pages;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.Fence;
import hushcount.server.shuffle.feed.DeltaFeed;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.store.DayKey;
import hushcount.server.store.Directories;
import hushcount.server.store.HeapShares;
import hushcount.server.view.ClusterView;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.RowAllowance;
import hushcount.wire.ByteReader;
import hushcount.wire.HashRange;
import hushcount.wire.Ingest;
import hushcount.wire.MalformedException;
import hushcount.wire.Stamp;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LedgerServiceTest {
    private static final long T0 = Minutes.startMillis(NOON);
    private static final List<String> THREE = List.of("a", "b", "c");
    private static final Cursor START = Cursor.first(1, NOON);

    @TempDir
    Path root;

    @Test
    void refusesWhatItMustNotLogAndStillSeals() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a"))) {
            Event event = new Event(1, 1, T0, "x");
            assertThat(ledgers.send(1, event).verdict(0)).isEqualTo(Verdict.COUNTED);
            assertThat(ledgers.offer("a", 9, event)).isInstanceOf(Ingest.StaleRoute.class);
            assertThatThrownBy(() -> ledgers.offer("a", 1, new Event(1, 2, T0, "")))
                    .hasCauseInstanceOf(MalformedException.class);

            for (long number : new long[] {-1, Long.MAX_VALUE}) {
                assertThat(ledgers.offer("a", 1, new Stamp(7, number), event)).isEqualTo(new Ingest.Fenced(0));
            }

            // Beyond the fixed reserve, but too little for a snapshot.
            ledgers.freeBytes = 1;
            until(() -> ledgers.offer("a", 1, event) instanceof Ingest.Busy);
            ledgers.setClock(NOON + 1);
            DeltaFeed.Deltas sealed = minuteAfter(ledgers.on("a"), START);
            assertThat(Fixtures.sums(sealed.slices())).isEqualTo(Map.of("x/US", 1L));
            ledgers.freeBytes = 2 << 20;
            assertThat(ledgers.send(1, event).verdict(0)).isEqualTo(Verdict.DUPLICATE);

            Cursor forged = new Cursor(1, sealed.next().seq(), 7, NOON);
            assertThat(pull(ledgers.on("a"), forged).join()).isEqualTo(DeltaFeed.DeadEnd.DIVERGED);

            ledgers.set(new Progress(null, NOON + 1, 0, T0 + 2 * Minutes.MILLIS, NOON + 5));
            assertThat(ledgers.offer("a", 1, event)).isInstanceOf(Ingest.Busy.class);
            assertThat(ledgers.copy("a", 1).orElseThrow().sealedMinute()).isEqualTo(NOON);

            ledgers.setClock(NOON + 1);
            ledgers.replan(new Caps(50, 2, 0));
            until(() -> ledgers.copy("a", 1).orElseThrow().trouble() != null);
            assertThat(ledgers.offer("a", 1, event)).isInstanceOf(Ingest.Busy.class);
        }
    }

    @Test
    void givesNoVerdictWhileItsViewIsTooOldToShowThatTheShardIsStillItsOwn() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a"))) {
            Event event = new Event(1, 1, T0, "x");
            ledgers.setAge(ClusterView.LEASE.dividedBy(3));
            assertThat(ledgers.send(1, event).verdict(0)).isEqualTo(Verdict.COUNTED);

            ledgers.setAge(ClusterView.LEASE);
            until(() -> ledgers.offer("a", 1, event) instanceof Ingest.Busy);
            Event later = new Event(2, 2, T0, "x");
            assertThat(ledgers.offer("a", 1, later)).isInstanceOf(Ingest.Busy.class);

            ledgers.setAge(Duration.ZERO);
            assertThat(ledgers.send(1, later).verdict(0)).isEqualTo(Verdict.COUNTED);
        }
    }

    @Test
    void noMoreKeysAreAcknowledgedThanAbsentCountersHaveRoomForAndMinutesStillClose() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a"))) {
            assertThat(ledgers.send(1, new Event(1, 1, T0, "x")).verdict(0)).isEqualTo(Verdict.COUNTED);
            ledgers.setRowAllowance(new RowAllowance(0));
            Event refused = new Event(2, 2, T0, "y");
            assertThat(ledgers.offer("a", 1, refused)).isInstanceOf(Ingest.Busy.class);
            ledgers.setClock(NOON + 1);
            assertThat(Fixtures.sums(minuteAfter(ledgers.on("a"), START).slices()))
                    .isEqualTo(Map.of("x/US", 1L));

            ledgers.setRowAllowance(new RowAllowance(1000));
            assertThat(ledgers.send(1, refused).verdict(0)).isEqualTo(Verdict.COUNTED);
            AtomicInteger ids = new AtomicInteger(2);
            until(() -> {
                Event[] newKeys = IntStream.generate(ids::incrementAndGet)
                        .limit(2000)
                        .mapToObj(id -> new Event(id, id, T0, "x".repeat(100) + id))
                        .toArray(Event[]::new);
                var _ = ledgers.offerAsAsked("a", 1, newKeys);
                return ledgers.on("a").backlogs().stream().anyMatch(line -> line.contains("counters that are away"));
            });
            assertThat(ledgers.offer("a", 1, refused)).isInstanceOf(Ingest.Busy.class);

            ledgers.setRowAllowance(RowAllowance.UNLIMITED);
            assertThat(ledgers.send(1, refused).verdict(0)).isEqualTo(Verdict.DUPLICATE);
        }
    }

    @Test
    void eventsOfLaterMinutesWaitOnceTheirRowsFillTheirShareOfTheHeap() throws IOException {
        long heap = 1 << 20;
        Environment small = (Environment) Proxy.newProxyInstance(
                Environment.class.getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) ->
                        method.getName().equals("maxHeapBytes") ? heap : method.invoke(Environment.SYSTEM, arguments));
        try (BareLedgers ledgers = new BareLedgers(root, List.of())) {
            ledgers.place(new LedgerShard(1, HashRange.ALL, Placement.on(List.of("a")), 0, 0, null));
            ledgers.start("a", ledgers, small, ledgers.clock);
            String padding = "x".repeat(100);
            long counted = 0;
            for (int first = 0; first < 3000; first += 100) {
                Event[] ahead = IntStream.range(first, first + 100)
                        .mapToObj(each -> new Event(each, each, T0 + 120_000, padding + each))
                        .toArray(Event[]::new);
                counted += ledgers.send(1, ahead).count(Verdict.COUNTED);
            }
            assertThat(counted * padding.length()).isBetween(1L, new HeapShares(heap).rowsAhead());
            assertThat(ledgers.send(1, new Event(-1, -1, T0, "now")).verdict(0)).isEqualTo(Verdict.COUNTED);

            Event waiting = new Event(2999, 2999, T0 + 120_000, padding + 2999);
            assertThat(ledgers.send(1, waiting).verdict(0)).isEqualTo(Verdict.RETRY);
            ledgers.setClock(NOON + 2);
            until(() -> ledgers.send(1, waiting).verdict(0).acknowledged());
        }
    }

    @Test
    void refusesEventsWhileTheCountersFillTheirMemoryAndLosesNone() throws IOException {
        Pages pages = new Pages(root.resolve("pages"), 24 << 20);
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a"))) {
            ledgers.on("a").shareMemory(pages::residentBytes, pages::hasRoom);
            assertThat(ledgers.send(1, new Event(1, 1, T0, "x")).verdict(0)).isEqualTo(Verdict.COUNTED);
            Event refused = new Event(2, 2, T0, "y");
            try (Pages.Lease day = pages.lease()) {
                while (pages.hasRoom()) {
                    day.resident();
                }
                assertThat(ledgers.offer("a", 1, refused)).isInstanceOf(Ingest.Busy.class);
                ledgers.setClock(NOON + 1);
                assertThat(Fixtures.sums(minuteAfter(ledgers.on("a"), START).slices()))
                        .isEqualTo(Map.of("x/US", 1L));
            }
            assertThat(ledgers.send(1, refused).verdict(0)).isEqualTo(Verdict.COUNTED);

            // Listeners and keys also have a limit together.
            ledgers.on("a").shareMemory(() -> Long.MAX_VALUE / 2, () -> true);
            assertThat(ledgers.offer("a", 1, new Event(3, 3, T0, "z"))).isInstanceOf(Ingest.Busy.class);
        }
    }

    @Test
    void erasesListenersOnTimeWhileTheClusterIsHaltedAndKeepsTheirRows() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a"))) {
            Event event = new Event(1, 0x0123_4567_89ab_cdefL, T0, "x");
            ledgers.send(1, event);
            assertThat(isReadable(event)).isTrue();
            long horizon = Minutes.startMillis(Minutes.firstOf(DAY + 1) + 60);
            ledgers.set(new Progress(null, NOON, 0, horizon, 0).with(Progress.Hold.COPIED));
            until(() -> !isReadable(event));
            assertThat(ledgers.offer("a", 1, new Event(2, 2, horizon, "x"))).isInstanceOf(Ingest.Busy.class);
            assertThat(Fixtures.sums(minuteAfter(ledgers.on("a"), START).slices()))
                    .isEqualTo(Map.of("x/US", 1L));
        }
    }

    @Test
    void anExpiredDaysRowsLeaveTheSnapshot() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a"))) {
            Event event = new Event(1, 0x0123_4567_89ab_cdefL, T0, "herTrack");
            long track = new ByteReader("herTrack".getBytes(StandardCharsets.US_ASCII)).readLong();
            ledgers.send(1, event);
            int horizon = Minutes.firstOf(DAY + 1) + 60;
            ledgers.setClock(horizon);
            until(() -> !isReadable(event) && onDisk(track));

            ledgers.set(new Progress(null, horizon, horizon - 1, Minutes.startMillis(horizon), 0));
            ledgers.retainFrom(DAY + 1);
            until(() -> pull(ledgers.on("a"), START).join() == DeltaFeed.DeadEnd.TRIMMED);
            // No second snapshot can be taken at one entry, so it takes one seal.
            ledgers.set(new Progress(null, horizon + 1, horizon, Minutes.startMillis(horizon + 1), 0));
            until(() -> !onDisk(track));
        }
    }

    @Test
    void erasesListenersFromTheDiskOnceTheirDayIsPastTheHorizon() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a"))) {
            Event event = new Event(1, 0x0123_4567_89ab_cdefL, T0, "x");
            ledgers.send(1, event);
            assertThat(isReadable(event)).isTrue();
            int horizon = Minutes.firstOf(DAY + 1) + 60;
            ledgers.set(new Progress(null, horizon, horizon - 1, Minutes.startMillis(horizon), 0));
            until(() -> !isReadable(event));
            until(() -> pull(ledgers.on("a"), START).join() == DeltaFeed.DeadEnd.TRIMMED);
        }
    }

    @Test
    void aBacklogOfRowsLeavesTheSnapshotOnceItIsPublished() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a"))) {
            String padding = "x".repeat(900);
            for (int round = 0; round < 20; round++) {
                ledgers.send(
                        1,
                        IntStream.range(round * 1000, (round + 1) * 1000)
                                .mapToObj(user -> new Event(user, user, T0, user + padding))
                                .toArray(Event[]::new));
            }
            // The day's end has a snapshot taken, while all its rows still wait.
            int horizon = Minutes.firstOf(DAY + 1) + 60;
            ledgers.setClock(horizon);
            until(() -> snapshotRowBytes(ledgers) > 15 << 20);

            ledgers.set(new Progress(null, horizon + 1, horizon - 1, Minutes.startMillis(horizon + 1), 0));
            Eventually.await("a snapshot without the rows", () -> {
                // Too few entries for a snapshot to be due.
                ledgers.send(1, new Event(1, 1, Minutes.startMillis(horizon), "x"));
                return snapshotRowBytes(ledgers) < 1 << 20;
            });
        }
    }

    private static long snapshotRowBytes(BareLedgers ledgers) {
        return Stream.of(ledgers.directoryOf("a").resolve("raft/1").toFile().listFiles())
                .filter(folder -> folder.getName().startsWith("snapshot-"))
                .flatMap(folder -> Stream.ofNullable(folder.listFiles()).flatMap(Stream::of))
                .filter(file -> file.getName().endsWith(".chunks"))
                .mapToLong(File::length)
                .sum();
    }

    @Test
    void aNodeWithoutMemoryHandsOverItsLeadButStillMakesAMajorityAndFeeds() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE)) {
            until(() -> ledgers.copy("a", 1).filter(LedgerCopy::leader).isPresent());
            ledgers.send(1, new Event(1, 1, T0, "x"));
            ledgers.on("a").shareMemory(() -> Long.MAX_VALUE / 2, () -> true);
            String successor = Eventually.obtain(
                    "another leader",
                    () -> Stream.of("b", "c")
                            .filter(id -> ledgers.copy(id, 1)
                                    .filter(LedgerCopy::leader)
                                    .isPresent())
                            .findFirst());
            until(() -> ledgers.on("a").listenerBytes() == 0);

            ledgers.network.isolate(successor.equals("b") ? "c" : "b");
            Event meanwhile = new Event(2, 2, T0, "y");
            until(() -> ledgers.offer(successor, 1, meanwhile) instanceof Ingest.Judged);
            assertThat(ledgers.offer("a", 1, meanwhile)).isInstanceOf(Ingest.NotLeader.class);
            ledgers.setClock(NOON + 1);
            assertThat(Fixtures.sums(minuteAfter(ledgers.on("a"), START).slices()))
                    .isEqualTo(Map.of("x/US", 1L, "y/US", 1L));

            ledgers.on("a").shareMemory(() -> 0, () -> true);
            ledgers.on(successor).shareMemory(() -> Long.MAX_VALUE / 2, () -> true);
            until(() -> ledgers.offer("a", 1, meanwhile) instanceof Ingest.Judged(Verdicts verdicts)
                    && verdicts.verdict(0) == Verdict.DUPLICATE);
        }
    }

    @Test
    void aSealReachesTheCountersWhenTheLeaderFallsSilent() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE)) {
            until(() -> ledgers.copy("a", 1).filter(LedgerCopy::leader).isPresent());
            ledgers.send(1, new Event(1, 1, T0, "x"));
            var first = pull(ledgers.on("c"), START);
            ledgers.network.isolate("a");
            ledgers.setClock(NOON + 1);
            ledgers.on("b").awaitTime(T0 + Minutes.MILLIS).join();
            assertThat(Fixtures.sums(((DeltaFeed.Deltas) first.join()).slices()))
                    .isEqualTo(Map.of("x/US", 1L));
            assertThat(ledgers.offer("a", 1, new Event(1, 1, T0, "x"))).isNotInstanceOf(Ingest.Judged.class);
            ledgers.network.heal();
            until(() -> ledgers.copy("a", 1)
                    .filter(copy -> copy.leader() && copy.sealedMinute() == NOON)
                    .isPresent());
        }
    }

    @Test
    void aNodeThatRestartedClaimsNoChildUntilItsParentIsConfirmed() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE)) {
            ledgers.send(1, new Event(1, 1, T0, "x"));
            until(() -> ledgers.copy("a", 1).filter(LedgerCopy::ready).isPresent());
            ledgers.stop("b");
            ledgers.stop("c");
            List<HashRange> halves = HashRange.ALL.split(2);
            Placement three = Placement.on(THREE);

            ledgers.place(
                    new LedgerShard(1, halves.getFirst(), three, 0, 0, null),
                    new LedgerShard(2, halves.getLast(), three, 1, 0, null));
            ledgers.start("b");

            until(() -> ledgers.copy("a", 2).isPresent()
                    && ledgers.copy("b", 1)
                            .map(LedgerCopy::trouble)
                            .map(LedgerTrouble::text)
                            .filter("waiting to hear from c"::equals)
                            .isPresent());
            assertThat(ledgers.directoryOf("a").resolve("raft/2")).isDirectoryContaining("glob:**/intact-*");
            assertThat(ledgers.directoryOf("b").resolve("raft/2")).doesNotExist();
            assertThat(ledgers.copy("b", 2)).isEmpty();
        }
    }

    @Test
    void capsIdsAndTheChainSurviveASplitAMoveAndARescue() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE)) {
            List<HashRange> halves = HashRange.ALL.split(2);
            int user = userOfUpperHalf();
            Event[] events = {
                new Event(user, 1, T0, "x"), new Event(user, 2, T0 + Minutes.MILLIS, "x"), new Event(user, 3, T0, "x")
            };
            assertCountsAsNew(ledgers, events, 2);

            Placement three = Placement.on(THREE);
            ledgers.place(new LedgerShard(1, HashRange.ALL, three, 0, 2, null));
            int minute = NOON;
            DeltaFeed.Deltas sealed = new DeltaFeed.Deltas(List.of(), START, null);
            List<Slice> rows = new ArrayList<>();
            while (sealed.child() == null || minute < NOON + 2) {
                Cursor child = sealed.child();
                ledgers.setClock(++minute);
                sealed = minuteAfter(ledgers.on("b"), sealed.next());
                rows.addAll(sealed.slices());
                sealed = child == null ? sealed : new DeltaFeed.Deltas(List.of(), sealed.next(), child);
            }
            assertThat(Fixtures.sums(rows)).isEqualTo(Map.of("x/US", 2L));
            until(() -> THREE.stream().anyMatch(id -> ledgers.offer(id, 1, events) instanceof Ingest.StaleRoute));

            LedgerShard parent = new LedgerShard(1, halves.getFirst(), three, 0, 0, null);
            LedgerShard child = new LedgerShard(2, halves.getLast(), three, 1, 0, null);
            ledgers.place(parent, child);
            assertRemembers(ledgers, events);

            List<String> target = List.of("d", "b", "c");
            ledgers.start("d");
            ledgers.place(parent, child.with(new Placement(THREE, target)));
            until(() -> ledgers.copy("d", 2)
                    .filter(copy -> copy.leader() && copy.members().size() == 3)
                    .isPresent());
            ledgers.place(parent, child.with(Placement.on(target)));
            until(() -> ledgers.copy("a", 2).isEmpty());
            assertRemembers(ledgers, events);
            ledgers.setClock(++minute);
            Cursor published = minuteAfter(ledgers.on("a"), Objects.requireNonNull(sealed.child()))
                    .next();

            ledgers.stop("b");
            ledgers.stop("c");
            assertThat(ledgers.on("a").locate("d", published).join())
                    .isIn(Outbox.Relation.BEHIND, Outbox.Relation.AT_END);
            ledgers.place(
                    parent,
                    new LedgerShard(
                            2,
                            child.range(),
                            Placement.on(List.of("d")),
                            1,
                            0,
                            new LedgerShard.Rescue("d", 5, published.place(), minute)));
            assertRemembers(ledgers, events);
            ledgers.stop("d");
            ledgers.start("d");
            assertRemembers(ledgers, events);
            ledgers.setClock(minute + 1);
            assertThat(minuteAfter(ledgers.on("a"), published).next().sealedMinute())
                    .isGreaterThan(published.sealedMinute());
        }
    }

    @Test
    void copiesThatSleptThroughARescueDoNotComeBack() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE)) {
            ledgers.send(1, new Event(1, 1, T0, "x"));
            until(() ->
                    ledgers.copy("c", 1).filter(copy -> copy.leadBytes() > 0).isPresent());
            ledgers.stop("c");
            Event writtenOff = new Event(2, 2, T0, "x");
            ledgers.send(1, writtenOff);
            ledgers.stop("a");
            ledgers.stop("b");
            LedgerShard rescued = rescued("c", 5, null);
            ledgers.place(rescued);
            ledgers.start("c");
            Event kept = new Event(3, 3, T0, "x");
            ledgers.send(1, kept);

            ledgers.place(rescued.withRescueEnded().with(new Placement(List.of("c"), THREE)));
            ledgers.start("a");
            ledgers.start("b");

            until(() -> THREE.stream().allMatch(id -> ledgers.copy(id, 1).isPresent()));
            until(() -> ledgers.copy("c", 1)
                    .filter(copy -> copy.members().size() == 3)
                    .isPresent());
            assertThat(ledgers.send(1, kept).verdict(0)).isEqualTo(Verdict.DUPLICATE);
            assertThat(ledgers.send(1, writtenOff).verdict(0)).isEqualTo(Verdict.COUNTED);
        }
    }

    @Test
    void norDoesTheChildThatTheySplitOff() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE)) {
            ledgers.send(1, new Event(100, 1, T0, "x"));
            until(() ->
                    ledgers.copy("c", 1).filter(copy -> copy.leadBytes() > 0).isPresent());
            ledgers.stop("c");
            Event writtenOff = new Event(userOfUpperHalf(), 2, T0, "x");
            ledgers.send(1, writtenOff);
            until(() -> Stream.of("a", "b").allMatch(id -> ledgers.copy(id, 1).isPresent()));
            ledgers.place(new LedgerShard(1, HashRange.ALL, Placement.on(THREE), 0, 2, null));
            splitOn(ledgers, List.of("a", "b"));
            ledgers.stop("a");
            ledgers.stop("b");

            Placement alone = Placement.on(List.of("c"));
            var order = new LedgerShard.Rescue("c", 5, null, NOON);
            ledgers.place(new LedgerShard(1, HashRange.ALL, alone, 0, 0, order));
            ledgers.start("c");
            Event kept = new Event(userOfUpperHalf(), 3, T0, "y");
            ledgers.send(1, kept);
            LedgerShard splitting = new LedgerShard(1, HashRange.ALL, alone, 0, 2, order);
            ledgers.place(splitting);
            splitOn(ledgers, List.of("c"));
            LedgerShard parent = splitting.halves().getFirst();
            LedgerShard child = splitting.halves().getLast();
            ledgers.place(parent, child);
            assertThat(ledgers.send(2, kept).verdict(0)).isEqualTo(Verdict.DUPLICATE);

            ledgers.place(parent, child.with(new Placement(List.of("c"), THREE)));
            ledgers.start("a");
            ledgers.start("b");
            until(() -> ledgers.copy("a", 2)
                    .filter(copy -> copy.leader() && copy.members().size() == 3)
                    .isPresent());
            assertThat(ledgers.send(2, kept).verdict(0)).isEqualTo(Verdict.DUPLICATE);
            assertThat(ledgers.send(2, writtenOff).verdict(0)).isEqualTo(Verdict.COUNTED);
        }
    }

    /** The controller lists the child only then. */
    @Test
    void aSurvivorThatHasSplitAlreadyComesToLeadAlone() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE)) {
            Event event = new Event(userOfUpperHalf(), 1, T0, "x");
            ledgers.send(1, event);
            until(() -> THREE.stream().allMatch(id -> ledgers.copy(id, 1).isPresent()));
            ledgers.place(new LedgerShard(1, HashRange.ALL, Placement.on(THREE), 0, 2, null));
            splitOn(ledgers, THREE);
            ledgers.stop("a");
            ledgers.stop("b");

            var order = new LedgerShard.Rescue("c", 5, null, NOON);
            var rescued = new LedgerShard(1, HashRange.ALL, Placement.on(List.of("c")), 0, 2, order);
            ledgers.place(rescued);
            until(() -> ledgers.copy("c", 1)
                    .filter(copy -> copy.leader() && copy.members().size() == 1)
                    .isPresent());

            ledgers.place(rescued.halves().toArray(LedgerShard[]::new));
            assertThat(ledgers.send(2, event).verdict(0)).isEqualTo(Verdict.DUPLICATE);
        }
    }

    @Test
    void theOtherCopiesOutlastASurvivorThatLacksARelease() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE)) {
            ledgers.send(1, new Event(1, 1, T0, "x"));
            until(() ->
                    ledgers.copy("c", 1).filter(copy -> copy.leadBytes() > 0).isPresent());
            ledgers.stop("c");
            Event missed = new Event(2, 2, T0, "x");
            ledgers.send(1, missed);
            ledgers.setClock(NOON + 1);
            LedgerShard.Place published =
                    minuteAfter(ledgers.on("a"), START).next().place();
            until(() -> ledgers.copy("a", 1).orElseThrow().sealedMinute() == NOON);

            ledgers.place(rescued("c", 5, published));
            until(() -> ledgers.copy("a", 1).isEmpty() && ledgers.copy("b", 1).isEmpty());
            ledgers.start("c");
            until(() -> ledgers.copy("c", 1)
                    .filter(copy -> String.valueOf(copy.trouble()).contains("lacks part"))
                    .isPresent());
            assertThat(ledgers.copy("c", 1).orElseThrow().leader()).isFalse();

            ledgers.place(rescued("a", 6, published));
            assertThat(ledgers.send(1, missed).verdict(0)).isEqualTo(Verdict.DUPLICATE);
            ledgers.setClock(NOON + 2);
            until(() -> Stream.of("b", "c")
                    .noneMatch(id -> Files.exists(ledgers.directoryOf(id).resolve("raft/1"))));
        }
    }

    @Test
    void aRefusalStaysFinalAfterARescue() throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, THREE)) {
            Event ordinary = new Event(1, 1, T0, "x");
            ledgers.send(1, ordinary);
            until(() ->
                    ledgers.copy("c", 1).filter(copy -> copy.leadBytes() > 0).isPresent());
            ledgers.stop("c");
            Event early = new Event(2, 2, T0 + 10 * Minutes.MILLIS, "x");
            until(() -> Stream.of("a", "b")
                    .anyMatch(id -> ledgers.offer(id, 1, new Stamp(7, 1), early) instanceof Ingest.Judged judged
                            && judged.verdicts().verdict(0) == Verdict.EARLY));
            ledgers.stop("a");
            ledgers.stop("b");

            ledgers.place(rescued("c", 5, null));
            ledgers.start("c");
            ledgers.send(1, ordinary);
            ledgers.setClock(NOON + 10);
            until(() -> ledgers.copy("c", 1).orElseThrow().sealedMinute() == NOON + 9);
            assertThat(answerOf(ledgers, new Stamp(7, 0), early)).isInstanceOf(Ingest.Fenced.class);

            until(() -> ledgers.copy("c", 1).orElseThrow().leader());
            ledgers.stop("c");
            ledgers.place(new LedgerShard(1, HashRange.ALL, Placement.on(List.of("c")), 0, 0, null));
            ledgers.start("c");
            ledgers.send(1, ordinary);
            assertThat(answerOf(ledgers, new Stamp(7, 0), early)).isInstanceOf(Ingest.Fenced.class);
            assertThat(answerOf(ledgers, new Stamp(Fence.EVERY_PRODUCER, Fence.ceiling(NOON)), early))
                    .isInstanceOf(Ingest.Fenced.class);
            assertThat(ledgers.send(1, early).verdict(0)).isEqualTo(Verdict.COUNTED);
        }
    }

    private static int userOfUpperHalf() {
        HashRange upper = HashRange.ALL.split(2).getLast();
        return IntStream.range(0, 99)
                .filter(each -> upper.contains(new Event(each, 0, 0, "").listenerHash()))
                .findFirst()
                .orElseThrow();
    }

    /** Ends minutes, and publishes none, until a seal has split shard 1 on those nodes. */
    static void splitOn(BareLedgers ledgers, List<String> nodes) {
        while (!nodes.stream()
                .allMatch(id -> ledgers.copy(id, 1).orElseThrow().children().contains(2))) {
            long now = ledgers.current().progress().testClockMillis();
            ledgers.set(new Progress(null, NOON, 0, now + Minutes.MILLIS, 0));
            until(() -> nodes.stream()
                    .allMatch(id -> ledgers.copy(id, 1).orElseThrow().sealedMinute() >= now / Minutes.MILLIS));
        }
    }

    private static Ingest.Outcome answerOf(BareLedgers ledgers, Stamp stamp, Event event) {
        return Eventually.obtain(
                "an answer",
                () -> Optional.of(ledgers.offer("c", 1, stamp, event))
                        .filter(outcome -> outcome instanceof Ingest.Judged || outcome instanceof Ingest.Fenced));
    }

    private static LedgerShard rescued(String survivor, long serial, LedgerShard.Place published) {
        return new LedgerShard(
                1,
                HashRange.ALL,
                Placement.on(List.of(survivor)),
                0,
                0,
                new LedgerShard.Rescue(survivor, serial, published, NOON + 1));
    }

    /** Duplicates are allowed only after the leader has left the same events without a verdict. */
    private static void assertCountsAsNew(BareLedgers ledgers, Event[] events, int counted) {
        if (ledgers.offerAsAsked(ledgers.leaderOf(1), 1, events) instanceof Ingest.Judged first) {
            assertThat(first.verdicts().count(Verdict.COUNTED)).isEqualTo(counted);
        } else {
            Verdicts again = ledgers.send(1, events);
            assertThat(again.count(Verdict.COUNTED) + again.count(Verdict.DUPLICATE))
                    .isEqualTo(counted);
        }
    }

    private static void assertRemembers(BareLedgers ledgers, Event[] events) {
        var verdicts = ledgers.send(2, events);
        assertThat(IntStream.range(0, 3).mapToObj(verdicts::verdict))
                .containsExactly(Verdict.DUPLICATE, Verdict.DUPLICATE, Verdict.CAPPED_PER_KEY);
        assertThat(verdicts.minute(1)).isEqualTo(NOON + 1);
    }

    private static CompletableFuture<DeltaFeed.Outcome> pull(LedgerService node, Cursor from) {
        return node.feed().pull(from, Fixtures.allCounterShards());
    }

    /** Everything up to the next seal. */
    static DeltaFeed.Deltas minuteAfter(LedgerService node, Cursor from) {
        List<Slice> slices = new ArrayList<>();
        DeltaFeed.Deltas last = new DeltaFeed.Deltas(slices, from, null);
        while (last.next().sealedMinute() == from.sealedMinute()) {
            last = (DeltaFeed.Deltas) pull(node, last.next()).join();
            slices.addAll(last.slices());
        }
        return new DeltaFeed.Deltas(slices, last.next(), last.child());
    }

    private boolean onDisk(long number) {
        return Fixtures.holdsInPlain(root, number);
    }

    /** Listeners are stored under their day's keys, and must never be in plain. */
    private boolean isReadable(Event event) {
        try {
            return onDisk(event.listenerHash())
                    || Directories.filesUnder(root).stream()
                            .anyMatch(file -> file.endsWith("day-" + DAY + "/key") && !DayKey.isDestroyed(file));
        } catch (IOException changedMeanwhile) {
            return true;
        }
    }
}
