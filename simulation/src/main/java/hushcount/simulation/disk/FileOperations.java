package hushcount.simulation.disk;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileTime;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What {@link Files} and {@link FileChannel#open} do on a {@link Disk}. */
final class FileOperations extends FileSystemProvider {
    private final Mount mount;

    FileOperations(Mount mount) {
        this.mount = mount;
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        boolean writes = options.contains(StandardOpenOption.WRITE) || options.contains(StandardOpenOption.APPEND);
        if (writes
                && (options.contains(StandardOpenOption.CREATE_NEW)
                        || (options.contains(StandardOpenOption.CREATE) && !exists(path)))) {
            create(path, mount.disk.newFile());
        }
        Inode inode = require(path);
        if (writes && options.contains(StandardOpenOption.TRUNCATE_EXISTING) && inode instanceof FileContent file) {
            mount.disk.truncate(file, 0);
        }
        if (options.contains(StandardOpenOption.DELETE_ON_CLOSE)) {
            delete(path);
        }
        return new OpenFile(
                mount, inode, options.contains(StandardOpenOption.APPEND) ? new Attributes(inode).size() : 0);
    }

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options, attributes);
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path path, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        List<Path> entries = new ArrayList<>();
        for (String name : directory(path).entries.keySet()) {
            if (filter.accept(path.resolve(name))) {
                entries.add(path.resolve(name));
            }
        }
        return new DirectoryStream<>() {
            @Override
            public Iterator<Path> iterator() {
                return entries.iterator();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void createDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
        create(path, new Inode.Directory());
    }

    @Override
    public void createLink(Path link, Path existing) throws IOException {
        create(link, require(existing));
    }

    @Override
    public void delete(Path path) throws IOException {
        requireReplaceable(path, require(path));
        mount.disk.name(naming(path, null));
    }

    @Override
    public void copy(Path from, Path to, CopyOption... options) throws IOException {
        if (List.of(options).contains(StandardCopyOption.REPLACE_EXISTING)) {
            deleteIfExists(to);
        }
        Files.write(to, Files.readAllBytes(from), StandardOpenOption.CREATE_NEW);
    }

    @Override
    public void move(Path from, Path to, CopyOption... options) throws IOException {
        if (options.length == 0 && exists(to)) {
            throw new FileAlreadyExistsException(to.toString());
        }
        requireReplaceable(to, find(to));
        mount.disk.name(naming(to, require(from)), naming(from, null));
    }

    @Override
    public boolean exists(Path path, LinkOption... options) {
        return mount.isOpen() && find(path) != null;
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        require(path);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        return type.cast(new Attributes(require(path)));
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) throws IOException {
        FileContent file = (FileContent) require(path);
        return Map.of("ino", file.number, "nlink", file.links, "creationTime", new Attributes(file).creationTime());
    }

    @Override
    public FileStore getFileStore(Path path) {
        return new DiskSpace(mount.disk);
    }

    @Override
    public String getScheme() {
        return "simulated";
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> env) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path getPath(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isSameFile(Path one, Path other) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isHidden(Path path) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        return type.cast(new BasicFileAttributeView() {
            @Override
            public String name() {
                return "basic";
            }

            @Override
            public BasicFileAttributes readAttributes() throws IOException {
                return new Attributes(require(path));
            }

            @Override
            public void setTimes(FileTime modified, FileTime accessed, FileTime created) throws IOException {
                ((FileContent) require(path)).modifiedMillis = modified.toMillis();
            }
        });
    }

    @Override
    public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    private void create(Path path, Inode inode) throws IOException {
        if (exists(path)) {
            throw new FileAlreadyExistsException(path.toString());
        }
        mount.disk.name(naming(path, inode));
    }

    private Disk.Naming naming(Path path, @Nullable Inode inode) throws IOException {
        return new Disk.Naming(
                directory(Objects.requireNonNull(path.getParent())),
                path.getFileName().toString(),
                inode);
    }

    private static void requireReplaceable(Path path, @Nullable Inode inode) throws IOException {
        if (inode instanceof Inode.Directory directory && !directory.entries.isEmpty()) {
            throw new DirectoryNotEmptyException(path.toString());
        }
    }

    private Inode.Directory directory(Path path) throws IOException {
        if (require(path) instanceof Inode.Directory directory) {
            return directory;
        }
        throw new NotDirectoryException(path.toString());
    }

    private Inode require(Path path) throws IOException {
        mount.requireMounted();
        Inode inode = find(path);
        if (inode == null) {
            throw new NoSuchFileException(path.toString());
        }
        return inode;
    }

    private @Nullable Inode find(Path path) {
        Inode inode = mount.disk.root;
        for (Path name : DiskPath.namesOf(path)) {
            inode = inode instanceof Inode.Directory directory ? directory.entries.get(name.toString()) : null;
        }
        return inode;
    }
}
