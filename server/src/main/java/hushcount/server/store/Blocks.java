package hushcount.server.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The layout of a checksummed file: blocks of (length, checksum, bytes), ended by an empty block. The content starts with
 * the format's tag and version. Numbers are big-endian.
 */
final class Blocks {
    static final int HEADER_BYTES = 2 * Integer.BYTES;
    static final int MAX_CONTENT_BYTES = 1 << 16;

    private Blocks() {}

    /** Covers the block's number too, so that a block in the wrong place, or a run of zeros, does not pass. */
    static int checksum(long blockNumber, byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, ~blockNumber << 1));
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
