package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.api.StandardOutput;
import hushcount.cli.api.Table;
import hushcount.cli.api.Times;
import hushcount.formats.output.Column;
import hushcount.formats.output.RowFormat;
import hushcount.formats.output.RowWriter;
import hushcount.privacy.WatchList;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
            description =
                    "In place of --from and --to: so long from each one's own release, such as 48h or 7d. Without --per, one total for each.")
    @Nullable
    Duration first;

    private final Set<String> notes = new LinkedHashSet<>();

    /** @param release null if it is compared by the clock */
    private record Subject(
            String name, Map<String, String> key, @Nullable Instant release) {
        Instant firstMinute() {
            return Objects.requireNonNull(release).truncatedTo(ChronoUnit.MINUTES);
        }
    }

    /**
     * @param minutesOut from the release to the period's end
     * @param period as a table names it
     */
    private record Line(
            Instant minute, @Nullable Long minutesOut, String period, String name, Answer answer, boolean listeners) {
        Line withoutFigure() {
            return new Line(minute, minutesOut, period, name, answer.withheld(Answer.Quality.UNKNOWN), listeners);
        }
    }

    /** @param options those of a series */
    void print(Api api, Map<String, String> key, Map<String, String> options, Display.Format format)
            throws IOException {
        boolean inPeriods = options.containsKey("per");
        if (!inPeriods && first == null) {
            throw Failure.misuse("--with needs --per or --first, such as --per 1h or --first 24h");
        }
        if (first != null && first.toMinutes() < 1) {
            throw Failure.misuse("--first must be at least 1m");
        }
        if (first != null
                && Stream.of("day", "from", "to", "minute", "since", "step").anyMatch(options::containsKey)) {
            throw Failure.misuse(
                    "--first starts at each release, and takes no --day, --from, --to, --minute, --since or --step");
        }
        String field = comparedField(api, key);
        ZoneId zone = ZoneId.of(options.getOrDefault("zone", "UTC"));
        List<Subject> subjects = new ArrayList<>();
        for (String name : Stream.concat(Stream.of(key.get(field)), others.stream())
                .distinct()
                .toList()) {
            Map<String, String> own = new HashMap<>(key);
            own.put(field, name);
            subjects.add(new Subject(name, own, first == null ? null : releaseOf(api, name, own, zone)));
        }
        List<Line> lines = new ArrayList<>();
        if (inPeriods) {
            subjects.forEach(subject -> lines.addAll(periodsOf(api, subject, options)));
        } else {
            // A day after the watch may have no watch list to read.
            long most = key.containsKey(WatchList.FIELD) ? WatchList.MINUTES : Long.MAX_VALUE;
            lines.addAll(totalsOf(
                    api,
                    subjects,
                    Duration.ofMinutes(
                            Math.min(most, Objects.requireNonNull(first).toMinutes()))));
        }
        if (lines.stream().map(Line::listeners).distinct().count() > 1) {
            notes.add(
                    "The figures are of listeners. Those that could be given only as events are unknown: ask for them apart.");
            lines.replaceAll(line -> line.listeners ? line : line.withoutFigure());
        }
        lines.sort(Comparator.comparingLong(
                line -> line.minutesOut == null ? line.minute.getEpochSecond() : line.minutesOut));
        Answer.noteOnMissingMinutes(lines.stream().map(Line::answer)).ifPresent(notes::add);
        if (format == Display.Format.TABLE) {
            printTable(lines);
        } else {
            write(lines, format);
        }
        notes.forEach(System.err::println);
    }

    private static void write(List<Line> lines, Display.Format format) throws IOException {
        Answer.Extras extras = Answer.Extras.of(lines.stream().map(Line::answer).toList());
        RowWriter rows = RowFormat.valueOf(format.name())
                .open(StandardOutput.STREAM, Answer.columnsAfter(LEADING, extras), Map.of());
        for (Line line : lines) {
            rows.write(line.answer.cellsAfter(extras, line.minute.toString(), line.minutesOut, line.name));
        }
        rows.finish();
    }

    /** The first that names a track or one of its details. A region in its place would read another album's name as noise. */
    private static String comparedField(Api api, Map<String, String> key) {
        JsonNode described = api.read("/v1/catalogue").require().path("field");
        String track = (described.isString()
                        ? described
                        : api.read("/v1/privacy").require().required("key").required(0))
                .asString();
        return key.keySet().stream()
                .filter(name -> name.equals(track) || Catalogue.DETAILS.contains(name))
                .findFirst()
                .orElse(key.keySet().iterator().next());
    }

    /** One total for each, all over the same time: a whole day of one album must not stand beside seven hours of another. */
    private List<Line> totalsOf(Api api, List<Subject> subjects, Duration wanted) {
        Instant now = ReleaseWalk.latest(api).plusSeconds(60);
        Subject newest = subjects.stream()
                .max(Comparator.comparing(Subject::firstMinute))
                .orElseThrow();
        Duration out = Duration.between(newest.firstMinute(), now);
        if (!out.isPositive()) {
            throw new Failure("no minute since the release of " + newest.name + " is published yet");
        }
        Duration length = out.compareTo(wanted) < 0 ? out : wanted;
        if (!length.equals(wanted)) {
            notes.add(Table.printable("%s has been out for only %s, so every total is cut to that time."
                    .formatted(newest.name, Durations.format(out))));
        }
        return subjects.stream()
                .flatMap(subject -> {
                    Instant since = subject.firstMinute().minusSeconds(60);
                    Api.Response response = sumBetween(api, subject.key, since, since.plus(length));
                    JsonNode total = rowsOf(response)
                            .getFirst()
                            .asObject()
                            .put("minute", since.plus(length).toString());
                    return linesOf(api, subject, response, List.of(total)).stream();
                })
                .toList();
    }

    private List<Line> periodsOf(Api api, Subject subject, Map<String, String> options) {
        Map<String, Object> body = new HashMap<>(options);
        body.putAll(Map.of("keys", List.of(subject.key), "group_by", List.of()));
        Instant release = subject.release;
        if (release != null) {
            body.putAll(Map.of(
                    "from",
                    release,
                    "to",
                    release.plus(Objects.requireNonNull(first)).minusSeconds(60)));
        }
        Api.Response response = api.query("/v1/series", body);
        return linesOf(
                api,
                subject,
                response,
                rowsOf(response).stream()
                        .map(row -> release == null ? row : withoutTimeBefore(release, row, api, subject.key))
                        .toList());
    }

    private List<Line> linesOf(Api api, Subject subject, Api.Response response, List<JsonNode> rows) {
        EarlierRelease.noteOn(response.headers()).ifPresent(notes::add);
        notes.addAll(Misspellings.hints(api, subject.key, response, rows));
        Instant release = subject.release;
        boolean listeners = Answer.areOfListeners(response);
        return rows.stream()
                .map(row -> {
                    Instant minute = Instant.parse(row.required("minute").asString());
                    Answer answer = Answer.of(row, listeners);
                    if (release == null) {
                        return new Line(minute, null, minute.toString(), subject.name, answer, listeners);
                    }
                    long minutesOut = Duration.between(release, minute).toMinutes() + 1;
                    long before = Duration.between(
                                            subject.firstMinute(),
                                            Instant.parse(
                                                    row.required("change_since").asString()))
                                    .toMinutes()
                            + 1;
                    String end = Durations.format(
                            Duration.between(subject.firstMinute(), minute).plusMinutes(1));
                    String period =
                            before > 0 ? Durations.format(Duration.ofMinutes(before)) + " to " + end : "first " + end;
                    return new Line(minute, minutesOut, period, subject.name, answer, listeners);
                })
                .toList();
    }

    private static Api.Response sumBetween(Api api, Map<String, String> key, Instant since, Instant minute) {
        return api.query(
                "/v1/counts", Map.of("keys", List.of(key), "group_by", List.of(), "since", since, "minute", minute));
    }

    private static List<JsonNode> rowsOf(Api.Response response) {
        return response.require().required("rows").valueStream().toList();
    }

    /** A series starts with a whole period, which would have an earlier single's plays from before the release. */
    private static JsonNode withoutTimeBefore(Instant release, JsonNode row, Api api, Map<String, String> key) {
        Instant since = release.truncatedTo(ChronoUnit.MINUTES).minusSeconds(60);
        if (!Instant.parse(row.required("change_since").asString()).isBefore(since)) {
            return row;
        }
        return rowsOf(sumBetween(
                        api, key, since, Instant.parse(row.required("minute").asString())))
                .getFirst()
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
        Optional<String> onWatch = Answer.noteOnWatch(lines.stream().map(Line::answer));
        boolean lacksMinutes = lines.stream().anyMatch(line -> line.answer.missingMinutes() > 0);
        Table table = new Table(List.of(
                first == null ? "minute" : "since release",
                "name",
                "change",
                "95% interval",
                "quality",
                onWatch.isPresent() ? "counted_until" : "",
                lacksMinutes ? "missing_minutes" : ""));
        for (Line line : lines) {
            Answer answer = line.answer.shown();
            String until = answer.watch() == null ? null : answer.watch().countedUntil();
            table.add(
                    line.period,
                    line.name,
                    answer.spelt(),
                    answer.interval(),
                    answer.quality().word(),
                    Objects.requireNonNullElse(until, ""),
                    lacksMinutes ? String.valueOf(answer.missingMinutes()) : "");
        }
        System.out.println(table);
        onWatch.ifPresent(System.err::println);
        lines.stream()
                .map(line -> line.answer.shown().quality())
                .distinct()
                .sorted()
                .forEach(quality -> System.err.println(quality.explained()));
    }
}
