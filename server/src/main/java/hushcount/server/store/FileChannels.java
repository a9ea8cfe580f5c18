package hushcount.server.store;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Reads and writes at a place in a file, where one call of the channel may do only a part. */
public final class FileChannels {
    private static final int PIECE_BYTES = 256 << 10;

    private FileChannels() {}

    /** {@code Files.readAllBytes} would leave the thread a native buffer of the file's size, for as long as it lives. */
    public static byte[] readInPieces(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            byte[] bytes = new byte[Math.toIntExact(channel.size())];
            for (int at = 0; at < bytes.length; at += PIECE_BYTES) {
                if (!readFully(channel, ByteBuffer.wrap(bytes, at, Math.min(PIECE_BYTES, bytes.length - at)), at)) {
                    throw new EOFException(file + " shrank while it was read");
                }
            }
            return bytes;
        }
    }

    public static void writeFully(FileChannel channel, ByteBuffer bytes, long position) throws IOException {
        for (long at = position; bytes.hasRemaining(); ) {
            at += channel.write(bytes, at);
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
