package hushcount.server.store;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Room on disk for what a state machine cannot hold in memory. Its files have no names, so nothing outlasts the process. */
public record Scratch(Path directory) {
    /** The directory is made if need be. */
    public Space open() throws IOException {
        Path file = Files.createTempFile(Directories.create(directory), "scratch-", "");
        return new Space(FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE));
    }

    /** One file. A buffer's position 0 lies at the offset. */
    public static final class Space implements Closeable {
        private final FileChannel channel;

        private Space(FileChannel channel) {
            this.channel = channel;
        }

        public void write(ByteBuffer bytes, long offset) throws IOException {
            while (bytes.hasRemaining()) {
                channel.write(bytes, offset + bytes.position());
            }
        }

        public void read(ByteBuffer into, long offset) throws IOException {
            while (into.hasRemaining()) {
                if (channel.read(into, offset + into.position()) < 0) {
                    throw new EOFException("a scratch file is cut short");
                }
            }
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
