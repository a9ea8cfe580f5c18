package hushcount.cli.send;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import hushcount.cli.setup.PrivateFiles;
import hushcount.formats.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Appends each refused event to a file, as a line of JSON. Only its owner can read it: it names listeners. */
final class RefusalFile implements Refusals {
    private static final int BYTES_WORTH_A_WRITE = 1 << 16;

    private final FileChannel channel;
    private final boolean onDisk;
    private final ByteArrayOutputStream lines = new ByteArrayOutputStream();

    RefusalFile(Path file) throws IOException {
        boolean cutShort = Files.isRegularFile(file) && lacksLineEnd(file);
        channel = FileChannel.open(file, Set.of(CREATE, APPEND), PrivateFiles.OWNER_ONLY);
        onDisk = Files.isRegularFile(file);
        if (cutShort) {
            lines.write('\n');
        }
    }

    /** A killed run may have left half a line, which must not spoil the next. */
    private static boolean lacksLineEnd(Path file) throws IOException {
        try (FileChannel in = FileChannel.open(file)) {
            return in.size() > 0
                    && Channels.newInputStream(in.position(in.size() - 1)).read() != '\n';
        }
    }

    @Override
    public void store() throws IOException {
        if (onDisk) {
            channel.force(false);
        }
    }

    @Override
    public boolean needsRecords() {
        return true;
    }

    @Override
    public void add(Refused refused) throws IOException {
        lines.writeBytes(Json.write(refused));
        lines.write('\n');
        if (lines.size() >= BYTES_WORTH_A_WRITE) {
            flush();
        }
    }

    /** Whole lines in one write, so that another process which appends to the file cannot come between their parts. */
    @Override
    public void flush() throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(lines.toByteArray());
        lines.reset();
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            flush();
        }
    }
}
