package hushcount.cli.send;

import hushcount.cli.api.Failure;
import hushcount.server.ingest.EventLayout;
import hushcount.server.ingest.EventReader;
import hushcount.server.ingest.ParsedEvent;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** A file of events, or standard input for the name "-". Either may be compressed with gzip. */
record FileSource(Path file) {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};

    boolean isStandardInput() {
        return file.toString().equals("-");
    }

    void requireReadable() {
        if (!isStandardInput() && (Files.isDirectory(file) || !Files.isReadable(file))) {
            throw new Failure(file
                    + (Files.isDirectory(file)
                            ? " is a folder"
                            : Files.exists(file) ? " cannot be read" : " does not exist"));
        }
    }

    void sendTo(Destination destination, EventReader.@Nullable Format format, EventLayout layout) {
        String name = isStandardInput() ? "stdin" : file.toString();
        try (InputStream raw = isStandardInput() ? System.in : new FileInputStream(file.toFile());
                InputStream in = inflated(flushingWhenIdle(raw, destination))) {
            EventReader reader = EventReader.open(in, format, layout);
            for (ParsedEvent event = reader.next(); event != null; event = reader.next()) {
                destination.add(name, event);
            }
        } catch (EOFException e) {
            throw new Failure(name + " is cut short: its gzip stream has no end");
        } catch (IOException e) {
            throw new Failure(name, e);
        }
    }

    /** Events from a slow pipe must not wait for their batch to fill. */
    private static InputStream flushingWhenIdle(InputStream raw, Destination destination) {
        return new FilterInputStream(raw) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                if (available() == 0) {
                    var _ = destination.flush();
                }
                return super.read(bytes, offset, length);
            }
        };
    }

    private static InputStream inflated(InputStream raw) throws IOException {
        InputStream in = new BufferedInputStream(raw, BUFFER_BYTES);
        in.mark(GZIP_MAGIC.length);
        boolean gzip = Arrays.equals(in.readNBytes(GZIP_MAGIC.length), GZIP_MAGIC);
        in.reset();
        return gzip ? new GZIPInputStream(in, BUFFER_BYTES) : in;
    }
}
