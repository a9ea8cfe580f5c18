package hushcount.server.read.chart;

import hushcount.server.read.figure.ListedRows;
import hushcount.server.read.figure.Reading;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The listed and confirmed rows of one key or rollup at one release, merged from all shards. Rows are given by their ranks: 0 is the largest
 * count or, with a period, the largest rise, and ties are in the order of the keys.
 */
final class Chart {
    /** A row's number shares a long with its rise while they are sorted. */
    static final int MOST_ROWS = 1 << 23;

    private final List<ListedRows> runs;

    /** By run, the number of its first row. Rows are numbered in the order of their keys. */
    private final int[] firstRows;

    private final int[] rowsByRank;
    private final boolean whole;

    /**
     * @param fetched in the order of the keys
     * @param whole false if these are only the release's largest rows
     */
    Chart(List<ListedRows> fetched, boolean whole) {
        this.whole = whole;
        runs = fetched.stream().filter(run -> run.size() > 0).toList();
        firstRows = new int[runs.size()];
        LongStream.Builder order = LongStream.builder();
        for (int run = 0, row = 0; run < runs.size(); run++) {
            firstRows[run] = row;
            for (int position = 0; position < runs.get(run).size(); position++, row++) {
                OptionalLong rise = runs.get(run).rise(position);
                if (rise.isPresent()) {
                    order.add(Math.multiplyExact(-rise.getAsLong(), MOST_ROWS) + row);
                }
            }
        }
        rowsByRank = order.build()
                .sorted()
                .mapToInt(entry -> Math.floorMod(entry, MOST_ROWS))
                .toArray();
    }

    int size() {
        return rowsByRank.length;
    }

    boolean isWhole() {
        return whole;
    }

    long heapBytes() {
        return runs.stream().mapToLong(ListedRows::heapBytes).sum() + (long) Integer.BYTES * size();
    }

    byte[] key(int rank) {
        int run = runOf(rank);
        return runs.get(run).key(rowsByRank[rank] - firstRows[run]);
    }

    Reading reading(int rank) {
        int run = runOf(rank);
        return runs.get(run).reading(rowsByRank[rank] - firstRows[run]);
    }

    IntStream inKeyOrder(IntStream ranks) {
        return ranks.mapToLong(rank -> (long) rowsByRank[rank] << Integer.SIZE | rank)
                .sorted()
                .mapToInt(entry -> (int) entry);
    }

    private int runOf(int rank) {
        int found = Arrays.binarySearch(firstRows, rowsByRank[rank]);
        return found >= 0 ? found : -found - 2;
    }
}
