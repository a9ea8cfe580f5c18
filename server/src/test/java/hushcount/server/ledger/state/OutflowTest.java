package hushcount.server.ledger.state;

import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import hushcount.server.shuffle.outbox.Cursor;
import hushcount.wire.HashRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutflowTest {
    @Test
    void rowsAreNeverCutForAnotherMinuteThanTheOneBeingJudged() {
        var outflow = new Outflow(GENESIS, Cursor.first(1, NOON));
        var ahead = new Standing(HashRange.ALL, NOON + 1, 0, 0, List.of(), List.of());
        assertThatIllegalStateException().isThrownBy(() -> outflow.advance(ahead, ahead, 0, Entry.NO_SALT));
    }
}
