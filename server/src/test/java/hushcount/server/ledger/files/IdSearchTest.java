package hushcount.server.ledger.files;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.ledger.slot.Effects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class IdSearchTest {
    private static final int COUNTED = 600;

    /** If each copy had to pass all the others, it would take a million million steps. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aFloodOfOneEventIsFoundAtOnceAndApartFromItsNeighbours() {
        int copies = 2_000_000;
        IdQueries queries = new IdQueries();
        for (int copy = 0; copy < copies; copy++) {
            queries.add(7, 1, 42);
        }
        int otherListener = queries.add(7, 2, 42);
        int otherId = queries.add(7, 1, 43);
        IdSearch search =
                new IdSearch(queries, IntStream.range(0, queries.size()).toArray());

        search.offer(7, 1, 42, COUNTED);

        assertThat(IntStream.range(0, copies).map(queries::mark).distinct()).containsExactly(COUNTED);
        assertThat(queries.mark(otherListener)).isEqualTo(Effects.NO_MARK);
        assertThat(queries.mark(otherId)).isEqualTo(Effects.NO_MARK);
        assertThat(search.isDone()).isFalse();

        search.offer(7, 2, 42, COUNTED);
        search.offer(7, 1, 43, COUNTED);

        assertThat(search.isDone()).isTrue();
    }
}
