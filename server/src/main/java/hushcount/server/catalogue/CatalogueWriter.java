package hushcount.server.catalogue;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.Json;
import hushcount.server.admin.Refusal;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;

/** Writes the file of a {@link Catalogue}. Rows stream to the disk, and only {@link #finish} takes heap: 8 bytes a row. */
public final class CatalogueWriter implements Closeable {
    public static final int MOST_MEBIBYTES = 2000;
    /** Every answer that names an item holds and joins all its rows. */
    static final int MOST_ROWS_OF_ITEM = 1000;

    private static final int CELLS = 1 + Catalogue.DETAILS.size();

    private final Path path;
    private final String field;
    private final DataOutputStream out;
    private final LongConsumer roomCheck;
    private final BitSet filled = new BitSet();
    private int rows;

    public CatalogueWriter(Path path, String field) throws IOException {
        this(path, field, _ -> {});
    }

    /** @param roomCheck is told the size so far, for each MiB of rows, and may throw */
    public CatalogueWriter(Path path, String field, LongConsumer roomCheck) throws IOException {
        this.roomCheck = roomCheck;
        this.path = path;
        this.field = field;
        out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path), 1 << 16));
        filled.set(0);
    }

    /** Takes the item, and then each of {@link Catalogue#DETAILS} or empty text. The last ones may be left out. */
    public void add(List<String> cells) throws IOException {
        int mebibytesBefore = out.size() >> 20;
        for (int cell = 0; cell < CELLS; cell++) {
            byte[] text = cell < cells.size() ? cells.get(cell).getBytes(UTF_8) : new byte[0];
            out.writeChar(text.length);
            out.write(text);
            filled.set(cell, filled.get(cell) || text.length > 0);
        }
        rows++;
        if (out.size() >> 20 > mebibytesBefore) {
            roomCheck.accept(out.size());
        }
        if (out.size() + (long) rows * filled.cardinality() * Long.BYTES > (long) MOST_MEBIBYTES << 20) {
            throw new Refusal(413, "A catalogue takes at most 2,000 MiB: its text, and about 60 bytes a row.");
        }
    }

    public int rows() {
        return rows;
    }

    public List<String> columns() {
        return filled.stream()
                .skip(1)
                .mapToObj(cell -> Catalogue.DETAILS.get(cell - 1))
                .toList();
    }

    public void finish() throws IOException {
        out.flush();
        try (FileChannel channel = FileChannel.open(path);
                Arena arena = Arena.ofConfined()) {
            writeIndexes(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                    .asByteBuffer()::slice);
        }
        byte[] summary = Json.write(new Catalogue.Summary(field, columns(), rows));
        out.write(summary);
        out.writeInt(summary.length);
        out.writeInt(Catalogue.VERSION);
        out.flush();
    }

    private void writeIndexes(Catalogue.Bytes written) throws IOException {
        long[] index = new long[rows];
        for (int cell : filled.stream().toArray()) {
            for (int row = 0, at = 0; row < rows; row++, at = Catalogue.skip(written, at, CELLS)) {
                index[row] = (long) Catalogue.hash(Catalogue.cell(written, at, cell)) << Integer.SIZE | at;
            }
            Arrays.sort(index);
            if (cell == 0) {
                requireFewRowsOfEachItem(index, written);
            }
            for (long entry : index) {
                out.writeLong(entry);
            }
        }
    }

    private void requireFewRowsOfEachItem(long[] index, Catalogue.Bytes written) {
        for (int last = MOST_ROWS_OF_ITEM; last < index.length; last++) {
            if (index[last] >> Integer.SIZE == index[last - MOST_ROWS_OF_ITEM] >> Integer.SIZE) {
                String item = new String(Catalogue.cell(written, (int) index[last], 0), UTF_8);
                throw new Refusal(
                        400,
                        ("The catalogue was not stored: the %s \"%s\" has more than 1,000 records, the limit."
                                        + " Leave out repeats, and records whose id is a placeholder.")
                                .formatted(field, item));
            }
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
