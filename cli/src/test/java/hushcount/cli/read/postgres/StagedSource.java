package hushcount.cli.read.postgres;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A cluster whose every figure follows from its key and period, and whose answers a test can break between any two rows. */
final class StagedSource implements Source {
    record Entry(String track, String title, String label, String released) {}

    List<List<String>> listed = List.of();
    List<Entry> records = List.of();
    List<JsonNode> incidents = List.of();
    Set<String> delayedRegions = Set.of();
    int latest;
    Runnable beforeEachRow = () -> {};

    static long figureOf(List<String> key, int first, int last) {
        return 1000L + Math.floorMod(List.of(key, first, last).hashCode(), 9000);
    }

    @Override
    public int latest() {
        return latest;
    }

    @Override
    public Optional<Rows> listed(Period period, boolean mayBeGone) {
        return rowsOf(listed, key -> row(key, period));
    }

    @Override
    public Optional<Rows> lookUp(List<List<String>> keys, int firstMinute, int lastMinute) {
        return rowsOf(keys, key -> row(key, new Period(firstMinute, lastMinute, false)));
    }

    private Optional<Rows> rowsOf(List<List<String>> keys, Function<List<String>, JsonNode> row) {
        return Optional.of(new Rows(false, linesOf(keys.stream().map(row).toList())));
    }

    private JsonNode row(List<String> key, Period period) {
        long figure = figureOf(key, period.first(), period.last());
        String prefix = period.running() ? "" : "change_";
        ObjectNode row = Json.MAPPER
                .createObjectNode()
                .put("track", key.get(0))
                .put("region", key.get(1))
                .put(period.running() ? "count" : "change", figure)
                .put(prefix + "stddev", 5.0)
                .put(prefix + "low", figure - 10)
                .put(prefix + "high", figure + 10)
                .put("part_roundings", 1);
        return period.running()
                ? row
                : row.put("missing_minutes", 0).put("delayed", delayedRegions.contains(key.get(1)));
    }

    @Override
    public Lines catalogue(String version) {
        String present = Integer.toString(records.hashCode());
        List<JsonNode> lines = new ArrayList<>();
        lines.add(Json.MAPPER
                .createObjectNode()
                .put("field", "track")
                .put("version", present)
                .put("whole", !present.equals(version))
                .put("released_up_to", Minutes.format(latest).replace(":00Z", "Z")));
        for (Entry record : present.equals(version) ? List.<Entry>of() : records) {
            lines.add(Json.MAPPER
                    .createObjectNode()
                    .put("id", record.track)
                    .put("title", record.title)
                    .put("label", record.label)
                    .put("released", record.released));
        }
        return linesOf(lines);
    }

    private Lines linesOf(List<JsonNode> lines) {
        return reader -> lines.forEach(line -> {
            beforeEachRow.run();
            reader.accept(line.deepCopy());
        });
    }

    @Override
    public List<JsonNode> incidents() {
        return incidents;
    }
}
