package hushcount.server.catalogue;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.Json;
import hushcount.server.admin.Refusal;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the file of a {@link Catalogue}. Rows stream to the disk, and only {@link #finish} takes heap. */
public final class CatalogueWriter implements CatalogueInput.Sink, Closeable {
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
    @Override
    public void add(List<String> cells) throws IOException {
        int bytesBefore = out.size();
        for (int cell = 0; cell < CELLS; cell++) {
            byte[] text = cell < cells.size() ? cells.get(cell).getBytes(UTF_8) : new byte[0];
            out.writeChar(text.length);
            out.write(text);
            filled.set(cell, filled.get(cell) || text.length > 0);
        }
        rows++;
        checkRoomSince(bytesBefore);
        if (out.size() + (long) rows * filled.cardinality() * Long.BYTES > (long) MOST_MEBIBYTES << 20) {
            throw new Refusal(413, "A catalogue takes at most 2,000 MiB: its text, and about 60 bytes a row.");
        }
    }

    public int rows() {
        return rows;
    }

    /** What {@link #finish} takes: an index and, for a history, the first edition of each new row and a bit for each old one. */
    public long heapBytesToFinish(Catalogue replaced) {
        return replaced.places() == 0 ? (long) Long.BYTES * rows : heapBytesWithHistory(rows, replaced);
    }

    public List<String> columns() {
        return filled.stream()
                .skip(1)
                .mapToObj(cell -> Catalogue.DETAILS.get(cell - 1))
                .toList();
    }

    /** For a catalogue that need not tell of earlier ones. */
    public void finish() throws IOException {
        finish(Catalogue.EMPTY, Set.of());
    }

    /** Takes over from the replaced catalogue what reads of the days that were counted with these editions need. */
    public void finish(Catalogue replaced, Set<String> countedWith) throws IOException {
        boolean continues = !field.isEmpty() && replaced.field().equals(field);
        if (!continues
                && countedWith.stream()
                        .anyMatch(edition -> replaced.edition(edition).isPresent())) {
            throw new Refusal(
                    409,
                    ("The catalogue was not stored: earlier days were counted with records of %s, which one of %s cannot keep."
                                    + " 'admin catalogue remove --forget' gives them up.")
                            .formatted(replaced.field(), field));
        }
        Set<String> kept = continues ? KeptEditions.of(replaced, countedWith) : Set.of();
        finish(replaced, kept, columns(), HistoryWriter.Past.NONE);
    }

    /** Writes a file that reads as {@code base} does, in all its editions, and also has these of another catalogue of that field. */
    public static void merge(Path path, Catalogue base, Catalogue other, Set<String> editions, LongConsumer roomCheck)
            throws IOException {
        try (var writer = new CatalogueWriter(path, base.field(), roomCheck)) {
            writer.copyRowsOf(base);
            writer.finish(other, KeptEditions.of(other, editions), base.columns(), HistoryWriter.Past.of(base));
        }
    }

    public static long heapBytesToMerge(Catalogue base, Catalogue other) {
        return heapBytesWithHistory(base.places(), other);
    }

    private static long heapBytesWithHistory(int newRows, Catalogue replaced) {
        long oldRows = replaced.places();
        return Long.BYTES * (newRows + oldRows) + (long) Character.BYTES * newRows + oldRows / Byte.SIZE;
    }

    /** In their order, so that each keeps its place in the index of items. */
    private void copyRowsOf(Catalogue base) throws IOException {
        int[] offsets = IntStream.range(0, base.places())
                .map(place -> (int) base.entry(0, place))
                .sorted()
                .toArray();
        for (int offset : offsets) {
            ByteBuffer stored = base.bytesOfRow(offset);
            byte[] row = new byte[stored.remaining()];
            stored.get(row);
            out.write(row);
            checkRoomSince(out.size() - row.length);
        }
        rows = base.rows();
    }

    private void checkRoomSince(int bytesBefore) {
        if (out.size() >> 20 > bytesBefore >> 20) {
            roomCheck.accept(out.size());
        }
    }

    private void finish(Catalogue replaced, Set<String> kept, List<String> columns, HistoryWriter.Past past)
            throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int firstFormerOffset = out.size();
            HistoryWriter history = examine(map(arena), replaced, kept, past);
            var summary =
                    new Catalogue.Summary(field, columns, rows, history == null ? null : history.sizeBeside(columns));
            if (history != null) {
                requireRoomFor(history, summary);
                history.writeFormerRows(out);
            }
            Catalogue.Bytes written = map(arena);
            long[] index = sortedBy(0, written, new long[summary.places()]);
            if (history != null) {
                history.writeTo(out, index, firstFormerOffset);
            }
            write(index);
            for (String column : summary.indexed()) {
                write(sortedBy(1 + Catalogue.DETAILS.indexOf(column), written, index));
            }
            byte[] json = Json.write(summary);
            out.write(json);
            out.writeInt(json.length);
            out.writeInt(history == null ? Catalogue.VERSION_WITHOUT_HISTORY : Catalogue.VERSION);
            out.flush();
        }
    }

    /** Null if no history is kept. Its index is garbage before the next is made, or a large catalogue would not fit the heap. */
    private @Nullable HistoryWriter examine(
            Catalogue.Bytes written, Catalogue replaced, Set<String> kept, HistoryWriter.Past past) {
        long[] index = sortedBy(0, written, new long[rows + past.formerRows()]);
        if (past.editions().isEmpty()) {
            requireFewRowsOfEachItem(index, written);
        }
        return kept.isEmpty() && past.editions().isEmpty()
                ? null
                : new HistoryWriter(replaced, kept, written, index, past);
    }

    private Catalogue.Bytes map(Arena arena) throws IOException {
        out.flush();
        try (FileChannel channel = FileChannel.open(path)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                    .asByteBuffer()::slice;
        }
    }

    private void requireRoomFor(HistoryWriter history, Catalogue.Summary summary) {
        long bytes = out.size() + history.bytesOfFormerRows() + summary.historyBytes() + summary.indexBytes();
        if (bytes > (long) MOST_MEBIBYTES << 20) {
            throw new Refusal(
                    413,
                    "With the records that earlier days were counted with, the catalogue would take more than 2,000 MiB."
                            + " Removing the stored one with --forget first gives those records up.");
        }
        roomCheck.accept(bytes);
    }

    /** Fills an index of one cell of every row. */
    private static long[] sortedBy(int cell, Catalogue.Bytes written, long[] index) {
        for (int row = 0, at = 0; row < index.length; row++, at = Catalogue.skip(written, at, CELLS)) {
            index[row] = (long) Catalogue.hash(Catalogue.cell(written, at, cell)) << Integer.SIZE | at;
        }
        Arrays.sort(index);
        return index;
    }

    private void write(long[] index) throws IOException {
        for (long entry : index) {
            out.writeLong(entry);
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
