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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyJudgeTest {
    /** A block far into the label's rows is damaged, so that reading them all would throw. */
    @Test
    void aLabelsRowIsHiddenFromAnArtistWithoutReadingAllOfItsTracks(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("catalogue");
        try (CatalogueWriter writer = new CatalogueWriter(file, "track")) {
            for (int track = 0; track < 10_000; track++) {
                writer.add(List.of("t" + track, "Title", "Bo", "Noon", "Rival", ""));
            }
            writer.finish();
        }
        CheckedFile content = CheckedFile.open(file, () -> {});
        Catalogue catalogue = Catalogue.read(content.id(), content);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(64), 200_000);
        }
        KeyJudge judge = new KeyJudge(catalogue.within(new Scope(Map.of("artist", List.of("Ada")), "")), content.id());

        assertThat(judge.allowsListing(Map.of("label", "Rival", "region", "US")))
                .isFalse();
        assertThatThrownBy(() -> catalogue.itemsWith(Map.of("label", "Rival")).toList())
                .isInstanceOf(CheckedFile.UnreadableException.class);
    }
}
