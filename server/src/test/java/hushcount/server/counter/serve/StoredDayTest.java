package hushcount.server.counter.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import hushcount.env.Environment;
import hushcount.fixtures.Prerequisite;
import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.server.counter.Reference;
import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Pages;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Row;
import hushcount.server.counter.tally.Audit;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.counter.tally.History;
import hushcount.server.counter.tally.Plan;
import hushcount.server.counter.tally.Position;
import hushcount.server.identity.Genesis.HashKey;
import hushcount.server.shuffle.feed.DeltaFeed.Deltas;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.store.DirectOutput;
import hushcount.server.store.MappedFiles;
import hushcount.server.view.Origin;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One shard's day, without threads: whatever happens to its rows or its file, it reads the same or not at all. */
class StoredDayTest {
    private static final int DAY = 20_500;
    private static final int MIDNIGHT = Minutes.firstOf(DAY);
    private static final KeyHasher HASHER = new KeyHasher(new HashKey(3, 4));
    private static final Plan PLAN = Plan.of(new Reference(DAY, Parameters.DEFAULT).plan);
    private static final List<byte[]> KEYS =
            IntStream.range(0, 40).mapToObj(Reference::key).toList();

    @TempDir
    Path root;

    @Test
    void theOrderAndSummingOfRowsAndTheTimesOfCheckpointsChangeNoByte() throws IOException {
        int last = 310;
        try (DayTally plain = empty()) {
            countThrough(plain, last, new Random(0));
            for (int seed = 1; seed <= 5; seed++) {
                Random random = new Random(seed);
                try (DayTally other = empty();
                        DayLog log = new DayLog(root.resolve("day" + seed))) {
                    for (int minute = 0; minute < last; ) {
                        minute = Math.min(last, minute + 1 + random.nextInt(seed * 12));
                        countThrough(other, Math.min(last, minute + 2), random);
                        other.saved(log.append(other.checkpoint(MIDNIGHT + minute)));
                    }
                    assertThat(other.stamps(MIDNIGHT, last + 1))
                            .hasSize(last + 1)
                            .isEqualTo(plain.stamps(MIDNIGHT, last + 1));
                    assertThat(read(other.history(), last)).isEqualTo(read(plain.history(), last));
                    assertThat(other.history().through(last, Kind.RUN)).hasSize(2 + 1 + 11);
                    assertThat(other.unsavedBytes()).isZero();
                }
            }
        }
    }

    @Test
    void rowsThatArriveAfterTheDayWasFreedTouchNoMemory() {
        DayTally tally = empty();
        countThrough(tally, 0, new Random(0));
        List<Cursor> ledgers = List.copyOf(tally.wanted());
        tally.close();
        ledgers.forEach(ledger -> send(tally, ledger, List.of(new int[] {1, 1})));
        assertThat(tally.closeMinute()).isFalse();
        assertThat(tally.wanted()).isEmpty();
        assertThatIllegalStateException().isThrownBy(() -> tally.checkpoint(MIDNIGHT));
    }

    @Test
    void rowsOfAnyLengthCountTheSameInSlicesOfAnySize() {
        Random random = new Random(1);
        List<byte[]> keys = IntStream.range(0, 300)
                .mapToObj(number ->
                        KeyCodec.encode(0, List.of("t".repeat(number % 3 == 0 ? number : 20) + number, "US")))
                .toList();
        long[] counts = new long[keys.size()];
        List<Slice> slices = new ArrayList<>();
        for (int answer = 0; answer < 8; answer++) {
            ByteWriter rows = new ByteWriter(1 << 20);
            for (int size : new int[] {0, 1, 255, 256, 257, random.nextInt(600)}) {
                int start = rows.size();
                for (int row = 0; row < size; row++) {
                    int key = random.nextInt(keys.size());
                    long events = random.nextInt(20) == 0 ? 1 + random.nextInt(300) : 1;
                    counts[key] += events;
                    Slice.writeRow(rows, keys.get(key), 0, keys.get(key).length, events);
                }
                slices.add(new Slice(0, rows.array(), start, rows.size() - start));
                slices.add(new Slice(1, rows.array(), start, rows.size() - start));
            }
        }
        try (DayTally tally = empty()) {
            Cursor from = tally.wanted().iterator().next();
            tally.accept(from, new Deltas(slices, new Cursor(from.shard(), 1, 1, from.sealedMinute()), null));
            countOneMinute(tally, List.of(), 0);
            for (int number = 0; number < keys.size(); number++) {
                byte[] key = keys.get(number);
                assertThat(LookUps.one(tally.history(), HASHER, key, MIDNIGHT))
                        .isEqualTo(PLAN.publisher().publish(key, 0, key.length, 0, counts[number]));
            }
        }
    }

