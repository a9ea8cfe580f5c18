package hushcount.server.raft.log;

import hushcount.server.store.DiskReads;
import hushcount.server.store.FileChannels;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Reads a segment's file a part at a time. All of a node's replicas read theirs at a start, and whole files would not fit its heap. */
final class SegmentWindow implements AutoCloseable {
    /** A larger read would leave the thread a native buffer of that size, for as long as it lives. */
    private static final int PIECE_BYTES = 256 << 10;

    private final Path file;
    private final FileChannel channel;
    private final int size;
    private byte[] bytes = {};
    private int start;
    private int end;

    SegmentWindow(Path file, int size) throws IOException {
        this.file = file;
        this.size = size;
        channel = FileChannel.open(file);
    }

    int size() {
        return size;
    }

    /** So many bytes from an offset on, or fewer if the file ends. They are valid until the next call. */
    ByteBuffer at(int offset, int mostBytes) throws IOException {
        int length = Math.min(mostBytes, size - offset);
        if (offset < start || offset + length > end) {
            load(offset, Math.min(Math.max(length, PIECE_BYTES), size - offset));
        }
        return ByteBuffer.wrap(bytes, offset - start, length).slice();
    }

    /** Whether the file has only zeros there, or ends before. */
    boolean isBlank(int from, int to) throws IOException {
        for (int offset = from; offset < Math.min(to, size); offset += PIECE_BYTES) {
            for (ByteBuffer piece = at(offset, Math.min(PIECE_BYTES, to - offset)); piece.hasRemaining(); ) {
                if (piece.get() != 0) {
                    return false;
                }
            }
        }
        return true;
    }

    private void load(int offset, int length) throws IOException {
        if (bytes.length < length) {
            bytes = new byte[length];
        }
        start = offset;
        end = offset;
        while (end < offset + length) {
            int piece = Math.min(PIECE_BYTES, offset + length - end);
            if (!DiskReads.attempt(
                    file, () -> FileChannels.readFully(channel, ByteBuffer.wrap(bytes, end - start, piece), end))) {
                throw new EOFException(file + " shrank while it was read");
            }
            end += piece;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
