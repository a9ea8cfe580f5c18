package hushcount.formats.input;

import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Compressed input. The JDK takes anything unreadable after a gzip member for the end, which would drop events. */
public final class GzipInput extends GZIPInputStream {
    private static final int TRAILER_BYTES = 8;
    /** Above what a trailer, a usual header and a block's code tables take together. */
    private static final int MOST_BYTES_WITHOUT_CONTENT = 1024;

    private final Counted compressed;
    private long filledBytes;

    private GzipInput(Counted compressed, int bufferBytes) throws IOException {
        super(compressed, bufferBytes);
        this.compressed = compressed;
    }

    public static InputStream open(InputStream compressed, int bufferBytes) throws IOException {
        try {
            return new GzipInput(new Counted(compressed), bufferBytes);
        } catch (EOFException e) {
            throw cutShort();
        }
    }

    @Override
    protected void fill() throws IOException {
        super.fill();
        filledBytes = compressed.readBytes;
    }

    @Override
    public int read(byte[] into, int from, int most) throws IOException {
        try {
            int count = super.read(into, from, most);
            if (count < 0 && inf.getRemaining() + compressed.readBytes - filledBytes != TRAILER_BYTES) {
                throw new ZipException("something unreadable follows the gzip data");
            }
            return count;
        } catch (EOFException e) {
            throw cutShort();
        }
    }

    /** The JDK promises a byte until the end, though a pipe may have none for hours. */
    @Override
    public int available() throws IOException {
        return (long) inf.getRemaining() + compressed.available() > MOST_BYTES_WITHOUT_CONTENT ? 1 : 0;
    }

    /** The JDK's own has no message. */
    private static ZipException cutShort() {
        return new ZipException("the gzip data is cut short");
    }

    private static final class Counted extends FilterInputStream {
        long readBytes;

        Counted(InputStream in) {
            super(in);
        }

        @Override
        public int read() throws IOException {
            int next = in.read();
            readBytes += next < 0 ? 0 : 1;
            return next;
        }

        @Override
        public int read(byte[] into, int from, int most) throws IOException {
            int count = in.read(into, from, most);
            readBytes += Math.max(count, 0);
            return count;
        }
    }
}
