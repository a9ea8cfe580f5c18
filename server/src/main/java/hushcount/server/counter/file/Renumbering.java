package hushcount.server.counter.file;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Arrays;

/**
 * Gives a log's keys their ordinals in an archive. A log numbers keys as they come, so an analyst could bring a key's
 * pages into the cache by asking for a key that it played at the same time, and then tell from a look-up's duration
 * whether the first was played. An archive numbers them by their secret hash, as look-ups do their stand-ins.
 */
final class Renumbering {
    /** A run is reordered this much at a time, so that one of any size fits in the heap. */
    private static final int BYTES_PER_PASS = 16 << 20;

    private final int[] byOld;

    Renumbering(int keyCount) {
        byOld = new int[keyCount];
    }

    void set(int old, int ordinal) {
        byOld[old] = ordinal;
    }

    void writeRun(Section run, Sink sink) {
        int passes = (int) (run.content().byteSize() / BYTES_PER_PASS) + 1;
        int width = byOld.length / passes + 1;
        TableWriter table = new TableWriter(sink);
        ByteWriter values = new ByteWriter();
        for (int first = 0; first < byOld.length; first += width) {
            // By new ordinal, less the first: where its value is, or 0.
            int[] places = new int[width];
            values.clear();
            values.writeByte(0);
            for (TableCursor old = new TableCursor(run); old.next(); ) {
                int index = byOld[old.id()] - first;
                if (index >= 0 && index < width) {
                    places[index] = values.size();
                    old.writeValueTo(values);
                }
            }
            for (int index = 0; index < width; index++) {
                if (places[index] > 0) {
                    ByteReader in = new ByteReader(values.array(), places[index], values.size() - places[index]);
                    int length = in.readVarint();
                    table.add(first + index, in.array(), in.skip(length), length);
                }
            }
        }
        table.finish();
    }

    void writeListings(Section old, Sink sink) {
        Listings.read(old, (minute, ordinal, bytes, offset, length) -> {
            ByteWriter out = new ByteWriter();
            Listings.write(out, minute, byOld[ordinal], Arrays.copyOfRange(bytes, offset, offset + length));
            sink.write(out.array(), out.size());
        });
    }
}
