package hushcount.bench.faults;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One listener's events on one day, as the documented caps see them. What spaced repeats cost depends on the order of
 * arrival, which a client cannot know, so there is a least and a most. With squared repeats the two are the same.
 */
final class Spending {
    private static final double ROUNDING = 1e-6;

    private final Rules rules;
    private final Map<Integer, List<Integer>> minutesByKey = new HashMap<>();
    private final Map<Integer, Integer> byHour = new HashMap<>();
    private double leastPoints;
    private double mostPoints;

    Spending(Rules rules) {
        this.rules = rules;
    }

    void add(int[] keys, int minute) {
        leastPoints += leastPrice(keys, minute);
        mostPoints += mostPrice(keys);
        for (int key : keys) {
            minutesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(minute);
        }
        byHour.merge(minute / 60, 1, Integer::sum);
    }

    boolean mayHaveRoomFor(int[] keys, int minute) {
        return fits(leastPoints + leastPrice(keys, minute), keys, minute);
    }

    boolean surelyHasRoomFor(int[] keys, int minute) {
        return fits(mostPoints + mostPrice(keys), keys, minute);
    }

    private boolean fits(double points, int[] keys, int minute) {
        for (int key : keys) {
            if (minutesOf(key).size() >= rules.perKey()) {
                return false;
            }
        }
        return points <= rules.points() + ROUNDING && byHour.getOrDefault(minute / 60, 0) < rules.perHour();
    }

    private double leastPrice(int[] keys, int minute) {
        double price = 0;
        for (int kind = 0; kind < keys.length; kind++) {
            double overlaps = 0;
            for (int other : minutesOf(keys[kind])) {
                overlaps += rules.overlap(minute, other);
            }
            price += rules.kinds().get(kind).share() * (1 + 2 * overlaps);
        }
        return price;
    }

    private double mostPrice(int[] keys) {
        double price = 0;
        for (int kind = 0; kind < keys.length; kind++) {
            price += rules.kinds().get(kind).share()
                    * (1 + 2 * minutesOf(keys[kind]).size());
        }
        return price;
    }

    private List<Integer> minutesOf(int key) {
        return minutesByKey.getOrDefault(key, List.of());
    }
}
