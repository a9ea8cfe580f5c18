package hushcount.server.ledger.slot;

import hushcount.server.store.HugePages;
import java.io.IOException;
import java.util.function.IntToLongFunction;

/** Shows parts of an image in native memory, without room for all of it. */
final class ImageWindow implements AutoCloseable {
    /** Small enough to stay in the processor's cache. Only a single larger part makes it grow. */
    static final int USUAL_BYTES = 256 << 10;

    interface Viewer {
        /** The address of that part is only valid during the call. */
        void see(int part, long address);
    }

    private final ImageParts image;
    private HugePages pages = new HugePages(USUAL_BYTES);

    ImageWindow(ImageParts image) {
        this.image = image;
    }

    /** Returns the address of the first byte, which is valid until the next read. */
    long read(long from, long to) throws IOException {
        if (to - from > pages.memory().byteSize()) {
            var larger = new HugePages(to - from);
            pages.close();
            pages = larger;
        }
        image.read(from, pages.memory().asSlice(0, to - from));
        return pages.memory().address();
    }

    /** Shows so many parts, whose starts and ends do not fall. Those that lie close together take one read. */
    void showAll(int parts, IntToLongFunction startOf, IntToLongFunction endOf, Viewer viewer) throws IOException {
        for (int first = 0, next; first < parts; first = next) {
            long from = startOf.applyAsLong(first);
            long to = endOf.applyAsLong(first);
            for (next = first + 1; next < parts; next++) {
                long end = endOf.applyAsLong(next);
                if (end > to
                        && (end - from > USUAL_BYTES
                                || startOf.applyAsLong(next) - to > ImageParts.LARGEST_GAP_BYTES)) {
                    break;
                }
                to = end;
            }
            long address = read(from, to);
            for (int part = first; part < next; part++) {
                viewer.see(part, address + startOf.applyAsLong(part) - from);
            }
        }
    }

    @Override
    public void close() {
        pages.close();
    }
}
