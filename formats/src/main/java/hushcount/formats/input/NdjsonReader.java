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
            int length = input.lineFeed();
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
}