    @Test
    void aDayWithoutKeysReadsAsNoise() {
        try (DayTally tally = empty()) {
            countOneMinute(tally, List.of(), 0);
            byte[] key = KEYS.getFirst();
            assertThat(LookUps.one(tally.history(), HASHER, key, MIDNIGHT))
                    .isEqualTo(PLAN.publisher().publish(key, 0, key.length, 0, 0));
        }
    }

    @Test
    void aMinuteReadsTheSameBeforeAndAfterItsRunIsWritten() {
        History beforeClose;
        try (DayTally tally = empty()) {
            for (int minute = 2; minute < 40; minute += 2) {
                countThrough(tally, minute, new Random(0));
                History unwritten = tally.history();
                assertThat(unwritten.newestThrough(minute)).isPresent();
                byte[] fromTable = read(unwritten, minute);
                byte[] earlier = read(unwritten, minute - 1);

                countThrough(tally, minute + 1, new Random(0));
                assertThat(tally.history().newestThrough(minute)).isEmpty();
                assertThat(read(tally.history(), minute)).isEqualTo(fromTable);
                assertThat(read(tally.history(), minute - 1)).isEqualTo(earlier);
                assertThat(read(unwritten, minute)).isEqualTo(fromTable);
            }
            beforeClose = tally.history();
        }
        assertThatIllegalStateException()
                .isThrownBy(() -> new ShardReleases(1 << 28)
                        .get(0, beforeClose, new Scan(39, Scan.NO_MINUTE, KeyFilter.all(0), false, null, 1)));
    }

    @Test
    void aKeyIsListedInTheFirstMinuteThatItsPublishedValueAllowsAcrossRestarts() throws IOException {
        int[] counts = new int[KEYS.size()];
        Map<Integer, Integer> expected = new HashMap<>();
        Map<Integer, Integer> found = new HashMap<>();
        Random random = new Random(6);
        DayTally tally = empty();
        try (DayLog log = new DayLog(root.resolve("day"))) {
            for (int minute = 0; minute < Minutes.PER_DAY; minute++) {
                List<int[]> rows = new ArrayList<>();
                for (int number = 0; number < counts.length; number++) {
                    // Keys rise slowly and rest for most minutes, so it is often the noise alone that lists them.
                    if (random.nextInt(30) == 0) {
                        rows.add(new int[] {number, 1 + random.nextInt(40 + 3 * number)});
                        counts[number] += rows.getLast()[1];
                    }
                    byte[] key = KEYS.get(number);
                    if (PLAN.publisher().firstListed(key, 0, key.length, minute, minute, counts[number]) == minute) {
                        expected.putIfAbsent(number, minute);
                    }
                }
                for (Cursor ledger : tally.wanted()) {
                    send(tally, ledger, ledger.shard() == 1 ? rows : List.of());
                }
                assertThat(tally.closeMinute()).isTrue();
                if (minute % 500 == 300) {
                    DayContents saved = log.append(tally.checkpoint(MIDNIGHT + minute));
                    tally.close();
                    tally = DayTally.restore(saved, PLAN, HASHER, new Pages(root, Environment.SYSTEM.memoryBytes()));
                }
            }
            List<Integer> ordinals = ordinals(tally.history());
            for (Section section : tally.history().through(Minutes.PER_DAY, Kind.LISTINGS)) {
                Listings.read(section, (minute, ordinal, _, _, _) -> found.put(ordinals.indexOf(ordinal), minute));
            }
        } finally {
            tally.close();
        }
        assertThat(found).isEqualTo(expected).hasSameSizeAs(KEYS);
    }

