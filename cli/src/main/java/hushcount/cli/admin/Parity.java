package hushcount.cli.admin;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Collection;

/** The exclusive or of some files. That of a set's parity and all its files but one is the one that was left out. */
final class Parity {
    private static final int BLOCK_BYTES = 4 << 20;

    private Parity() {}

    /** Files count as zeros past their end. One is open at a time, since a day may have a thousand. */
    static void write(Collection<Path> files, long bytes, OutputStream out) throws IOException {
        for (long start = 0; start < bytes; start += BLOCK_BYTES) {
            byte[] sum = new byte[(int) Math.min(BLOCK_BYTES, bytes - start)];
            for (Path file : files) {
                try (FileChannel in = FileChannel.open(file)) {
                    byte[] block = Channels.newInputStream(in.position(start)).readNBytes(sum.length);
                    for (int i = 0; i < block.length; i++) {
                        sum[i] ^= block[i];
                    }
                }
            }
            out.write(sum);
        }
    }
}
