package hushcount.cli.send;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import hushcount.cli.setup.PrivateFiles;
import hushcount.server.config.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Appends each refused event to a file, as a line of JSON. Only its owner can read it: it names listeners. */
final class RefusalFile implements Refusals {
    private final OutputStream out;

    RefusalFile(Path file) throws IOException {
        out = new BufferedOutputStream(
                Channels.newOutputStream(Files.newByteChannel(file, Set.of(CREATE, APPEND), PrivateFiles.OWNER_ONLY)));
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
