package hushcount.cli.read.postgres;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.privacy.WatchList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Works out which key an export is of.
 *
 * @param key as {@code --key} names it; null for the main key
 */
record LayoutChoice(Api api, @Nullable String key) {
    /** Tables that exist keep their key even if today lacks it, so that they can get their remaining days. */
    Layout layoutFor(Database database) {
        JsonNode catalogue = api.read("/v1/catalogue").require();
        Map<String, List<String>> scope = catalogue
                .path("where")
                .propertyStream()
                .collect(Collectors.toMap(Map.Entry::getKey, condition -> namesIn(condition.getValue())));
        Optional<JsonNode> stored = storedIn(database).filter(old -> isMeant(namesIn(old.required("key"))));
        if (stored.isPresent()) {
            return new Layout(
                    namesIn(stored.get().required("key")),
                    stored.get().required("item").asString(),
                    scope);
        }
        List<List<String>> keys = todaysKeys();
        String item = catalogue.hasNonNull("field")
                ? catalogue.required("field").asString()
                : keys.getFirst().getFirst();
        return new Layout(key == null ? keys.getFirst() : chosenAmong(keys, key), item, scope);
    }

    private static Optional<JsonNode> storedIn(Database database) {
        return database.transact(() -> database.text("SELECT to_regclass('hushcount_export')")
                .flatMap(_ -> database.text("SELECT layout FROM hushcount_export"))
                .map(text -> Json.MAPPER.readTree(Text.original(text))));
    }

    private boolean isMeant(List<String> fields) {
        return key != null
                ? isNamedBy(key, fields)
                : ClusterSource.daysOf(api, 0).days().stream()
                        .anyMatch(day ->
                                Set.copyOf(day.keys().getFirst().fields()).equals(Set.copyOf(fields)));
    }

    private List<List<String>> todaysKeys() {
        JsonNode day = api.read("/v1/privacy").require();
        return Stream.concat(Stream.of(day), day.required("rollups").valueStream())
                .map(one -> namesIn(one.required("key")))
                .filter(fields -> !fields.contains(WatchList.FIELD))
                .toList();
    }

    private static List<String> chosenAmong(List<List<String>> keys, String key) {
        return keys.stream()
                .filter(fields -> isNamedBy(key, fields))
                .findFirst()
                .orElseThrow(() -> new Failure("--key must be one of today's keys, other than the watch list: "
                        + keys.stream().map(fields -> String.join(",", fields)).collect(Collectors.joining(" or "))));
    }

    private static boolean isNamedBy(String key, List<String> fields) {
        return Set.copyOf(fields).equals(Set.copyOf(List.of(key.split(",", -1))));
    }

    private static List<String> namesIn(JsonNode array) {
        return array.valueStream().map(JsonNode::asString).toList();
    }
}
