package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Cuts a JSON array into its elements by brackets and quotes alone, so that a fault inside one spoils no other. */
final class JsonArrayReader implements EventReader {
    private final Input input;
    private JsonEventParser parser;
    private long line = 1;
    private boolean closed;
    private final boolean inAnswer;

    JsonArrayReader(Input input, EventLayout layout) throws IOException {
        this.input = input;
        parser = new JsonEventParser(layout);
        skipBlanks();
        int rows = rowsOfAnswer(input, 0, layout);
        inAnswer = rows > 0;
        for (int offset = 0; offset < rows; offset++) {
            line += input.at(offset) == '\n' ? 1 : 0;
        }
        input.consume(rows);
        if (skipBlanks() != '[') {
            throw broken("JSON input must be an array of events; one object a line is NDJSON (application/x-ndjson)");
        }
        input.consume(1);
    }

    /** An answer in JSON is an object that ends with its rows. Returns the offset of their array, or 0 for other input. */
    static int rowsOfAnswer(Input input, int from, EventLayout layout) throws IOException {
        if (!layout.listsKeys() || input.at(from) != '{') {
            return 0;
        }
        String lastText = "";
        for (int offset = from + 1, depth = 1; depth > 0 && input.at(offset) >= 0; offset++) {
            int b = input.at(offset);
            if (b == '[' && depth == 1 && lastText.equals("rows")) {
                return offset;
            } else if (b == '"') {
                int start = offset + 1;
                offset = closingQuote(input, start);
                lastText = input.at(offset) == '"'
                        ? new String(input.bytes(), input.start() + start, offset - start, UTF_8)
                        : "";
            }
            depth += b == '{' || b == '[' ? 1 : b == '}' || b == ']' ? -1 : 0;
        }
        return 0;
    }

    @Override
    public void changeLayout(EventLayout layout) {
        parser = new JsonEventParser(layout);
    }

    @Override
    public @Nullable ParsedEvent next() throws IOException {
        int first = skipBlanks();
        if (first == ']' && !closed) {
            closed = true;
            input.consume(1);
            first = skipBlanks();
            if (inAnswer && first == '}') {
                input.consume(1);
                first = skipBlanks();
            }
        }
        if (closed) {
            if (first != Input.END) {
                throw broken("malformed JSON: more follows the end of the array");
            }
            return null;
        }
        long firstLine = line;
        int length = elementLength();
        int from = input.start();
        ParsedEvent event = parser.parse(input.bytes(), from, from + length, firstLine);
        input.consume(input.at(length) == ',' ? length + 1 : length);
        return event;
    }

    /** Up to the comma or bracket that follows the element. Counts its lines too. */
    private int elementLength() throws IOException {
        int depth = 0;

        boolean whole = false;
        for (int offset = 0; ; offset++) {
            int b = input.at(offset);
            if (b < 0) {
                throw broken(b == Input.TOO_FAR ? TOO_LONG : "malformed JSON: the input ends before the array does");
            } else if (depth == 0 && offset > 0 && (b == ',' || b == ']')) {
                return offset;
            } else if (depth == 0 && (b == ',' || b == '}' || (whole && !Input.isBlank(b)))) {
                throw broken("malformed JSON: the array's events must be separated by single commas");
            } else if (b == '{' || b == '[') {
                depth++;
            } else if (b == '}' || b == ']') {
                whole = --depth == 0;
            } else if (b == '"') {
                offset = closingQuote(input, offset + 1);
            } else if (b == '\n') {
                line++;
            }
        }
    }

    private static int closingQuote(Input input, int from) throws IOException {
        int offset = input.find(from, '"', '\\');
        while (input.at(offset) == '\\') {
            offset = input.find(offset + 2, '"', '\\');
        }
        return offset;
    }

    private int skipBlanks() throws IOException {
        for (; Input.isBlank(input.at(0)); input.consume(1)) {
            line += input.at(0) == '\n' ? 1 : 0;
        }
        return input.at(0);
    }

    private BadInputException broken(String reason) {
        return new BadInputException("line " + line + ": " + reason);
    }
}
