package hushcount.cli.send;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import hushcount.cli.setup.PrivateFiles;
import hushcount.formats.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Appends each refused event to a file, as a line of JSON. Only its owner can read it: it names listeners. */
final class RefusalFile implements Refusals {
    private final FileChannel channel;
    private final boolean onDisk;
    private final OutputStream out;

    RefusalFile(Path file) throws IOException {
        boolean cutShort = Files.isRegularFile(file) && lacksLineEnd(file);
        channel = FileChannel.open(file, Set.of(CREATE, APPEND), PrivateFiles.OWNER_ONLY);
        onDisk = Files.isRegularFile(file);
        out = new BufferedOutputStream(Channels.newOutputStream(channel));
        if (cutShort) {
            out.write('\n');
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
        out.write(Json.write(refused));
        out.write('\n');
    }

    @Override
    public void flush() throws IOException {
        out.flush();
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
