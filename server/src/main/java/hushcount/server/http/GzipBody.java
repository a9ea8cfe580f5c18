package hushcount.server.http;

import java.io.IOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** A compressed body. The JDK takes anything unreadable after a gzip member for the end, which would drop events. */
final class GzipBody extends GZIPInputStream {
    private static final int TRAILER_BYTES = 8;

    private final LimitedBody compressed;
    private long filledBytes;

    GzipBody(LimitedBody compressed) throws IOException {
        super(compressed, 16 << 10);
        this.compressed = compressed;
    }

    @Override
    protected void fill() throws IOException {
        super.fill();
        filledBytes = compressed.readBytes();
    }

    @Override
    public int read(byte[] into, int from, int most) throws IOException {
        int count = super.read(into, from, most);
        if (count < 0 && inf.getRemaining() + compressed.readBytes() - filledBytes != TRAILER_BYTES) {
            throw new ZipException("more follows the gzip data");
        }
        return count;
    }
}
