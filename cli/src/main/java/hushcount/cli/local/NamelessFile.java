package hushcount.cli.local;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;

/** A temporary file for listeners' data. It has no name from the moment that it is opened, so not even a kill leaves it behind. */
public final class NamelessFile {
    private NamelessFile() {}

    public static FileChannel open() throws IOException {
        return FileChannel.open(Files.createTempFile("hushcount-", ".events"), READ, WRITE, DELETE_ON_CLOSE);
    }
}
