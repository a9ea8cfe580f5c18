package hushcount.bench.faults.history;

import static hushcount.bench.faults.history.History.DAY_MINUTES;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The cluster's public parameters.
 *
 * @param overlaps for each level of the tree, the least that two events on one key overlap if their minutes part there
 * @param kinds the main key, and then each rollup
 */
public record Rules(
        int perHour,
        List<Double> overlaps,
        Lateness lateness,
        long earlinessMillis,
        boolean hidesUnlisted,
        boolean knownKeys,
        boolean estimates,
        List<Kind> kinds) {
    public static final int LEVELS = 12;
    public static final List<Double> SQUARED = Collections.nCopies(LEVELS, 1.0);

    /** A Gaussian strays this far once in 10^15 times. */
    public static final double MOST_STDDEVS = 8;

    private static final double NEGLIGIBLE_STDDEV = 0.05;

    public record Kind(
            List<String> fields,
            double share,
            int points,
            int perKey,
            boolean paced,
            long floor,
            double leastStddev,
            double mostStddev,
            long leastThreshold,
            long mostThreshold) {
        /** Whether short fingerprints may overstate a heavy listener's plays. */
        public boolean hasLargeCaps() {
            return points > Caps.MOST_EXACT_POINTS;
        }

        public static List<Kind> allOf(JsonNode privacy) {
            return Stream.concat(Stream.of(privacy), privacy.required("rollups").valueStream())
                    .map(Kind::of)
                    .toList();
        }

        private static Kind of(JsonNode key) {
            return new Kind(
                    texts(key.required("key")),
                    key.required("share").asDouble(),
                    key.required("caps").required("points").asInt(),
                    key.required("caps").required("per_key").asInt(),
                    key.required("caps").required("self_set").asBoolean(),
                    key.required("floor").asLong(),
                    key.required("min_stddev").asDouble(),
                    key.required("max_stddev").asDouble(),
                    key.required("min_threshold").asLong(),
                    key.required("max_threshold").asLong());
        }
    }

    /** Reads the answer to {@code GET /v1/privacy}. */
    public static Rules of(JsonNode privacy) {
        if (privacy.path("mean_price").asDouble(1) > 1) {
            throw new IllegalArgumentException(
                    "the checker cannot judge a day with prices, so set caps.prices = false");
        }
        JsonNode caps = privacy.required("caps");
        JsonNode estimate = privacy.required("estimate");
        List<Kind> kinds = Kind.allOf(privacy);
        Parameters parameters = new Parameters(
                privacy.required("epsilon").asDouble(),
                privacy.required("delta").asDouble(),
                Lookups.valueOf(privacy.required("lookups").asString().toUpperCase(Locale.ROOT)),
                Caps.withDefaults(
                        caps.required("points").asInt(),
                        caps.required("per_key").asInt(),
                        null,
                        Repeats.valueOf(caps.required("repeats").asString().toUpperCase(Locale.ROOT))),
                kinds.stream()
                        .map(kind -> new KeySpec(kind.fields(), kind.share()))
                        .toList(),
                new Estimation(estimate.required("share").asDouble(), texts(estimate.required("by"))));
        return new Rules(
                caps.path("per_hour").isNumber() ? caps.path("per_hour").asInt() : Integer.MAX_VALUE,
                // The levels' shares are the one parameter that a cluster does not show.
                parameters.caps().repeats() != Repeats.SQUARED
                        ? spaced(Calibration.of(parameters).levelShares())
                        : SQUARED,
                new Lateness(
                        privacy.required("lateness_seconds").asLong() * 1000,
                        privacy.path("accepts_whole_day").asBoolean(false)),
                privacy.required("earliness_seconds").asLong() * 1000,
                parameters.lookups() == Lookups.LISTED,
                privacy.required("known_keys").asBoolean(),
                parameters.estimation().enabled(),
                kinds);
    }

    /** b(l), from step 2 of the proof in docs/internals/privacy-proof.md. */
    public static List<Double> spaced(List<Double> levelShares) {
        List<Double> overlaps = new ArrayList<>();
        double above = 0;
        double largest = 0;
        for (double share : levelShares) {
            largest = Math.max(largest, above - share);
            overlaps.add(largest);
            above += share;
        }
        return overlaps;
    }

    /** Whether the noise rounds to zero. */
    public boolean exact() {
        return kinds.stream().allMatch(kind -> kind.mostStddev() < NEGLIGIBLE_STDDEV);
    }

    public double overlap(int minute, int other) {
        int differing = (minute % DAY_MINUTES) ^ (other % DAY_MINUTES);
        return differing == 0 ? 1 : overlaps.get(LEVELS - (Integer.SIZE - Integer.numberOfLeadingZeros(differing)));
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asString).toList();
    }
}
