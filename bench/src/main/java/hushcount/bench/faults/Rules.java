package hushcount.bench.faults;

import hushcount.cli.api.Failure;
import tools.jackson.databind.JsonNode;

/** The cluster's public parameters. In an exact cluster the noise rounds to zero. */
record Rules(
        int points, int perKey, int perHour, long latenessMillis, long earlinessMillis, boolean exact, long threshold) {
    private static final double NEGLIGIBLE_STDDEV = 0.05;

    /** Reads the answer to {@code GET /v1/privacy}. */
    static Rules of(JsonNode privacy) {
        JsonNode caps = privacy.required("caps");
        if (!privacy.required("key").toString().equals("[\"track\",\"region\"]")
                || !privacy.required("rollups").isEmpty()
                || !privacy.required("lookups").asString().equals("any")
                || !caps.required("repeats").asString().equals("squared")) {
            throw new Failure("the checker needs the default key and look-ups, no rollups, and"
                    + " caps.repeats = \"squared\", but the cluster has " + privacy);
        }
        return new Rules(
                caps.required("points").asInt(),
                caps.required("per_key").asInt(),
                caps.path("per_hour").isNumber() ? caps.path("per_hour").asInt() : Integer.MAX_VALUE,
                privacy.required("lateness_seconds").asLong() * 1000,
                privacy.required("earliness_seconds").asLong() * 1000,
                privacy.required("max_stddev").asDouble() < NEGLIGIBLE_STDDEV,
                privacy.required("min_threshold").asLong());
    }
}
