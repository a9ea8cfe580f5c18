package hushcount.cli.report;

import hushcount.privacy.Publishing;
import hushcount.server.catalogue.Catalogue;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A rollup that counts one type of event for a label, an artist or an album as a whole, with far less noise than its tracks' sum. */
record OwnRollup(String type, Publishing publishing, boolean countsListeners) {
    static final String TYPE = "type";

    /** Those of a day's {@code /v1/privacy} whose key is these fields and the type. */
    static List<OwnRollup> of(Set<String> fields, JsonNode privacy) {
        Set<String> wanted = withoutIds(Stream.concat(fields.stream(), Stream.of(TYPE)));
        return privacy.required("rollups")
                .valueStream()
                .filter(rollup -> wanted.equals(
                        withoutIds(rollup.required("key").valueStream().map(JsonNode::asString))))
                .flatMap(rollup -> rollup.path("types")
                        .valueStream()
                        .map(type -> new OwnRollup(
                                type.asString(),
                                Publishing.valueOf(
                                        rollup.required("publish").asString().toUpperCase(Locale.ROOT)),
                                rollup.requiredAt("/caps/per_key").asInt() == 1)))
                .toList();
    }

    private static Set<String> withoutIds(Stream<String> fields) {
        return fields.map(field -> Catalogue.NAME_COLUMNS.getOrDefault(field, field))
                .collect(Collectors.toSet());
    }
}
