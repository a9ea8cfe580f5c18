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

    /** Can read the last record's {@link ParsedEvent#raw} again, if it was an event or {@link ParsedEvent#lacksField}. */
    default RecordParser recordParser() {
        return RecordParser.JSON;
    }

    /**
     * Starts reading UTF-8, or UTF-16 with a byte-order mark. The caller closes the stream.
     *
     * @param format null to go by the first character
     * @throws BadInputException for a CSV header that lacks a column, or JSON that is not an array
     */
    static EventReader open(InputStream in, @Nullable Format format, EventLayout layout) throws IOException {
        Input input = Input.of(in);
        return switch (format != null ? format : guess(input)) {
            case NDJSON -> new NdjsonReader(input, layout);
            case JSON -> new JsonArrayReader(input, layout);
            case CSV -> new CsvReader(input, layout);
        };
    }

    private static Format guess(Input input) throws IOException {
        int offset = input.pastBlanks(MOST_RECORD_BYTES);
        if (input.at(offset) == '[') {
            return Format.JSON;
        }
        // Pasted NDJSON may start with comments or a code fence.
        while ("#/`".indexOf(input.at(offset)) >= 0) {
            offset = input.find(offset, '\n', '\n') + 1;
        }
        int lineEnd = input.find(offset, '\n', '\n');
        if (input.at(offset) != '{') {
            // What tail -c or split -b leaves of NDJSON starts in the middle of a record.
            boolean cut = lastOfLine(input, lineEnd) == '}' && input.at(lineEnd + 1) == '{';
            // No text starts with a zero byte, but a record that was saved from Kafka may.
            return cut || input.at(0) == 0 ? Format.NDJSON : Format.CSV;
        }
        if (lastOfLine(input, lineEnd) == '{' && Input.isBlank(input.at(lineEnd + 1))) {
            throw new BadInputException("the JSON is spread over indented lines. Events must stand each on one line,"
                    + " as jq -c writes them, or all in one array");
        }
        return Format.NDJSON;
    }

    /** The last byte before the line's end that is not white space. */
    private static int lastOfLine(Input input, int lineEnd) throws IOException {
        int offset = lineEnd - 1;
        while (offset >= 0 && Input.isBlank(input.at(offset))) {
            offset--;
        }
        return offset < 0 ? Input.END : input.at(offset);
    }
}
