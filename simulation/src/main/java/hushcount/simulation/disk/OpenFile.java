package hushcount.simulation.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** An open file of a {@link Disk}, or an open directory, which can only be synced. */
final class OpenFile extends FileChannel {
    private final Mount mount;
    private final Inode inode;
    private long position;

    OpenFile(Mount mount, Inode inode, long position) {
        this.mount = mount;
        this.inode = inode;
        this.position = position;
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        int length = read(target, position);
        position += Math.max(0, length);
        return length;
    }

    @Override
    public int read(ByteBuffer target, long at) throws IOException {
        mount.disk.failIf(Disk.Condition.FAILS_READS);
        return content().read(target, at);
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        int length = write(source, position);
        position += length;
        return length;
    }

    @Override
    public int write(ByteBuffer source, long at) throws IOException {
        int length = source.remaining();
        mount.disk.write(content(), source, at);
        return length;
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public FileChannel position(long newPosition) {
        position = newPosition;
        return this;
    }

    @Override
    public long size() throws IOException {
        return content().size();
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
        mount.disk.truncate(content(), size);
        position = Math.min(position, size);
        return this;
    }

    @Override
    public void force(boolean metaData) throws IOException {
        requireUsable();
        mount.disk.sync(mount, inode);
    }

    @Override
    public MemorySegment map(MapMode mode, long offset, long size, Arena arena) throws IOException {
        mount.disk.failIf(Disk.Condition.FAILS_READS);
        MemorySegment mapping = content().map(offset + size, arena).asSlice(offset);
        return mode.equals(MapMode.READ_ONLY) ? mapping.asReadOnly() : mapping;
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long offset, long size) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long from, long count, WritableByteChannel target) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long at, long count) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long at, long size, boolean shared) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long at, long size, boolean shared) {
        throw new UnsupportedOperationException();
    }

    @Override
    protected void implCloseChannel() {}

    private FileContent content() throws IOException {
        requireUsable();
        if (inode instanceof FileContent file) {
            return file;
        }
        throw new IOException("Is a directory");
    }

    private void requireUsable() throws IOException {
        mount.requireMounted();
        if (!isOpen()) {
            throw new ClosedChannelException();
        }
    }
}
