package hushcount.cli.setup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** Keeps a second process out of a directory. The system releases the lock when its holder dies. */
public final class DirectoryLock implements AutoCloseable {
    /** A process that was just killed holds its lock for a moment longer. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final FileChannel channel;

    private DirectoryLock(FileChannel channel) {
        this.channel = channel;
    }

    public static DirectoryLock acquire(Path directory) throws IOException {
        FileChannel channel = FileChannel.open(file(directory), CREATE, READ, WRITE);
        if (!Deadline.after(PATIENCE).await(() -> tryLock(channel))) {
            channel.close();
            throw inUse(directory);
        }
        channel.truncate(0).write(ByteBuffer.wrap((ProcessHandle.current().pid() + "\n").getBytes(US_ASCII)));
        return new DirectoryLock(channel);
    }

    public static Failure inUse(Path directory) {
        String process =
                holder(directory).map(found -> "process " + found.pid()).orElse("another process");
        return new Failure(directory + " is in use by " + process + ". Stop that first.");
    }

    /** The other process that holds this directory now. */
    public static Optional<ProcessHandle> holder(Path directory) {
        try {
            // A pid in a file that nobody has locked is stale, and may belong to any process by now.
            String pid = isHeld(directory) ? Files.readString(file(directory)).strip() : "";
            return pid.isEmpty() ? Optional.empty() : ProcessHandle.of(Long.parseLong(pid));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether another process holds it, even one that this one cannot see, as in another container. */
    public static boolean isHeld(Path directory) {
        try (FileChannel probe = FileChannel.open(file(directory), READ, WRITE)) {
            return !tryLock(probe);
        } catch (NoSuchFileException e) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path file(Path directory) {
        return directory.resolve("lock");
    }

    private static boolean tryLock(FileChannel channel) {
        try {
            return channel.tryLock() != null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
