package hushcount.bench.faults.judge;

import static hushcount.bench.faults.history.History.DAY_MINUTES;

import java.util.HashMap;
import java.util.Map;

/** The running counts that some set of events adds up to. */
final class Expected {
    private record KeyDay(int key, int day) {}

    private final Map<KeyDay, int[]> arrivals = new HashMap<>();
    private int events;

    void add(int[] keys, int minute) {
        for (int key : keys) {
            arrivals.computeIfAbsent(new KeyDay(key, minute / DAY_MINUTES), _ -> new int[DAY_MINUTES])[
                    minute % DAY_MINUTES]++;
        }
        events++;
    }

    long count(int key, int minute) {
        int[] day = arrivals.get(new KeyDay(key, minute / DAY_MINUTES));
        long sum = 0;
        for (int i = 0; day != null && i <= minute % DAY_MINUTES; i++) {
            sum += day[i];
        }
        return sum;
    }

    int events() {
        return events;
    }
}
