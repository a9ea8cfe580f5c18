package hushcount.cli.plan;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.privacy.RefusedListeners;
import java.util.Arrays;

/** What a simulated day adds to the {@link RefusedListeners}. It takes one number for each note, since most keys have none. */
final class Notes {
    private long[] keysAndMinutes = new long[1024];
    private int size;
    private boolean isSorted;

    synchronized void add(long key, int minute) {
        if (size == keysAndMinutes.length) {
            keysAndMinutes = Arrays.copyOf(keysAndMinutes, 2 * size);
        }
        keysAndMinutes[size++] = placeOf(key, minute);
        isSorted = false;
    }

    synchronized long[] byMinute(long key) {
        if (!isSorted) {
            Arrays.sort(keysAndMinutes, 0, size);
            isSorted = true;
        }
        long[] counts = new long[MINUTES];
        long first = placeOf(key, 0);
        // Places are even, so the search never finds this one, and tells where the key's notes begin.
        int at = -Arrays.binarySearch(keysAndMinutes, 0, size, first - 1) - 1;
        for (; at < size && keysAndMinutes[at] < placeOf(key, MINUTES); at++) {
            counts[(int) (keysAndMinutes[at] - first) / 2]++;
        }
        return counts;
    }

    private static long placeOf(long key, int minute) {
        return 2 * (key * MINUTES + minute);
    }
}