    @Test
    void theLongestKeysAreListedWholeAfterARestartAndInTheArchive() throws IOException {
        List<byte[]> keys = IntStream.range(1000, 1100)
                .mapToObj(number -> KeyCodec.encode(
                        0, Collections.nCopies(8, String.valueOf(number).repeat(256))))
                .toList();
        try (DayTally first = empty();
                DayLog log = new DayLog(root.resolve("day"))) {
            // Over the floor, so that the keys' bytes are saved, and far from being listed.
            countOneMinute(first, keys, 25);
            try (DayTally second = DayTally.restore(
                    log.append(first.checkpoint(MIDNIGHT)),
                    PLAN,
                    HASHER,
                    new Pages(root, Environment.SYSTEM.memoryBytes()))) {
                countOneMinute(second, keys, 10_000);
                Archive.write(log.append(second.checkpoint(MIDNIGHT + 1)), root.resolve("archive"));
            }
        }
        try (Archive archive = Archive.open(root.resolve("archive"))) {
            Scan scan = new Scan(1, Scan.NO_MINUTE, KeyFilter.all(0), false, null, 1 << 16);
            assertThat(new ShardReleases(1 << 28)
                            .get(0, History.ofArchive(PLAN, archive.contents()), scan)
                            .scan(scan)
                            .rows())
                    .extracting(Row::key)
                    .containsExactlyInAnyOrderElementsOf(keys);
        }
    }

    /** The archive is written in several passes. */
    @Test
    void aLargeShardsArchiveHasEveryCount() throws IOException {
        try (DayTally tally = empty();
                DayLog log = new DayLog(root.resolve("day"))) {
            for (int minute = 0; minute < 12; minute++) {
                ByteWriter rows = new ByteWriter();
                for (int number = minute % 4; number < 1_100_000; number += 4) {
                    byte[] key = ByteBuffer.allocate(6)
                            .put(1, (byte) 4)
                            .putInt(2, number)
                            .array();
                    Slice.writeRow(rows, key, 0, key.length, 1 + number % 3);
                }
                tally.wanted().forEach(ledger -> send(tally, ledger, rows));
                tally.closeMinute();
            }
            while (tally.savedMinute() < MIDNIGHT + 11) {
                tally.saved(log.append(tally.checkpoint(MIDNIGHT + 11)));
            }
            Archive.write(log.contents(), root.resolve("archive"));
        }
        try (Archive archive = Archive.open(root.resolve("archive"))) {
            assertThat(archive.contents().commit().keyCount()).isEqualTo(1_100_000);
            Audit.check(archive.contents(), HASHER);
        }
    }

    /** Otherwise the pages that a look-up reads would depend on when a key was first played. */
    @Test
    void anArchiveDoesNotKeepTheOrderInWhichKeysCame() throws IOException {
        Set<List<Integer>> inLogs = new HashSet<>();
        Set<List<Integer>> inArchives = new HashSet<>();
        for (int seed = 0; seed < 2; seed++) {
            Path path = root.resolve("archive" + seed);
            try (DayTally tally = empty();
                    DayLog log = new DayLog(root.resolve("log" + seed))) {
                countThrough(tally, 20, new Random(seed));
                inLogs.add(ordinals(tally.history()));
                Archive.write(log.append(tally.checkpoint(MIDNIGHT + 20)), path);
            }
            try (Archive archive = Archive.open(path)) {
                inArchives.add(ordinals(History.ofArchive(PLAN, archive.contents())));
            }
        }
        assertThat(inLogs).hasSize(2);
        assertThat(inArchives).hasSize(1);
    }

    @Test
    void aPowerCutDuringACheckpointLeavesThatOneOrTheOneBefore() throws IOException {
        Path path = root.resolve("day");
        try (DayTally whole = empty();
                DayLog log = new DayLog(path)) {
            int synced = (int) save(whole, log, 9).file().byteSize();
            save(whole, log, 14);
            byte[] written = Files.readAllBytes(path);
            countThrough(whole, 20, new Random(0));
            Random random = new Random(5);
            for (int trial = 0; trial < 60; trial++) {
                int length = trial % 2 == 0 ? written.length : random.nextInt(synced, written.length);
                byte[] torn = Arrays.copyOf(written, length);
                int hole = random.nextInt(synced, length + 1);
                Arrays.fill(torn, hole, Math.min(length, hole + (trial % 3) * 64), (byte) 0);
                Path survivor = Files.write(root.resolve("torn"), torn);
                try (DayLog reopened = recovered(survivor);
                        DayTally tally = DayTally.restore(
                                reopened.contents(), PLAN, HASHER, new Pages(root, Environment.SYSTEM.memoryBytes()))) {
                    assertThat(tally.savedMinute() - MIDNIGHT).isEqualTo(Arrays.equals(torn, written) ? 14 : 9);
                    save(tally, reopened, 20);
                }
                try (DayLog reopened = recovered(survivor);
                        DayTally tally = DayTally.restore(
                                reopened.contents(), PLAN, HASHER, new Pages(root, Environment.SYSTEM.memoryBytes()))) {
                    assertThat(read(tally.history(), 20)).isEqualTo(read(whole.history(), 20));
                }
            }
        }
    }

