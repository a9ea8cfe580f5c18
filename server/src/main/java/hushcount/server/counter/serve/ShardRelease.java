package hushcount.server.counter.serve;

import hushcount.privacy.Estimator;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Publisher;
import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.counter.query.Row;
import hushcount.server.counter.tally.History;
import hushcount.server.counter.tally.Plan;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** One shard's listed keys of one key index at one minute, in order, with their published counts. It never changes. */
final class ShardRelease {
    /** Keeps a shard's answer small when keys are long. The caller asks again. */
    private static final int ROW_BYTES = 64;

    private static final long HIDDEN = -1;

    private final Plan plan;
    private final byte[] keys;
    private final int[] starts;
    private final long[] counts;

    /** Empty unless this is for risers. */
    private final long[] earlier;

    /** Exact, since few rows are sent and noise is most of the cost. Empty on a day without estimates. */
    private final long[] exactAtAnchor;

    @SuppressWarnings("ArrayRecordComponent") // Never compared for equality.
    private record Listed(int ordinal, int minute, byte[] key) {}

    ShardRelease(History history, Scan scan) {
        plan = history.plan();
        List<Listed> listed = listed(history, scan);
        ByteWriter bytes = new ByteWriter();
        starts = new int[listed.size() + 1];
        long[] byOrdinal = new long[listed.size()];
        for (int row = 0; row < listed.size(); row++) {
            starts[row + 1] = bytes.writeRaw(listed.get(row).key()).size();
            byOrdinal[row] = (long) listed.get(row).ordinal() << Integer.SIZE | row;
        }
        Arrays.sort(byOrdinal);
        keys = bytes.toByteArray();
        counts = published(history, byOrdinal, scan.minute());
        earlier = scan.since() == Scan.NO_MINUTE ? new long[0] : published(history, byOrdinal, scan.since());
        Parameters parameters = plan.calibration().parameters();
        int anchor = Estimator.anchor(scan.minute());
        exactAtAnchor = parameters.estimation().enabled() ? exact(history, byOrdinal, anchor) : new long[0];
        for (int row = 0; row < exactAtAnchor.length; row++) {
            if (parameters.lookups() != Lookups.ANY && listed.get(row).minute() > anchor) {
                exactAtAnchor[row] = HIDDEN;
            }
        }
    }

    long heapBytes() {
        return keys.length
                + (long) Integer.BYTES * starts.length
                + (long) Long.BYTES * (counts.length + earlier.length + exactAtAnchor.length);
    }

    Scan.Answer scan(Scan scan) {
        List<Row> rows = scan.largestFirst() ? largest(scan) : following(scan);
        int size = 0;
        for (long room = (long) scan.limit() * ROW_BYTES; size < Math.min(rows.size(), scan.limit()) && room > 0; ) {
            room -= rows.get(size++).key().length;
        }
        return new Scan.Answer(
                rows.stream()
                        .limit(size)
                        .map(row -> withAnchor(row, Estimator.anchor(scan.minute())))
                        .toList(),
                size < rows.size());
    }

    /** It spares the asker a second round of questions, for the estimates. */
    private Row withAnchor(Row row, int anchor) {
        byte[] key = row.key();
        long exact = exactAtAnchor.length == 0 ? HIDDEN : exactAtAnchor[firstAfter(key) - 1];
        return exact == HIDDEN
                ? row
                : new Row(key, row.count(), row.earlier(), plan.publisher().publish(key, 0, key.length, anchor, exact));
    }

    /** One more than the limit, if there are so many. */
    private List<Row> following(Scan scan) {
        Row after = scan.after();
        List<Row> rows = new ArrayList<>();
        for (int i = after == null ? 0 : firstAfter(after.key());
                i < counts.length && rows.size() <= scan.limit();
                i++) {
            if (matches(scan, i)) {
                rows.add(row(i));
            }
        }
        return rows;
    }

    private List<Row> largest(Scan scan) {
        Row after = scan.after();
        PriorityQueue<Row> best = new PriorityQueue<>(Row.LARGEST_FIRST.reversed());
        for (int i = 0; i < counts.length; i++) {
            // Keys rise, so a tie with the worst row that is kept loses.
            boolean goodEnough = best.size() <= scan.limit()
                    || counts[i] - earlier(i) > best.element().rise();
            if (goodEnough && matches(scan, i) && (after == null || Row.LARGEST_FIRST.compare(row(i), after) > 0)) {
                best.add(row(i));
                if (best.size() > scan.limit() + 1) {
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

    private boolean matches(Scan scan, int row) {
        return scan.filter().matches(keys, starts[row], starts[row + 1] - starts[row]);
    }

    private Row row(int row) {
        return new Row(Arrays.copyOfRange(keys, starts[row], starts[row + 1]), counts[row], earlier(row));
    }

    private long earlier(int row) {
        return earlier.length == 0 ? 0 : earlier[row];
    }

    private static List<Listed> listed(History history, Scan scan) {
        boolean anyKey = history.plan().calibration().parameters().lookups() == Lookups.ANY;
        int listedBy = anyKey || scan.since() == Scan.NO_MINUTE ? scan.minute() : scan.since();
        List<Listed> listed = new ArrayList<>();
        for (Section section : history.through(listedBy, Kind.LISTINGS)) {
            Listings.read(section, (minute, ordinal, bytes, offset, length) -> {
                if (minute <= listedBy
                        && KeyCodec.keyIndex(bytes, offset) == scan.filter().keyIndex()) {
                    listed.add(new Listed(ordinal, minute, Arrays.copyOfRange(bytes, offset, offset + length)));
                }
            });
        }
        listed.sort(Comparator.comparing(Listed::key, Arrays::compareUnsigned));
        return listed;
    }

    /** That these keys were played is public, so each is sought only until the newest run that has it. */
    private static long[] exact(History history, long[] byOrdinal, int minute) {
        long[] values = new long[byOrdinal.length];
        history.newestThrough(minute).ifPresent(newest -> {
            for (long sought : byOrdinal) {
                newest.points((int) (sought >>> Integer.SIZE), (_, count, _) -> values[(int) sought] = count);
            }
        });
        for (Section section : history.through(minute, Kind.RUN).reversed()) {
            Run run = new Run(section);
            for (long sought : byOrdinal) {
                int row = (int) sought;
                if (values[row] == 0 && run.seek((int) (sought >>> Integer.SIZE))) {
                    run.points((at, count, _) -> values[row] = at <= minute ? count : values[row]);
                }
            }
        }
        return values;
    }

    private long[] published(History history, long[] byOrdinal, int minute) {
        long[] values = exact(history, byOrdinal, minute);
        Publisher publisher = plan.publisher();
        Arrays.setAll(
                values,
                row -> publisher.publish(keys, starts[row], starts[row + 1] - starts[row], minute, values[row]));
        return values;
    }
}
