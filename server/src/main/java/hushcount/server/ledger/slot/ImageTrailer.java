package hushcount.server.ledger.slot;

import hushcount.server.store.RawMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The end of a slot's image, which says what comes before it. It is last because a checkpoint writes the image as it makes it.
 *
 * <pre>
 * image:   {@linkplain HeadLayout records} in the order of their listeners, padding to a cache line, id filter, trailer
 * trailer: a version, and these components in their order
 * </pre>
 *
 * @param largestSizeBits of any record's table
 * @param salt see {@link Region#salt}
 */
record ImageTrailer(int keys, long recordBytes, int listeners, int largestSizeBits, long salt, IdFilter.Size filter) {
    static final int BYTES = RawMemory.LINE_BYTES;

    private static final int VERSION = 1;

    static ImageTrailer withoutListeners(int keys, IdFilter.Size filter) {
        return new ImageTrailer(keys, 0, 0, 0, 0, filter);
    }

    static ImageTrailer readFrom(MemorySegment image, int keys) throws IOException {
        return readFrom(image, image.byteSize(), keys);
    }

    /** From the last bytes of an image of that size. */
    static ImageTrailer readFrom(MemorySegment end, long imageBytes, int keys) throws IOException {
        if (imageBytes < BYTES) {
            throw new IOException("a slot's image is shorter than its trailer");
        }
        ByteBuffer in = end.asSlice(end.byteSize() - BYTES).asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        int version = in.getInt();
        if (version != VERSION) {
            throw new IOException("a slot's image has version " + version + ", and this hushcount reads " + VERSION);
        }
        var trailer = new ImageTrailer(
                in.getInt(),
                in.getLong(),
                in.getInt(),
                in.getInt(),
                in.getLong(),
                new IdFilter.Size(in.getInt(), in.getLong()));
        if (trailer.keys != keys) {
            throw new IOException("a slot's image is of a day with another number of rollups");
        }
        if (trailer.imageBytes() != imageBytes) {
            throw new IOException(
                    "a slot's image has " + imageBytes + " bytes, and its trailer says " + trailer.imageBytes());
        }
        return trailer;
    }

    MemorySegment encode() {
        return MemorySegment.ofArray(ByteBuffer.allocate(BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(VERSION)
                .putInt(keys)
                .putLong(recordBytes)
                .putInt(listeners)
                .putInt(largestSizeBits)
                .putLong(salt)
                .putInt(filter.lines())
                .putLong(filter.room())
                .array());
    }

    ImageTrailer withRecords(long bytes, int count) {
        return new ImageTrailer(keys, bytes, count, largestSizeBits, salt, filter);
    }

    ImageTrailer withFilter(IdFilter.Size other) {
        return new ImageTrailer(keys, recordBytes, listeners, largestSizeBits, salt, other);
    }

    long offsetOfFilterLine(long idHash) {
        return IdFilter.line(filterOffset(), filter.lines(), idHash);
    }

    long filterOffset() {
        return RawMemory.roundUp(recordBytes, RawMemory.LINE_BYTES);
    }

    long imageBytes() {
        return filterOffset() + filter.bytes() + BYTES;
    }
}