    @Test
    void aBacklogOfManyKeysIsSavedInSeveralCheckpoints() throws IOException {
        try (DayTally tally = empty();
                DayLog log = new DayLog(root.resolve("day"))) {
            for (int minute = 0; minute < 3; minute++) {
                ByteWriter rows = new ByteWriter();
                for (int i = 0; i < 200_000; i++) {
                    byte[] key = KeyCodec.encode(0, List.of("t", minute + "/" + i));
                    Slice.writeRow(rows, key, 0, key.length, 1);
                }
                tally.wanted().forEach(ledger -> send(tally, ledger, rows));
                tally.closeMinute();
            }
            for (int reached = MIDNIGHT + 1; reached <= MIDNIGHT + 2; reached++) {
                tally.saved(log.append(tally.checkpoint(MIDNIGHT + 2)));
                assertThat(tally.savedMinute()).isEqualTo(reached);
            }
            try (DayTally restored =
                    DayTally.restore(log.contents(), PLAN, HASHER, new Pages(root, Environment.SYSTEM.memoryBytes()))) {
                assertThat(restored.keyCount()).isEqualTo(600_000);
            }
        }
    }

    @Test
    void aKeyWhoseNeighbourWasJustReadStillWaitsForTheDisk() throws IOException {
        Path cached = root.resolve("cached");
        try (DayTally tally = empty();
                DayLog log = new DayLog(cached)) {
            ByteWriter rows = new ByteWriter();
            IntStream.range(0, 200_000)
                    .mapToObj(Reference::key)
                    .forEach(key -> Slice.writeRow(rows, key, 0, key.length, 1));
            for (int minute = MIDNIGHT; minute < MIDNIGHT + 2; minute++) {
                tally.wanted().forEach(ledger -> send(tally, ledger, rows));
                tally.closeMinute();
                tally.saved(log.append(tally.checkpoint(minute)));
            }
            try (DirectOutput uncached = new DirectOutput(root.resolve("uncached"))) {
                Files.copy(cached, uncached);
                uncached.finish();
            }
            try (DayLog cold = recovered(root.resolve("uncached"))) {
                Section run = cold.contents().sections(Kind.RUN).getFirst();
                Prerequisite.require(!run.content().isLoaded(), "a file system that is not in memory");
                History history = new History(PLAN, tally.history().keys(), List.of(run), null);
                LookUps.one(history, HASHER, Reference.key(1001), MIDNIGHT);
                int before = MappedFiles.absentPages(run.content()).cardinality();
                LookUps.one(history, HASHER, Reference.key(1000), MIDNIGHT);
                assertThat(before - MappedFiles.absentPages(run.content()).cardinality())
                        .isBetween(1, 2);
            }
        }
    }

    @Test
    void anEmptyOrTornFirstCheckpointIsNoCheckpoint() throws IOException {
        Path path = root.resolve("day");
        for (byte[] left : List.of(new byte[0], new byte[5000])) {
            try (DayLog log = recovered(Files.write(path, left));
                    DayTally tally = empty()) {
                assertThat(log.contents()).isNull();
                assertThat(save(tally, log, 3).file().byteSize()).isEqualTo(Files.size(path));
            }
        }
    }

    @Test
    void noDamagedByteOfALogOrAnArchiveChangesAnAnswer() throws Exception {
        Path path = root.resolve("day");
        Path archivePath = root.resolve("archive");
        try (DayTally tally = empty();
                DayLog log = new DayLog(path)) {
            save(tally, log, 5);
            Archive.write(save(tally, log, 13), archivePath);
            byte[] right = read(tally.history(), 13);
            expectRightOrRefused(path, right, () -> {
                assertThat(read(tally.history(), 13)).isEqualTo(right);
                // A look-up never reads a log's keys. Damage to them must still show when the log is checked.
                log.contents().sections().forEach(Section::verify);
                return right;
            });
            expectRightOrRefused(archivePath, right, () -> {
                try (Archive archive = Archive.open(archivePath)) {
                    return read(History.ofArchive(PLAN, archive.contents()), 13);
                }
            });
        }
    }

    private static List<Integer> ordinals(History history) {
        return KEYS.stream()
                .map(key -> history.keys().ordinalOf(HASHER.id(key)))
                .toList();
    }

