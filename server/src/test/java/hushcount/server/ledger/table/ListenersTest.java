package hushcount.server.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListenersTest {
    @Test
    void listenersThatShareTheirRoutingHashAreSpreadOverTheIndex() {
        try (Memory memory = new Memory()) {
            Listeners listeners = new Listeners(memory, 5);
            IntStream.range(0, 10_000).forEach(tag -> listeners.add(42, tag));
            assertThat(IntStream.range(0, 10_000).filter(tag -> listeners.guess(42, tag) == listeners.find(42, tag)))
                    .hasSizeGreaterThan(9_000);
        }
    }
}
