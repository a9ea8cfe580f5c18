package hushcount.formats.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParquetRowsTest {
    private static final int MEBIBYTE = 1 << 20;

    @Test
    void largeRowsAfterSmallOnesAreNotHeldBack() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ParquetRows rows = new ParquetRows(out, List.of(new Column("artist", Column.Type.TEXT)));
        for (int row = 0; row < 1000; row++) {
            rows.write(new Object[] {"a" + row});
        }
        for (int written = 1; written <= 20; written++) {
            rows.write(new Object[] {written + "a".repeat(MEBIBYTE)});
            assertThat(written - out.size() / MEBIBYTE)
                    .as("mebibytes held back")
                    .isLessThanOrEqualTo(5);
        }
    }
}
