package hushcount.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.output.RowFormat;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutputNameTest {
    @ParameterizedTest
    @CsvSource({
        "top.CSV, CSV, false",
        "top.parquet.gz, PARQUET, true",
        "top.json, JSON, false",
        "top.jsonl, NDJSON, false",
        "top.gz, NDJSON, true",
        "old.csv/top, NDJSON, false",
        "top.2026-03-06, NDJSON, false",
        "-, NDJSON, false"
    })
    void theEndingChoosesTheFormat(Path file, RowFormat format, boolean compressed) {
        assertThat(new OutputName(file).format(RowFormat.NDJSON)).isEqualTo(format);
        assertThat(new OutputName(file).isCompressed()).isEqualTo(compressed);
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.xlsx", "top.tsv", "top.csv.zst", "top.tsv.gz"})
    void anyOtherEndingIsRefusedWithTheFormats(Path file) {
        assertThatThrownBy(() -> new OutputName(file).format(RowFormat.NDJSON))
                .hasMessageContaining(".json, .ndjson, .csv, .parquet");
    }
}
