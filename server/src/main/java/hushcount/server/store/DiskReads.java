package hushcount.server.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A disk reports a bad sector as a failed read, and Btrfs and ZFS report every flipped bit so. That is damage too. */
public final class DiskReads {
    public interface Read<T> {
        T run() throws IOException;
    }

    private DiskReads() {}

    /** Runs a read that can be repeated, and throws {@link UnreadableFileException} if the disk fails it twice. */
    public static <T> T attempt(Path file, Read<T> read) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return read.run();
            } catch (IOException e) {
                // A failure to open the file, or a closed channel, has a class of its own.
                if (e.getClass() != IOException.class) {
                    throw e;
                }
                if (tries == 2) {
                    throw new UnreadableFileException(file, e);
                }
            }
        }
    }

    /** Whether the file is there, and the disk fails to read its start. */
    public static boolean failFor(Path file) throws IOException {
        try (InputStream input = open(file)) {
            var _ = input.read();
            return false;
        } catch (NoSuchFileException e) {
            return false;
        } catch (UnreadableFileException e) {
            return true;
        }
    }

    public static InputStream open(Path file) throws IOException {
        return new FilterInputStream(Files.newInputStream(file)) {
            @Override
            public int read() throws IOException {
                return attempt(file, in::read);
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                return attempt(file, () -> in.read(bytes, offset, length));
            }
        };
    }
}
