package hushcount.server.read.figure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PieceTest {
    /** A counter queues 64 large requests. A piece makes up to two, for its keys and for their tallies. */
    @ParameterizedTest
    @CsvSource({"7, 1000, 32", "1260, 900000, 2", "2006, 500000, 1", "7, 3000000, 2"})
    void aYearIsAskedForAFewDaysAtATime(int keysADay, long bytesADay, int daysAtOnce) {
        List<Piece> year = Collections.nCopies(365, new Piece(null, new int[] {0}, 0, 1, keysADay, bytesADay));

        List<List<Piece>> batches = Piece.batches(year);

        assertThat(batches.stream().flatMap(List::stream)).hasSize(365);
        assertThat(batches.stream().mapToInt(List::size).max()).hasValue(daysAtOnce);
    }
}
