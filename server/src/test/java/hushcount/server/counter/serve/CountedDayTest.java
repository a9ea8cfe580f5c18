package hushcount.server.counter.serve;

import static hushcount.server.counter.serve.ShardDays.HASHER;
import static hushcount.server.counter.serve.ShardDays.KEYS;
import static hushcount.server.counter.serve.ShardDays.MIDNIGHT;
import static hushcount.server.counter.serve.ShardDays.PLAN;
import static hushcount.server.counter.serve.ShardDays.countOneMinute;
import static hushcount.server.counter.serve.ShardDays.countThrough;
import static hushcount.server.counter.serve.ShardDays.empty;
import static hushcount.server.counter.serve.ShardDays.ordinals;
import static hushcount.server.counter.serve.ShardDays.read;
import static hushcount.server.counter.serve.ShardDays.restored;
import static hushcount.server.counter.serve.ShardDays.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.noise.Salts;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Row;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.counter.tally.History;
import hushcount.server.shuffle.feed.DeltaFeed.Deltas;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one shard counts and lists, without threads. */
class CountedDayTest {
    @TempDir
    Path root;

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
            for (int size : new int[] {0, 1, 639, 640, 641, random.nextInt(600)}) {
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
        try (DayTally tally = empty(root)) {
            Cursor from = tally.wanted().iterator().next();
            tally.accept(from, new Deltas(slices, new Cursor(from.shard(), 1, 1, from.sealedMinute()), null));
            countOneMinute(tally, List.of(), 0);
            for (int number = 0; number < keys.size(); number++) {
                byte[] key = keys.get(number);
                assertThat(LookUps.one(tally.history(), HASHER, key, MIDNIGHT))
                        .isEqualTo(PLAN.publisher(Salts.NONE).publish(key, 0, key.length, 0, counts[number]));
            }
        }
    }

    @Test
    void aDayWithoutKeysReadsAsNoise() {
        try (DayTally tally = empty(root)) {
            countOneMinute(tally, List.of(), 0);
            byte[] key = KEYS.getFirst();
            assertThat(LookUps.one(tally.history(), HASHER, key, MIDNIGHT))
                    .isEqualTo(PLAN.publisher(Salts.NONE).publish(key, 0, key.length, 0, 0));
        }
    }

    @Test
    void aMinuteReadsTheSameBeforeAndAfterItsRunIsWritten() {
        History beforeClose;
        try (DayTally tally = empty(root)) {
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
                .isThrownBy(() -> new ShardReleases(1 << 28, HASHER)
                        .get(0, beforeClose, new Scan(39, Scan.NO_MINUTE, KeyFilter.all(0), false, null, 1)));
    }

    @Test
    void aKeyIsListedInTheFirstMinuteThatItsPublishedValueAllowsAcrossRestarts() throws IOException {
        int[] counts = new int[KEYS.size()];
        Map<Integer, Integer> expected = new HashMap<>();
        Map<Integer, Integer> found = new HashMap<>();
        Random random = new Random(6);
        DayTally tally = empty(root);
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
                    if (PLAN.publisher(Salts.NONE).firstListed(key, 0, key.length, minute, minute, counts[number])
                            == minute) {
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
                    tally = restored(saved, root);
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

    /** An archive gives the keys other ordinals, and what the reads of the open day have kept must not mix them up. */
    @Test
    void rowsKeepTheirWaypointsOnceTheirDayIsArchived() throws IOException {
        ShardReleases shared = new ShardReleases(1 << 28, HASHER);
        try (DayTally tally = empty(root);
                DayLog log = new DayLog(root.resolve("day"))) {
            for (int minute = 0; minute <= 40; minute++) {
                countOneMinute(tally, KEYS.subList(0, Math.min(KEYS.size(), minute + 1)), 10_000);
            }
            assertThat(download(shared, tally.history(), 35)).hasSizeGreaterThan(1);
            Archive.write(log.append(tally.checkpoint(MIDNIGHT + 40)), root.resolve("archive"));
        }
        try (Archive archive = Archive.open(root.resolve("archive"))) {
            History history = History.ofArchive(PLAN, archive.contents());
            for (int minute : new int[] {35, 37}) {
                assertThat(download(shared, history, minute))
                        .allSatisfy(row -> assertThat(row.waypoints().latest())
                                .isEqualTo(LookUps.one(history, HASHER, row.key(), MIDNIGHT + 31)));
            }
        }
    }

    private static List<Row> download(ShardReleases releases, History history, int minute) {
        Scan scan = new Scan(minute, Scan.NO_MINUTE, KeyFilter.all(0), false, null, 1 << 16);
        return releases.get(0, history, scan)
                .scan(scan, history, Catalogue.EMPTY)
                .rows();
    }

    @Test
    void theLongestKeysAreListedWholeAfterARestartAndInTheArchive() throws IOException {
        List<byte[]> keys = IntStream.range(1000, 1100)
                .mapToObj(number -> KeyCodec.encode(
                        0, Collections.nCopies(8, String.valueOf(number).repeat(256))))
                .toList();
        try (DayTally first = empty(root);
                DayLog log = new DayLog(root.resolve("day"))) {
            // Over the floor, so that the keys' bytes are saved, and far from being listed.
            countOneMinute(first, keys, 25);
            try (DayTally second = restored(log.append(first.checkpoint(MIDNIGHT)), root)) {
                countOneMinute(second, keys, 10_000);
                Archive.write(log.append(second.checkpoint(MIDNIGHT + 1)), root.resolve("archive"));
            }
        }
        try (Archive archive = Archive.open(root.resolve("archive"))) {
            Scan scan = new Scan(1, Scan.NO_MINUTE, KeyFilter.all(0), false, null, 1 << 16);
            History history = History.ofArchive(PLAN, archive.contents());
            assertThat(new ShardReleases(1 << 28, HASHER)
                            .get(0, history, scan)
                            .scan(scan, history, Catalogue.EMPTY)
                            .rows())
                    .extracting(Row::key)
                    .containsExactlyInAnyOrderElementsOf(keys);
        }
    }
}
