package hushcount.formats.input.parquet;

import io.airlift.compress.Decompressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.lz4.Lz4HadoopStreams;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Parquet's own codecs need Hadoop's libraries, which are far larger than this program. */
final class Codecs implements CompressionCodecFactory {
    /** Writers aim at 1 MiB, and DuckDB at 100. A damaged header must not ask for the whole heap. */
    private static final int MOST_PAGE_BYTES = 512 << 20;

    private interface Codec extends BytesInputDecompressor {
        /** Returns how many bytes it wrote. */
        int inflate(byte[] compressed, byte[] page) throws IOException;

        @Override
        default BytesInput decompress(BytesInput compressed, int size) throws IOException {
            if (size > MOST_PAGE_BYTES) {
                throw new IOException("a page has more than 512 MiB, the limit");
            }
            byte[] page = new byte[size];
            if (size > 0 && inflate(compressed.toInputStream().readNBytes((int) compressed.size()), page) != size) {
                throw new IOException("a page has another size than its header says");
            }
            return BytesInput.from(page);
        }

        @Override
        default void decompress(ByteBuffer in, int compressedSize, ByteBuffer out, int size) {
            throw new UnsupportedOperationException("only pages outside the heap are inflated in place");
        }

        @Override
        default void release() {}
    }

    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName name) {
        Codec codec = switch (name) {
            case UNCOMPRESSED -> (in, page) -> fill(new ByteArrayInputStream(in), page);
            case SNAPPY -> ofBlocks(new SnappyDecompressor());
            case ZSTD -> ofBlocks(new ZstdDecompressor());
            case LZ4_RAW -> ofBlocks(new Lz4Decompressor());
            case LZ4 -> Codecs::inflateEitherLz4;
            case GZIP -> (in, page) -> fill(new GZIPInputStream(new ByteArrayInputStream(in)), page);
            default ->
                throw new IllegalArgumentException(
                        "it is compressed with " + name + "; write it with snappy, zstd, gzip or lz4");
        };
        return codec;
    }

    /** Under this name Hadoop writes frames, which begin with a size that fits the page, and fastparquet one bare block. */
    private static int inflateEitherLz4(byte[] in, byte[] page) throws IOException {
        boolean isFramed = in.length > Integer.BYTES
                && Integer.compareUnsigned(ByteBuffer.wrap(in).getInt(), page.length) <= 0;
        return isFramed
                ? fill(new Lz4HadoopStreams().createInputStream(new ByteArrayInputStream(in)), page)
                : ofBlocks(new Lz4Decompressor()).inflate(in, page);
    }

    private static Codec ofBlocks(Decompressor blocks) {
        return (in, page) -> blocks.decompress(in, 0, in.length, page, 0, page.length);
    }

    /** It reads on past the page, since a stream checks its sum only at its end. */
    private static int fill(InputStream in, byte[] page) throws IOException {
        try (in) {
            int count = in.readNBytes(page, 0, page.length);
            return in.read() < 0 ? count : count + 1;
        }
    }

    @Override
    public BytesInputCompressor getCompressor(CompressionCodecName name) {
        throw new UnsupportedOperationException("these codecs only read");
    }

    @Override
    public void release() {}
}
