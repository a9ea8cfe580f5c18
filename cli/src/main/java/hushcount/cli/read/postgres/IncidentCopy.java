package hushcount.cli.read.postgres;

import hushcount.formats.Minutes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Brings the incidents up to date, within the caller's transaction. */
record IncidentCopy(Database database, Layout layout, Source source) {
    /** @param values by the key's fields; null for any value */
    private record Incident(List<@Nullable String> values, int first, int last) {
        Incident within(int day) {
            return new Incident(values, Math.max(first, Minutes.firstOf(day)), Math.min(last, Minutes.lastOf(day)));
        }
    }

    /** @param keptDays those of which the tables hold more than the cluster. It may have forgotten their incidents, so those stay. */
    void refresh(Set<Integer> keptDays) {
        Set<Incident> incidents =
                source.incidents().stream().map(this::read).collect(Collectors.toCollection(LinkedHashSet::new));
        List<Incident> kept = stored().stream()
                .filter(old -> !incidents.contains(old))
                .flatMap(old -> keptDays.stream().map(old::within))
                .filter(part -> part.first <= part.last)
                .toList();
        incidents.addAll(kept);
        database.update("DELETE FROM incident_rows");
        database.copy("incident_rows", copy -> {
            for (Incident incident : incidents) {
                List<@Nullable Object> cells = new ArrayList<>(incident.values);
                cells.add(Minutes.format(incident.first));
                cells.add(Minutes.format(incident.last));
                copy.accept(cells);
            }
        });
    }

    private Incident read(JsonNode incident) {
        List<@Nullable String> values = new ArrayList<>();
        JsonNode where = incident.required("where");
        boolean isUnrecorded = layout.hasUnrecordedItems()
                && incident.path("unrecorded").asString("").equals(layout.item());
        for (String field : layout.fields()) {
            String unnamed = isUnrecorded && field.equals(layout.item()) ? "" : null;
            values.add(where.has(field) ? where.get(field).asString() : unnamed);
        }
        return new Incident(
                values,
                ClusterDays.minuteOf(incident.required("first_minute").asString()),
                ClusterDays.minuteOf(incident.required("last_minute").asString()));
    }

    private List<Incident> stored() {
        int fields = layout.fields().size();
        return database.query(
                row -> {
                    List<@Nullable String> values = new ArrayList<>();
                    for (int field = 1; field <= fields; field++) {
                        String value = row.getString(field);
                        values.add(value == null ? null : Text.original(value));
                    }
                    return new Incident(
                            values,
                            Database.minuteIn(row, fields + 1).orElseThrow(),
                            Database.minuteIn(row, fields + 2).orElseThrow());
                },
                "TABLE incident_rows");
    }
}
