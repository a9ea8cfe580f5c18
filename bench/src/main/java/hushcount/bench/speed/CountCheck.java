package hushcount.bench.speed;

import hushcount.bench.Figures;
import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.generator.load.Tally;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;

/**
 * Compares published counts with the tally of acknowledgements. Each count, and each sum of the largest 1, 10, 100 and
 * so on, must lie within the noise that the cluster states. Where the noise rounds to zero, that means equal.
 */
public final class CountCheck {
    /** An honest value is further out once in 10^11 times. */
    private static final double DEVIATIONS = 6.8;

    private static final double ROUNDING = 0.5;
    private static final int KEYS_PER_REQUEST = 10_000;

    private record Key(String track, String region) {}

    /**
     * One published value beside its tally.
     *
     * @param doubtful events without a verdict, which it may hold as well
     */
    public record Reading(String name, long acknowledged, long doubtful, long published, double stddev) {
        public Reading(String name, long acknowledged, long published, double stddev) {
            this(name, acknowledged, 0, published, stddev);
        }

        double tolerance() {
            return Math.floor(DEVIATIONS * stddev + ROUNDING);
        }

        Reading plus(Reading other, String sumName) {
            return new Reading(
                    sumName,
                    acknowledged + other.acknowledged,
                    doubtful + other.doubtful,
                    published + other.published,
                    Math.hypot(stddev, other.stddev));
        }

        void require() {
            if (published < acknowledged - tolerance() || published > acknowledged + doubtful + tolerance()) {
                throw new Failure(
                        "wrong count: %s is published as %,d with stddev %.1f, but %,d events were acknowledged%s"
                                .formatted(
                                        name,
                                        published,
                                        stddev,
                                        acknowledged,
                                        doubtful == 0 ? "" : " and " + doubtful + " had no verdict"));
            }
        }
    }

    private CountCheck() {}

    /** Throws at the first wrong count. The minutes must be published, and the tally complete through them. */
    public static Figures run(Api analyst, List<Tally.Row> tally, List<Instant> minutes) {
        long values = 0;
        double resolution = 1;
        for (Instant minute : minutes) {
            List<Reading> readings = read(analyst, runningCounts(tally, minute), minute);
            values += readings.size();
            resolution = Math.min(resolution, judge(readings));
        }
        if (values == 0) {
            throw new Failure("no count could be checked: the tally is empty");
        }
        return new Figures().put("values", values).put("least_share_detected", resolution);
    }

    /** Returns the least share of the events whose loss, spread evenly, would have been outside a tolerance. */
    public static double judge(List<Reading> readings) {
        readings.forEach(Reading::require);
        List<Reading> largestFirst = readings.stream()
                .sorted(Comparator.comparingLong(Reading::acknowledged).reversed())
                .toList();
        Reading sum = new Reading("", 0, 0, 0);
        double resolution = 1;
        for (int keys = 1, checkAt = 1; keys <= largestFirst.size(); keys++) {
            sum = sum.plus(largestFirst.get(keys - 1), "the sum of the " + keys + " largest keys");
            if (keys == checkAt || keys == largestFirst.size()) {
                sum.require();
                resolution = Math.min(resolution, (sum.tolerance() + sum.doubtful) / Math.max(1, sum.acknowledged));
                checkAt *= 10;
            }
        }
        return resolution;
    }

    /** Keys that are first played later are there too, at zero. */
    private static Map<Key, Long> runningCounts(List<Tally.Row> tally, Instant minute) {
        Instant midnight = minute.truncatedTo(ChronoUnit.DAYS);
        Map<Key, Long> counts = new HashMap<>();
        for (Tally.Row row : tally) {
            boolean covered = !row.minute().isBefore(midnight) && !row.minute().isAfter(minute);
            counts.merge(new Key(row.track(), row.region()), covered ? row.count() : 0, Long::sum);
        }
        return counts;
    }

    private static List<Reading> read(Api analyst, Map<Key, Long> counts, Instant minute) {
        List<Reading> readings = new ArrayList<>();
        counts.keySet().stream().gather(Gatherers.windowFixed(KEYS_PER_REQUEST)).forEach(keys -> {
            JsonNode rows = analyst.post("/v1/counts", Map.of("minute", minute.toString(), "keys", keys))
                    .require()
                    .required("rows");
            for (int i = 0; i < keys.size(); i++) {
                Key key = keys.get(i);
                readings.add(new Reading(
                        key.track + " in " + key.region + " at " + minute,
                        counts.getOrDefault(key, 0L),
                        rows.required(i).required("count").asLong(),
                        rows.required(i).required("stddev").asDouble()));
            }
        });
        return readings;
    }
}
