package hushcount.cli.report;

import static hushcount.cli.report.OwnRollup.TYPE;

import hushcount.cli.api.Api;
import hushcount.cli.read.Answer;
import hushcount.cli.read.Misspellings;
import hushcount.cli.read.TerminalRows;
import hushcount.cli.report.Report.Line;
import hushcount.cli.report.Report.Part;
import hushcount.cli.report.Report.Section;
import hushcount.privacy.WatchList;
import hushcount.server.read.release.Counted;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Asks the cluster for the figures of one part of a report. Each is its own look-up, since only the cluster knows the error of a sum. */
final class PartReader {
    private static final String LABEL = "label";
    private static final String ARTIST = "artist";
    private static final String ALBUM = "album";
    /** From the widest to the narrowest. */
    private static final List<String> GROUPS = List.of(LABEL, ARTIST, ALBUM);
    /** The cluster lacks the rollup or the days, or the part has too many keys. The rest of the report still stands. */
    private static final Set<Integer> UNANSWERABLE = Set.of(400, 404, 410, 413);

    private final Api api;
    private final Map<String, String> subject;
    private final Days days;
    private final JsonNode privacy;
    private final Set<String> notes;
    private final Api.Response response;

    /** @param notes takes a sentence for each thing that is left out */
    PartReader(Api api, Map<String, String> subject, Days days, JsonNode privacy, Set<String> notes) {
        this.api = api;
        this.subject = subject;
        this.days = days;
        this.privacy = privacy;
        this.notes = notes;
        response = overAllDays("/v1/counts", List.of());
    }

    /** Whether the cluster has its total. If not, a note says why this part is left out. */
    boolean hasTotal(String part) {
        return isAnswered(part, response);
    }

    /** @param type as {@link Part#type} */
    Part read(String type) {
        JsonNode total = response.require().required("sum");
        boolean listeners = Answer.areOfListeners(response);
        Answer movement = days.areOver() ? movement() : null;
        List<Section> sections = new ArrayList<>(sections(Report.DAY, byDay()));
        boolean ownArtists = subject.keySet().equals(Set.of(LABEL, TYPE))
                && rollupsOfOwnType(Set.of(ARTIST)).anyMatch(rollup -> rollup.countsListeners() == listeners)
                && !hasScope();
        if (ownArtists) {
            sections.addAll(sections(ARTIST, artistsByTheirRollup()));
        }
        breakdowns().stream()
                .filter(name -> !(ownArtists && name.equals(ARTIST)))
                .forEach(name -> sections.addAll(sections(name, by(name))));
        String unit = new TerminalRows(List.of(total), listeners)
                        .unit(Stream.ofNullable(subject.get(TYPE)).toList())
                + (ownArtists ? " An artist's figure takes in any tracks on other labels." : "");
        notes.addAll(Misspellings.hints(api, subject, response, List.of(total)));
        String heading = listeners
                ? "Daily listeners, added up"
                : subject.containsKey(TYPE) ? "Total " + subject.get(TYPE) + " events" : "Total events of every type";
        return new Part(type, days, heading, unit, Answer.of(total, listeners), movement, sections);
    }

    private @Nullable Answer movement() {
        List<Line> lines = lines("the period before", overAllDays("/v1/movers", List.of()), _ -> "");
        if (lines.stream().anyMatch(line -> line.unit() != unitOf(response))) {
            notes.add("Left out the period before: it has no count of %s."
                    .formatted(unitOf(response).word()));
            return null;
        }
        return lines.isEmpty() ? null : lines.getFirst().answer();
    }

    /** One for each unit among the lines, since a rollup of listeners may answer one question, and tracks the next. */
    private List<Section> sections(String by, List<Line> lines) {
        return Stream.of(Counted.values())
                .map(unit -> new Section(
                        by,
                        unit == unitOf(response) ? null : unit,
                        lines.stream().filter(line -> line.unit() == unit).toList()))
                .filter(section -> !section.lines().isEmpty())
                .toList();
    }

    private static Counted unitOf(Api.Response answer) {
        return Answer.areOfListeners(answer) ? Counted.LISTENERS : Counted.EVENTS;
    }

    /** The catalogue's groups below the subject, and then every key field that the subject leaves open. */
    private Set<String> breakdowns() {
        JsonNode catalogue = api.read("/v1/catalogue").json();
        List<String> columns =
                catalogue.path("columns").valueStream().map(JsonNode::asString).toList();
        Set<String> names = new LinkedHashSet<>();
        String track = catalogue.path("field").asString("");
        if (!subject.containsKey(track)) {
            names.addAll(GROUPS.reversed().stream()
                    .takeWhile(group -> !subject.containsKey(group))
                    .filter(columns::contains)
                    .toList()
                    .reversed());
        }
        List<List<String>> keys = privacy.findValues("key").stream()
                .map(key -> key.valueStream().map(JsonNode::asString).toList())
                .toList();
        List<String> narrowing = subject.keySet().stream()
                .filter(field -> !columns.contains(field))
                .toList();
        if (countsOwnType(subject.keySet())
                && keys.stream().noneMatch(key -> key.contains(track) && key.containsAll(narrowing))) {
            return Set.of();
        }
        keys.stream()
                .flatMap(List::stream)
                .distinct()
                .filter(field ->
                        !columns.contains(field) && !subject.containsKey(field) && !field.equals(WatchList.FIELD))
                .forEach(field -> {
                    if (keys.stream().anyMatch(key -> key.contains(field) && key.containsAll(narrowing))) {
                        names.add(field);
                    } else {
                        notes.add(
                                "The report has no rows by %s, since the cluster does not count by %s and %s together."
                                        .formatted(field, String.join(", ", narrowing), field));
                    }
                });
        return names;
    }

