package hushcount.cli.read;

import hushcount.cli.api.Table;
import hushcount.formats.Json;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * An answer's rows for a terminal, each with one {@link Answer} in place of its many figures, and what a reader must know about them.
 *
 * @param listeners whether the counts are of listeners, not of events
 */
public record TerminalRows(List<JsonNode> rows, boolean listeners) {
    private static final List<String> COVERAGE = List.of("change_since", "missing_minutes");
    /** Answers end with the catalogue's columns, and a reader looks for them first. */
    private static final List<String> NAMES = List.of("title", "artist");
    /** The columns that an {@link Answer} sums up. */
    private static final Pattern FIGURES = Pattern.compile(
            "count|change|(change_)?(stddev|low|high|estimate(_low|_high)?|refused_percent|saturated|incomplete)"
                    + "|movement(_low|_high)?|moved|listed(_only)?|unconfirmed|delayed(_as_of)?|counted_until|(earlier_)?watched_minutes");

    Table table() {
        boolean gaps = hasGaps();
        boolean watchesDiffer = watchesEndApart();
        List<String> names = NAMES.stream().filter(this::anyHas).toList();
        ArrayNode narrow = Json.MAPPER.createArrayNode();
        for (JsonNode row : rows) {
            ObjectNode shown = narrow.addObject();
            names.forEach(name -> shown.put(name, ""));
            Answer answer = Answer.of(row, listeners).shown();
            row.forEachEntry((name, value) -> {
                if (name.equals("count") || name.equals("movement")) {
                    shown.set(row.has("change") ? "change" : name.equals("count") ? "total" : name, answer.figure());
                    shown.put("95% interval", answer.interval());
                    shown.put("quality", answer.quality().word());
                } else if (!FIGURES.matcher(name).matches() && (gaps || !COVERAGE.contains(name))) {
                    // A key's field may have the name of one of the answer's columns.
                    shown.set(name.equals("total") || name.equals("quality") ? "key_" + name : name, value);
                }
            });
            if (answer.quality() == Answer.Quality.UNWATCHED && row.has("movement")) {
                shown.putNull("period_events").putNull("earlier_events");
            }
            if (watchesDiffer) {
                shown.set("counted_until", row.get("counted_until"));
            }
        }
        return Table.of(narrow);
    }

    /**
     * What one unit of a figure is.
     *
     * @param askedTypes the types that the question was limited to, if any. A group's row does not name them.
     */
    public String unit(List<String> askedTypes) {
        if (listeners) {
            return "A count is of listeners, each once a day for a key. A sum over keys or days counts them again.";
        }
        boolean movesByCounts = rows.stream()
                .anyMatch(row ->
                        row.path("movement").isNumber() && row.path("saturated").isNull());
        String caps = anyHas("estimate") || (anyHas("movement") && !movesByCounts)
                ? ""
                : " Those past the caps are left out.";
        if (rows.stream().allMatch(row -> row.has("type"))) {
            return "Figures are of events of the row's type." + caps;
        }
        if (!askedTypes.isEmpty()) {
            return "Figures are of events of the type " + String.join(" or ", askedTypes) + "." + caps;
        }
        return "Figures are of events of every type that was sent, such as plays, skips and saves." + caps;
    }

    Stream<String> notes() {
        Stream.Builder<String> notes = Stream.builder();
        Answer.noteOnWatch(answers()).ifPresent(notes);
        if (listeners && rows.stream().anyMatch(row -> row.path("keys").asLong(0) > 1)) {
            notes.add(
                    "A row of several keys is not a number of people: whoever heard three of its tracks is in it three times.");
        }
        if (anyHas("change")) {
            notes.add("change: the period's own figure, not its growth over another period.");
        }
        answers().map(Answer::quality).distinct().sorted().forEach(quality -> notes.add(quality.explained()));
        if (anyHas("listed")
                && rows.stream().noneMatch(row -> row.path("listed").asBoolean(false))) {
            notes.add(
                    "Nothing here is large enough to be listed. A misspelt name reads the same way, so check the spelling and the case.");
        }
        if (rows.stream().anyMatch(row -> row.path("listed_only").asBoolean(false))) {
            notes.add(
                    "Some groups add up only their listed keys. Unless the cluster hides the others, get adds up all of a group's tracks.");
        }
        if (hasGaps()) {
            notes.add(
                    "A change covers only part of its period: it starts after change_since, and missing_minutes have no release.");
        }
        return notes.build();
    }

    private Stream<Answer> answers() {
        return rows.stream().map(row -> Answer.of(row, listeners).shown());
    }

    /** Whether rows of one minute were counted up to different times, which one note cannot say. */
    private boolean watchesEndApart() {
        return rows.stream()
                .filter(row -> row.hasNonNull("counted_until"))
                .collect(Collectors.groupingBy(
                        row -> row.path("minute"),
                        Collectors.mapping(row -> row.get("counted_until"), Collectors.toSet())))
                .values()
                .stream()
                .anyMatch(ends -> ends.size() > 1);
    }

    /** Within each minute, the largest figure comes first. Movers keep their own ranking. */
    TerminalRows largestFirst() {
        Comparator<JsonNode> bySize = Comparator.comparingLong(
                row -> Answer.of(row, listeners).figure().asLong(Long.MIN_VALUE));
        return anyHas("movement")
                ? this
                : new TerminalRows(
                        rows.stream()
                                .sorted(Comparator.comparing((JsonNode row) ->
                                                row.path("minute").asString(""))
                                        .thenComparing(bySize.reversed()))
                                .toList(),
                        listeners);
    }

    private boolean anyHas(String column) {
        return rows.stream().anyMatch(row -> row.has(column));
    }

    private boolean hasGaps() {
        return rows.stream().anyMatch(row -> row.path("missing_minutes").asLong(0) > 0);
    }
}
