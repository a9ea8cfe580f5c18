package hushcount.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogueFileTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 5000})
    void everyTrackAndLabelIsFoundAndNoOther(int tracks, @TempDir Path folder) throws IOException {
        Path file = folder.resolve("catalogue");
        try (CatalogueWriter writer = new CatalogueWriter(file, "track")) {
            for (int track = 0; track < tracks; track++) {
                writer.add(List.of("t" + track, "Title " + track, "", "", labelOf(track), ""));
            }
            writer.finish();
        }
        CheckedFile content = CheckedFile.open(file, () -> {});
        Catalogue catalogue = Catalogue.of("id", _ -> Optional.of(content)).orElseThrow();

        for (int track = 0; track < 2 * tracks; track++) {
            assertThat(catalogue.rowsOf("t" + track).stream()
                            .map(row -> row.get("title"))
                            .toList())
                    .isEqualTo(track < tracks ? List.of("Title " + track) : List.of());
        }
        for (String label :
                IntStream.range(0, 20).mapToObj(size -> "Label " + size).toList()) {
            assertThat(catalogue.itemsWith(Map.of("label", label)).toList())
                    .isEqualTo(IntStream.range(0, tracks)
                            .filter(track -> labelOf(track).equals(label))
                            .mapToObj(track -> "t" + track)
                            .toList());
        }
    }

    /** Very uneven in size, so that a hash is far from where it would lie among even ones. */
    private static String labelOf(int track) {
        return "Label " + Integer.numberOfTrailingZeros(track + 1);
    }
}
