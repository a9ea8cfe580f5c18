package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.Entry;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutboxRotTest {
    private static final long T0 = Minutes.startMillis(NOON);

    @TempDir
    Path root;

    @ParameterizedTest(name = "restarted first: {0}")
    @ValueSource(booleans = {true, false})
    void rotInAnOutboxFileFailsTheNextSnapshotAndIsNeverVouchedFor(boolean restarted) throws IOException {
        try (var shard = new LoneMachine(root.resolve("shard"), Fixtures.origin(NOON, 0), _ -> {})) {
            LedgerMachine machine = shard.machine;
            var rules = List.of(Fixtures.rules(DAY, new Caps(100, 2, 0)));
            shard.apply(new Entry(rules, T0, 0, List.of(Fixtures.batch(new Event(1, 1, T0, "x")))));
            shard.apply(new Entry(rules, T0 + Minutes.MILLIS, 0, List.of()));
            Path first = Files.createDirectory(root.resolve("first"));
            machine.snapshot(first).write();
            Manifest.seal(first);
            if (restarted) {
                machine.restore(first);
            }
            Path chunks = Directories.list(first).stream()
                    .filter(file -> file.toString().endsWith(".chunks"))
                    .findFirst()
                    .orElseThrow();
            assertThat(machine.checksAsItReads(chunks))
                    .as("whether a start may serve before it has read the file")
                    .isTrue();
            byte[] rotten = Files.readAllBytes(chunks);
            rotten[rotten.length - 1] ^= 1;
            Files.write(chunks, rotten);

            Path second = Files.createDirectory(root.resolve("second"));
            assertThatThrownBy(machine.snapshot(second)::write).isInstanceOf(DamagedFileException.class);
            Manifest.seal(second);
            assertThatThrownBy(() -> Manifest.verify(second)).isInstanceOf(DamagedFileException.class);
        }
    }
}
