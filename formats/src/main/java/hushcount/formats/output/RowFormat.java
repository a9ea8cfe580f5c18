package hushcount.formats.output;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The formats of an answer. */
public enum RowFormat {
    JSON("application/json"),
    NDJSON("application/x-ndjson"),
    CSV("text/csv; charset=utf-8"),
    PARQUET("application/vnd.apache.parquet");

    private final String mediaType;

    RowFormat(String mediaType) {
        this.mediaType = mediaType;
    }

    public String mediaType() {
        return mediaType;
    }

    /** Also the value of the {@code format} parameter. */
    public String extension() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** The summary's members stand beside {@code rows} in JSON; the other formats have rows only. */
    public RowWriter open(OutputStream out, List<Column> columns, Map<String, ?> summary) throws IOException {
        return switch (this) {
            case JSON -> JsonRows.document(out, columns, summary);
            case NDJSON -> JsonRows.lines(out, columns);
            case CSV -> new CsvRows(out, columns);
            case PARQUET -> new ParquetRows(out, columns);
        };
    }
}
