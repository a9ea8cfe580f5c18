package hushcount.cli.read;

import hushcount.cli.api.Table;
import hushcount.formats.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** An answer's rows, made narrow enough for a terminal, and what a reader must know about them. */
record TerminalRows(List<JsonNode> rows) {
    private static final List<String> COVERAGE = List.of("change_since", "missing_minutes");
    private static final List<String> DELAY = List.of("delayed", "delayed_as_of");
    /** Answers end with the catalogue's columns, and a reader looks for them first. */
    private static final List<String> NAMES = List.of("title", "artist");

    private static final List<String> ABOUT_COUNT = List.of("stddev", "low", "high");
    private static final List<String> ABOUT_ESTIMATE =
            List.of("estimate_low", "estimate_high", "refused_percent", "saturated");

    Table table() {
        List<String> needless = new ArrayList<>(hasGaps() ? List.of() : COVERAGE);
        needless.addAll(anyIs("delayed") ? List.of() : DELAY);
        needless.addAll(anyIs("unconfirmed") ? List.of() : List.of("unconfirmed"));
        List<String> names = NAMES.stream()
                .filter(name -> rows.stream().anyMatch(row -> row.has(name)))
                .toList();
        ArrayNode narrow = Json.MAPPER.createArrayNode();
        for (JsonNode row : rows) {
            ObjectNode shown = narrow.addObject();
            String prefix = prefixOf(row);
            names.forEach(name -> shown.put(name, ""));
            row.forEachEntry((name, value) -> {
                if (name.equals(prefix + "estimate_low")) {
                    shown.put(prefix + "estimate_range", range(row, prefix));
                } else if (name.equals(prefix + "refused_percent")) {
                    shown.put("refused %", value.isNull() ? "" : value.asString());
                } else if (name.equals("moved") && row.path("delayed").asBoolean(false)) {
                    shown.put(name, "delayed");
                } else if (name.equals("moved") && isSaturated(row, "")) {
                    shown.put(name, "saturated");
                } else if (!ABOUT_ESTIMATE.contains(name.replaceFirst("^change_", ""))
                        && (prefix.isEmpty() || !ABOUT_COUNT.contains(name))
                        && !needless.contains(name)) {
                    shown.set(name, value);
                }
            });
        }
        return Table.of(narrow);
    }

    /** What one unit of a count is. */
    String unit(boolean listeners) {
        if (listeners) {
            return "count is of listeners, each once a day for a key. A sum over keys or days counts them again.";
        }
        return rows.stream().allMatch(row -> row.has("type"))
                ? "Counts are of events of the row's type."
                : "Counts are of events of every type that was sent, such as plays, skips and saves.";
    }

    Stream<String> notes() {
        Stream.Builder<String> notes = Stream.builder();
        if (rows.stream().anyMatch(row -> row.has("estimate"))) {
            notes.add("count is after the caps, and estimate aims at all events. Each has a 95% interval beside it.");
        }
        if (rows.stream().anyMatch(row -> isSaturated(row, "") || isSaturated(row, "change_"))) {
            notes.add(
                    "A saturated estimate could be several times off: the caps may have refused most of its events, or there are too few"
                            + " to measure how many. Ask the operator for larger caps or a larger estimate.share.");
        }
        if (rows.stream().anyMatch(row -> row.has("moved"))) {
            notes.add(
                    "Of the rows with moved = true, at most 1 in 20 is expected to be chance. An empty one is unlisted.");
        }
        if (hasGaps()) {
            notes.add(
                    "A change covers only part of its period: it starts after change_since, and missing_minutes have no release.");
        }
        if (anyIs("delayed")) {
            notes.add(
                    "Where delayed is true, many events arrived late and count in another period than their own, so a rise or fall"
                            + " may be the feed's.");
        }
        if (anyIs("unconfirmed")) {
            notes.add("Where unconfirmed is true, the count may be noise alone: perhaps nobody played that key.");
        }
        return notes.build();
    }

    private boolean anyIs(String mark) {
        return rows.stream().anyMatch(row -> row.path(mark).asBoolean(false));
    }

    private boolean hasGaps() {
        return rows.stream().anyMatch(row -> row.path("missing_minutes").asLong(0) > 0);
    }

    /** A row with a change is about that. */
    private static String prefixOf(JsonNode row) {
        return row.has("change") ? "change_" : "";
    }

    private static boolean isSaturated(JsonNode row, String prefix) {
        return row.path(prefix + "saturated").asBoolean(false);
    }

    private static String range(JsonNode row, String prefix) {
        JsonNode low = row.required(prefix + "estimate_low");
        if (low.isNull()) {
            return "";
        }
        return isSaturated(row, prefix)
                ? String.format(Locale.ROOT, "%,d or more: saturated", low.asLong())
                : String.format(
                        Locale.ROOT,
                        "%,d to %,d",
                        low.asLong(),
                        row.required(prefix + "estimate_high").asLong());
    }
}
