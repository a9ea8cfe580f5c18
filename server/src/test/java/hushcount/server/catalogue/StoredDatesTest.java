package hushcount.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredDatesTest {
    @Test
    void anOddYearThatAnEarlierReleaseStoredHidesItsRecord(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("catalogue");
        try (CatalogueWriter writer = new CatalogueWriter(file, "track")) {
            for (String date : List.of("+10000-01-01T04:59Z", "0027-03-06", "0001-01-01", "1999", "2026-03-07")) {
                writer.add(List.of(date, "Title", "", "", "", date));
            }
            writer.finish();
        }
        Catalogue stored = Catalogue.read("id", CheckedFile.open(file, () -> {}));

        assertThat(stored.within(new Scope(Map.of(), "2026-03-06T05:00Z")).allRows())
                .extracting(Catalogue.Row::item)
                .containsExactlyInAnyOrder("0001-01-01", "1999");
        // PostgreSQL compares the text too.
        assertThat(stored.allRows().map(row -> row.get(Catalogue.RELEASED)))
                .contains("9999-12-31T23:59Z", "9999-12-31");
    }
}
