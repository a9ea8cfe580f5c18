package hushcount.cli.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.send.Destination;
import hushcount.cli.send.Receipt;
import hushcount.cli.send.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SpoolTest {
    @Test
    void sortsByMinuteAndKeepsTheOrderWithinOneAcrossManySpills() throws IOException {
        Random random = new Random(1);
        TreeMap<Long, List<String>> expected = new TreeMap<>();
        List<String> found = new ArrayList<>();
        Destination collector = new Destination() {
            @Override
            public void add(Row row) {
                found.add(describe(row));
            }

            @Override
            public CompletableFuture<Receipt> flush() {
                return Receipt.FINAL.atOnce();
            }
        };
        try (Spool spool = new Spool(List.of("track"), true, 1000)) {
            Row row = new Row(List.of("track"));
            for (int line = 1; line <= 3000; line++) {
                byte[] raw = ("récord " + line).getBytes(UTF_8);
                row.begin("file" + line / 1000, line, random.nextInt(50 * 60_000), () -> raw);
                for (int column = 0; column < row.columns(); column++) {
                    byte[] value = ("-é" + random.nextLong()).getBytes(UTF_8);
                    row.set(column, value, 1, value.length - 1);
                }
                expected.computeIfAbsent(row.timeMillis() / 60_000, _ -> new ArrayList<>())
                        .add(describe(row));
                spool.add(row);
            }
            assertThat(spool.finish()).containsExactly(0);
            for (Spool.Minute minute : spool.minutesOf(new Days(0, 0))) {
                spool.sendTo(collector::add, minute);
            }
        }
        assertThat(found)
                .isEqualTo(expected.values().stream().flatMap(List::stream).toList());
    }

    private static String describe(Row row) {
        return List.of(
                        row.source(),
                        row.line(),
                        row.timeMillis(),
                        new String(row.raw(), UTF_8),
                        row.value(0),
                        row.value(1),
                        row.value(2))
                .toString();
    }
}
