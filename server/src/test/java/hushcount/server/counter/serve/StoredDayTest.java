package hushcount.server.counter.serve;

import static hushcount.server.counter.serve.ShardDays.HASHER;
import static hushcount.server.counter.serve.ShardDays.MIDNIGHT;
import static hushcount.server.counter.serve.ShardDays.PLAN;
import static hushcount.server.counter.serve.ShardDays.countThrough;
import static hushcount.server.counter.serve.ShardDays.empty;
import static hushcount.server.counter.serve.ShardDays.ordinals;
import static hushcount.server.counter.serve.ShardDays.read;
import static hushcount.server.counter.serve.ShardDays.recovered;
import static hushcount.server.counter.serve.ShardDays.restored;
import static hushcount.server.counter.serve.ShardDays.send;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Prerequisite;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.noise.Salts;
import hushcount.server.counter.Reference;
import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.counter.tally.Audit;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.counter.tally.History;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.store.DirectOutput;
import hushcount.server.store.MappedFiles;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One shard's checkpoints and archive: however they were written, they read the same. */
class StoredDayTest {
    @TempDir
    Path root;

    @Test
    void theOrderAndSummingOfRowsAndTheTimesOfCheckpointsChangeNoByte() throws IOException {
        int last = 310;
        try (DayTally plain = empty(root)) {
            countThrough(plain, last, new Random(0));
            for (int seed = 1; seed <= 5; seed++) {
                Random random = new Random(seed);
                try (DayTally other = empty(root);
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

    /** The archive is written in several passes. */
    @Test
    void aLargeShardsArchiveHasEveryCount() throws IOException {
        try (DayTally tally = empty(root);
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
            try (DayTally tally = empty(root);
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
    void aBacklogOfManyKeysIsSavedInSeveralCheckpoints() throws IOException {
        try (DayTally tally = empty(root);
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
            try (DayTally restored = restored(log.contents(), root)) {
                assertThat(restored.keyCount()).isEqualTo(600_000);
            }
        }
    }

    @Test
    void aKeyWhoseNeighbourWasJustReadStillWaitsForTheDisk() throws IOException {
        Path cached = root.resolve("cached");
        try (DayTally tally = empty(root);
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
                History history = new History(PLAN, Salts.NONE, tally.history().keys(), List.of(run), null);
                LookUps.one(history, HASHER, Reference.key(1001), MIDNIGHT);
                int before = MappedFiles.absentPages(run.content()).cardinality();
                LookUps.one(history, HASHER, Reference.key(1000), MIDNIGHT);
                assertThat(before - MappedFiles.absentPages(run.content()).cardinality())
                        .isBetween(1, 2);
            }
        }
    }
}
