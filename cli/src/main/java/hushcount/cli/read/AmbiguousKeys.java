package hushcount.cli.read;

import hushcount.cli.api.Failure;
import hushcount.formats.input.KeyRecords;
import hushcount.server.catalogue.Catalogue;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Refuses records of a {@link KeyFile} that the cluster could read as other keys than were meant. */
final class AmbiguousKeys {
    private AmbiguousKeys() {}

    /**
     * A row of an answer that names an item has all its artists in one cell, which is no key.
     *
     * @param joinable those of the record's columns that are both the key's fields and the catalogue's columns
     */
    static void refuseJoinedCells(KeyRecords record, List<String> columns, List<String> joinable, String item) {
        for (String field : joinable) {
            String value = record.value(columns.indexOf(field));
            if (value.contains(Catalogue.VALUE_SEPARATOR)
                    && !record.value(columns.indexOf(item)).isEmpty()) {
                throw new Failure(
                        "the %1$s \"%2$s\" may be one name or several. Give a record for each, or --field %1$s=%1$s if it is one."
                                .formatted(field, value));
            }
        }
    }

    /**
     * Fields and labels travel as one object. The cluster takes a label for a field if one of the day's keys has it. One that is
     * named like a column of the catalogue picks a rollup that it completes, and narrows a key that lacks an item.
     */
    static void refuseLabelsThatMakeAnotherKey(
            JsonNode key, List<String> labels, List<List<String>> keysOfDay, List<String> details, String item) {
        for (String label : labels) {
            Stream<List<String>> keysWithIt = keysOfDay.stream().filter(fields -> fields.contains(label));
            if (key.has(label)
                    && (details.contains(label)
                            ? !key.has(item) || keysWithIt.anyMatch(fields -> isReadAs(key, fields, labels))
                            : keysWithIt.findAny().isPresent())) {
                String meant = key.propertyNames().stream()
                        .filter(name -> name.equals(label) || !labels.contains(name))
                        .collect(Collectors.joining(","));
                throw new Failure(
                        "the file's column %1$s would become a part of the key. Give --key %2$s if you mean that, or keep it a label under another name, as in --group-by kind --field kind=%1$s."
                                .formatted(label, meant));
            }
        }
    }

    private static boolean isReadAs(JsonNode key, List<String> fields, List<String> labels) {
        return fields.stream().allMatch(key::has)
                && key.propertyNames().stream().allMatch(name -> fields.contains(name) || labels.contains(name));
    }
}
