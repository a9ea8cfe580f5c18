package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Says where in an image a listener's record is. It cuts the records into <i>stretches</i> of about a disk's block, and knows the first
 * hash of each. Listeners who share a hash are in one stretch. It takes a 250th of the image's bytes.
 */
public final class ImageIndex {
    private static final int STRETCH_BYTES = 4096;

    final ImageTrailer trailer;

    /** Less {@link Long#MIN_VALUE}, so that their signed order is the hashes' unsigned one. */
    private final long[] firstHashes;
    /** One more than there are stretches. */
    private final long[] offsets;

    private ImageIndex(ImageTrailer trailer, long[] firstHashes, long[] offsets) {
        this.trailer = trailer;
        this.firstHashes = firstHashes;
        this.offsets = offsets;
    }

    /** Reads all of the records. */
    public static ImageIndex of(Calibration calibration, long imageBytes, ImageParts image) throws IOException {
        var layout = new HeadLayout(calibration.parameters());
        MemorySegment end = MemorySegment.ofArray(new byte[(int) Math.min(imageBytes, ImageTrailer.BYTES)]);
        image.read(imageBytes - end.byteSize(), end);
        ImageTrailer trailer = ImageTrailer.readFrom(end, imageBytes, layout.keys);
        long[] firstHashes = new long[Math.toIntExact(trailer.recordBytes() / STRETCH_BYTES + 1)];
        long[] offsets = new long[firstHashes.length + 1];
        int stretches = 0;
        try (var window = new ImageWindow(image)) {
            for (long offset = 0, lastHash = 0; offset < trailer.recordBytes(); ) {
                long shownEnd = Math.min(trailer.recordBytes(), offset + ImageWindow.USUAL_BYTES);
                long base = window.read(offset, shownEnd) - offset;
                do {
                    long hash = HeadLayout.hash(base + offset);
                    if (stretches == 0 || (offset - offsets[stretches - 1] >= STRETCH_BYTES && hash != lastHash)) {
                        firstHashes[stretches] = hash - Long.MIN_VALUE;
                        offsets[stretches++] = offset;
                    }
                    lastHash = hash;
                    offset = layout.nextRecord(base + offset) - base;
                } while (offset + layout.headBytes <= shownEnd);
            }
        }
        offsets[stretches] = trailer.recordBytes();
        return new ImageIndex(trailer, Arrays.copyOf(firstHashes, stretches), Arrays.copyOf(offsets, stretches + 1));
    }

    public int listeners() {
        return trailer.listeners();
    }

    /** The only one that can hold listeners of that hash, or -1. */
    int stretchOf(long hash) {
        int found = Arrays.binarySearch(firstHashes, hash - Long.MIN_VALUE);
        return found >= 0 ? found : -found - 2;
    }

    long startOf(int stretch) {
        return offsets[stretch];
    }

    long endOf(int stretch) {
        return offsets[stretch + 1];
    }
}
