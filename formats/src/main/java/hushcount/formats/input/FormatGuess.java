package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.input.EventReader.Format;
import java.io.IOException;

/** Tells an input's format by its first lines, and reads no further than it must, since a pipe may have no more yet. */
final class FormatGuess {
    private static final int MOST_LINES_OF_A_LOG = 100;

    private FormatGuess() {}

    static Format of(Input input, EventLayout layout) throws IOException {
        int offset = input.pastBlanks(EventReader.MOST_RECORD_BYTES);
        if (input.at(offset) == '[') {
            // So starts "[INFO]" too, but no array of events.
            return Character.isLetterOrDigit(input.at(offset + 1)) && objectsFollow(input, offset)
                    ? Format.NDJSON
                    : Format.JSON;
        }
        if (JsonArrayReader.rowsOfAnswer(input, offset, layout) > 0) {
            return Format.JSON;
        }
        // Pasted NDJSON may start with comments or a code fence.
        while ("#/`".indexOf(input.at(offset)) >= 0) {
            offset = nextLine(input, offset);
        }
        if (input.at(offset) == '[' && (input.at(offset + 1) == '{' || Input.isBlank(input.at(offset + 1)))) {
            throw new BadInputException(
                    "a comment or a code fence stands above the JSON array; JSON has none, so take it out");
        }
        int lineEnd = input.find(offset, '\n', '\r');
        if (input.at(offset) != '{') {
            // What tail -c or split -b leaves of NDJSON starts in the middle of a record.
            boolean cut = lastOfLine(input, lineEnd) == '}' && input.at(nextLine(input, offset)) == '{';
            // No text starts with a zero byte, but a record that was saved from Kafka may.
            return cut
                            || input.at(0) == 0
                            || (!namesColumn(input, offset, lineEnd, layout) && objectsFollow(input, offset))
                    ? Format.NDJSON
                    : Format.CSV;
        }
        if (lastOfLine(input, lineEnd) == '{' && Input.isBlank(input.at(nextLine(input, offset)))) {
            throw new BadInputException("the JSON is spread over indented lines. Events must stand each on one line,"
                    + " as jq -c writes them, or all in one array");
        }
        return Format.NDJSON;
    }

    private static boolean namesColumn(Input input, int from, int to, EventLayout layout) {
        return to > from
                && CsvHeader.splitAtAnySeparator(new String(input.bytes(), input.start() + from, to - from, UTF_8))
                        .stream()
                        .anyMatch(cell -> CsvHeader.namesSource(cell, layout));
    }

    /** Whether a later line starts an object, as when a program has written its log among its events. */
    private static boolean objectsFollow(Input input, int from) throws IOException {
        int offset = from;
        for (int line = 0; line < MOST_LINES_OF_A_LOG; line++) {
            offset = input.find(offset, '\n', '\r') + 1;
            if (!input.comesSoon(offset) || input.at(offset) < 0) {
                return false;
            }
            if (input.at(offset) == '{' && input.at(offset + 1) == '"') {
                return true;
            }
        }
        return false;
    }

    private static int nextLine(Input input, int from) throws IOException {
        int end = input.find(from, '\n', '\r');
        return input.at(end) == '\r' && input.at(end + 1) == '\n' ? end + 2 : end + 1;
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
