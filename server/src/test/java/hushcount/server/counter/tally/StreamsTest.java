package hushcount.server.counter.tally;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import hushcount.server.shuffle.outbox.Cursor;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamsTest {
    @Test
    void aStreamOnlyMovesForwardInItsOwnLedger() {
        var from = new Cursor(1, 5, 0, 99);
        var streams = new Streams(Position.write(List.of(from)), 100);
        for (Cursor wrong : List.of(new Cursor(1, 4, 0, 99), new Cursor(1, 6, 0, 98), new Cursor(2, 6, 0, 99))) {
            assertThatIllegalStateException().isThrownBy(() -> streams.advance(from, wrong, null));
        }
        streams.advance(from, new Cursor(1, 6, 0, 100), null);
        assertThat(streams.unsealed()).isEmpty();
    }
}
