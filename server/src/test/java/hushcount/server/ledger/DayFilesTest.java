package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;

import hushcount.server.catalogue.CheckedFile;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Schedule;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DayFilesTest {
    private static final List<String> BY_PREFERENCE = List.of("a", "b", "c");

    @Test
    void theLeadGoesToTheNodeThatHasTheDaysCatalogue(@TempDir Path root) throws IOException {
        try (var ledgers = new BareLedgers(root, List.of());
                var file = CheckedFile.open(Files.writeString(root.resolve("catalogue"), "titles"), () -> {})) {
            Schedule schedule = ledgers.current().schedule();
            Day day = schedule.days().getFirst();
            ledgers.set(schedule.with(
                    new Day(day.plan().withCatalogue(file.id()), day.lateness(), day.earliness(), false, null)));
            ledgers.place(new LedgerShard(1, HashRange.ALL, Placement.on(BY_PREFERENCE), 0, 0, null));
            for (String node : BY_PREFERENCE) {
                ledgers.start(node);
            }

            for (String holder : BY_PREFERENCE.reversed()) {
                ledgers.on(holder).readCataloguesFrom(_ -> Optional.of(file));
                until(() ->
                        ledgers.copy(holder, 1).filter(copy -> copy.leader()).isPresent());
                ledgers.on(holder).readCataloguesFrom(_ -> Optional.empty());
            }
        }
    }
}
