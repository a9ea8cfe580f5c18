package hushcount.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A block far into a label's rows is damaged, so that reading them all would throw. */
class KeyJudgeTest {
    private static final int TRACKS = 10_000;
    private static final Map<String, String> RIVAL = Map.of("label", "Rival", "region", "US");
    private static final int AMONG_PRESENT_ROWS = 50_000;
    private static final int AMONG_FORMER_ROWS = 700_000;

    @TempDir
    Path folder;

    private Catalogue store(String name, String title, String label, Catalogue replaced) throws IOException {
        try (CatalogueWriter writer = new CatalogueWriter(folder.resolve(name), "track")) {
            for (int track = 0; track < TRACKS; track++) {
                writer.add(List.of("t" + track, title, "Bo", "Noon", label, ""));
            }
            writer.finish(replaced, Set.of(replaced.id()));
        }
        return open(name);
    }

    private Catalogue open(String name) throws IOException {
        CheckedFile content = CheckedFile.open(folder.resolve(name), () -> {});
        return Catalogue.read(content.id(), content);
    }

    private void damage(String name, int offset) throws IOException {
        try (FileChannel channel = FileChannel.open(folder.resolve(name), StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(64), offset);
        }
    }

    @Test
    void aLabelsRowIsHiddenFromAnArtistWithoutReadingAllOfItsTracks() throws IOException {
        Catalogue catalogue = store("only", "Title", "Rival", Catalogue.EMPTY);
        damage("only", 200_000);
        KeyJudge judge =
                new KeyJudge(catalogue.within(new Scope(Map.of("artist", List.of("Ada")), "")), catalogue.id());

        assertThat(judge.allowsListing(RIVAL)).isFalse();
        assertThatThrownBy(() -> catalogue.itemsWith(Map.of("label", "Rival")).toList())
                .isInstanceOf(CheckedFile.UnreadableException.class);
    }

    @Test
    void aSearchGoesByTheDetailThatFewestRowsShare() throws IOException {
        try (CatalogueWriter writer = new CatalogueWriter(folder.resolve("only"), "track")) {
            for (int track = 0; track < TRACKS; track++) {
                writer.add(List.of("t" + track, "Title", "Bo", "Noon", "Rival", track == 0 ? "2026" : "2020"));
            }
            writer.finish(Catalogue.EMPTY, Set.of());
        }
        Catalogue catalogue = open("only");
        damage("only", 200_000);
        Map<String, String> fresh = Map.of("label", "Rival", "released", "2026");

        assertThat(catalogue.itemsWith(fresh)).containsExactly("t0");
        assertThat(catalogue.rowsToSearchFor(fresh)).isOne();
        assertThat(catalogue.rowsToSearchFor(Map.of("label", "Rival"))).isEqualTo(TRACKS);
    }

    @ParameterizedTest
    @CsvSource({"Title, Other, " + AMONG_FORMER_ROWS, "Other, Rival, " + AMONG_PRESENT_ROWS})
    void aLabelsTracksAreNotAllReadOnceAllHaveChanged(String title, String label, int damaged) throws IOException {
        Catalogue counted = store("counted", "Title", "Rival", Catalogue.EMPTY);
        Catalogue present = store("present", title, label, counted);
        damage("present", damaged);
        KeyJudge judge = new KeyJudge(present.within(new Scope(Map.of(), "2026-03-06T00:00Z")), counted.id());

        assertThat(judge.allowsListing(RIVAL)).isTrue();
    }
}
