package hushcount.server.read.figure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.counter.query.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParkedRowsTest {
    private final ParkedRows parked = new ParkedRows();
    private final Random random = new Random(1);

    @Test
    void anOrdinaryPageIsKeptWholeSoThatNoCounterIsAskedAgain() {
        List<Row> page = IntStream.range(0, 1 << 16)
                .mapToObj(row -> new Row(
                        "track %06d, region %02d".formatted(row / 20, row % 20).getBytes(UTF_8),
                        random.nextInt(5000),
                        0))
                .toList();
        assertThat(parked.park(page)).isEqualTo(page.size());

        List<Row> taken = new ArrayList<>();
        while (!parked.isEmpty()) {
            taken.addAll(parked.takeSome());
        }
        assertThat(textOf(taken)).isEqualTo(textOf(page));
    }

    @Test
    void rowsThatCannotBeCompressedTakeUnderAMebibyte() {
        List<Row> page = new ArrayList<>();
        for (int row = 0; row < 1000; row++) {
            byte[] key = new byte[4096];
            random.nextBytes(key);
            page.add(new Row(key, row, 0));
        }
        assertThat(parked.park(page)).isBetween(1, 255);
    }

    private static List<String> textOf(List<Row> rows) {
        return rows.stream()
                .map(row -> new String(row.key(), UTF_8) + "=" + row.count())
                .toList();
    }
}
