package hushcount.server.read.row;

import hushcount.formats.output.Column;
import hushcount.formats.output.RowFormat;
import hushcount.formats.output.RowWriter;
import hushcount.server.read.release.Counted;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An answer in flat rows, which may be fetched only as they are written. It can be written once.
 *
 * @param summary what JSON gives beside the rows
 */
public record Table(Map<String, ?> summary, List<Column> columns, Stream<@Nullable Object[]> rows, Counted counted) {
    public static @Nullable Object[] inFront(Object first, @Nullable Object[] cells) {
        @Nullable Object[] row = new Object[1 + cells.length];
        row[0] = first;
        System.arraycopy(cells, 0, row, 1, cells.length);
        return row;
    }

    /** Returns the number of rows. */
    public long writeTo(OutputStream out, RowFormat format) throws IOException {
        RowWriter writer = format.open(out, columns, summary);
        long count = 0;
        for (var row = rows.iterator(); row.hasNext(); count++) {
            writer.write(row.next());
        }
        writer.finish();
        return count;
    }

    public static @Nullable Object[] atEnd(@Nullable Object[] cells, Object last) {
        @Nullable Object[] longer = Arrays.copyOf(cells, cells.length + 1);
        longer[cells.length] = last;
        return longer;
    }
}
