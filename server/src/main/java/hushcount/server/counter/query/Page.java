package hushcount.server.counter.query;

import java.util.List;

/** Listed rows in the order of their keys. Only the last page can be empty. */
public record Page(List<Row> rows, boolean last) {
    /** Where the page after this one starts. */
    public byte[] next() {
        return rows.getLast().key();
    }
}
