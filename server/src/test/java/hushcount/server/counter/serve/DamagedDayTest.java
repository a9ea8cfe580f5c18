package hushcount.server.counter.serve;

import static hushcount.server.counter.serve.ShardDays.MIDNIGHT;
import static hushcount.server.counter.serve.ShardDays.PLAN;
import static hushcount.server.counter.serve.ShardDays.countThrough;
import static hushcount.server.counter.serve.ShardDays.empty;
import static hushcount.server.counter.serve.ShardDays.read;
import static hushcount.server.counter.serve.ShardDays.recovered;
import static hushcount.server.counter.serve.ShardDays.restored;
import static hushcount.server.counter.serve.ShardDays.save;
import static hushcount.server.counter.serve.ShardDays.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.counter.tally.History;
import hushcount.server.shuffle.outbox.Cursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever happens to one shard's files or memory, it reads the same or not at all. */
class DamagedDayTest {
    @TempDir
    Path root;

    @Test
    void rowsThatArriveAfterTheDayWasFreedTouchNoMemory() {
        DayTally tally = empty(root);
        countThrough(tally, 0, new Random(0));
        List<Cursor> ledgers = List.copyOf(tally.wanted());
        tally.close();
        ledgers.forEach(ledger -> send(tally, ledger, List.of(new int[] {1, 1})));
        assertThat(tally.closeMinute()).isFalse();
        assertThat(tally.wanted()).isEmpty();
        assertThatIllegalStateException().isThrownBy(() -> tally.checkpoint(MIDNIGHT));
    }

    @Test
    void aPowerCutDuringACheckpointLeavesThatOneOrTheOneBefore() throws IOException {
        Path path = root.resolve("day");
        try (DayTally whole = empty(root);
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
                        DayTally tally = restored(reopened.contents(), root)) {
                    assertThat(tally.savedMinute() - MIDNIGHT).isEqualTo(Arrays.equals(torn, written) ? 14 : 9);
                    save(tally, reopened, 20);
                }
                try (DayLog reopened = recovered(survivor);
                        DayTally tally = restored(reopened.contents(), root)) {
                    assertThat(read(tally.history(), 20)).isEqualTo(read(whole.history(), 20));
                }
            }
        }
    }

    @Test
    void anEmptyOrTornFirstCheckpointIsNoCheckpoint() throws IOException {
        Path path = root.resolve("day");
        for (byte[] left : List.of(new byte[0], new byte[5000])) {
            try (DayLog log = recovered(Files.write(path, left));
                    DayTally tally = empty(root)) {
                assertThat(log.contents()).isNull();
                assertThat(save(tally, log, 3).file().byteSize()).isEqualTo(Files.size(path));
            }
        }
    }

    @Test
    void noDamagedByteOfALogOrAnArchiveChangesAnAnswer() throws Exception {
        Path path = root.resolve("day");
        Path archivePath = root.resolve("archive");
        try (DayTally tally = empty(root);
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
}
