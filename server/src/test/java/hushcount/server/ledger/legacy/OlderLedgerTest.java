package hushcount.server.ledger.legacy;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.FIELDS;
import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.legacy.judge.Ledger;
import hushcount.server.ledger.state.Entry;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.Scratch;
import hushcount.server.view.Origin;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OlderLedgerTest {
    private static final long T0 = Minutes.startMillis(NOON);
    private static final int LISTENERS = 5000;
    private static final long RESERVE_BYTES = 1 << 30;
    private static final long FLOOR_BYTES = RESERVE_BYTES / 32;
    private static final long MOST_UNDO_BYTES = 100_000;
    private static final Caps SMALL_CAPS = new Caps(100, 2, 0);
    private static final Caps LARGE_CAPS = new Caps(50_000, 9, 0);

    private final List<Event> heavyEvents = IntStream.range(0, 400_000)
            .mapToObj(id -> new Event(id % 40, id, T0, "t" + id))
            .toList();
    private long freeBytes = Long.MAX_VALUE;

    @TempDir
    Path root;

    @Test
    void entriesWaitForASnapshotThatTheyHaveLeftTooFarBehind() throws Exception {
        try (OlderLedger ledger = begin(SMALL_CAPS)) {
            play(ledger, 1);
            OlderLedger.Writing writing = ledger.snapshot(root);
            play(ledger, 2);

            var third = new FutureTask<>(() -> play(ledger, 3));
            Thread applying = Thread.ofPlatform().start(third);
            Eventually.await("the third entry", () -> third.isDone() || applying.getState() == Thread.State.WAITING);
            assertThat(third).isNotDone();
            writing.write();
            assertThat(third.get()).isEqualTo(LISTENERS);
        }
        try (OlderLedger restored = read(root)) {
            assertThat(play(restored, 1)).isZero();
            assertThat(play(restored, 2)).isEqualTo(LISTENERS);
        }
    }

    @Test
    void aSplitDividesTheListenersAndEntriesFreeTheChildsHalf() throws IOException {
        try (OlderLedger parent = begin(SMALL_CAPS)) {
            List<Event> events = IntStream.rangeClosed(1, 60)
                    .boxed()
                    .flatMap(id -> events(id).stream())
                    .toList();
            assertThat(count(parent, events, Verdict.COUNTED)).isEqualTo(events.size());
            long whole = parent.listenerBytes();

            assertSplits(parent, events);

            assertThat(parent.listenerBytes()).isLessThan(whole * 3 / 4);
        }
    }

    @Test
    void archivedIdsOutlastASnapshotAndASplitAndTakeNoMemoryEvenWithinTheDisksReserve() throws IOException {
        long memory = snapshotHeavyEvents();
        long asked = bytesToLoad();
        assertThat(asked).isBetween(1L, memory);
        assertThat(Files.size(LedgerFile.in(root))).isGreaterThan(asked + 8L * heavyEvents.size());
        long taken;
        try (OlderLedger onAnEmptyDisk = read(root)) {
            taken = onAnEmptyDisk.listenerBytes();
        }

        freeBytes = 2 * FLOOR_BYTES;
        assertThat(bytesToLoad()).isEqualTo(asked);
        try (OlderLedger parent = read(root)) {
            assertThat(parent.listenerBytes()).isEqualTo(taken);
            assertSplits(parent, heavyEvents);
        }
    }

    @Test
    void atTheDisksFloorIdsCountAsMemoryUntilThereIsRoom() throws IOException {
        long idBytes = 8L * heavyEvents.size();
        freeBytes = FLOOR_BYTES;
        snapshotHeavyEvents();
        long asked = bytesToLoad();
        assertThat(asked).isEqualTo(Files.size(LedgerFile.in(root)));

        try (OlderLedger ledger = read(root)) {
            assertThat(count(ledger, heavyEvents, Verdict.DUPLICATE)).isEqualTo(heavyEvents.size());
            assertThat(root.resolve("ids")).doesNotExist();
            long memory = ledger.listenerBytes();

            freeBytes = Long.MAX_VALUE;
            assertThat(bytesToLoad()).isLessThan(asked - idBytes);
            assertThat(count(ledger, heavyEvents, Verdict.DUPLICATE)).isEqualTo(heavyEvents.size());
            assertThat(ledger.listenerBytes()).isLessThan(memory - idBytes);
        }
    }

    /** Returns the memory that they took. */
    private long snapshotHeavyEvents() throws IOException {
        try (OlderLedger ledger = begin(LARGE_CAPS)) {
            assertThat(count(ledger, heavyEvents, Verdict.COUNTED)).isEqualTo(heavyEvents.size());
            ledger.snapshot(root).write();
            return ledger.listenerBytes();
        }
    }

    private void assertSplits(OlderLedger parent, List<Event> counted) throws IOException {
        Path seed = Files.createDirectory(root.resolve("child"));
        try (Ledger.Split split = parent.apply(new Entry(List.of(), T0 + Minutes.MILLIS, 2, List.of()).encode())
                .split()) {
            parent.write(split.image(), seed);
        }
        try (OlderLedger child = read(seed)) {
            assertThat(List.of(parent.standing().range(), child.standing().range()))
                    .isEqualTo(HashRange.ALL.split(2));
            assertThat(child.standing().openMinute()).isEqualTo(NOON + 1);
            for (OlderLedger half : List.of(parent, child)) {
                HashRange range = half.standing().range();
                Predicate<Event> own = event -> range.contains(event.listenerHash());
                assertThat(count(half, counted, Verdict.DUPLICATE))
                        .isEqualTo(counted.stream().filter(own).count())
                        .isPositive();
                assertThat(play(half, -1))
                        .isEqualTo(events(-1).stream().filter(own).count());
            }
        }
    }

    private OlderLedger begin(Caps caps) throws IOException {
        Origin origin = Fixtures.origin(NOON, 0);
        var ledger =
                OlderLedger.empty(GENESIS, scratch(), origin, origin.shards().getFirst(), MOST_UNDO_BYTES);
        ledger.apply(new Entry(List.of(Fixtures.rules(DAY, caps)), T0, 0, List.of()).encode());
        return ledger;
    }

    private OlderLedger read(Path snapshot) throws IOException {
        return OlderLedger.read(GENESIS, scratch(), snapshot, MOST_UNDO_BYTES);
    }

    private long bytesToLoad() throws IOException {
        return OlderLedger.bytesToLoad(root, scratch()::overflowOf);
    }

    private Scratch scratch() {
        return new Scratch(root.resolve("ids"), new DiskGuard(() -> freeBytes, RESERVE_BYTES));
    }

    /** Sends one event for each listener, and returns how many were counted. */
    private static long play(OlderLedger ledger, int id) throws IOException {
        return count(ledger, events(id), Verdict.COUNTED);
    }

    private static List<Event> events(int id) {
        return IntStream.range(0, LISTENERS)
                .mapToObj(user -> new Event(user, id, T0, "t" + id))
                .toList();
    }

    private static long count(OlderLedger ledger, List<Event> events, Verdict verdict) throws IOException {
        long count = 0;
        for (int from = 0; from < events.size(); from += LISTENERS) {
            var batch = Fixtures.batch(FIELDS, events.subList(from, from + LISTENERS));
            count += ledger.apply(new Entry(List.of(), T0, 0, List.of(batch)).encode())
                    .verdicts()
                    .getFirst()
                    .count(verdict);
        }
        return count;
    }
}
