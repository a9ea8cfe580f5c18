package hushcount.server.counter.file;

import hushcount.server.counter.file.Section.Kind;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Arrays;

/**
 * Gives a log's keys their ordinals in an archive. A log numbers keys as they come, so an analyst could bring a key's
 * pages into the cache by asking for a key that it played at the same time, and then tell from a look-up's duration
 * whether the first was played. An archive numbers them by their secret hash, as look-ups do their stand-ins.
 */
final class Renumbering {
    private final int[] byOld;

    Renumbering(int keyCount) {
        byOld = new int[keyCount];
    }

    void set(int old, int ordinal) {
        byOld[old] = ordinal;
    }

    void writeRun(Section run, Sink sink) {
        ByteWriter values = new ByteWriter();
        long[] places = new long[byOld.length];
        int count = 0;
        for (TableCursor old = new TableCursor(run.content()); old.next(); ) {
            places[count++] = (long) byOld[old.id()] << Integer.SIZE | values.size();
            old.writeValueTo(values);
        }
        Arrays.sort(places, 0, count);
        TableWriter table = new TableWriter(sink);
        ByteWriter value = new ByteWriter();
        for (int i = 0; i < count; i++) {
            ByteReader in = new ByteReader(values.array(), (int) places[i], values.size() - (int) places[i]);
            int length = in.readVarint();
            value.clear();
            table.add((int) (places[i] >>> Integer.SIZE), value.writeRaw(in.array(), in.skip(length), length));
        }
        table.finish();
    }

    Section listings(Section old) {
        ByteWriter out = new ByteWriter();
        Listings.read(
                old,
                (minute, ordinal, bytes, offset, length) -> Listings.write(
                        out, minute, byOld[ordinal], Arrays.copyOfRange(bytes, offset, offset + length)));
        return Section.of(Kind.LISTINGS, old.first(), old.last(), out);
    }
}
