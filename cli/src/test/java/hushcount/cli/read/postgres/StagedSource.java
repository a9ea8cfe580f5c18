package hushcount.cli.read.postgres;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.read.release.PublishedDays;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A cluster whose every figure follows from its key and period, and whose answers a test can break between any two rows. */
final class StagedSource implements Source {
    record Entry(String track, String title, String label, String released) {}

    List<List<String>> listed = List.of();
    List<Entry> records = List.of();
    List<JsonNode> incidents = List.of();
    Set<String> delayedRegions = Set.of();
    Runnable beforeEachRow = () -> {};
    String cluster = "real";
    int first;
    int latest;

    /** All by the numbers of days. */
    final Map<Integer, Integer> abandonedAfter = new HashMap<>();

    final Set<Integer> withoutRelease = new HashSet<>();
    final Set<Integer> withoutKey = new HashSet<>();
    final Set<Integer> givenUp = new HashSet<>();
    final Map<Integer, String> regionFilteredOut = new HashMap<>();
    int firstRetainedDay;
    Integer dayInDoubt;

    List<String> fields = List.of("track", "region");
    int minutesPerRelease = 1;
    boolean fromCatalogue;

    /** Whether it lists only the tracks that have a record, as for a label's token. */
    boolean isScoped;

    static long figureOf(List<String> key, int first, int last) {
        return 1000L + Math.floorMod(List.of(key, first, last).hashCode(), 9000);
    }

    private int firstOn(int day) {
        return Math.max(first, Minutes.firstOf(day));
    }

    private int lastOn(int day) {
        return Math.min(latest, abandonedAfter.getOrDefault(day, Minutes.lastOf(day)));
    }

    boolean isPublished(int minute) {
        int day = Minutes.day(minute);
        return day >= firstRetainedDay
                && !withoutRelease.contains(day)
                && firstOn(day) <= minute
                && minute <= lastOn(day);
    }

    @Override
    public PublishedDays days(int firstDay) {
        return new PublishedDays(
                cluster,
                true,
                firstRetainedDay > Minutes.day(first) ? Minutes.formatDay(firstRetainedDay - 1) : null,
                dayInDoubt == null ? null : Minutes.formatDay(dayInDoubt),
                IntStream.rangeClosed(Math.max(firstDay, Minutes.day(first)), Minutes.day(latest))
                        .filter(day -> isPublished(lastOn(day)) && Minutes.day(lastOn(day)) == day)
                        .mapToObj(this::outline)
                        .toList());
    }

    private PublishedDays.Outline outline(int day) {
        return new PublishedDays.Outline(
                Minutes.format(firstOn(day)),
                Minutes.format(lastOn(day)),
                (lastOn(day) < latest || latest == Minutes.lastOf(day)) && !Objects.equals(dayInDoubt, day),
                givenUp.contains(day),
                List.of(new PublishedDays.Key(
                        withoutKey.contains(day) ? List.of("track", "type") : fields,
                        minutesPerRelease,
                        fromCatalogue,
                        regionFilteredOut.containsKey(day) ? List.of("region") : List.of())));
    }

    @Override
    public Rows listed(Period period) {
        return rowsOf(
                listed.stream()
                        .filter(key -> !isScoped || records.stream().anyMatch(one -> one.track.equals(key.getFirst())))
                        .filter(key -> !key.contains(regionFilteredOut.getOrDefault(period.day(), "none")))
                        .toList(),
                period);
    }

    @Override
    public Optional<Rows> lookUp(List<List<String>> keys, Period day) {
        return Optional.of(rowsOf(keys, day))
                .filter(_ -> keys.stream()
                        .noneMatch(key -> key.contains(regionFilteredOut.getOrDefault(day.day(), "none"))));
    }

    private Rows rowsOf(List<List<String>> keys, Period period) {
        if (!isPublished(period.last())
                || withoutKey.contains(period.day())
                || givenUp.contains(period.day())
                || (period.last() + 1) % minutesPerRelease != 0) {
            throw new AssertionError("the cluster has not offered " + period);
        }
        Lines lines = linesOf(keys.stream().map(key -> row(key, period)).toList());
        return reader -> lines.forEach(line -> reader.accept(new Row(line, false)));
    }

    private JsonNode row(List<String> key, Period period) {
        long figure = figureOf(key, period.first(), period.last()) + (cluster.equals("real") ? 0 : 1);
        boolean running = period.kind() == Period.Kind.LATEST;
        String prefix = running ? "" : "change_";
        ObjectNode row = Json.MAPPER
                .createObjectNode()
                .put(running ? "count" : "change", figure)
                .put(prefix + "stddev", 5.0)
                .put(prefix + "low", figure - 10)
                .put(prefix + "high", figure + 10)
                .put("part_roundings", 1);
        IntStream.range(0, key.size()).forEach(at -> row.put(fields.get(at), key.get(at)));
        int missing = Math.max(0, firstOn(period.day()) - period.first());
        return running
                ? row
                : row.put("missing_minutes", missing).put("delayed", delayedRegions.contains(key.getLast()));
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
