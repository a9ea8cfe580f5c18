package hushcount.wire;

import java.util.zip.CRC32C;

/** The checksum of every format, for bytes that lie in one array. */
public final class Crc {
    private Crc() {}

    public static int of(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
