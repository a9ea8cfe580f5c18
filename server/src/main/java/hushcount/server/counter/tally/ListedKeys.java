package hushcount.server.counter.tally;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.noise.ExactCounts;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One shard's listed keys of one key index, as rows in the order of their bytes. That they were played is public, but when
 * is not. So every key is sought in every run, and never only as far back as its last play.
 */
public final class ListedKeys {
    private final int shard;
    private final History history;
    private final int keyIndex;
    private final SpanTotals totals;
    private final List<Listed> rows = new ArrayList<>();

    /** The rows by the minute of their listing. This order is the same on every copy, and later keys only extend it. */
    private final int[] rowsBySeniority;

    /** Each key's ordinal above its seniority, sorted, as rising seeks read each block once. */
    private final long[] byOrdinal;

    @SuppressWarnings("ArrayRecordComponent") // Never compared for equality.
    private record Listed(int ordinal, int minute, byte[] key) {}

    /** Minutes are of the day. */
    public ListedKeys(int shard, History history, int keyIndex, int listedBy, SpanTotals totals) {
        this.shard = shard;
        this.history = history;
        this.keyIndex = keyIndex;
        this.totals = totals;
        for (Section section : history.through(listedBy, Kind.LISTINGS)) {
            Listings.read(section, (minute, ordinal, bytes, offset, length) -> {
                if (minute <= listedBy && KeyCodec.keyIndex(bytes, offset) == keyIndex) {
                    rows.add(new Listed(ordinal, minute, Arrays.copyOfRange(bytes, offset, offset + length)));
                }
            });
        }
        rows.sort(Comparator.comparing(Listed::key, Arrays::compareUnsigned));
        rowsBySeniority = IntStream.range(0, size())
                .mapToLong(row -> pair(listedAt(row), row))
                .sorted()
                .mapToInt(pair -> (int) pair)
                .toArray();
        byOrdinal = IntStream.range(0, size())
                .mapToLong(
                        seniority -> pair(rows.get(rowsBySeniority[seniority]).ordinal(), seniority))
                .sorted()
                .toArray();
    }

    public int size() {
        return rows.size();
    }

    public byte[] key(int row) {
        return rows.get(row).key();
    }

    public int listedAt(int row) {
        return rows.get(row).minute();
    }

    /** By row. */
    public ExactCounts countsAt(int minute) {
        long[] counts = countsBeforeSpanOf(minute);
        raiseWithinSpan(counts, byOrdinal, minute);
        long[] byRow = new long[counts.length];
        for (int seniority = 0; seniority < counts.length; seniority++) {
            byRow[rowsBySeniority[seniority]] = counts[seniority];
        }
        return new ExactCounts(byRow);
    }

    /** By seniority. */
    private long[] countsBeforeSpanOf(int minute) {
        long[] counts = new long[size()];
        int before = minute / DayLog.LONG_SPAN * DayLog.LONG_SPAN - 1;
        fillIn(counts, before, keys -> raise(counts, keys, history.runsBefore(minute), minute));
        return counts;
    }

    /** Takes the counts at a minute from earlier reads. Only keys that none has covered are sought. */
    private void fillIn(long[] counts, int minute, Consumer<long[]> seek) {
        var name = new SpanTotals.Name(shard, history.plan().fingerprint(), keyIndex, minute);
        long[] known = totals.get(name);
        System.arraycopy(known, 0, counts, 0, Math.min(known.length, size()));
        if (known.length < size()) {
            seek.accept(Arrays.stream(byOrdinal)
                    .filter(sought -> (int) sought >= known.length)
                    .toArray());
            totals.put(name, counts.clone());
        }
    }

    private void raiseWithinSpan(long[] counts, long[] keys, int minute) {
        raise(counts, keys, history.runsAround(minute), minute);
        history.newestThrough(minute).ifPresent(newest -> {
            for (long sought : keys) {
                newest.points((int) (sought >>> Integer.SIZE), (_, count, _) -> counts[(int) sought] = count);
            }
        });
    }

    private static void raise(long[] counts, long[] keys, List<Section> runs, int minute) {
        for (Section section : runs) {
            Run run = new Run(section);
            for (long sought : keys) {
                int index = (int) sought;
                if (run.seek((int) (sought >>> Integer.SIZE))) {
                    run.points((at, count, _) -> counts[index] = at <= minute ? count : counts[index]);
                }
            }
        }
    }

    private static long pair(int high, int low) {
        return (long) high << Integer.SIZE | low;
    }
}
