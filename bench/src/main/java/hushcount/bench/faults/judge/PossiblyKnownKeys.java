package hushcount.bench.faults.judge;

import static hushcount.bench.faults.history.History.DAY_MINUTES;

import hushcount.bench.faults.history.History.Row;
import hushcount.bench.faults.history.Keys;
import hushcount.privacy.Activity;
import hushcount.privacy.adaptive.KnownKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which of a run's keys can be among a day's known keys. No catalogue has the run's name, so each of their values must be
 * in a row that the day before's release of 22:55 listed.
 */
final class PossiblyKnownKeys {
    /** In standard deviations, for a key that was listed itself. */
    private static final double LOWEST_THRESHOLD = 5.5;

    /** For any other, unless its day states a lower one for the main key. */
    private static final double THRESHOLD_OF_OTHERS = 10;

    /** For the rounding of a count and of its standard deviation. */
    private static final double ROUNDING = 1;

    private final Keys keys;
    private final Map<Integer, Double> statedThresholds;
    private final NavigableMap<Integer, Map<Integer, Row>> releases;
    private final BiPredicate<Integer, Integer> mayReachFloor;

    /** By day, and then by key. */
    private final Map<Integer, Map<Integer, Double>> thresholds = new HashMap<>();

    /**
     * @param statedThresholds by day, {@code known_key_stddevs} of its plan
     * @param mayReachFloor of a key and a minute
     */
    PossiblyKnownKeys(
            Keys keys,
            NavigableMap<Integer, Map<Integer, Row>> releases,
            Map<Integer, Double> statedThresholds,
            BiPredicate<Integer, Integer> mayReachFloor) {
        this.statedThresholds = statedThresholds;
        this.keys = keys;
        this.releases = releases;
        this.mayReachFloor = mayReachFloor;
    }

    /** Whether the row could be listed as a known key's. It is newly listed if the minute before is known not to have it. */
    boolean mayExplain(Row row, boolean newlyListed) {
        int day = row.minute() / DAY_MINUTES;
        Double threshold = thresholdsOf(day).get(row.key());
        if (threshold == null || row.minute() < KnownKeys.nextTest(day * DAY_MINUTES)) {
            return false;
        }
        return !newlyListed
                || (KnownKeys.nextTest(row.minute()) == row.minute()
                        && row.count() + ROUNDING >= threshold * row.stddev());
    }

    private Map<Integer, Double> thresholdsOf(int day) {
        if (day < releases.firstKey() / DAY_MINUTES) {
            return Map.of();
        }
        Map<Integer, Double> found = thresholds.get(day);
        if (found == null) {
            found = after(mayHaveBeenListed(day - 1), statedThresholds.getOrDefault(day, THRESHOLD_OF_OTHERS));
            thresholds.put(day, found);
        }
        return found;
    }

    private Map<Integer, Double> after(List<Integer> listed, double ofMainKeys) {
        Set<Map.Entry<String, String>> values = listed.stream()
                .flatMap(key -> keys.fields(key).entrySet().stream())
                .collect(Collectors.toSet());
        Map<Integer, Double> found = new HashMap<>();
        IntStream.range(0, keys.count())
                .filter(key -> values.containsAll(keys.fields(key).entrySet()))
                .forEach(key -> found.put(key, keys.kindOf(key) == 0 ? ofMainKeys : THRESHOLD_OF_OTHERS));
        listed.forEach(key -> found.put(key, LOWEST_THRESHOLD));
        return found;
    }

    private List<Integer> mayHaveBeenListed(int day) {
        int minute = day * DAY_MINUTES + Activity.MINUTE;
        var fromThenOn = releases.subMap(minute, (day + 1) * DAY_MINUTES).values();
        return IntStream.range(0, keys.count())
                .filter(key ->
                        mayReachFloor.test(key, minute) || thresholdsOf(day).containsKey(key))
                .filter(key ->
                        fromThenOn.stream().map(rows -> rows.get(key)).allMatch(row -> row == null || row.listed()))
                .boxed()
                .toList();
    }
}
