package hushcount.formats.input;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One JSON object a line. */
final class NdjsonReader implements EventReader {
    private final Input input;
    private JsonEventParser parser;
    private long line;

    NdjsonReader(Input input, EventLayout layout) {
        this.input = input;
        parser = new JsonEventParser(layout);
    }

    @Override
    public void changeLayout(EventLayout layout) {
        parser = new JsonEventParser(layout);
    }

    @Override
    public @Nullable ParsedEvent next() throws IOException {
        while (input.at(0) != Input.END) {
            line++;
            input.skipByteOrderMark();
            int length = lineEnd();
            if (input.at(length) == Input.TOO_FAR) {
                input.skipLine();
                return parser.tooLong(line);
            }
            boolean blank = input.pastBlanks(length) == length;
            int from = input.start();
            input.consume(length + 1);
            if (!blank) {
                return parser.parse(input.bytes(), from, from + length, line);
            }
        }
        return null;
    }

    /** A carriage return is white space to JSON, so it ends a line only before an object that cannot be a value. */
    private int lineEnd() throws IOException {
        int end = input.find(0, '\n', '\r');
        while (input.at(end) == '\r' && (input.at(end + 1) != '{' || awaitsValue(end))) {
            end = input.find(end + 1, '\n', '\r');
        }
        return end;
    }

    private boolean awaitsValue(int offset) throws IOException {
        int last = offset;
        while (last > 0 && Input.isBlank(input.at(last))) {
            last--;
        }
        return "[,:".indexOf(input.at(last)) >= 0;
    }
}
