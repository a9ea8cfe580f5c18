package hushcount.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.CatalogueShelf;
import hushcount.server.admin.EditionNote;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogueShelfTest {
    private static final int RETAINED_DAYS = 10;

    private final MemoryBucket bucket = new MemoryBucket();
    private final CatalogueShelf shelf = CatalogueShelf.in(bucket);

    @Test
    void dailyCataloguesLeaveOneFileForEachRetentionPeriodWhoseDaysAreKept() throws IOException {
        for (int day = 0; day < 30; day++) {
            backUp(day, days(day - RETAINED_DAYS + 1, day), days(0, day));
        }
        assertThat(shelf.files()).containsExactly(fileOf(29), fileOf(19), fileOf(9));

        shelf.tidyUp(fileOf(29), days(20, 29));
        assertThat(bucket.objects).containsOnlyKeys(fileOf(29), EditionNote.nameBeside(fileOf(29)));
    }

    @Test
    void aFileStillServesTheDaysThatExpiredWhileItWasThePresentOne() throws IOException {
        backUp(0, days(0, 0), days(0, 0));
        backUp(0, days(1, 1), days(0, 1));
        backUp(1, days(1, 2), days(0, 2));
        backUp(2, days(1, 3), days(0, 3));
        assertThat(shelf.files()).containsExactly(fileOf(2), fileOf(0));
    }

    @Test
    void aFileWithoutASoundNoteStaysWhileSomeDayIsInNone() throws IOException {
        bucket.put(fileOf(0), new byte[1]);
        backUp(1, days(1, 1), days(0, 1));
        bucket.flipLastBit(EditionNote.nameBeside(fileOf(1)));
        backUp(2, days(2, 2), days(0, 2));
        assertThat(shelf.files()).hasSize(3);

        shelf.tidyUp(fileOf(2), days(2, 2));
        assertThat(shelf.files()).containsExactly(fileOf(2));
    }

    private void backUp(int storedOn, Set<LocalDate> served, Set<LocalDate> kept) throws IOException {
        bucket.put(fileOf(storedOn), new byte[1]);
        shelf.note(
                fileOf(storedOn),
                new EditionNote(served.stream()
                        .map(day -> new EditionNote.Entry(day, "of " + day))
                        .toList()));
        shelf.tidyUp(fileOf(storedOn), kept);
    }

    private static Set<LocalDate> days(int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(LocalDate::ofEpochDay)
                .collect(Collectors.toSet());
    }

    private static String fileOf(int day) {
        return LocalDate.ofEpochDay(day) + "T000000-000.catalogue";
    }
}
