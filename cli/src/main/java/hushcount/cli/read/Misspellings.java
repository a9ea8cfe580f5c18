package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.api.Table;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.read.row.RowLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Finds the values of a question that may be wrong. Any value reads as noise around zero, since refusing one that nobody sent would
 * give listeners away. So the hints come only from what the same token can read anyway: listed keys and the catalogue.
 */
public final class Misspellings {
    /** Noise passes this many standard deviations too rarely to matter, even in a long series. */
    private static final int CLEAR_STDDEVS = 5;

    private static final int MOST_COMPARED = 1000;
    private static final int MOST_NAMED = 10;

    private final Api api;
    private final Map<String, String> asked;
    private final String minute;

    private Misspellings(Api api, Map<String, String> asked, String minute) {
        this.api = api;
        this.asked = asked;
        this.minute = minute;
    }

    /** None if some row of the answer stands clear of the noise, which proves the names right. */
    public static List<String> hints(Api api, Map<String, String> asked, Api.Response response, List<JsonNode> rows) {
        if (asked.isEmpty() || rows.stream().anyMatch(Misspellings::standsClear)) {
            return List.of();
        }
        String minute = response.headers()
                .firstValue("Hushcount-Minute")
                .orElseGet(() -> rows.isEmpty()
                        ? "latest"
                        : rows.getLast().path("minute").asString("latest"));
        return new Misspellings(api, asked, minute).find();
    }

    private static boolean standsClear(JsonNode row) {
        return row.path("listed").asBoolean(false)
                || row.path("moved").asBoolean(false)
                || row.path("count").asDouble(0)
                        > CLEAR_STDDEVS * row.path("stddev").asDouble(0)
                || row.path("change").asDouble(0)
                        > CLEAR_STDDEVS * row.path("change_stddev").asDouble(0);
    }

    private List<String> find() {
        List<List<String>> keys = ifAnswered(() -> api.get("/v1/privacy")).findValues("key").stream()
                .map(key -> key.valueStream().map(JsonNode::asString).toList())
                .toList();
        List<String> hints = new ArrayList<>();
        asked.forEach((field, value) -> {
            if (!Catalogue.DETAILS.contains(field) && !field.equals(WatchList.FIELD)) {
                keys.stream()
                        .filter(key -> key.contains(field))
                        .findFirst()
                        .flatMap(key -> field.equals(keys.getFirst().getFirst())
                                ? asTitle(field, value)
                                : amongListed(key, field, value))
                        .map(Table::printable)
                        .ifPresent(hints::add);
            }
        });
        return hints;
    }

    private Optional<String> asTitle(String field, String value) {
        Map<String, String> byTitle = new HashMap<>(asked);
        byTitle.remove(field);
        byTitle.put("title", value);
        List<String> ids = valuesOf(
                field,
                ifAnswered(() -> api.post("/v1/counts", Map.of("keys", List.of(byTitle), "group_by", List.of(field)))));
        return ids.isEmpty() || ids.contains(value)
                ? Optional.empty()
                : Optional.of("\"%s\" is a title, and %s= takes an id: %s.".formatted(value, field, firstOf(ids)));
    }

    private Optional<String> amongListed(List<String> key, String field, String value) {
        // Most values are right, and one row shows that far more cheaply than a sum for each value.
        if (!listed(key, field, new Question(Map.of(field, value)).with("n", 1)).isEmpty()) {
            return Optional.empty();
        }
        List<String> known = listed(
                key, field, new Question(Map.of()).with("group_by", field).with("n", MOST_COMPARED));
        if (known.isEmpty() || known.contains(value)) {
            return Optional.empty();
        }
        String advice = known.stream()
                .filter(other -> plain(other).equals(plain(value)))
                .findFirst()
                .map(other -> "Did you mean " + field + "=" + other + "?")
                .orElse("It is rare or misspelt. Listed keys have " + firstOf(known) + ".");
        return Optional.of("No listed key has the %s \"%s\". %s".formatted(field, value, advice));
    }

    /** Without what people most often get wrong: the case, a plural, and the United Kingdom's code. */
    private static String plain(String value) {
        String lower = value.strip().toLowerCase(Locale.ROOT);
        return lower.equals("uk") ? "gb" : lower.replaceFirst("(?<=...)s$", "");
    }

    private List<String> listed(List<String> key, String field, Question question) {
        return valuesOf(
                field,
                ifAnswered(() -> api.get(question.with("key", String.join(",", key))
                        .with("minute", minute)
                        .at("/v1/top"))));
    }

    private static List<String> valuesOf(String field, JsonNode answer) {
        String column = RowLayout.fieldColumn(field).name();
        return answer.path("rows")
                .valueStream()
                .map(row -> row.path(column).asString(""))
                .toList();
    }

    private static String firstOf(List<String> values) {
        return String.join(", ", values.subList(0, Math.min(values.size(), MOST_NAMED)))
                + (values.size() > MOST_NAMED ? " and others" : "");
    }

    /** The user has the answer already, so a hint is not worth a second try or a failure. */
    private static JsonNode ifAnswered(Supplier<Api.Response> request) {
        try {
            return request.get().require();
        } catch (Failure e) {
            return MissingNode.getInstance();
        }
    }
}
