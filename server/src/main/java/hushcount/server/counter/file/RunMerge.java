package hushcount.server.counter.file;

import hushcount.wire.Varint;
import java.util.List;

/**
 * Writes one run with all the points of several. Each run in turn gives its points for a window of ordinals, and they
 * are appended to their key's value. That compares no ordinals, where a merge of heads would mispredict a branch for most
 * points.
 */
final class RunMerge implements Run.Points {
    private static final int WINDOW = 512;

    private final TableWriter table;
    private final int first;
    private final int minuteBits;

    /** Room for a point in every minute. */
    private final int valueBytes;

    // By a key's place in the window.
    private final long[] present = new long[WINDOW / Long.SIZE];
    private final long[] counts = new long[WINDOW];
    private final int[] lengths = new int[WINDOW];
    private final byte[] values;

    private int key;

    private RunMerge(int first, int last, Sink sink) {
        this.table = new TableWriter(sink);
        this.first = first;
        this.minuteBits = Run.minuteBits(first, last);
        this.valueBytes = (last + 1 - first) * Varint.MAX_BYTES;
        this.values = new byte[WINDOW * valueBytes];
    }

    /** The sections follow each other within the span. */
    static void write(List<Section> sections, int first, int last, Sink sink) {
        RunMerge merge = new RunMerge(first, last, sink);
        List<Run> runs = sections.stream().map(Run::new).toList();
        runs.forEach(Run::next);
        for (int start = 0; start < Run.END; ) {
            int following = Run.END;
            for (Run run : runs) {
                merge.gather(run, start);
                following = Math.min(following, run.ordinal());
            }
            merge.writeWindow(start);
            start = following;
        }
        merge.table.finish();
    }

    @Override
    public void point(int minute, long count, boolean becomesListed) {
        long point = Run.point(count - counts[key], minute - first, minuteBits, becomesListed);
        int start = key * valueBytes;
        counts[key] = count;
        lengths[key] = TableWriter.putNumber(values, start + lengths[key], point) - start;
    }

    private void gather(Run run, int start) {
        for (; run.ordinal() - start < WINDOW; run.next()) {
            key = run.ordinal() - start;
            present[key >>> 6] |= 1L << key;
            run.points(this);
        }
    }

    private void writeWindow(int start) {
        for (int index = 0; index < present.length; index++) {
            for (long word = present[index]; word != 0; word &= word - 1) {
                int place = index << 6 | Long.numberOfTrailingZeros(word);
                table.add(start + place, values, place * valueBytes, lengths[place]);
                lengths[place] = 0;
                counts[place] = 0;
            }
            present[index] = 0;
        }
    }
}