    private boolean countsOwnType(Set<String> fields) {
        return rollupsOfOwnType(fields).findAny().isPresent();
    }

    private Stream<OwnRollup> rollupsOfOwnType(Set<String> fields) {
        return OwnRollup.of(fields, privacy).stream()
                .filter(rollup -> rollup.type().equals(subject.get(TYPE)));
    }

    /** A token with a scope sees no row of the artists' rollup. */
    private boolean hasScope() {
        return api.read("/v1/catalogue").require().has("where");
    }

    /** A label's rollup cannot be divided. So its tracks name its artists, and each is read from the artists' rollup. */
    private List<Line> artistsByTheirRollup() {
        Api.Response named =
                overAllDays("/v1/counts", List.of(Map.of(LABEL, subject.getOrDefault(LABEL, ""))), List.of(ARTIST));
        List<Map<String, String>> artists = linesBy(ARTIST, named).stream()
                .filter(line -> !line.name().isEmpty())
                .map(line -> Map.of(ARTIST, line.name(), TYPE, subject.getOrDefault(TYPE, "")))
                .toList();
        return largestFirst(artists.isEmpty() ? List.of() : answerable(artists));
    }

    /** One artist who is refused, such as one whom a day's catalogue lacked, refuses the whole look-up. Halving finds the others. */
    private List<Line> answerable(List<Map<String, String>> artists) {
        Api.Response answer = overAllDays("/v1/counts", artists, List.of(ARTIST));
        if (artists.size() == 1 || !UNANSWERABLE.contains(answer.status())) {
            return lines("the artist " + artists.getFirst().get(ARTIST), answer, valueOf(ARTIST));
        }
        int half = artists.size() / 2;
        return Stream.of(artists.subList(0, half), artists.subList(half, artists.size()))
                .flatMap(some -> answerable(some).stream())
                .toList();
    }

    private List<Line> byDay() {
        Api.Response series = ask(
                "/v1/series", List.of(subject), List.of(), Map.of("from", days.first(), "to", days.end(), "per", "1d"));
        return lines(
                "the days",
                series,
                row -> LocalDate.ofInstant(Instant.parse(row.required("minute").asString()), days.zone())
                        .toString());
    }

    private List<Line> by(String name) {
        String ids = name + "_id";
        if (catalogueColumns().contains(ids)) {
            Api.Response rows = overAllDays("/v1/counts", List.of(name, ids));
            return largestFirst(lines("the rows by " + name, rows, valueOf(name), valueOf(ids)));
        }
        if (name.equals(ALBUM)) {
            notes.add("The catalogue has no album_id, so a row by album is all albums of its name.");
        }
        return linesBy(name, overAllDays("/v1/counts", List.of(name)));
    }

    private List<String> catalogueColumns() {
        return api.read("/v1/catalogue")
                .json()
                .path("columns")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    private List<Line> linesBy(String name, Api.Response rows) {
        return largestFirst(lines("the rows by " + name, rows, valueOf(name)));
    }

    private static Function<JsonNode, String> valueOf(String name) {
        return row -> row.path(name).asString("");
    }

    private static List<Line> largestFirst(List<Line> lines) {
        return lines.stream()
                .sorted(Comparator.comparingLong(
                                (Line line) -> line.answer().figure().asLong(0))
                        .reversed())
                .toList();
    }

    private boolean isAnswered(String part, Api.Response answer) {
        boolean refused = UNANSWERABLE.contains(answer.status());
        if (refused) {
            notes.add("Left out " + part + ": " + answer.refusal().getMessage());
        }
        return !refused;
    }

    private List<Line> lines(String part, Api.Response rows, Function<JsonNode, String> nameOf) {
        return lines(part, rows, nameOf, row -> row.has("title") ? nameOf.apply(row) : "");
    }

    private List<Line> lines(
            String part, Api.Response rows, Function<JsonNode, String> nameOf, Function<JsonNode, String> idOf) {
        if (!isAnswered(part, rows)) {
            return List.of();
        }
        boolean listeners = Answer.areOfListeners(rows);
        return rows.require()
                .required("rows")
                .valueStream()
                .map(row -> new Line(
                        row.path("title").asString(nameOf.apply(row)),
                        idOf.apply(row),
                        Answer.of(row, listeners),
                        unitOf(rows)))
                .toList();
    }

    private Api.Response overAllDays(String path, List<String> groupBy) {
        return overAllDays(path, List.of(subject), groupBy);
    }

    private Api.Response overAllDays(String path, List<Map<String, String>> keys, List<String> groupBy) {
        return ask(path, keys, groupBy, Map.of("since", days.first(), "minute", days.end()));
    }

    private Api.Response ask(
            String path, List<Map<String, String>> keys, List<String> groupBy, Map<String, Object> times) {
        Map<String, Object> body = new HashMap<>(times);
        body.putAll(
                Map.of("keys", keys, "group_by", groupBy, "zone", days.zone().toString()));
        return api.query(path, body);
    }
}
