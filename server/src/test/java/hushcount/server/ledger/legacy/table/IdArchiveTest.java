package hushcount.server.ledger.legacy.table;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.Scratch;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class IdArchiveTest {
    private static final Layout LAYOUT = Layout.of(Parameters.DEFAULT.withCaps(new Caps(20_000, 4, 0)), 0);
    /** By listener. Some end with a block, and others lie within one. */
    private static final int[] COUNTS = {0, 409, 1, 0, 408, 13_088, 3, 20_000, 818};

    @TempDir
    Path work;

    @Test
    void everyIdKeepsItsListenerAndMinuteThroughMerges() {
        try (Slots slots = slots(work)) {
            Slot slot = slots.last();
            add(slot, 0);
            assertThat(slot.archiveIds()).isTrue();
            add(slot, 1);
            assertThat(slot.archiveIds()).isTrue();

            assertThat(slot.ids.size()).isZero();
            assertHolds(slot, 2);
        }
    }

    @Test
    void idsStayInMemoryWhileNoFileCanBeMade() throws IOException {
        Path obstacle = Files.createFile(work.resolve("ids"));
        var scratch = new Scratch(obstacle);
        try (Slots slots = slots(scratch)) {
            add(slots.last(), 0);
            while (slots.tidy()) {}
            assertThat(slots.heldArchiveBytes())
                    .isEqualTo(slots.archivedBytes())
                    .isPositive();
            assertHolds(slots.last(), 1);

            Files.delete(obstacle);
            scratch.forgetFailure();
            assertThat(slots.tidy()).isTrue();
            assertThat(slots.heldArchiveBytes()).isZero();
            assertHolds(slots.last(), 1);
        }
    }

    @Test
    void idsThatWereWrittenComeBackWhenTheDiskFillsUnderTheirFile() {
        try (Slots slots = slots(takingOneWrite())) {
            add(slots.last(), 0);
            assertThat(slots.last().archiveIds()).isTrue();
            assertThat(slots.last().moveArchiveToDisk()).isFalse();

            assertThat(slots.heldArchiveBytes()).isEqualTo(slots.archivedBytes());
            assertHolds(slots.last(), 1);
        }
    }

    @Test
    void twoLoadsDoNotCountOnTheSameDisk() {
        var scratch = new Scratch(work, new DiskGuard(() -> 400, 3200));
        assertThat(scratch.expect("first", 200)).isZero();
        assertThat(scratch.expect("second", 200)).isEqualTo(100);
        scratch.expectNothing("first");
        assertThat(scratch.expect("second", 200)).isZero();
    }

    @Test
    void aDumpLoadsWhileNoFileCanBeMade() throws IOException {
        Path obstacle = Files.createFile(work.resolve("ids"));
        try (Slots slots = slots(work);
                Slots loaded = new Slots(LAYOUT, 1, new Scratch(obstacle))) {
            add(slots.last(), 0);
            assertThat(slots.tidy()).isTrue();
            try (Dump dump = slots.dump(HashRange.ALL)) {
                assertThatCode(() -> load(dump, loaded))
                        .as("a load without room for scratch files")
                        .doesNotThrowAnyException();
            }
            assertThat(loaded.last().archivedMinute(1, Scramble.of(0))).isEqualTo(1);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aDamagedFileGivesNoAnswerAndReachesNoSnapshot() throws IOException {
        try (Slots slots = slots(work)) {
            add(slots.last(), 0);
            slots.tidy();
            try (FileChannel file = FileChannel.open(openFiles().getFirst(), WRITE)) {
                file.write(ByteBuffer.allocate(Long.BYTES), 100);
            }
            assertThatThrownBy(() -> slots.last().archivedMinute(1, Scramble.of(0)))
                    .hasMessageContaining("damaged");
            try (Dump dump = slots.dump(HashRange.ALL)) {
                assertThatThrownBy(() -> finish(dump)).hasMessageContaining("damaged");
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFileHasNoNameAndGoesWithItsTableOrLastDump() throws IOException {
        Slots slots = slots(work);
        for (int round = 0; round < 2; round++) {
            add(slots.last(), round);
            slots.tidy();
        }
        assertThat(work).isEmptyDirectory();
        try (Dump dump = slots.dump(HashRange.ALL)) {
            slots.close();
            assertThat(openFiles()).hasSize(1);
            finish(dump);
        }
        assertThat(openFiles()).isEmpty();
    }

    private static void assertHolds(Slot slot, int rounds) {
        for (int listener = 1; listener < COUNTS.length; listener++) {
            for (int number = 0; number < 50_000; number++) {
                assertThat(slot.archivedMinute(listener, Scramble.of(number)))
                        .isEqualTo(number < rounds * COUNTS[listener] ? (number + listener) % 1440 : -1);
            }
        }
    }

    private Scratch takingOneWrite() {
        return new Scratch(work) {
            @Override
            public Optional<Space> open(long bytes) {
                return super.open(bytes).map(file -> new Space() {
                    private int writes;

                    @Override
                    public boolean append(ByteBuffer blocks) {
                        return ++writes == 1 && file.append(blocks);
                    }

                    @Override
                    public void read(ByteBuffer into, long offset) throws IOException {
                        file.read(into, offset);
                    }

                    @Override
                    public void close() {
                        file.close();
                    }
                });
            }
        };
    }

    private static Slots slots(Path directory) {
        return slots(new Scratch(directory));
    }

    private static Slots slots(Scratch scratch) {
        Slots slots = new Slots(LAYOUT, 1, scratch);
        slots.append(HashRange.ALL).begin();
        IntStream.range(1, COUNTS.length).forEach(listener -> slots.last().enter(listener, 0));
        return slots;
    }

    /** All listeners draw on the same ids. */
    private static void add(Slot slot, int round) {
        for (int listener = 1; listener < COUNTS.length; listener++) {
            for (int number = round * COUNTS[listener]; number < (round + 1) * COUNTS[listener]; number++) {
                slot.ids.add(listener, Scramble.of(number), (number + listener) % 1440);
            }
        }
    }

    private static void finish(Dump dump) {
        while (dump.step(new ByteWriter())) {}
    }

    private static void load(Dump dump, Slots into) {
        for (boolean more = true; more; ) {
            ByteWriter piece = new ByteWriter();
            more = dump.step(piece);
            Dump.load(new ByteReader(piece.toByteArray()), into);
        }
    }

    private List<Path> openFiles() throws IOException {
        List<Path> open = new ArrayList<>();
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    if (Files.readSymbolicLink(descriptor).startsWith(work.toRealPath())) {
                        open.add(descriptor);
                    }
                } catch (NoSuchFileException _) {
                    // Another thread has closed it.
                }
            }
        }
        return open;
    }
}
