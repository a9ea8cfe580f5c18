package hushcount.server.ledger.legacy;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.FIELDS;
import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.store.Directories;
import hushcount.server.view.Origin;
import hushcount.wire.Stamp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogEraserTest {
    private static final long MIDNIGHT = Minutes.startMillis(Minutes.firstOf(DAY + 1));
    private static final long HOUR = Duration.ofHours(1).toMillis();
    private static final Erasure ERASURE = new Erasure(DAY + 1, MIDNIGHT + HOUR);
    private static final Origin ORIGIN = Fixtures.origin(NOON, 0);
    private static final int IN_SNAPSHOT = 4;

    /** With estimates, so that tallies make rows too. */
    private static final List<DayRules> RULES = Stream.of(DAY, DAY + 1)
            .map(day ->
                    new DayRules(day, Calibration.of(Parameters.DEFAULT.withCaps(new Caps(30, 2, 0))), HOUR, HOUR / 12))
            .toList();

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path root;

    /** Covers each state that a crash can leave, and a copy that gets the rest of its log from one that has erased. */
    @Test
    void theLogLeadsToTheSameChunksWhereverItsErasedPartBegins() throws IOException {
        Path whole = snapshot("whole");
        Path erasedSnapshot = copyOf(whole);
        List<byte[]> log = logUntilMidnight();
        List<byte[]> erased = erase(erasedSnapshot, log);
        List<Object> expected = outcomeOf(whole, log);

        assertThat(outcomeOf(erasedSnapshot, erased)).isEqualTo(expected);
        for (int cut = 0; cut < log.size(); cut++) {
            List<byte[]> mixed = new ArrayList<>(log.subList(0, cut));
            mixed.addAll(erased.subList(cut, log.size()));
            assertThat(outcomeOf(whole, mixed)).isEqualTo(expected);
            assertThat(erase(copyOf(whole), mixed)).containsExactlyElementsOf(erased);
        }
    }

    @Test
    void noListenerIsLeftInTheSnapshotOrTheLog() throws IOException {
        Path snapshot = snapshot("snapshot");
        List<Long> listeners = IntStream.range(0, 40)
                .mapToObj(user -> new Event(user, 0, 0, "").listenerHash())
                .toList();
        assertThat(listeners).allMatch(hash -> Fixtures.holdsInPlain(snapshot, hash));

        for (byte[] entry : erase(snapshot, logUntilMidnight())) {
            Files.write(Files.createTempFile(root, "entry", ""), entry);
            Files.write(
                    Files.createTempFile(root, "rows", ""),
                    ErasedEntry.decode(entry).rows().bytes());
        }

        assertThat(listeners).noneMatch(hash -> Fixtures.holdsInPlain(root, hash));
        assertThat(eraser(Long.MAX_VALUE).wantsSnapshot(snapshot)).isFalse();
    }

    @Test
    void afterwardsEventsFromBeforeTheHorizonAreNeitherStoredNorApplied() throws IOException {
        Path snapshot = snapshot("snapshot");
        byte[] tooEarly = entry(ERASURE.sinceMillis() - 1, 0).encode();
        new ErasureNote(root, 1).requireStorable(tooEarly);
        erase(snapshot, List.of());

        assertThatThrownBy(() -> new ErasureNote(root, 1).requireStorable(tooEarly))
                .hasMessageContaining("has erased");
        assertThatThrownBy(() -> outcomeOf(snapshot, List.of(tooEarly))).hasMessageContaining("has erased");
        new ErasureNote(root, 1).requireStorable(entry(ERASURE.sinceMillis(), 0).encode());
    }

    @Test
    void tablesThatAlsoHoldAnOpenDayAreKept() throws IOException {
        Path snapshot = snapshot("snapshot");
        assertThatThrownBy(() -> erase(snapshot, List.of(entry(MIDNIGHT - 1, 0).encode())))
                .isInstanceOf(LogEraser.OpenDayException.class);
    }

    @Test
    void aSnapshotThatDoesNotFitIsNotRead() throws IOException {
        Path snapshot = snapshot("snapshot");
        assertThatThrownBy(() -> eraser(0).rewriteSnapshot(snapshot)).hasMessageContaining("lacks the memory");
    }

    /** An older program's entries with a split, then finishing ones up to the handover. */
    private List<byte[]> logUntilMidnight() {
        List<byte[]> log = new ArrayList<>();
        for (int step = IN_SNAPSHOT; step < 16; step++) {
            Entry entry = entry(timeOf(step), step == 9 ? 2 : 0);
            log.add(step < 12 ? entry.encode() : OlderEntries.encodeFinishing(entry));
        }
        log.add(OlderEntries.encodeFinishing(entry(MIDNIGHT - 1, 0)));
        log.add(OlderEntries.encodeFinishing(entry(MIDNIGHT, 0)));
        return log;
    }

    private static long timeOf(int step) {
        return Minutes.startMillis(NOON) + step * 20_000L;
    }

    /** Some of its events are repeats, over the caps, or early for a later minute, and some of its batches are fenced. */
    private Entry entry(long millis, int splitChild) {
        List<Event> events = Stream.generate(() -> new Event(
                        random.nextInt(40),
                        random.nextInt(500),
                        millis + random.nextInt(-200_000, 200_000),
                        "t" + random.nextInt(20)))
                .limit(100)
                .toList();
        var batch = Fixtures.batch(FIELDS, events, new Stamp(random.nextInt(1, 9), random.nextInt(3)));
        return new Entry(RULES, millis, splitChild, List.of(batch), OptionalLong.of(random.nextLong()));
    }

    private Path snapshot(String name) throws IOException {
        Path snapshot = Files.createDirectory(root.resolve(name));
        try (var ledger = OlderLedger.empty(
                GENESIS, Fixtures.SCRATCH, ORIGIN, ORIGIN.shards().getFirst(), 0)) {
            for (int step = 0; step < IN_SNAPSHOT; step++) {
                ledger.apply(entry(timeOf(step), 0).encode());
            }
            ledger.snapshot(snapshot).write();
        }
        return snapshot;
    }

    private Path copyOf(Path snapshot) throws IOException {
        Path copy = Files.createTempDirectory(root, "copy");
        for (Path file : Directories.list(snapshot)) {
            Files.copy(file, copy.resolve(file.getFileName()));
        }
        return copy;
    }

    private LogEraser eraser(long spareBytes) {
        return new LogEraser(
                new LogEraser.Node(GENESIS, Fixtures.SCRATCH, root, () -> spareBytes, _ -> false), ORIGIN, 1, ERASURE);
    }

    private List<byte[]> erase(Path snapshot, List<byte[]> log) throws IOException {
        List<byte[]> erased = new ArrayList<>();
        try (LogEraser eraser = eraser(Long.MAX_VALUE)) {
            assertThat(eraser.wantsSnapshot(snapshot)).isTrue();
            eraser.rewriteSnapshot(snapshot);
            for (byte[] entry : log) {
                erased.add(eraser.rewriteEntry(entry));
            }
            eraser.finish();
        }
        return erased;
    }

    /** After each entry: the chunks' hash chain, all state but the listeners, and whether it hands over. */
    private static List<Object> outcomeOf(Path snapshot, List<byte[]> log) throws IOException {
        List<Object> outcome = new ArrayList<>();
        try (var ledger = OlderLedger.read(GENESIS, Fixtures.SCRATCH, snapshot, 0)) {
            for (byte[] entry : log) {
                try (var _ = ledger.apply(entry).split()) {
                    outcome.add(List.of(ledger.end(), ByteBuffer.wrap(ledger.handOver()), ledger.isFinished()));
                }
            }
            assertThat(ledger.isFinished()).isTrue();
            assertThat(ledger.standing().children()).containsExactly(2);
        }
        return outcome;
    }
}
