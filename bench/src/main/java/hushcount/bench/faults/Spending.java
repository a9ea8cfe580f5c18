package hushcount.bench.faults;

import java.util.HashMap;
import java.util.Map;

/** One listener's events on one day, as the documented caps see them. */
final class Spending {
    private final Rules rules;
    private final Map<Integer, Integer> byKey = new HashMap<>();
    private final Map<Integer, Integer> byHour = new HashMap<>();
    private long points;

    Spending(Rules rules) {
        this.rules = rules;
    }

    void add(int key, int minute) {
        points += priceOfNext(key);
        byKey.merge(key, 1, Integer::sum);
        byHour.merge(minute / 60, 1, Integer::sum);
    }

    boolean hasRoomFor(int key, int minute) {
        return points + priceOfNext(key) <= rules.points()
                && byKey.getOrDefault(key, 0) < rules.perKey()
                && byHour.getOrDefault(minute / 60, 0) < rules.perHour();
    }

    private long priceOfNext(int key) {
        return 2L * byKey.getOrDefault(key, 0) + 1;
    }
}
