package hushcount.server.read.figure;

import hushcount.privacy.estimate.Waypoints;
import hushcount.server.counter.query.Row;
import hushcount.server.read.release.Coverage;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Span;
import hushcount.server.read.release.Stop;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some listed rows of one day, with the tallies and marks that turn them into readings. The rows are packed into one array, since a node may keep
 * a million of them. Rows are given by their positions, and any thread may read them.
 */
public final class ListedRows {
    private final Stop stop;
    private final Span span;
    private final @Nullable Coverage coverage;
    private final byte[] packed;
    private final int[] starts;
    private final DayFigures figures;
    private final DelayMarks delayMarks;
    private final WatchLosses watchLosses;
    private final ChanceListings chanceListings;

    /**
     * Fetches rows within their tallies' look-up, so that a ranking, too, ends at a deadline. They keep their order.
     *
     * @param stop within one day
     */
    public static void fetch(SteadyLookUp lookUp, Stop stop, Supplier<List<Row>> fetch, Consumer<ListedRows> runs) {
        List<Row> rows = fetch.get();
        List<byte[]> keys = rows.stream().map(Row::key).toList();
        int from = 0;
        do {
            int to = DayFigures.endOfRun(stop.release(), keys, from);
            runs.accept(new ListedRows(lookUp, stop, rows.subList(from, to)));
            from = to;
        } while (from < rows.size());
    }

    /** The same for rows that are read once. It holds the estimators of only some groups at a time. */
    public static List<Reading> fetchReadings(SteadyLookUp lookUp, Stop stop, Supplier<List<Row>> fetch) {
        List<Reading> readings = new ArrayList<>();
        fetch(
                lookUp,
                stop,
                fetch,
                run -> IntStream.range(0, run.size()).mapToObj(run::reading).forEach(readings::add));
        return readings;
    }

    private ListedRows(SteadyLookUp lookUp, Stop stop, List<Row> rows) {
        Release release = stop.release();
        this.stop = stop;
        span = stop.spans().getFirst();
        coverage = stop.coverage();
        ByteWriter out = new ByteWriter();
        starts = new int[rows.size() + 1];
        for (int row = 0; row < rows.size(); row++) {
            rows.get(row).writeTo(out);
            starts[row + 1] = out.size();
        }
        packed = out.toByteArray();
        List<byte[]> keys = new Keys();
        figures = new DayFigures(lookUp, release, keys, span.minutes());
        // This takes a megabyte or two beside the rows, and a refusal would end a download's stream.
        delayMarks = new DelayMarks(lookUp, Room.UNLIMITED, List.of(stop), release, keys);
        watchLosses = new WatchLosses(lookUp, Room.UNLIMITED, List.of(stop), release, keys);
        chanceListings = new ChanceListings(lookUp, release, keys);
        for (int row = 0; row < rows.size() && chanceListings.arePossible(); row++) {
            chanceListings.offer(
                    row,
                    release.minute(),
                    rows.get(row).count(),
                    rows.get(row).waypoints().latest());
        }
        chanceListings.resolve(lookUp);
        lookUp.finish();
    }

    public int size() {
        return starts.length - 1;
    }

    public long heapBytes() {
        return packed.length + (long) Integer.BYTES * starts.length + figures.heapBytes() + chanceListings.heapBytes();
    }

    public byte[] key(int position) {
        return readerAt(position).readBytes();
    }

    /** What a row is ranked by; empty for an unconfirmed one, which no ranking has. */
    public OptionalLong rise(int position) {
        Row row = Row.readFrom(readerAt(position));
        return isUnconfirmed(position, row) ? OptionalLong.empty() : OptionalLong.of(row.rise());
    }

    /** Synchronized, since the estimators remember what they have worked out. */
    public synchronized Reading reading(int position) {
        Row row = Row.readFrom(readerAt(position));
        int minute = span.end().minute();
        Integer since = span.since();
        Waypoints waypoints = row.waypoints();
        Figure total = figures.total(position, minute, waypoints, row.count());
        Figure change = since == null
                ? total
                : row.hiddenEarlier()
                        ? null
                        : figures.change(position, since, minute, row.earlier(), waypoints, row.count());
        return new Reading(
                row.key(),
                minute,
                true,
                isUnconfirmed(position, row),
                total,
                coverage == null ? null : change,
                row.rise(),
                coverage != null,
                delayMarks.isDelayed(0, position),
                watchLosses.of(stop, row.key()),
                coverage);
    }

    private boolean isUnconfirmed(int position, Row row) {
        return chanceListings.isUnconfirmed(position, span.end().minute(), row.count());
    }

    private ByteReader readerAt(int position) {
        return new ByteReader(packed, starts[position], starts[position + 1] - starts[position]);
    }

    private final class Keys extends AbstractList<byte[]> {
        @Override
        public byte[] get(int position) {
            return key(position);
        }

        @Override
        public int size() {
            return ListedRows.this.size();
        }
    }
}
