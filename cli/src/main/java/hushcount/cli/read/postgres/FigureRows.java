package hushcount.cli.read.postgres;

import hushcount.cli.read.Answer;
import hushcount.formats.Minutes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Copies the cluster's rows into a table with the columns of {@code latest_rows}. */
record FigureRows(Database database, Layout layout) {
    private static final List<String> PARTS = List.of(
            "part_roundings",
            "part_estimate",
            "part_variance",
            "part_bias_down",
            "part_upper_variance",
            "part_upper_bias",
            "part_early",
            "part_early_variance",
            "part_late",
            "part_untimed",
            "part_weight",
            "part_refused_weight",
            "part_unbounded",
            "part_guess",
            "part_withholds_guess");

    void add(String table, Period period, Source.Rows rows) {
        List<String> minutes = minutesOf(period);
        database.copy(
                table,
                copy -> rows.forEach(row -> {
                    List<@Nullable Object> cells = new ArrayList<>(layout.keyIn(row.cells()));
                    cells.addAll(minutes);
                    addFigure(cells, (ObjectNode) row.cells(), row.listeners());
                    copy.accept(cells);
                }));
    }

    /** For keys that were not counted, so that they are not asked for again. */
    void addUnknown(String table, Period period, List<List<String>> keys) {
        database.copy(table + layout.sql(" ({{key}}, first_minute, last_minute, quality)"), copy -> {
            for (List<String> key : keys) {
                List<@Nullable Object> cells = new ArrayList<>(key);
                cells.addAll(minutesOf(period));
                cells.add("unknown");
                copy.accept(cells);
            }
        });
    }

    private static List<String> minutesOf(Period period) {
        return List.of(Minutes.format(period.first()), Minutes.format(period.last()));
    }

    private static void addFigure(List<@Nullable Object> cells, ObjectNode row, boolean listeners) {
        // The views apply the incidents, which may yet be taken back.
        row.remove(List.of("incomplete", "change_incomplete"));
        Answer answer = Answer.of(row, listeners);
        String prefix = row.has("change") ? "change_" : "";
        cells.add(cell(answer.figure()));
        cells.add(answer.low());
        cells.add(answer.high());
        cells.add(answer.quality().word());
        cells.add(cell(row.path("missing_minutes")));
        cells.add(cell(row.path("delayed")));
        cells.add(cell(row.path("delayed_as_of")));
        cells.add(listeners);
        cells.add(row.path(prefix + "saturated").isNull());
        // A key that noise alone may have listed was chosen for its noise. As in a ranking, sums leave it out.
        boolean isAdded = !row.path("unconfirmed").asBoolean(false);
        cells.add(isAdded ? cell(row.path(prefix.isEmpty() ? "count" : "change")) : null);
        cells.add(isAdded ? cell(row.path(prefix + "stddev")) : null);
        PARTS.forEach(part -> cells.add(isAdded ? cell(row.path(part)) : null));
    }

    static @Nullable Object cell(JsonNode value) {
        if (value.isNumber()) {
            return value.numberValue();
        }
        return value.isNull() || value.isMissingNode() ? null : value.asString();
    }
}
