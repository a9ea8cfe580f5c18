package hushcount.server.counter.serve;

import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.estimate.Waypoints;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.privacy.noise.ExactCounts;
import hushcount.privacy.noise.Publisher;
import hushcount.privacy.noise.Salts;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.Row;
import hushcount.server.counter.tally.History;
import hushcount.server.counter.tally.ListedKeys;
import hushcount.server.counter.tally.Plan;
import hushcount.server.counter.tally.SpanTotals;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;

/** One shard's listed keys of one key index at one minute, in order, with their published counts. It never changes. */
final class ShardRelease {
    /**
     * So many rows below a ranking's last have their waypoints looked up with it. Noise swaps close ranks every minute, and each
     * newcomer would otherwise cost a pass over the whole day's runs.
     */
    private static final int RUNNERS_UP = 32;

    private final Plan plan;
    private final Salts salts;
    private final byte[] keys;
    private final int[] starts;
    private final long[] counts;

    /** Empty unless this is for risers. A count that may not be shown is 0, so that the order does not tell it. */
    private final long[] earlier;

    private final RecentWaypoints waypoints;

    /** By row: the first minute whose count may be shown. */
    private final int[] shownFrom;

    ShardRelease(int shard, History history, Scan scan, SpanTotals totals, RecentWaypoints waypoints) {
        this.waypoints = waypoints;
        plan = history.plan();
        salts = history.salts();
        Parameters parameters = plan.calibration().parameters();
        boolean anyKey = parameters.lookups() == Lookups.ANY;
        ListedKeys listed = new ListedKeys(shard, history, scan.filter().keyIndex(), scan.minute(), totals);
        ByteWriter bytes = new ByteWriter();
        starts = new int[listed.size() + 1];
        for (int row = 0; row < listed.size(); row++) {
            starts[row + 1] = bytes.writeRaw(listed.key(row)).size();
        }
        keys = bytes.toByteArray();
        counts = published(listed, scan.minute());
        shownFrom = new int[listed.size()];
        Arrays.setAll(shownFrom, row -> anyKey ? 0 : listed.listedAt(row));
        earlier = scan.since() == Scan.NO_MINUTE ? new long[0] : published(listed, scan.since());
        Arrays.setAll(earlier, row -> scan.since() < shownFrom[row] ? 0 : earlier[row]);
    }

    long heapBytes() {
        return keys.length
                + (long) Integer.BYTES * (starts.length + shownFrom.length)
                + (long) Long.BYTES * (counts.length + earlier.length);
    }

    Scan.Answer scan(Scan scan, History history, Catalogue catalogue) {
        IntPredicate matches =
                row -> scan.filter().matches(keys, starts[row], starts[row + 1] - starts[row], catalogue);
        List<Row> rows = scan.largestFirst() ? largest(scan, matches) : following(scan, matches);
        int size = scan.rowsThatFit(rows);
        List<Row> completed = completed(rows.subList(0, Math.min(rows.size(), size + RUNNERS_UP)), scan, history);
        return new Scan.Answer(completed.subList(0, size), size < rows.size());
    }

    /** The waypoints spare the asker a second round of questions, for the estimates. */
    private List<Row> completed(List<Row> rows, Scan scan, History history) {
        Parameters parameters = plan.calibration().parameters();
        int[] minutes = parameters.estimation().enabled()
                ? Estimators.waypointMinutes(parameters.versions(), scan.minute())
                : new int[0];
        long[][] byRow = waypoints.of(history, rows.stream().map(Row::key).toList(), minutes);
        List<Row> completed = new ArrayList<>();
        for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            int from = shownFrom[firstAfter(row.key()) - 1];
            long[] values = byRow[i];
            int hidden = 0;
            while (hidden < minutes.length && minutes[hidden] < from) {
                hidden++;
            }
            completed.add(new Row(
                    row.key(),
                    row.count(),
                    row.earlier(),
                    scan.since() != Scan.NO_MINUTE && scan.since() < from,
                    new Waypoints(Arrays.copyOfRange(values, hidden, values.length))));
        }
        return completed;
    }

    /** One more than the limit, if there are so many. */
    private List<Row> following(Scan scan, IntPredicate matches) {
        Row after = scan.after();
        List<Row> rows = new ArrayList<>();
        for (int i = after == null ? 0 : firstAfter(after.key());
                i < counts.length && rows.size() <= scan.limit();
                i++) {
            if (matches.test(i)) {
                rows.add(row(i));
            }
        }
        return rows;
    }

    /** With the runners-up. */
    private List<Row> largest(Scan scan, IntPredicate matches) {
        Row after = scan.after();
        PriorityQueue<Row> best = new PriorityQueue<>(Row.LARGEST_FIRST.reversed());
        for (int i = 0; i < counts.length; i++) {
            // Keys rise, so a tie with the worst row that is kept loses.
            boolean goodEnough = best.size() - RUNNERS_UP < scan.limit()
                    || counts[i] - earlier(i) > best.element().rise();
            if (goodEnough && matches.test(i) && (after == null || Row.LARGEST_FIRST.compare(row(i), after) > 0)) {
                best.add(row(i));
                if (best.size() - RUNNERS_UP > scan.limit()) {
                    best.remove();
                }
            }
        }
        return best.stream().sorted(Row.LARGEST_FIRST).toList();
    }

    private int firstAfter(byte[] key) {
        int low = 0;
        for (int high = counts.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(keys, starts[middle], starts[middle + 1], key, 0, key.length) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private Row row(int row) {
        return new Row(Arrays.copyOfRange(keys, starts[row], starts[row + 1]), counts[row], earlier(row));
    }

    private long earlier(int row) {
        return earlier.length == 0 ? 0 : earlier[row];
    }

    private long[] published(ListedKeys listed, int minute) {
        ExactCounts exact = listed.countsAt(minute);
        Publisher publisher = plan.publisher(salts);
        long[] values = new long[exact.size()];
        Arrays.setAll(
                values, row -> exact.publish(row, publisher, keys, starts[row], starts[row + 1] - starts[row], minute));
        return values;
    }
}
