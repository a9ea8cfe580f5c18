package hushcount.cli.read.postgres;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.read.Answer;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import hushcount.server.read.release.PublishedDays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** Reads the key or rollup with these fields over HTTP. It asks only for what the cluster has said it has, so any refusal is a failure. */
record ClusterSource(Api api, List<String> fields) implements Source {
    @Override
    public PublishedDays days(int firstDay) {
        return daysOf(api, firstDay);
    }

    static PublishedDays daysOf(Api api, int firstDay) {
        Api.Response answer = api.read("/v1/days?from=" + Minutes.formatDay(firstDay));
        if (answer.status() == 404) {
            throw new Failure("this export needs nodes of 7.0.0 or later, and got: "
                    + answer.refusal().getMessage());
        }
        return Json.MAPPER
                .readerFor(PublishedDays.class)
                .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .readValue(answer.text());
    }

    @Override
    public Rows listed(Period period) {
        Map<String, String> query = new HashMap<>(Map.of("_key", String.join(",", fields), "_error_parts", "true"));
        if (period.kind() != Period.Kind.LATEST) {
            query.put("_since", (period.last() - period.first() + 1) + "m");
        }
        String path = Api.withQuery("/v1/releases/" + Api.encode(Minutes.format(period.last())) + "/counts", query);
        return reader -> api.lines(
                path,
                (headers, line) -> reader.accept(new Row(Json.MAPPER.readTree(line), Answer.areOfListeners(headers))));
    }

    @Override
    public Optional<Rows> lookUp(List<List<String>> keys, Period day) {
        Api.Response answer = api.query(
                "/v1/series?error_parts=true&format=ndjson",
                Map.of(
                        "keys", keys.stream().map(this::named).toList(),
                        "group_by", fields,
                        "from", Minutes.format(day.first()),
                        "to", Minutes.format(day.last()),
                        "per", "1d"));
        if (!answer.succeedsUnless(Refusal.Type.FILTERED_OUT)) {
            return Optional.empty();
        }
        String text = answer.text();
        boolean listeners = Answer.areOfListeners(answer);
        return Optional.of(reader -> text.lines()
                .map(line -> new Row(Json.MAPPER.readTree(line), listeners))
                .forEach(reader));
    }

    private Map<String, String> named(List<String> values) {
        return IntStream.range(0, fields.size()).boxed().collect(Collectors.toMap(fields::get, values::get));
    }

    @Override
    public Lines catalogue(@Nullable String version) {
        String path = Api.withQuery("/v1/catalogue/records", version == null ? Map.of() : Map.of("after", version));
        return reader -> api.lines(path, line -> reader.accept(Json.MAPPER.readTree(line)));
    }

    @Override
    public List<JsonNode> incidents() {
        return api.read(Api.withQuery("/v1/incidents", Map.of("key", String.join(",", fields))))
                .require()
                .required("incidents")
                .valueStream()
                .toList();
    }
}
