package hushcount.server.ledger.files;

import static hushcount.server.ledger.files.History.CALIBRATION;
import static hushcount.server.ledger.files.History.TINY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.server.ledger.slot.AuditException;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.Slot;
import hushcount.server.raft.host.DamageTest;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.FileCopier;
import hushcount.server.store.Manifest;
import hushcount.server.store.MemoryNetwork;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardFilesTest {
    private static final int DAY = 20_517;
    private static final History HISTORY = new History(1, 300, 4000);
    private static final int ALL = HISTORY.size();

    @TempDir
    Path root;

    @Test
    void aFewEffectsNeedNoDisk() throws IOException {
        try (ShardFiles files = empty(Limits.DEFAULT)) {
            HISTORY.append(files, DAY, 0, 100);

            assertThat(files.work()).isFalse();
            HISTORY.assertHeldBy(files, DAY, 100);
            HISTORY.assertHeldBy(files, DAY + 1, 0);
            assertThat(Directories.list(root)).isEmpty();
        }
    }

    @Test
    void upkeepHalvesSlotsAndLeavesFewFilesAndShortTails() throws IOException {
        try (ShardFiles files = empty(TINY)) {
            HISTORY.feed(files, DAY, 0, ALL);

            HISTORY.assertHeldBy(files, DAY, ALL);
            int slots = files.slots(DAY).size();
            assertThat(slots).isGreaterThan(2);
            assertThat(files.pendingBytes()).isLessThan(TINY.runBytes());
            assertThat(filesOf("scratch", ".run")).hasSizeLessThanOrEqualTo(TINY.mostRuns());
            assertThat(filesOf("scratch", ".image")).hasSize(slots);
            assertThat(filesOf("scratch", ".ids")).hasSizeBetween(slots, 4 * slots);
            assertThat(bytesOf(filesOf("scratch", "")) - bytesOf(filesOf("scratch", "key")))
                    .isEqualTo(files.diskBytes());
        }
    }

    /** Sections, id files and one listener's ids then all exceed what is read at a time. */
    @Test
    void largeFilesAreReadInPieces() throws IOException {
        var history = new History(2, 4000, 120_000);
        try (ShardFiles files = empty(new Limits(600 << 10, 1 << 20, 1 << 20, 64))) {
            for (int at = 0; at < history.size(); at += 10_000) {
                history.append(files, DAY, at, Math.min(history.size(), at + 10_000));
                while (files.work()) {}
            }
            assertThat(filesOf("scratch", ".ids"))
                    .anyMatch(file -> file.toFile().length() > 300 << 10);
            history.assertHeldBy(files, DAY, history.size());
            Manifest.verify(Snapshots.take(files, root.resolve("snapshot")));
        }
        DamageTest.flipAByte(filesOf("snapshot", ".ids").stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow());
        assertThatThrownBy(() -> Manifest.verify(root.resolve("snapshot"))).isInstanceOf(DamagedFileException.class);
    }

    @Test
    void anExcerptReadsAFewBlocksOfItsImage() throws IOException {
        var history = new History(2, 4000, 60_000);
        try (ShardFiles files = empty(new Limits(1, 1, 1 << 30, 64))) {
            history.append(files, DAY, 0, history.size());
            while (files.work()) {}
            assertThat(files.tailBytes()).isZero();
            assertThat(SlotInfo.bytesOf(files.slots(DAY))).isGreaterThan(500_000);
            Effects last = history.between(history.size() - 1, history.size());
            var event = new IdQueries();
            event.add(last.listenerHash(last.offset()), last.listenerTag(last.offset()), last.id(last.offset()));

            try (Reading reading = files.reading()) {
                reading.excerpt(DAY, HashRange.ALL, event).close();
                long before = files.traffic().readBytes();
                try (Slot excerpt = reading.excerpt(DAY, HashRange.ALL, event)) {
                    assertThat(excerpt.mayHaveId(last.listenerHash(last.offset()), last.id(last.offset())))
                            .isTrue();
                }
                assertThat(files.traffic().readBytes() - before).isLessThan(25_000);
            }
        }
    }

    @Test
    void aResentIdCostsAFewBlocksOfItsRunAndNotTheWholeSection() throws IOException {
        try (ShardFiles files = empty(new Limits(1, 1 << 20, 1 << 20, 64))) {
            HISTORY.append(files, DAY, 0, ALL);
            while (files.work()) {}
            Effects all = HISTORY.between(0, ALL);
            assertThat(all.length()).isGreaterThan(100_000);
            try (Reading reading = files.reading()) {
                reading.open(DAY, HashRange.ALL).close();
                long before = files.traffic().readBytes();
                for (int effect : all.stream().toArray()) {
                    var query = new IdQueries();
                    query.add(all.listenerHash(effect), all.listenerTag(effect), all.id(effect));
                    reading.findIds(DAY, query);
                    assertThat(query.mark(0)).isNotEqualTo(Effects.NO_MARK);
                }
                assertThat((files.traffic().readBytes() - before) / ALL).isLessThan(10_000);
            }
        }
    }

    @Test
    void aChildWithItsParentsRunsReadsNothingToLoadAndLittleForItsFirstResend() throws IOException {
        var limits = new Limits(1, 1 << 20, 1 << 20, 64);
        try (ShardFiles parent = empty(limits)) {
            HISTORY.append(parent, DAY, 0, ALL);
            Path seed = Snapshots.take(parent, root.resolve("seed"));
            try (Reading reading = parent.reading()) {
                reading.open(DAY, HashRange.ALL).close();
            }
            try (ShardFiles child = ShardFiles.restore(
                            Environment.SYSTEM, root.resolve("child"), seed, limits, parent.openRuns());
                    Reading reading = child.reading()) {
                assertThat(child.traffic().reads()).isZero();

                Effects first = HISTORY.between(0, 1);
                var query = new IdQueries();
                query.add(
                        first.listenerHash(first.offset()),
                        first.listenerTag(first.offset()),
                        first.id(first.offset()));
                reading.findIds(DAY, query);
                assertThat(query.mark(0)).isNotEqualTo(Effects.NO_MARK);
                assertThat(child.traffic().readBytes()).isLessThan(child.diskBytes() / 3);
                HISTORY.assertHeldBy(child, DAY, ALL);
            }
        }
    }

    @Test
    void aReadingKeepsItsMomentAndItsFilesUntilItIsClosed() throws IOException {
        try (ShardFiles files = empty(TINY)) {
            HISTORY.feed(files, DAY, 0, 1020);
            Reading reading = files.reading();
            HISTORY.feed(files, DAY, 1020, ALL);

            HISTORY.assertHeldBy(reading, HashRange.ALL, DAY, 1020);
            int held = filesOf("scratch", "").size();
            reading.close();
            while (files.work()) {}
            assertThat(filesOf("scratch", "")).hasSizeLessThan(held);
        }
    }

    @Test
    void aSnapshotHoldsTheMomentOfItsCaptureHoweverLateItIsWritten() throws IOException {
        try (ShardFiles files = empty(TINY)) {
            HISTORY.feed(files, DAY, 0, 1020);
            Capture early = files.capture(HashRange.ALL);
            HISTORY.feed(files, DAY, 1020, 1050);
            Capture later = files.capture(HashRange.ALL);
            Snapshots.finish(later, root.resolve("later"));
            HISTORY.feed(files, DAY, 1050, ALL);
            Snapshots.finish(early, root.resolve("early"));
            HISTORY.assertHeldBy(files, DAY, ALL);
        }
        for (var snapshot : List.of("early", "later")) {
            Manifest.verify(root.resolve(snapshot));
            try (ShardFiles files = restore(snapshot, "scratch")) {
                int count = snapshot.equals("early") ? 1020 : 1050;
                HISTORY.assertHeldBy(files, DAY, count);
                HISTORY.feed(files, DAY, count, ALL);
                HISTORY.assertHeldBy(files, DAY, ALL);
            }
        }
    }

    @Test
    void aSplitGivesEachHalfItsOwnListenersAndInTimeOnlyThose() throws IOException {
        // Not at a slot's edge, so that both shards get a part of one image.
        var lower = new HashRange(0, Long.MAX_VALUE / 3 * 2);
        var upper = new HashRange(lower.last() + 1, -1);
        try (ShardFiles parent = empty(TINY)) {
            HISTORY.feed(parent, DAY, 0, 1520);
            Capture capture = parent.capture(upper);
            parent.narrowTo(lower);
            HISTORY.assertHeldBy(parent, DAY, 1520);
            Snapshots.finish(capture, root.resolve("seed"));
            try (ShardFiles child = restore("seed", "child")) {
                assertThat(child.range()).isEqualTo(upper);
                HISTORY.assertHeldBy(child, DAY, 1520);
                for (ShardFiles half : List.of(parent, child)) {
                    HISTORY.feed(half, DAY, 1520, ALL);
                    HISTORY.assertHeldBy(half, DAY, ALL);
                }
            }
            assertThatThrownBy(() -> parent.append(DAY, CALIBRATION, HISTORY.between(0, 50)))
                    .hasMessageContaining("outside");
            HISTORY.assertHeldBy(parent, DAY, ALL);
        }
    }

    @Test
    void anotherNodeGoesOnFromACopyOfASnapshot() throws IOException {
        try (ShardFiles files = empty(TINY)) {
            HISTORY.feed(files, DAY, 0, 2020);
            Snapshots.take(files, root.resolve("snapshot"));
        }
        var network = new MemoryNetwork();
        try (var lender = new FileCopier(Environment.SYSTEM, network.join("a"));
                var borrower = new FileCopier(Environment.SYSTEM, network.join("b"))) {
            lender.serve("snapshot", _ -> FileCopier.Offer.wholeDirectory(root.resolve("snapshot")));
            borrower.fetch("a", "snapshot", "", root.resolve("copy"));
        }
        try (ShardFiles files = restore("copy", "other")) {
            HISTORY.feed(files, DAY, 2020, ALL);
            HISTORY.assertHeldBy(files, DAY, ALL);
        }
    }

    @Test
    void effectsThatBreakTheCapsReachNoImage() throws IOException {
        try (ShardFiles files = empty(TINY)) {
            // Each play is then there twice, but charged once.
            files.append(DAY, CALIBRATION, HISTORY.between(0, 500));
            files.append(DAY, CALIBRATION, HISTORY.between(0, 500));
            assertThat(files.work()).isTrue();

            assertThatThrownBy(files::work).isInstanceOf(AuditException.class);

            assertThatThrownBy(files::work).isInstanceOf(AuditException.class);
            assertThat(filesOf("scratch", ".image")).isEmpty();
            assertThat(filesOf("scratch", ".ids")).isEmpty();
        }
    }

    @Test
    void effectsOfAnotherSizeAreRefused() throws IOException {
        try (ShardFiles files = empty(TINY)) {
            HISTORY.append(files, DAY, 0, 10);

            assertThatThrownBy(() -> files.append(DAY, CALIBRATION, new Effects(new byte[52], 0, 52)))
                    .isInstanceOf(IllegalArgumentException.class);
            HISTORY.assertHeldBy(files, DAY, 10);
        }
    }

    @Test
    void appendingUpkeepSnapshotsAndReadersMayAllRunAtOnce() throws Exception {
        var appended = new AtomicInteger();
        var snapshots = new AtomicInteger();
        try (ShardFiles files = empty(TINY);
                var threads = Executors.newCachedThreadPool()) {
            Callable<Void> upkeep = () -> {
                while (files.work() || appended.get() < ALL) {
                    Thread.onSpinWait();
                }
                return null;
            };
            Callable<Void> appendAndCheck = () -> {
                while (appended.get() < ALL) {
                    int count;
                    Reading reading;
                    Capture capture;
                    synchronized (appended) {
                        count = Math.min(ALL, appended.get() + 130);
                        HISTORY.append(files, DAY, appended.getAndSet(count), count);
                        reading = files.reading();
                        capture = files.capture(HashRange.ALL);
                    }
                    String name = "snapshot-" + snapshots.incrementAndGet();
                    Snapshots.finish(capture, root.resolve(name));
                    try (reading;
                            ShardFiles restored = restore(name, name + "-restored")) {
                        HISTORY.assertHeldBy(reading, HashRange.ALL, DAY, count);
                        HISTORY.assertHeldBy(restored, DAY, count);
                    }
                }
                return null;
            };
            for (var task : threads.invokeAll(List.of(upkeep, appendAndCheck, appendAndCheck))) {
                task.get();
            }
            HISTORY.assertHeldBy(files, DAY, ALL);
        }
    }

    private ShardFiles empty(Limits limits) throws IOException {
        return ShardFiles.empty(Environment.SYSTEM, root.resolve("scratch"), HashRange.ALL, limits);
    }

    private ShardFiles restore(String snapshot, String folder) throws IOException {
        return ShardFiles.restore(Environment.SYSTEM, root.resolve(folder), root.resolve(snapshot), TINY);
    }

    private List<Path> filesOf(String folder, String ending) throws IOException {
        return Directories.filesUnder(root.resolve(folder)).stream()
                .filter(file -> file.toString().endsWith(ending))
                .toList();
    }

    private static long bytesOf(List<Path> files) throws IOException {
        long bytes = 0;
        for (Path file : files) {
            bytes += Files.size(file);
        }
        return bytes;
    }
}
