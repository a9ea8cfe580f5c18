package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.server.store.HugePages;
import hushcount.server.store.RawMemory;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Picks what some events need out of a slot's image and tail: their listeners, and what the filter says of their ids. The result is a
 * small {@link Slot} that gives those events the verdicts of the whole one. It must judge no others. For one thread.
 */
public final class Excerpt {
    /** Nearly every effect of another listener then meets a clear bit. */
    private static final int BITS_A_LISTENER = 64;

    private static final long SPREAD = 0x9e37_79b9_7f4a_7c15L;

    /** The listeners' hashes less {@link Long#MIN_VALUE}, in order, and each once. */
    private final long[] listeners;
    /** The same for the ids' hashes. The lines of any filter are in this order. */
    private final long[] idHashes;

    private final long[] listenerBits;
    private final int bitShift;
    private final ByteWriter picked = new ByteWriter();

    private long copiedBytes;
    private int copiedRecords;

    /** For the first so many events of the arrays. */
    public Excerpt(long[] listenerHashes, long[] ids, int events) {
        listeners = inOrder(Arrays.copyOf(listenerHashes, events));
        idHashes = inOrder(IntStream.range(0, events)
                .mapToLong(event -> IdFilter.hash(listenerHashes[event], ids[event]))
                .toArray());
        long bits = Long.highestOneBit(2L * BITS_A_LISTENER * Math.max(1, listeners.length));
        listenerBits = new long[Math.toIntExact(bits / Long.SIZE)];
        bitShift = Long.numberOfLeadingZeros(bits - 1);
        for (int event = 0; event < events; event++) {
            long bit = bitOf(listenerHashes[event]);
            listenerBits[(int) (bit / Long.SIZE)] |= 1L << bit;
        }
    }

    public int listeners() {
        return listeners.length;
    }

    /** Reads the image's part. The filter gets room for so many more ids, of the tail's effects that will be picked. */
    public Slot read(Calibration calibration, HashRange range, ImageIndex index, ImageParts image, long tailIds)
            throws IOException {
        var layout = new HeadLayout(calibration.parameters());
        int[] stretches = stretchesIn(index);
        long mostRecordBytes = IntStream.of(stretches)
                .mapToLong(stretch -> index.endOf(stretch) - index.startOf(stretch))
                .sum();
        ImageTrailer trailer = index.trailer.withFilter(IdFilter.Size.of(calibration, idHashes.length + tailIds));
        HugePages pages = Region.reserveInSmallPages(
                trailer.withRecords(mostRecordBytes, 0).imageBytes());
        try (var window = new ImageWindow(image)) {
            long target = pages.memory().address() + Region.IMAGE_OFFSET;
            window.showAll(
                    stretches.length,
                    at -> index.startOf(stretches[at]),
                    at -> index.endOf(stretches[at]),
                    (at, address) -> copyRecords(
                            new Records(layout, address, index.endOf(stretches[at]) - index.startOf(stretches[at])),
                            target));
            Region region = Slot.indexed(pages, layout, trailer.withRecords(copiedBytes, copiedRecords), false);
            return withKnownIds(new Slot(range, region), index.trailer, window);
        } catch (IOException | RuntimeException e) {
            pages.close();
            throw e;
        }
    }

    /** Those of its listeners. They are only valid until the next call. */
    public Effects pick(Effects all) {
        picked.clear();
        for (int effect = all.offset(); effect < all.end(); effect = all.next(effect)) {
            if (wants(all.listenerHash(effect))) {
                int at = picked.reserve(all.next(effect) - effect);
                all.copy(effect, picked.array(), at);
            }
        }
        return Effects.in(picked);
    }

    private int[] stretchesIn(ImageIndex index) {
        int[] stretches = new int[listeners.length];
        int count = 0;
        for (long listener : listeners) {
            int stretch = index.stretchOf(listener + Long.MIN_VALUE);
            if (stretch >= 0 && (count == 0 || stretches[count - 1] != stretch)) {
                stretches[count++] = stretch;
            }
        }
        return Arrays.copyOf(stretches, count);
    }

    private void copyRecords(Records records, long target) {
        while (records.hasMore()) {
            long record = records.address();
            records.skip();
            if (wants(HeadLayout.hash(record))) {
                RawMemory.copy(record, target + copiedBytes, records.address() - record);
                copiedBytes += records.address() - record;
                copiedRecords++;
            }
        }
    }

    /** Adds the ids that the image's filter may have. The slot's own filter has room for them all, so its region stays where it is. */
    private Slot withKnownIds(Slot slot, ImageTrailer whole, ImageWindow window) throws IOException {
        try {
            window.showAll(
                    idHashes.length,
                    at -> whole.offsetOfFilterLine(idHashes[at] + Long.MIN_VALUE),
                    at -> whole.offsetOfFilterLine(idHashes[at] + Long.MIN_VALUE) + RawMemory.LINE_BYTES,
                    (at, line) -> {
                        if (IdFilter.has(line, idHashes[at] + Long.MIN_VALUE)) {
                            slot.region().filter.add(idHashes[at] + Long.MIN_VALUE);
                        }
                    });
            return slot;
        } catch (IOException | RuntimeException e) {
            slot.close();
            throw e;
        }
    }

    private boolean wants(long hash) {
        long bit = bitOf(hash);
        return (listenerBits[(int) (bit >>> 6)] >>> bit & 1) != 0
                && Arrays.binarySearch(listeners, hash - Long.MIN_VALUE) >= 0;
    }

    private long bitOf(long hash) {
        return (hash * SPREAD) >>> bitShift;
    }

    private static long[] inOrder(long[] hashes) {
        Arrays.setAll(hashes, at -> hashes[at] - Long.MIN_VALUE);
        Arrays.sort(hashes);
        int count = 0;
        for (long hash : hashes) {
            if (count == 0 || hashes[count - 1] != hash) {
                hashes[count++] = hash;
            }
        }
        return Arrays.copyOf(hashes, count);
    }
}
