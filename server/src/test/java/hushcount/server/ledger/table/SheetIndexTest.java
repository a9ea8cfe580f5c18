package hushcount.server.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SheetIndexTest {
    /** Among this many, dozens of pairs share their whole code. */
    private static final int LISTENERS = 400_000;

    @Test
    void listenersThatShareTheirRoutingHashAreSpreadOutAndToldApart() {
        try (Memory memory = new Memory()) {
            SheetIndex index = new SheetIndex(memory, 5);
            SheetPools pools = new SheetPools(memory, index);
            for (int tag = 0; tag < LISTENERS; tag++) {
                assertThat(index.find(42, tag, 0)).isEqualTo(SheetIndex.ABSENT);
                long sheet = pools.take(Sheet.HEAD_BYTES);
                Sheet.begin(sheet, 42, tag, 0);
                index.add(sheet);
            }
            assertThat(IntStream.range(0, LISTENERS)
                            .filter(tag -> Sheet.tag(index.sheetAt(index.find(42, tag, 0))) != tag))
                    .isEmpty();
            assertThat(IntStream.range(0, LISTENERS).filter(tag -> {
                        int code = index.code(42, tag, 0);
                        return index.guess(code, index.home(code)) != index.find(42, tag, 0);
                    }))
                    .hasSizeBetween(1, 100);
        }
    }
}
