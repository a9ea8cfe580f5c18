package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WrittenBytesTest {
    private static final long T0 = Minutes.startMillis(NOON);
    private static final int EVENTS = 100_000;

    /** With its log and its counters, each of three nodes then writes a third of 440 MB a second at 1.5 million events. */
    private static final int MOST_BYTES_AN_EVENT = 24;

    @Test
    @KnownBug(ids = "H94", shownBy = "bytes for each event beside the log")
    void aCopyWritesLittleBesideItsLogForLightListeners(@TempDir Path root) throws IOException {
        List<Event> events = IntStream.range(0, EVENTS)
                .mapToObj(id -> new Event(id / 10, id, T0, "4uLU6hMCjMI75" + (100_000_000 + id)))
                .toList();
        try (var shard = new LoneMachine(root.resolve("shard"), Fixtures.origin(NOON, 0), _ -> {})) {
            var rules = List.of(Fixtures.rules(DAY, new Caps(120, 4, 0)));
            shard.apply(new Entry(rules, T0, 0, List.of(Fixtures.batch(Fixtures.FIELDS, events))));
            shard.machine
                    .snapshot(Files.createDirectory(root.resolve("snapshot")))
                    .write();

            long bytes = shard.machine.diskBytes() + shard.machine.outbox().bytes();
            assertThat(bytes / EVENTS)
                    .as("bytes for each event beside the log")
                    .isLessThanOrEqualTo(MOST_BYTES_AN_EVENT);
        }
    }
}
