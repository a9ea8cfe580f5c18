package hushcount.simulation.disk;

import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import org.jspecify.annotations.Nullable;

/** A path on a simulated disk. A path of the real file system does the arithmetic on its names. */
record DiskPath(Mount mount, Path names) implements Path {
    static Path namesOf(Path path) {
        return ((DiskPath) path).names;
    }

    private @Nullable Path wrap(@Nullable Path other) {
        return other == null ? null : new DiskPath(mount, other);
    }

    @Override
    public FileSystem getFileSystem() {
        return mount;
    }

    @Override
    public boolean isAbsolute() {
        return names.isAbsolute();
    }

    @Override
    public @Nullable Path getRoot() {
        return wrap(names.getRoot());
    }

    @Override
    public @Nullable Path getFileName() {
        return wrap(names.getFileName());
    }

    @Override
    public @Nullable Path getParent() {
        return wrap(names.getParent());
    }

    @Override
    public int getNameCount() {
        return names.getNameCount();
    }

    @Override
    public Path getName(int index) {
        return new DiskPath(mount, names.getName(index));
    }

    @Override
    public Path subpath(int from, int to) {
        return new DiskPath(mount, names.subpath(from, to));
    }

    @Override
    public boolean startsWith(Path other) {
        return names.startsWith(namesOf(other));
    }

    @Override
    public boolean endsWith(Path other) {
        return names.endsWith(namesOf(other));
    }

    @Override
    public Path normalize() {
        return new DiskPath(mount, names.normalize());
    }

    @Override
    public Path resolve(Path other) {
        return new DiskPath(mount, names.resolve(namesOf(other)));
    }

    @Override
    public Path relativize(Path other) {
        return new DiskPath(mount, names.relativize(namesOf(other)));
    }

    @Override
    public Path toAbsolutePath() {
        return mount.getPath("/").resolve(this);
    }

    @Override
    public int compareTo(Path other) {
        return names.compareTo(namesOf(other));
    }

    @Override
    public String toString() {
        return names.toString();
    }

    /** The same on every run, as the order of a hash table must be. */
    @Override
    public int hashCode() {
        return names.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DiskPath path && path.mount.equals(mount) && path.names.equals(names);
    }

    @Override
    public URI toUri() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path toRealPath(LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public WatchKey register(WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
        throw new UnsupportedOperationException();
    }
}
