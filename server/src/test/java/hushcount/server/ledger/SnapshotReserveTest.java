package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import hushcount.formats.Minutes;
import hushcount.server.admin.NodeReport;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotReserveTest {
    @Test
    @Lengthy
    void aNodeWithinItsReserveCopiesNoSnapshot(@TempDir Path root) throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a", "b", "c"))) {
            ledgers.send(1, new Event(1, 1, Minutes.startMillis(NOON), "x"));
            until(() -> isReady(ledgers));
            ledgers.stop("c");
            Directories.deleteTree(ledgers.directoryOf("c"));
            // The day's erasure replaces the logs with snapshots.
            ledgers.setClock(Minutes.firstOf(DAY + 1) + 120);
            until(() -> !has(ledgers, "a", "log_(inprogress_)?0.*") && !has(ledgers, "b", "log_(inprogress_)?0.*"));

            ledgers.freeBytes = 0;
            ledgers.start("c");
            until(() -> isReady(ledgers)
                    || ledgers.copy("c", 1)
                            .filter(copy -> String.valueOf(copy.trouble()).contains("lacks the room"))
                            .isPresent());

            assertThat(has(ledgers, "c", "\\.label"))
                    .as("a snapshot copied into the reserve")
                    .isFalse();

            ledgers.freeBytes = Long.MAX_VALUE;
            until(() -> isReady(ledgers));
        }
    }

    @Test
    void twoSnapshotsDoNotCountOnTheSameRoom() {
        var room = new DiskGuard(() -> 1000, 700);
        assertThat(room.claim(1, 200, 0)).isTrue();
        assertThat(room.claim(2, 200, 0)).isFalse();
        room.release(1);
        assertThat(room.claim(2, 200, 0)).isTrue();
    }

    @Test
    void theWrittenPartOfASnapshotDoesNotCountTwice() {
        var freeBytes = new AtomicLong(1000);
        var room = new DiskGuard(freeBytes::get, 0);
        assertThat(room.claim(1, 800, 0)).isTrue();

        freeBytes.addAndGet(-700);
        room.noteWritten(1, 700);

        assertThat(room.unclaimedAboveFloorBytes()).isEqualTo(200);
    }

    @Test
    void onlyASnapshotThatFreesAsMuchAsItTakesMayBorrowFromTheReserve() {
        var room = new DiskGuard(() -> 500, 700);
        assertThat(room.claim(1, 200, 199)).isFalse();
        assertThat(room.claim(1, 200, 200)).isTrue();
        assertThat(room.claim(1, 490, 2000)).isFalse();
    }

    private static boolean isReady(BareLedgers ledgers) {
        return ledgers.copy("c", 1).filter(NodeReport.LedgerCopy::ready).isPresent();
    }

    private static boolean has(BareLedgers ledgers, String node, String name) {
        try {
            return Directories.filesUnder(ledgers.directoryOf(node).resolve("raft")).stream()
                    .anyMatch(file -> file.getFileName().toString().matches(name));
        } catch (IOException changedMeanwhile) {
            return has(ledgers, node, name);
        }
    }
}
