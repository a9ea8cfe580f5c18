package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.api.StandardOutput;
import hushcount.cli.api.Table;
import hushcount.cli.api.Times;
import hushcount.formats.output.Column;
import hushcount.formats.output.RowFormat;
import hushcount.formats.output.RowWriter;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.settings.Durations;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Several tracks, albums, artists or labels period by period, by the clock or by the time since each one's release. */
final class Comparison {
    private static final String ANY_VALUE = "-";
    private static final List<Column> LEADING = List.of(
            new Column("minute", Column.Type.TEXT),
            new Column("minutes_since_release", Column.Type.INTEGER),
            new Column("name", Column.Type.TEXT));

    @Option(
            names = "--with",
            paramLabel = "VALUE",
            description = "Another track, album, artist or label to compare it with. Repeat it for more.")
    List<String> others = new ArrayList<>();

    @Option(
            names = "--first",
            paramLabel = "TIME",
            description = "In place of --from and --to: so long from each one's own release, such as 48h or 7d.")
    @Nullable
    Duration first;

    /** @param minutesOut from the release to the period's end */
    private record Line(Instant minute, @Nullable Long minutesOut, String name, Answer answer) {}

    /** @param options those of a series */
    void print(Api api, Map<String, String> key, Map<String, String> options, Display.Format format)
            throws IOException {
        if (!options.containsKey("per")) {
            throw Failure.misuse("--with and --first need --per, such as --per 1h");
        }
        if (first != null && Stream.of("day", "from", "to").anyMatch(options::containsKey)) {
            throw Failure.misuse("--first starts at each release, and takes no --day, --from or --to");
        }
        String field = comparedField(api, key);
        List<Line> lines = new ArrayList<>();
        for (String name : Stream.concat(Stream.of(key.get(field)), others.stream())
                .distinct()
                .toList()) {
            Map<String, String> own = new HashMap<>(key);
            own.put(field, name);
            lines.addAll(linesOf(api, name, own, options));
        }
        lines.sort(Comparator.comparingLong(
                line -> line.minutesOut == null ? line.minute.getEpochSecond() : line.minutesOut));
        if (format == Display.Format.TABLE) {
            printTable(lines);
            return;
        }
        RowWriter rows =
                RowFormat.valueOf(format.name()).open(StandardOutput.STREAM, Answer.columnsAfter(LEADING), Map.of());
        for (Line line : lines) {
            rows.write(line.answer.cellsAfter(line.minute.toString(), line.minutesOut, line.name));
        }
        rows.finish();
    }

    /** The first that names a track or one of its details. A region in its place would read another album's name as noise. */
    private static String comparedField(Api api, Map<String, String> key) {
        String track =
                api.read("/v1/privacy").require().required("key").required(0).asString();
        return key.keySet().stream()
                .filter(name -> name.equals(track) || Catalogue.DETAILS.contains(name))
                .findFirst()
                .orElse(key.keySet().iterator().next());
    }

    private List<Line> linesOf(Api api, String name, Map<String, String> key, Map<String, String> options) {
        Map<String, Object> body = new HashMap<>(options);
        body.putAll(Map.of("keys", List.of(key), "group_by", List.of()));
        Instant release =
                first == null ? null : releaseOf(api, name, key, ZoneId.of(options.getOrDefault("zone", "UTC")));
        if (release != null) {
            body.putAll(Map.of(
                    "from",
                    release,
                    "to",
                    release.plus(Objects.requireNonNull(first)).minusSeconds(60)));
        }
        Api.Response response = api.query("/v1/series", body);
        return response.require()
                .required("rows")
                .valueStream()
                .map(row -> release == null ? row : withoutTimeBefore(release, row, api, key))
                .map(row -> {
                    Instant minute = Instant.parse(row.required("minute").asString());
                    Long minutesOut = release == null
                            ? null
                            : Duration.between(release, minute).toMinutes() + 1;
                    return new Line(minute, minutesOut, name, Answer.of(row, Answer.areOfListeners(response)));
                })
                .toList();
    }

    /** A series starts with a whole period, which would have an earlier single's plays from before the release. */
    private static JsonNode withoutTimeBefore(Instant release, JsonNode row, Api api, Map<String, String> key) {
        Instant since = release.truncatedTo(ChronoUnit.MINUTES).minusSeconds(60);
        if (!Instant.parse(row.required("change_since").asString()).isBefore(since)) {
            return row;
        }
        return api.query(
                        "/v1/counts",
                        Map.of(
                                "keys",
                                List.of(key),
                                "group_by",
                                List.of(),
                                "since",
                                since,
                                "minute",
                                row.required("minute")))
                .require()
                .required("rows")
                .required(0)
                .asObject()
                .set("minute", row.required("minute"));
    }

    /**
     * A row for each of a key's tracks and their times of release. It reads a key that has the track among its fields, since the one
     * that is compared may be a rollup's. The counts are not used, so any value will do for a field that is not given.
     */
    private static JsonNode tracksOf(Api api, Map<String, String> key) {
        JsonNode catalogue = api.read("/v1/catalogue").require();
        String item = catalogue.path("field").asString("");
        Map<String, String> ofTracks = new HashMap<>(key);
        ofTracks.keySet().retainAll(textsOf(catalogue.required("columns")));
        List<String> fields = api.read("/v1/privacy").require().findValues("key").stream()
                .map(Comparison::textsOf)
                .filter(names -> names.contains(item))
                .findFirst()
                .orElseThrow(() -> new Failure("--first needs a catalogue with dates of release"));
        fields.forEach(field -> ofTracks.put(field, key.getOrDefault(field, ANY_VALUE)));
        if (!key.containsKey(item)) {
            ofTracks.remove(item);
        }
        return api.query("/v1/counts", Map.of("keys", List.of(ofTracks), "group_by", List.of(item, "released")))
                .require()
                .required("rows");
    }

    private static List<String> textsOf(JsonNode array) {
        return array.valueStream().map(JsonNode::asString).toList();
    }

    /** The time that most of its tracks have, so that an earlier single does not date an album. The dashboard's profile.js does the same. */
    private static Instant releaseOf(Api api, String name, Map<String, String> key, ZoneId zone) {
        Map<Instant, Long> tracks = new TreeMap<>();
        for (JsonNode row : tracksOf(api, key)) {
            String released = row.required("released").asString();
            if (released.matches("\\d{4}-\\d\\d-\\d\\d(T.*)?")) {
                Instant time = released.contains("T")
                        ? Times.instant(released)
                        : LocalDate.parse(released).atStartOfDay(zone).toInstant();
                tracks.merge(time, 1L, Long::sum);
            }
        }
        return tracks.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow(() -> new Failure("the catalogue has no full date of release for " + name))
                .getKey();
    }

    private void printTable(List<Line> lines) {
        Table table = new Table(
                List.of(first == null ? "minute" : "since release", "name", "change", "95% interval", "quality"));
        for (Line line : lines) {
            table.add(
                    line.minutesOut == null ? line.minute : Durations.format(Duration.ofMinutes(line.minutesOut)),
                    line.name,
                    line.answer.spelt(),
                    line.answer.interval(),
                    line.answer.quality().word());
        }
        System.out.println(table);
        System.err.println("Each row is one period, named by its end, and not a running total.");
        lines.stream()
                .map(line -> line.answer.quality())
                .distinct()
                .sorted()
                .forEach(quality -> System.err.println(quality.explained()));
    }
}
