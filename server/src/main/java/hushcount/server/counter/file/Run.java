package hushcount.server.counter.file;

import hushcount.server.counter.file.Section.Kind;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.List;

/**
 * Reads a run: the history of a span of minutes, as a table from a key's ordinal to its points. A point says that at
 * the end of a minute the key had a new count, or became listed, or both.
 *
 * <p>A point is one varint: the rise over the run's previous point (or over 0), then the minute's offset in as few bits
 * as the span needs, then a bit for becoming listed.
 */
public final class Run {
    private final TableCursor table;
    private final int first;
    private final int minuteBits;

    /** Receives one key's points in the order of their minutes. */
    public interface Points {
        void point(int minute, long count, boolean becomesListed);
    }

    public Run(Section section) {
        table = new TableCursor(section.content());
        first = section.first();
        minuteBits = minuteBits(section.first(), section.last());
    }

    /** Moves to a key, if it has points here. Rising ordinals are fastest. */
    public boolean seek(int ordinal) {
        return table.seek(ordinal);
    }

    /** The greatest ordinal that has points. Like {@link #seek}, it moves the place. */
    public int lastOrdinal() {
        table.seek(Integer.MAX_VALUE);
        return table.id();
    }

    /** Moves to the next key that has points. Not to be mixed with {@link #seek}. */
    public boolean next() {
        return table.next();
    }

    public int ordinal() {
        return table.id();
    }

    public void points(Points points) {
        ByteReader value = table.value();
        long count = 0;
        while (value.hasRemaining()) {
            long point = value.readVarlong();
            count += point >>> (minuteBits + 1);
            points.point(first + ((int) point >>> 1 & (1 << minuteBits) - 1), count, (point & 1) != 0);
        }
    }

    /** Writes one run with all the points of these, which follow each other within the span. */
    static void merge(List<Section> sections, int first, int last, Sink sink) {
        Writer writer = new Writer(first, last, sink);
        Run[] runs = sections.stream().map(Run::new).toArray(Run[]::new);
        int[] heads = new int[runs.length];
        int ordinal = Integer.MAX_VALUE;
        for (int i = 0; i < runs.length; i++) {
            heads[i] = runs[i].nextOrdinal();
            ordinal = Math.min(ordinal, heads[i]);
        }
        while (ordinal < Integer.MAX_VALUE) {
            int following = Integer.MAX_VALUE;
            for (int i = 0; i < runs.length; i++) {
                if (heads[i] == ordinal) {
                    runs[i].points(writer);
                    heads[i] = runs[i].nextOrdinal();
                }
                following = Math.min(following, heads[i]);
            }
            writer.endKey(ordinal);
            ordinal = following;
        }
        writer.table.finish();
    }

    private int nextOrdinal() {
        return next() ? ordinal() : Integer.MAX_VALUE;
    }

    private static int minuteBits(int first, int last) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(last - first);
    }

    /** Builds the run of one minute in memory. */
    public static final class OfMinute {
        private final ByteWriter bytes = new ByteWriter();
        private final Writer writer;

        public OfMinute(int minute) {
            writer = new Writer(minute, minute, (block, length) -> bytes.writeRaw(block, 0, length));
        }

        /** Ordinals must rise. */
        public void add(int ordinal, long count, boolean becomesListed) {
            writer.point(writer.first, count, becomesListed);
            writer.endKey(ordinal);
        }

        public Section finish() {
            writer.table.finish();
            return Section.of(Kind.RUN, writer.first, writer.first, bytes);
        }
    }

    private static final class Writer implements Points {
        private final TableWriter table;
        private final ByteWriter points = new ByteWriter();
        private final int first;
        private final int minuteBits;
        private long previousCount;

        Writer(int first, int last, Sink sink) {
            this.table = new TableWriter(sink);
            this.first = first;
            this.minuteBits = minuteBits(first, last);
        }

        @Override
        public void point(int minute, long count, boolean becomesListed) {
            points.writeVarint(((count - previousCount) << minuteBits | minute - first) << 1 | (becomesListed ? 1 : 0));
            previousCount = count;
        }

        void endKey(int ordinal) {
            table.add(ordinal, points);
            points.clear();
            previousCount = 0;
        }
    }
}
