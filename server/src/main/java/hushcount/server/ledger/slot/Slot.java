package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.server.store.HugePages;
import hushcount.server.store.RawMemory;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * One day's listeners in a range of hashes: their cap states, their plays by key, and a filter of their ids. It lives in
 * one {@link Region} outside the heap, so it must be closed. One thread may use it at a time.
 *
 * <p>A slot that has replayed another's effects gives the same verdicts from then on, whichever of those effects a {@link
 * Repacker} had taken into the image of either.
 */
public final class Slot implements AutoCloseable {
    private final HashRange range;
    private @Nullable Region region;
    private boolean onlyIds;

    Slot(HashRange range, Region region) {
        this.range = range;
        this.region = region;
    }

    /** A slot whose filter has room for so many ids. With more, it grows, and is slower. */
    public static Slot empty(Calibration calibration, HashRange range, long expectedIds) {
        return new Slot(
                range,
                emptyRegion(new HeadLayout(calibration.parameters()), IdFilter.Size.of(calibration, expectedIds)));
    }

    /**
     * Opens an image of the same day, or the part of it that lies in the range.
     *
     * @param hasMemoryToSpare whether a large slot may grow in huge pages, which save time and waste a megabyte on average
     */
    public static Slot read(
            Calibration calibration, HashRange range, long imageBytes, ImageSource from, boolean hasMemoryToSpare)
            throws IOException {
        var layout = new HeadLayout(calibration.parameters());
        HugePages pages = Region.reserve(imageBytes, hasMemoryToSpare);
        try {
            MemorySegment image = pages.memory().asSlice(Region.IMAGE_OFFSET, imageBytes);
            from.fill(image);
            ImageTrailer trailer = ImageTrailer.readFrom(image, layout.keys);
            var records = new Records(layout, image.address(), trailer.recordBytes());
            records.skipBefore(range.first());
            long first = records.address();
            int listeners = records.skipThrough(range.last());
            if (listeners < trailer.listeners()) {
                long filter = image.address() + trailer.filterOffset();
                trailer = trailer.withRecords(records.address() - first, listeners);
                try (HugePages _ = pages) {
                    pages = copyOf(trailer, first, filter);
                }
            }
            return new Slot(range, indexed(pages, layout, trailer, hasMemoryToSpare));
        } catch (IOException | RuntimeException e) {
            pages.close();
            throw e;
        }
    }

    private static HugePages copyOf(ImageTrailer part, long records, long filter) {
        HugePages pages = Region.reserve(part.imageBytes(), false);
        long image = pages.memory().address() + Region.IMAGE_OFFSET;
        RawMemory.copy(records, image, part.recordBytes());
        RawMemory.copy(filter, image + part.filterOffset(), part.filter().bytes());
        return pages;
    }

    private static Region emptyRegion(HeadLayout layout, IdFilter.Size filter) {
        ImageTrailer trailer = ImageTrailer.withoutListeners(layout.keys, filter);
        return indexed(Region.reserve(trailer.imageBytes(), false), layout, trailer, false);
    }

    static Region indexed(HugePages pages, HeadLayout layout, ImageTrailer trailer, boolean hasMemoryToSpare) {
        var region = new Region(pages, layout, trailer, hasMemoryToSpare);
        Listeners.beginIndex(region, trailer.listeners());
        var records = new Records(layout, region.start() + Region.IMAGE_OFFSET, trailer.recordBytes());
        for (; records.hasMore(); records.skip()) {
            Listeners.index(region, records.address());
        }
        return region;
    }

    public HashRange range() {
        return range;
    }

    /** The memory that it takes. */
    public long bytes() {
        return region().residentBytes();
    }

    public int listeners() {
        return region().listeners;
    }

    /** False only if no effect had this listener and id. It spares a read of the files, and must not decide a verdict. */
    public boolean mayHaveId(long listenerHash, long id) {
        return region().filter.mayHave(IdFilter.hash(listenerHash, id));
    }

    /** Applies a few effects by a {@link Replayer} of their own. */
    public void replay(Effects effects) {
        try (var replayer = new Replayer(this, effects.length())) {
            replayer.add(effects);
            replayer.finish();
        }
    }

    /** Frees all but the filter, once the day takes no more events. Replaying then only adds ids. */
    public void keepOnlyIds() {
        if (!onlyIds) {
            Region whole = region();
            Region bare = emptyRegion(whole.layout, whole.filter.size());
            whole.filter.copyTo(bare);
            whole.close();
            region = bare;
            onlyIds = true;
        }
    }

    boolean hasOnlyIds() {
        return onlyIds;
    }

    /** Nothing else stops a read of memory that was given back. */
    Region region() {
        Region open = region;
        if (open == null) {
            throw new IllegalStateException("the slot is closed");
        }
        return open;
    }

    @Override
    public void close() {
        if (region != null) {
            region.close();
            region = null;
        }
    }
}
