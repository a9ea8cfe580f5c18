package hushcount.server.counter.file;

import hushcount.server.config.Minutes;
import hushcount.wire.Varint;
import java.util.Arrays;
import java.util.List;

/**
 * Writes one run with all the points of several. Each run in turn gives its points for a window of ordinals, and they
 * are chained by key. That compares no ordinals, where a merge of heads would mispredict a branch for most points.
 */
final class RunMerge implements Run.Points {
    private static final int WINDOW = 1024;

    private final TableWriter table;
    private final int first;
    private final int minuteBits;
    private final byte[] value = new byte[Minutes.PER_DAY * Varint.MAX_BYTES];

    // By a key's place in the window. Its chain starts at the link with the same index.
    private final long[] present = new long[WINDOW / Long.SIZE];
    private final int[] tails = new int[WINDOW];
    private final long[] counts = new long[WINDOW];

    private int[] links = new int[4 * WINDOW];
    private long[] points = new long[4 * WINDOW];
    private int size = WINDOW;
    private int key;

    private RunMerge(int first, int last, Sink sink) {
        this.table = new TableWriter(sink);
        this.first = first;
        this.minuteBits = Run.minuteBits(first, last);
        Arrays.setAll(tails, index -> index);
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
        if (size == points.length) {
            points = Arrays.copyOf(points, 2 * size);
            links = Arrays.copyOf(links, 2 * size);
        }
        points[size] = Run.point(count - counts[key], minute - first, minuteBits, becomesListed);
        counts[key] = count;
        links[tails[key]] = size;
        tails[key] = size++;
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
                int length = 0;
                for (int link = place; link != tails[place]; ) {
                    link = links[link];
                    length = Varint.write(value, length, points[link]);
                }
                table.add(start + place, value, 0, length);
                tails[place] = place;
                counts[place] = 0;
            }
            present[index] = 0;
        }
        size = WINDOW;
    }
}
