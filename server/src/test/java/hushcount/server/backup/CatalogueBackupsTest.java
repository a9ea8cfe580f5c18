package hushcount.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.admin.Ticket;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.Token;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogueBackupsTest {
    private static final String CONTENT = "Adalbert";

    @TempDir
    Path folder;

    private CheckedFile copy;
    private final CatalogueBackups backups = new CatalogueBackups(new CatalogueStore() {
        @Override
        public Optional<CheckedFile> content(String id) {
            return Optional.of(copy);
        }

        @Override
        public void share(byte[] content) {
            throw new UnsupportedOperationException("no day has prices here");
        }

        @Override
        public Path scratch() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void requireRoom(long bytes) {}

        @Override
        public void store(String operator, Instant restoredFrom, Supplier<Ticket> ticket, Draft draft) {
            throw new UnsupportedOperationException();
        }
    });

    @BeforeEach
    void open() throws IOException {
        copy = CheckedFile.open(Files.writeString(folder.resolve("copy"), CONTENT), () -> {});
    }

    @Test
    void aDamagedCopyIsRefusedSoThatAnotherNodeIsAsked() throws IOException {
        assertThat(read()).hasContent(CONTENT);
        damage();
        assertThatThrownBy(this::read).isInstanceOf(CheckedFile.UnreadableException.class);
    }

    @Test
    void aCopyThatIsDamagedOnItsWayOutNeverEnds() throws IOException {
        InputStream leaving = read();
        damage();
        assertThatThrownBy(leaving::readAllBytes).isInstanceOf(CheckedFile.UnreadableException.class);
    }

    private void damage() throws IOException {
        Files.writeString(folder.resolve("copy"), "E", StandardOpenOption.WRITE);
    }

    private InputStream read() throws IOException {
        ControllerState state = new PaperCluster(3, 0).state;
        View view = state.with(state.schedule().with(new StoredCatalogue(Token.hash(CONTENT), Instant.EPOCH)))
                .view();
        return backups.read(backups.fileOf(view).orElseThrow(), view);
    }
}
