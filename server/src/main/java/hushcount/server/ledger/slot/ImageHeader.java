package hushcount.server.ledger.slot;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import hushcount.server.store.HugePages;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** The start of a slot's image: a version, and then these components in their order. It has all that is not in the parts. */
record ImageHeader(
        int keys,
        HashRange range,
        boolean onlyIds,
        IdFilter filter,
        long listBytes,
        int listeners,
        int listenerRoom,
        long salt,
        int plays,
        int indexedPlays,
        int playRoom,
        int expectedPlays) {
    private static final int VERSION = 1;

    static ImageHeader of(Region region, HashRange range, boolean onlyIds) {
        return new ImageHeader(
                region.keys,
                range,
                onlyIds,
                region.filter,
                region.listBytes,
                region.listeners,
                region.listenerRoom,
                region.salt,
                region.plays,
                region.indexedPlays,
                region.playRoom,
                region.expectedPlays);
    }

    void writeTo(MemorySegment image) {
        buffer(image)
                .putInt(VERSION)
                .putInt(keys)
                .putLong(range.first())
                .putLong(range.last())
                .putInt(onlyIds ? 1 : 0)
                .putLong(filter.capacity)
                .putInt(filter.lines)
                .putInt(filter.layers)
                .putLong(filter.room)
                .putLong(listBytes)
                .putInt(listeners)
                .putInt(listenerRoom)
                .putLong(salt)
                .putInt(plays)
                .putInt(indexedPlays)
                .putInt(playRoom)
                .putInt(expectedPlays);
    }

    static ImageHeader readFrom(MemorySegment image, int keys) throws IOException {
        if (image.byteSize() < Region.HEADER_BYTES) {
            throw new IOException("a slot's image is shorter than its header");
        }
        ByteBuffer in = buffer(image);
        int version = in.getInt();
        if (version != VERSION) {
            throw new IOException("a slot's image has version " + version + ", and this hushcount reads " + VERSION);
        }
        if (in.getInt() != keys) {
            throw new IOException("a slot's image is of a day with another number of rollups");
        }
        return new ImageHeader(
                keys,
                new HashRange(in.getLong(), in.getLong()),
                in.getInt() != 0,
                new IdFilter(in.getLong(), in.getInt(), in.getInt(), in.getLong()),
                in.getLong(),
                in.getInt(),
                in.getInt(),
                in.getLong(),
                in.getInt(),
                in.getInt(),
                in.getInt(),
                in.getInt());
    }

    /** The region whose image the pages hold. */
    Region regionIn(HugePages pages, long imageBytes) throws IOException {
        Region region = new Region(pages, keys, filter);
        region.listBytes = listBytes;
        region.listeners = listeners;
        region.listenerRoom = listenerRoom;
        region.salt = salt;
        region.plays = plays;
        region.indexedPlays = indexedPlays;
        region.playRoom = playRoom;
        region.expectedPlays = expectedPlays;
        region.locate();
        if (region.usedBytes() != imageBytes) {
            throw new IOException("a slot's image has " + imageBytes + " bytes, and its header " + region.usedBytes());
        }
        return region;
    }

    private static ByteBuffer buffer(MemorySegment image) {
        return image.asSlice(0, Region.HEADER_BYTES).asByteBuffer().order(LITTLE_ENDIAN);
    }
}
