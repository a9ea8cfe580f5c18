package hushcount.cli.read.postgres;

import hushcount.cli.api.Api;
import hushcount.cli.read.Answer;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads the key or rollup with these fields over HTTP. */
record ClusterSource(Api api, List<String> fields) implements Source {
    /** The day lacks the rollup, or the minute lies between its releases. */
    private static final int NO_VALUES = 400;

    private static final Set<Integer> GONE = Set.of(404, 410);

    @Override
    public int latest() {
        String minute =
                api.read("/v1/releases/latest").require().required("minute").asString();
        return Minutes.of(Instant.parse(minute).toEpochMilli());
    }

    @Override
    public Optional<Rows> listed(Period period, boolean mayBeGone) {
        Api.Response largest = largestAt(period.last());
        if (largest.status() == NO_VALUES || (mayBeGone && GONE.contains(largest.status()))) {
            return Optional.empty();
        }
        largest.require();
        if (Minutes.ofDay(period.first()) > 0 && largestAt(period.first() - 1).status() == NO_VALUES) {
            return Optional.empty();
        }
        Map<String, String> query = new HashMap<>(Map.of("_key", String.join(",", fields), "_error_parts", "true"));
        if (!period.running()) {
            query.put("_since", (period.last() - period.first() + 1) + "m");
        }
        String path = "/v1/releases/" + Api.encode(Minutes.format(period.last())) + "/counts";
        return Optional.of(new Rows(Answer.areOfListeners(largest), linesAt(Api.withQuery(path, query))));
    }

    /** A download cannot tell a key without values from one without listed rows, and a ranking can. */
    private Api.Response largestAt(int minute) {
        return api.read(Api.withQuery(
                "/v1/top", Map.of("_key", String.join(",", fields), "_minute", Minutes.format(minute), "_n", "1")));
    }

    @Override
    public Optional<Rows> lookUp(List<List<String>> keys, int firstMinute, int lastMinute) {
        Api.Response answer = api.query(
                "/v1/series?error_parts=true&format=ndjson",
                Map.of(
                        "keys", keys.stream().map(this::named).toList(),
                        "group_by", fields,
                        "from", Minutes.format(firstMinute),
                        "to", Minutes.format(lastMinute),
                        "per", "1d"));
        if (answer.status() == NO_VALUES || GONE.contains(answer.status())) {
            System.err.println("The labels' rows of " + Minutes.formatDay(Minutes.day(firstMinute)) + " stay unknown: "
                    + answer.refusal().getMessage());
            return Optional.empty();
        }
        String text = answer.text();
        return Optional.of(new Rows(
                Answer.areOfListeners(answer),
                reader -> text.lines().map(Json.MAPPER::readTree).forEach(reader)));
    }

    private Map<String, String> named(List<String> values) {
        return IntStream.range(0, fields.size()).boxed().collect(Collectors.toMap(fields::get, values::get));
    }

    @Override
    public Lines catalogue(@Nullable String version) {
        return linesAt(Api.withQuery("/v1/catalogue/records", version == null ? Map.of() : Map.of("after", version)));
    }

    private Lines linesAt(String path) {
        return reader -> api.lines(path, line -> reader.accept(Json.MAPPER.readTree(line)));
    }

    @Override
    public List<JsonNode> incidents() {
        return api.read("/v1/incidents")
                .require()
                .required("incidents")
                .valueStream()
                .toList();
    }
}
