package hushcount.formats.input.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hushcount.formats.input.BadInputException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.MessageColumnIO;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * A Parquet file as NDJSON, a line for each row. So names, nesting, nulls and conditions mean what they do in JSON, and a refused row
 * can be shown and sent again. It holds one row group in memory, and of that only the chosen columns, compressed.
 */
public final class ParquetLines extends InputStream {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
    private static final int BATCH_BYTES = 1 << 18;
    private static final JsonFactory FACTORY =
            JsonFactory.builder().rootValueSeparator((String) null).build();

    private final ParquetFileReader file;
    private final MessageColumnIO columns;
    private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
    private final JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), lines);
    private final RowJson rowJson;
    private ByteBuffer batch = ByteBuffer.allocate(0);
    /** Decoding costs more than parsing the lines, so the next batch is made on another thread meanwhile. */
    private @Nullable CompletableFuture<ByteBuffer> upcoming;

    private @Nullable RecordReader<?> group;
    private long leftInGroup;
    private long rowsRead;

    private ParquetLines(ParquetFileReader file, Collection<String> names) {
        this.file = file;
        MessageType whole = file.getFileMetaData().getSchema();
        MessageType chosen = columnsFor(names, whole);
        String writer = file.getFileMetaData().getCreatedBy();
        file.setRequestedSchema(chosen);
        columns = new ColumnIOFactory(writer).getColumnIO(chosen, whole);
        rowJson = new RowJson(chosen, new ValueJson(json, writer), json);
    }

    /** False for a pipe, which is not touched: Parquet's index is at its end. */
    public static boolean isParquet(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            return false;
        }
        try (FileChannel content = FileChannel.open(file)) {
            return isParquet(content);
        }
    }

    public static boolean isParquet(FileChannel content) throws IOException {
        byte[] start = Channels.newInputStream(content.position(0)).readNBytes(MAGIC.length + 1);
        // A CSV header may start with those letters too, but no control character follows them.
        return start.length > MAGIC.length
                && Arrays.equals(start, 0, MAGIC.length, MAGIC, 0, MAGIC.length)
                && start[MAGIC.length] > '\r'
                && start[MAGIC.length] < ' ';
    }

    /** With every column. */
    public static InputStream open(Path file) throws IOException {
        return open(file, List.of());
    }

    /** With at least the columns that hold these names, such as {@code context.country}. */
    public static InputStream open(Path file, Collection<String> names) throws IOException {
        return open(file, FileChannel.open(file), names);
    }

    /** The same of a file that is open already, and which the stream closes. */
    public static InputStream open(Path file, FileChannel content, Collection<String> names) throws IOException {
        ParquetReadOptions options = ParquetReadOptions.builder(new PlainParquetConfiguration())
                .withCodecFactory(new Codecs())
                .usePageChecksumVerification()
                .build();
        try {
            return new ParquetLines(ParquetFileReader.open(new SeekableFile(file, content), options), names);
        } catch (IOException | RuntimeException e) {
            content.close();
            throw new BadInputException("the Parquet file is cut short, damaged or encrypted: " + causeOf(e));
        }
    }

    /** All of them if a name has none, so that the message about it can list those that there are. */
    private static MessageType columnsFor(Collection<String> names, MessageType whole) {
        List<Type> chosen = whole.getFields().stream()
                .filter(column -> names.stream().anyMatch(name -> holds(column, name)))
                .toList();
        boolean hasEach = names.stream().allMatch(name -> chosen.stream().anyMatch(column -> holds(column, name)));
        return hasEach && !chosen.isEmpty() ? new MessageType(whole.getName(), chosen) : whole;
    }

    private static boolean holds(Type column, String name) {
        return name.equals(column.getName()) || name.startsWith(column.getName() + ".");
    }

    /** It never waits, as a pipe would. */
    @Override
    public int available() {
        return Math.max(batch.remaining(), 1);
    }

    @Override
    public int read() throws IOException {
        return hasMore() ? batch.get() & 0xFF : -1;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        if (!hasMore()) {
            return -1;
        }
        int count = Math.min(length, batch.remaining());
        batch.get(bytes, offset, count);
        return count;
    }

    private boolean hasMore() throws IOException {
        if (!batch.hasRemaining()) {
            upcoming = upcoming == null ? startBatch() : upcoming;
            try {
                batch = upcoming.join();
            } catch (CompletionException e) {
                throw new BadInputException(
                        "the Parquet file cannot be read after row " + rowsRead + ": " + causeOf(e));
            }
            upcoming = batch.hasRemaining() ? startBatch() : upcoming;
        }
        return batch.hasRemaining();
    }

    private CompletableFuture<ByteBuffer> startBatch() {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return nextBatch();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    /** Whole lines of one row group, so that a fault in the next costs none of them. */
    private ByteBuffer nextBatch() throws IOException {
        while (leftInGroup == 0) {
            group = null;
            PageReadStore pages = file.readNextRowGroup();
            if (pages == null) {
                return ByteBuffer.allocate(0);
            }
            leftInGroup = pages.getRowCount();
            group = columns.getRecordReader(pages, rowJson);
        }
        lines.reset();
        int rows = 0;
        for (; rows < leftInGroup && lines.size() < BATCH_BYTES; rows++) {
            Objects.requireNonNull(group).read();
            json.writeRaw('\n');
        }
        json.flush();
        leftInGroup -= rows;
        rowsRead += rows;
        return ByteBuffer.wrap(lines.toByteArray());
    }

    /** The library's outer messages name only its own objects. */
    private static String causeOf(Throwable problem) {
        return problem.getCause() != null
                ? causeOf(problem.getCause())
                : Objects.requireNonNullElse(
                                problem.getMessage(), problem.getClass().getSimpleName())
                        .replaceAll("\\p{Cntrl}", " ");
    }

    @Override
    public void close() throws IOException {
        if (upcoming != null) {
            var _ = upcoming.exceptionally(_ -> batch).join();
        }
        file.close();
    }
}