    private static void expectRightOrRefused(Path path, byte[] right, Callable<byte[]> read) throws Exception {
        byte[] sound = Files.readAllBytes(path);
        int refused = 0;
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            for (int at = 0; at < sound.length; at++) {
                file.write(ByteBuffer.wrap(new byte[] {(byte) (sound[at] ^ 1 << at % 8)}), at);
                try {
                    assertThat(read.call()).as("byte %d of %s", at, path).isEqualTo(right);
                } catch (DamageException e) {
                    refused++;
                }
                file.write(ByteBuffer.wrap(sound, at, 1), at);
            }
        }
        assertThat(refused).isGreaterThan(sound.length / 3);
        assertThat(read.call()).isEqualTo(right);
    }

    private DayTally empty() {
        HashRange any = new HashRange(0, -1);
        Origin origin = new Origin(MIDNIGHT, 0, List.of(new Origin.Shard(1, any), new Origin.Shard(2, any)));
        return new DayTally(
                new Identity(0, DAY, MIDNIGHT, PLAN.fingerprint()),
                PLAN,
                HASHER,
                new Pages(root, Environment.SYSTEM.memoryBytes()),
                MIDNIGHT,
                Position.of(origin));
    }

    private static DayLog recovered(Path path) throws IOException {
        DayLog log = new DayLog(path);
        log.recover();
        return log;
    }

    private static DayContents save(DayTally tally, DayLog log, int minute) throws IOException {
        countThrough(tally, minute, new Random(0));
        DayContents contents = log.append(tally.checkpoint(MIDNIGHT + minute));
        tally.saved(contents);
        return contents;
    }

    /** A minute's events depend on the minute alone. Chance decides their order, their summing and their ledger. */
    private static void countThrough(DayTally tally, int last, Random chance) {
        for (int minute = tally.closedMinute() + 1; minute <= MIDNIGHT + last; minute++) {
            List<int[]> rows = new ArrayList<>();
            Random events = new Random(minute);
            for (int i = 0; i < 12; i++) {
                int key = events.nextInt(1 + events.nextInt(30));
                int count = 2 + events.nextInt(900);
                int part = chance.nextInt(count);
                rows.add(new int[] {key, count - part});
                rows.add(new int[] {key, part});
            }
            rows.removeIf(row -> row[1] == 0);
            Collections.shuffle(rows, chance);
            List<Cursor> ledgers = new ArrayList<>(tally.wanted());
            Collections.shuffle(ledgers, chance);
            int cut = chance.nextInt(rows.size());
            send(tally, ledgers.getFirst(), rows.subList(0, cut));
            assertThat(tally.closeMinute()).isFalse();
            send(tally, ledgers.getFirst(), rows);
            send(tally, ledgers.getLast(), rows.subList(cut, rows.size()));
            assertThat(tally.closeMinute()).isTrue();
        }
    }

    private static void countOneMinute(DayTally tally, List<byte[]> keys, int fromEachLedger) {
        ByteWriter rows = new ByteWriter();
        keys.forEach(key -> Slice.writeRow(rows, key, 0, key.length, fromEachLedger));
        tally.wanted().forEach(ledger -> send(tally, ledger, rows));
        assertThat(tally.closeMinute()).isTrue();
    }

    private static void send(DayTally tally, Cursor from, List<int[]> rows) {
        ByteWriter bytes = new ByteWriter();
        rows.forEach(row -> Slice.writeRow(bytes, KEYS.get(row[0]), 0, KEYS.get(row[0]).length, row[1]));
        send(tally, from, bytes);
    }

    private static void send(DayTally tally, Cursor from, ByteWriter bytes) {
        Cursor next = new Cursor(from.shard(), from.seq() + 1, from.head() + 1, from.openMinute());
        tally.accept(from, new Deltas(List.of(new Slice(0, bytes.array(), 0, bytes.size())), next, null));
    }

    /** The bytes of every key's series and of the last release. */
    private static byte[] read(History history, int last) {
        byte[] question = LookUp.question(IntStream.rangeClosed(0, last).toArray(), KEYS);
        Scan scan = new Scan(last, Scan.NO_MINUTE, KeyFilter.all(0), false, null, 1000);
        Scan.Answer release = new ShardReleases(1 << 28).get(0, history, scan).scan(scan);
        assertThat(release.rows()).isNotEmpty();
        return new ByteWriter()
                .writeRaw(LookUp.answer(history, last, HASHER, new ByteReader(question)))
                .writeRaw(release.encode())
                .toByteArray();
    }
}
