package hushcount.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredFileTest {
    private static final int PIECE = StoredFile.PIECE_BYTES;

    @Test
    void aGrowingLogKeepsEveryVersionWholeAndNeverGivesANameTwoContents() {
        Map<String, StoredFile.Piece> written = new HashMap<>();
        StoredFile file = new StoredFile(3, "id", false, 0, "n1");
        for (long length : new long[] {1, PIECE - 1, PIECE, PIECE + 1, 3L * PIECE, 5L * PIECE + 7}) {
            StoredFile grown = file.grownTo(length);
            grown.piecesFrom(file.bytes())
                    .forEach(piece ->
                            assertThat(written.put(piece.name(), piece)).isNull());
            file.shortPiece().ifPresent(outgrown -> written.remove(outgrown.name()));

            assertThat(written.values()).containsExactlyInAnyOrderElementsOf(grown.pieces());
            assertThat(grown.pieces().stream()
                            .mapToLong(StoredFile.Piece::bytes)
                            .sum())
                    .isEqualTo(length);
            file = grown;
        }
    }
}
