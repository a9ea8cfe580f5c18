package hushcount.server.store;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Reads and writes at a place in a file, where one call of the channel may do only a part. */
public final class FileChannels {
    private static final int PIECE_BYTES = 256 << 10;

    private FileChannels() {}

    public static void writeFully(FileChannel channel, ByteBuffer bytes, long position) throws IOException {
        for (long at = position; bytes.hasRemaining(); ) {
            at += channel.write(bytes, at);
        }
    }

    /**
     * Makes sure that the disk has a part of a file. After a failed sync, Linux shows the bytes from its cache and calls
     * later syncs a success, but never writes them.
     */
    public static void writeAgain(Path file, long from, long to) throws IOException {
        copyPart(file, file, from, to);
    }

    /** Writes a part of a file to the same place in the target, and syncs that. */
    public static void copyPart(Path file, Path target, long from, long to) throws IOException {
        ByteBuffer piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, to - from));
        try (FileChannel input = FileChannel.open(file);
                FileChannel output = FileChannel.open(target, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            for (long next = from; next < to; next += PIECE_BYTES) {
                long at = next;
                int length = (int) Math.min(PIECE_BYTES, to - at);
                if (!DiskReads.attempt(
                        file, () -> readFully(input, piece.clear().limit(length), at))) {
                    throw new EOFException(file + " shrank while it was read");
                }
                writeFully(output, piece.flip(), at);
            }
            output.force(false);
        }
    }

    /** Without the zeros at its end. What cannot be read is not taken for zeros. */
    public static long unpaddedSize(Path file) throws IOException {
        long end = Files.size(file);
        byte[] piece = new byte[(int) Math.min(PIECE_BYTES, end)];
        try (FileChannel channel = FileChannel.open(file)) {
            while (end > 0) {
                int length = (int) Math.min(piece.length, end);
                var _ = readFully(channel, ByteBuffer.wrap(piece, 0, length), end - length);
                for (; length > 0; length--, end--) {
                    if (piece[length - 1] != 0) {
                        return end;
                    }
                }
            }
            return 0;
        } catch (IOException unreadable) {
            return end;
        }
    }

    /** Returns false if the file ends before the buffer is full. */
    public static boolean readFully(FileChannel channel, ByteBuffer bytes, long position) throws IOException {
        long start = position - bytes.position();
        while (bytes.hasRemaining()) {
            if (channel.read(bytes, start + bytes.position()) < 0) {
                return false;
            }
        }
        return true;
    }
}
