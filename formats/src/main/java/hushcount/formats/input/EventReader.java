package hushcount.formats.input;

import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads records one by one, in bounded memory. A bad record is reported as such and spoils no other. */
public interface EventReader {
    int MOST_RECORD_BYTES = 8 << 20;
    String TOO_LONG = "the record is longer than 8 MiB";

    enum Format {
        NDJSON,
        /** An array of objects. */
        JSON,
        CSV
    }

    /**
     * The next record, valid until the next call; null at the end.
     *
     * @throws BadInputException if there is no telling where the next record starts
     */
    @Nullable
    ParsedEvent next() throws IOException;

    /**
     * Reads the next records by another layout.
     *
     * @throws BadInputException for a CSV header that lacks one of its columns
     */
    void changeLayout(EventLayout layout) throws BadInputException;

    /**
     * For a caller whose key fields may be out of date. From now on a CSV header may lack their columns, and its rows then
     * {@link ParsedEvent#lacksField lack a field}.
     */
    default void allowAbsentFields() {}

    /** Can read the last record's {@link ParsedEvent#raw} again, if it was an event or {@link ParsedEvent#lacksField}. */
    default RecordParser recordParser() {
        return RecordParser.JSON;
    }

    /**
     * Starts reading UTF-8, or UTF-16 with a byte-order mark. The caller closes the stream.
     *
     * @param format null to go by the first lines
     * @throws BadInputException for a CSV header that lacks a column, or JSON that is not an array
     */
    static EventReader open(InputStream in, @Nullable Format format, EventLayout layout) throws IOException {
        return open(in, format, layout, Arrivals.CERTAIN);
    }

    /** The same, for an input that may stay open. */
    static EventReader open(InputStream in, @Nullable Format format, EventLayout layout, Arrivals arrivals)
            throws IOException {
        Input input = Input.of(in, arrivals);
        return switch (format != null ? format : FormatGuess.of(input, layout)) {
            case NDJSON -> new NdjsonReader(input, layout);
            case JSON -> new JsonArrayReader(input, layout);
            case CSV -> new CsvReader(input, layout);
        };
    }
}
