package hushcount.server.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Directory operations that survive a power cut. A file's name is durable only once its directory is synced. */
public final class Directories {
    private Directories() {}

    /** Waits until a file's content, or a directory's list of names, is on the disk. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    public static void syncParentOf(Path path) throws IOException {
        sync(parentOf(path));
    }

    public static void syncTree(Path directory) throws IOException {
        syncTree(directory, Set.of());
    }

    /** Leaves out files whose content is synced already. Their names are made durable all the same. */
    static void syncTree(Path directory, Set<Path> synced) throws IOException {
        for (Path path : walk(directory).reversed()) {
            if (!synced.contains(path)) {
                sync(path);
            }
        }
    }

    /** Creates the directory and any missing parents, durably. */
    public static Path create(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            create(parentOf(directory));
            Files.createDirectories(directory);
            syncParentOf(directory);
        } else if (mayBeUnsynced(directory)) {
            syncParentOf(directory);
        }
        return directory;
    }

    /** Its maker may have been killed before the sync, or may still wait for it. Nothing is put inside until then. */
    private static boolean mayBeUnsynced(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.findAny().isEmpty() && parent != null && Files.isWritable(parent);
        }
    }

    /** Renames a file or directory in one step, durably. Its content must be synced already. */
    public static void move(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        syncParentOf(to);
    }

    /** Deletes a file, or a directory and all it holds, if it exists. A power cut may leave a part. */
    public static void deleteTree(Path path) throws IOException {
        if (Files.exists(path)) {
            for (Path inner : walk(path).reversed()) {
                Files.deleteIfExists(inner);
            }
            syncParentOf(path);
        }
    }

    /** The directory's own entries, sorted; none if it does not exist. */
    public static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
        } catch (NoSuchFileException | NotDirectoryException _) {
            return List.of();
        }
    }

    /** The regular files at any depth, sorted. */
    public static List<Path> filesUnder(Path directory) throws IOException {
        return walk(directory, BasicFileAttributes::isRegularFile);
    }

    public static Path parentOf(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    private static List<Path> walk(Path root) throws IOException {
        return walk(root, _ -> true);
    }

    /** It goes by the attributes that the walk has read, since {@link Files#isRegularFile} is false if the disk does not answer. */
    private static List<Path> walk(Path root, Predicate<BasicFileAttributes> wanted) throws IOException {
        try (Stream<Path> paths = Files.find(root, Integer.MAX_VALUE, (_, attributes) -> wanted.test(attributes))) {
            return paths.sorted().toList();
        } catch (UncheckedIOException e) {
            throw new IOException("cannot list " + root, e);
        }
    }
}
