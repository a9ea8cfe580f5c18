package hushcount.formats.input;

import java.io.IOException;

/** Reads one record by any layout, apart from its input. For any thread. */
public interface RecordParser {
    RecordParser JSON = (record, layout) -> new JsonEventParser(layout).parse(record);

    ParsedEvent parse(byte[] record, EventLayout layout) throws IOException;
}
