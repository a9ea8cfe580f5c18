package hushcount.server.shuffle.outbox;

import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.server.ledger.Fixtures;
import hushcount.server.shuffle.outbox.Outbox.Relation;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutboxTest {
    private static final Cursor START = Cursor.first(1, NOON);

    @TempDir
    Path root;

    private Outbox outbox;

    @BeforeEach
    void open() throws IOException {
        outbox = new Outbox(Environment.SYSTEM, root.resolve("outbox"));
        outbox.restart(START, null);
    }

    @AfterEach
    void close() throws IOException {
        outbox.close();
    }

    @Test
    void aReadStopsAtASealOrWhenItHasEnough() throws IOException {
        Cursor first = append(NOON - 1);
        Cursor sealed = append(NOON);
        Cursor end = append(NOON);
        assertThat(read(START).next()).isEqualTo(sealed);
        assertThat(read(sealed).next()).isEqualTo(end);
        assertThat(outbox.read(START, Fixtures.allCounterShards(), 1).next()).isEqualTo(first);
    }

    @Test
    void aChunkThatDoesNotContinueTheChainIsRefused() throws IOException {
        Cursor end = append(NOON);
        Chunk again = new RowSums().cut(START, GENESIS.counterShards(), NOON, 0).getFirst();
        assertThatThrownBy(() -> outbox.append(again)).hasMessageContaining("does not follow");
        assertThat(outbox.end()).isEqualTo(end);
    }

    @Test
    void tellsAReaderWhoIsAheadFromOneWithAnotherHistory() throws IOException {
        Cursor first = append(NOON - 1);
        Cursor end = append(NOON);
        assertThat(read(end).relation()).isEqualTo(Relation.AT_END);
        assertThat(read(new Cursor(1, 3, 7, NOON)).relation()).isEqualTo(Relation.AHEAD);
        assertThat(read(new Cursor(1, 3, 7, NOON - 1)).relation()).isEqualTo(Relation.DIVERGED);
        assertThat(read(new Cursor(1, 2, 7, NOON)).relation()).isEqualTo(Relation.DIVERGED);
        assertThat(read(new Cursor(1, 1, first.head() + 1, NOON - 1)).relation())
                .isEqualTo(Relation.DIVERGED);
    }

    @Test
    void aSnapshotIsUntouchedByLaterChunksAndByTrimming() throws IOException {
        append(NOON);
        Cursor then = append(NOON + 1);
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        outbox.linkInto(snapshot).vouch();
        Manifest.seal(snapshot);
        append(NOON + 2);
        outbox.trimThrough(NOON);
        assertThat(read(START).relation()).isEqualTo(Relation.BEHIND);
        outbox.trimThrough(NOON + 1);
        assertThat(read(START).relation()).isEqualTo(Relation.TRIMMED);
        assertThat(read(then).relation()).isEqualTo(Relation.BEHIND);

        outbox.restart(then, snapshot);
        assertThat(read(read(START).next()).next()).isEqualTo(then);
        assertThat(read(then).relation()).isEqualTo(Relation.AT_END);
    }

    @Test
    void onAShortDiskEachTrimFreesTheRowsThatASnapshotHolds() throws IOException {
        for (int minute = NOON; minute < NOON + 3; minute++) {
            append(minute);
            snapshot();
        }
        for (int minute = NOON; minute < NOON + 3; minute++) {
            assertThat(outbox.asksForSnapshot(0, true)).isFalse();
            outbox.trimThrough(minute);
            assertThat(outbox.asksForSnapshot(0, false)).isFalse();
            assertThat(outbox.asksForSnapshot(0, true)).isTrue();
            snapshot();
        }
    }

    @Test
    void aMinutesSumIsThatOfItsSlicesAlsoAfterARestart() throws IOException {
        append(NOON - 1);
        assertThat(outbox.sumsThrough(NOON)).isEmpty();
        append(NOON);
        Cursor end = append(NOON + 1);
        List<Share> shares = read(START).shares();
        long sum = 0;
        for (int shard = 0; shard < shares.size(); shard++) {
            for (SliceBytes slice : shares.get(shard).slices()) {
                sum += new Slice(shard, slice.array(), slice.offset(), slice.length()).sum();
            }
        }
        assertThat(outbox.sumsThrough(NOON).orElseThrow().of(NOON)).isNotZero().isEqualTo(sum);

        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        outbox.linkInto(snapshot).vouch();
        Manifest.seal(snapshot);
        outbox.restart(end, snapshot);
        assertThat(outbox.sumsThrough(NOON).orElseThrow().of(NOON)).isEqualTo(sum);
    }

    @Test
    void aChildHasListenersOfItsOwnFromTheMinuteAfterItsSeal() throws IOException {
        outbox.append(new RowSums().cut(START, 1, NOON + 1, 9).getFirst());
        MinuteSums sums = outbox.sumsThrough(NOON).orElseThrow();
        assertThat(sums.bornBefore(NOON + 1, List.of(8, 9))).containsExactly(8);
        assertThat(sums.bornBefore(NOON + 2, List.of(8, 9))).containsExactly(8, 9);
    }

    @Test
    void anyDamagedByteIsNoticedAndStopsTheReplica() throws IOException {
        Cursor end = append(NOON);
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        outbox.linkInto(snapshot).vouch();
        Path file = Directories.list(snapshot).stream()
                .filter(each -> each.toString().endsWith(ChunkSegment.SUFFIX))
                .findFirst()
                .orElseThrow();
        Manifest.seal(snapshot);
        byte[] sound = Files.readAllBytes(file);
        for (int at = 0; at < sound.length; at++) {
            Files.write(file, sound);
            outbox.restart(end, snapshot);
            byte[] bytes = sound.clone();
            bytes[at] ^= 0x40;
            Files.write(file, bytes);
            assertThatThrownBy(() -> read(START)).isInstanceOf(DamagedFileException.class);
            assertThatThrownBy(() -> append(NOON + 1)).isInstanceOf(DamagedFileException.class);
        }
    }

    @Test
    void chunksThatHaveLeftMemoryAreReadFromFilesThatPassTheManifest() throws IOException {
        Path snapshot = root;
        ByteWriter fromMemory = new ByteWriter();
        for (int segment = 0; segment < 4; segment++) {
            Cursor from = Objects.requireNonNull(outbox.end());
            append(NOON - 1);
            copy(read(from), fromMemory);
            snapshot = Files.createDirectory(root.resolve("snapshot-" + segment));
            outbox.linkInto(snapshot).vouch();
        }
        ByteWriter again = new ByteWriter();
        copy(read(START), again);
        assertThat(again.toByteArray()).isNotEmpty().isEqualTo(fromMemory.toByteArray());
        Manifest.seal(snapshot);
        Manifest.verify(snapshot);
    }

    @Test
    void snapshotsReadOneOlderFileInAMinuteAndSoAllInTurn() throws IOException {
        Path snapshot = root;
        for (int segment = 0; segment < 4; segment++) {
            append(NOON - 1);
            snapshot = snapshot();
        }
        Path third = Directories.list(snapshot).stream()
                .filter(file -> file.toString().endsWith(ChunkSegment.SUFFIX))
                .sorted()
                .toList()
                .get(2);
        byte[] rotten = Files.readAllBytes(third);
        rotten[0] ^= 1;
        Files.write(third, rotten);

        snapshot();
        append(NOON);
        snapshot();
        snapshot();
        append(NOON + 1);
        assertThatThrownBy(this::snapshot).isInstanceOf(DamagedFileException.class);
    }

    private Path snapshot() throws IOException {
        Path snapshot = Files.createTempDirectory(root, "snapshot");
        outbox.linkInto(snapshot).vouch();
        return snapshot;
    }

    private static void copy(Outbox.Reading reading, ByteWriter out) {
        reading.shares()
                .getFirst()
                .slices()
                .forEach(slice -> out.writeRaw(slice.array(), slice.offset(), slice.length()));
    }

    private Cursor append(int sealedMinute) throws IOException {
        RowSums sums = new RowSums();
        sums.add(1, new byte[] {0, 1, 'a'}, 0, 3);
        sums.add(-1, new byte[] {0, 1, 'b'}, 0, 3);
        outbox.append(sums.cut(Objects.requireNonNull(outbox.end()), GENESIS.counterShards(), sealedMinute, 0)
                .getFirst());
        return Objects.requireNonNull(outbox.end());
    }

    private Outbox.Reading read(Cursor from) throws IOException {
        return outbox.read(from, Fixtures.allCounterShards(), 1 << 20);
    }
}
