package hushcount.server.raft.standing;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.standing.IntactMark.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IntactMarkTest {
    @TempDir
    Path original;

    @TempDir
    Path other;

    private IntactMark mark;

    @BeforeEach
    void set() throws IOException {
        mark = new IntactMark(original);
        mark.set();
        mark.noteSynced(4);
    }

    @Test
    void aCopyIsToldFromItsOriginal() throws IOException {
        Files.copy(original.resolve("intact-5"), other.resolve("intact-5"));
        assertThat(load(original).state()).isEqualTo(State.INTACT);
        assertThat(load(other).state()).isEqualTo(State.COPY);
    }

    @Test
    void aHardLinkIsACopyOnceTheOriginalHasGoneOn() throws IOException {
        Files.createLink(other.resolve("intact-5"), original.resolve("intact-5"));
        mark.noteSynced(5);
        assertThat(load(original).state()).isEqualTo(State.INTACT);
        assertThat(load(other).state()).isEqualTo(State.COPY);
    }

    @Test
    void oldFilesThatAreCopiedOverTheFolderDoNotTakeASyncBack() throws IOException {
        byte[] old = Files.readAllBytes(original.resolve("intact-5"));
        mark.noteSynced(11);
        Files.write(original.resolve("intact-5"), old);
        assertThat(load(original).syncedIndex()).isEqualTo(11);
    }

    @Test
    void theMarkOfAnEarlierFormatIsBelievedOnce() throws IOException {
        Files.createFile(other.resolve("intact"));
        assertThat(load(other).state()).isEqualTo(State.INTACT);
        assertThat(other.resolve("intact")).doesNotExist();
        assertThat(load(other).state()).isEqualTo(State.INTACT);
    }

    private static IntactMark load(Path directory) throws IOException {
        var loaded = new IntactMark(directory);
        loaded.load();
        return loaded;
    }
}
