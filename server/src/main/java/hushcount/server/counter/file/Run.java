package hushcount.server.counter.file;

import hushcount.server.counter.file.Section.Kind;
import hushcount.wire.ByteWriter;
import java.util.BitSet;

/**
 * Reads a run: the history of a span of minutes, as a table from a key's ordinal to its points. A point says that at
 * the end of a minute the key had a new count, or became listed, or both.
 *
 * <p>A point is one varint: the rise over the run's previous point (or over 0), then the minute's offset in as few bits
 * as the span needs, then a bit for becoming listed.
 */
public final class Run {
    /** The ordinal after the last key. */
    public static final int END = Integer.MAX_VALUE;

    /** A run without points. */
    public static final Section EMPTY = new OfMinute(0, 0, new BitSet()).finish();

    private final TableCursor table;
    private final int first;
    private final int minuteBits;
    private boolean ended;

    /** Receives one key's points in the order of their minutes. */
    public interface Points {
        void point(int minute, long count, boolean becomesListed);
    }

    public Run(Section section) {
        table = new TableCursor(section);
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
        ended = !table.next();
        return !ended;
    }

    public int ordinal() {
        return ended ? END : table.id();
    }

    public void points(Points points) {
        long count = 0;
        for (table.rewindValue(); table.hasNumber(); ) {
            long point = table.nextNumber();
            count += point >>> (minuteBits + 1);
            points.point(first + ((int) point >>> 1 & (1 << minuteBits) - 1), count, (point & 1) != 0);
        }
    }

    long blockStart() {
        return table.blockStart();
    }

    static int minuteBits(int first, int last) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(last - first);
    }

    static long point(long rise, int minuteOffset, int minuteBits, boolean becomesListed) {
        return (rise << minuteBits | minuteOffset) << 1 | (becomesListed ? 1 : 0);
    }

    /** Builds the run of one minute in memory. */
    public static final class OfMinute {
        private final int minute;
        private final ByteWriter bytes;
        private final TableWriter table;
        private final BitSet listed;
        private int nextListed;

        /** {@code listed} has the ordinals that become listed. */
        public OfMinute(int minute, int keys, BitSet listed) {
            this.listed = listed;
            this.minute = minute;
            // Most keys take three bytes, and their blocks' headers a little more.
            this.bytes = new ByteWriter(keys / 4 * 15 + 64);
            this.table = new TableWriter((block, length) -> bytes.writeRaw(block, 0, length));
        }

        /** Ordinals must rise. It overwrites the counts. */
        public void add(int[] ordinals, long[] counts, int size) {
            for (int i = 0; i < size; i++) {
                counts[i] = point(counts[i], 0, 0, false);
            }
            if (size > 0 && nextListed <= ordinals[size - 1]) {
                for (int i = 0; i < size; i++) {
                    counts[i] |= point(0, 0, 0, listed.get(ordinals[i]));
                }
                int next = listed.nextSetBit(ordinals[size - 1] + 1);
                nextListed = next < 0 ? END : next;
            }
            table.addAll(ordinals, counts, size);
        }

        public Section finish() {
            table.finish();
            return Section.of(Kind.RUN, minute, minute, bytes);
        }
    }
}
