package hushcount.cli.send;

import hushcount.cli.api.Failure;
import hushcount.formats.input.EventReader;
import hushcount.formats.input.GzipInput;
import hushcount.formats.input.ParsedEvent;
import hushcount.formats.input.UnseenNames;
import hushcount.formats.input.parquet.ParquetLines;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file of events, or standard input for the name "-". Either may be compressed with gzip, and a file may be Parquet.
 *
 * @param copy if the content is in an open file instead, to be read once. The path then only names it in messages.
 */
public record FileSource(Path file, @Nullable FileChannel copy) {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};

    public FileSource(Path file) {
        this(file, null);
    }

    boolean isStandardInput() {
        return file.toString().equals("-");
    }

    /** A pipe may bring events as they happen. */
    boolean mayBeEndless() {
        return !Files.isRegularFile(isStandardInput() ? Path.of("/dev/stdin") : file);
    }

    public void requireReadable() {
        if (!isStandardInput() && (Files.isDirectory(file) || !Files.isReadable(file))) {
            throw new Failure(file
                    + (Files.isDirectory(file)
                            ? " is a folder"
                            : Files.exists(file) ? " cannot be read" : " does not exist"));
        }
    }

    public void sendTo(Destination destination, RowRules rules) {
        Row row = new Row(rules.fields());
        String name = isStandardInput() ? "stdin" : file.toString();
        try (InputStream in = openAfter(destination, rules.namesEverRead());
                PipeInput pipe = new PipeInput(in, destination)) {
            EventReader.Format format = in instanceof ParquetLines ? EventReader.Format.NDJSON : rules.format();
            EventReader reader = EventReader.open(pipe, format, rules.layout(row.fields()), pipe);
            if (rules.followsCluster()) {
                reader.allowAbsentFields();
            }
            UnseenNames unseen = UnseenNames.ofConditions(rules.layout(row.fields()));
            for (ParsedEvent event = reader.next(); event != null; event = reader.next()) {
                unseen.note(event);
                if (event.isSkipped()) {
                    destination.skip();
                    continue;
                }
                rules.load(
                        row, new RowRules.Origin(name, event.line(), null, reader.recordParser()), event, event::raw);
                destination.add(row);
                if (!rules.fields().equals(row.fields())) {
                    row = new Row(rules.fields());
                    reader.changeLayout(rules.layout(row.fields()));
                    unseen = UnseenNames.ofConditions(rules.layout(row.fields()));
                }
            }
            // It is no failure, since a part of a mixed source may well lack a name.
            for (String unknown : unseen.names()) {
                Progress.note("No record of %s has \"%s\", which --where names. Check its spelling."
                        .formatted(name, unknown));
            }
        } catch (IOException e) {
            throw new Failure(name, e);
        }
    }

    /** The content, inflated if need be. Parquet comes as NDJSON. */
    public InputStream open() throws IOException {
        return open(List.of());
    }

    private InputStream open(List<String> namesRead) throws IOException {
        if (copy != null) {
            return ParquetLines.isParquet(copy)
                    ? ParquetLines.open(file, copy, namesRead)
                    : inflated(Channels.newInputStream(copy.position(0)));
        }
        requireReadable();
        return !isStandardInput() && ParquetLines.isParquet(file)
                ? ParquetLines.open(file, namesRead)
                : inflated(openRaw());
    }

    /** The rows of earlier files must not wait for a pipe's first bytes. */
    private InputStream openAfter(Destination earlierRows, List<String> namesRead) throws IOException {
        var _ = earlierRows.flush();
        return open(namesRead);
    }

    private InputStream openRaw() throws IOException {
        return isStandardInput() ? System.in : new FileInputStream(file.toFile());
    }

    private static InputStream inflated(InputStream raw) throws IOException {
        InputStream in = new BufferedInputStream(raw, BUFFER_BYTES);
        in.mark(GZIP_MAGIC.length);
        boolean gzip = Arrays.equals(in.readNBytes(GZIP_MAGIC.length), GZIP_MAGIC);
        in.reset();
        return gzip ? GzipInput.open(in, BUFFER_BYTES) : in;
    }
}
