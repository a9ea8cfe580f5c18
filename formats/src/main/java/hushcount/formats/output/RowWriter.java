package hushcount.formats.output;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes rows to a stream that it never closes. It is not closeable, so that a failure cannot end a file neatly. */
public interface RowWriter {
    /** One cell for each column. */
    void write(@Nullable Object[] cells) throws IOException;

    /** Ends the file, once every row was written. */
    void finish() throws IOException;
}
