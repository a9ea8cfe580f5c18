package hushcount.server.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.identity.Token;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CatalogueBackupsTest {
    private static final String CONTENT = "Adalbert";

    private final byte[] copy = CONTENT.getBytes(UTF_8);
    private final CatalogueBackups backups = new CatalogueBackups(new CatalogueStore() {
        @Override
        public Optional<MemorySegment> content(String id) {
            return Optional.of(MemorySegment.ofArray(copy));
        }

        @Override
        public void store(String operator, Instant restoredFrom, Draft draft) {
            throw new UnsupportedOperationException();
        }
    });

    @Test
    void aDamagedCopyIsRefusedSoThatAnotherNodeIsAsked() throws IOException {
        assertThat(read()).hasContent(CONTENT);
        copy[0] = 'E';
        assertThatThrownBy(this::read)
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(503));
    }

    @Test
    void aCopyThatIsDamagedOnItsWayOutNeverEnds() throws IOException {
        InputStream leaving = read();
        copy[0] = 'E';
        assertThatThrownBy(leaving::readAllBytes).hasMessageContaining("damaged");
    }

    private InputStream read() throws IOException {
        ControllerState state = new PaperCluster(3, 0).state;
        View view = state.with(state.schedule().with(new StoredCatalogue(Token.hash(CONTENT), Instant.EPOCH)))
                .view();
        return backups.read(backups.fileOf(view).orElseThrow(), view);
    }
}
