package hushcount.server.read.figure;

import hushcount.server.counter.query.Row;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * The rows of a page that wait for a slow reader, compressed so that they need no claim on the heap. Asking for thin pages would not do,
 * since a counter may have to work out its whole release for each.
 */
final class ParkedRows {
    private static final int ROWS_AT_ONCE = 512;
    private static final int MOST_BYTES = 512 << 10;

    private final Queue<byte[]> runs = new ArrayDeque<>();

    /** Returns how many of the first rows it has taken. */
    int park(List<Row> rows) {
        int taken = 0;
        for (int bytes = 0; taken < rows.size() && bytes < MOST_BYTES; ) {
            ByteWriter out = new ByteWriter();
            for (int row = 0; row < ROWS_AT_ONCE && taken < rows.size() && out.size() < MOST_BYTES / 4; row++) {
                rows.get(taken++).writeTo(out);
            }
            byte[] run = readAll(new DeflaterInputStream(new ByteArrayInputStream(out.toByteArray())));
            runs.add(run);
            bytes += run.length;
        }
        return taken;
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    List<Row> takeSome() {
        ByteReader in = new ByteReader(readAll(new InflaterInputStream(new ByteArrayInputStream(runs.remove()))));
        List<Row> rows = new ArrayList<>();
        while (in.hasRemaining()) {
            rows.add(Row.readFrom(in));
        }
        return rows;
    }

    private static byte[] readAll(InputStream in) {
        try (in) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
