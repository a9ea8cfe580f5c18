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
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Asks the cluster for the figures of one part of a report. Each is its own look-up, since only the cluster knows the error of a sum. */
final class PartReader {
    private static final String LABEL = "label";
    private static final String ARTIST = "artist";
    /** From the widest to the narrowest. */
    private static final List<String> GROUPS = List.of(LABEL, ARTIST, "album");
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
        List<Line> movement = days.areOver()
                ? lines(
                        "the period before",
                        overAllDays("/v1/movers", List.of()),
                        (_, answer) -> new Line("", "", answer))
                : List.of();
        List<Section> sections = new ArrayList<>(List.of(byDay()));
        boolean ownArtists = subject.keySet().equals(Set.of(LABEL, TYPE))
                && rollupsOfOwnType(Set.of(ARTIST)).anyMatch(rollup -> rollup.countsListeners() == listeners);
        if (ownArtists) {
            sections.add(artistsByTheirRollup());
        }
        breakdowns().stream()
                .filter(name -> !(ownArtists && name.equals(ARTIST)))
                .forEach(name -> sections.add(by(name)));
        sections.removeIf(section -> section.lines().isEmpty());
        String unit = new TerminalRows(List.of(total), listeners)
                        .unit(Stream.ofNullable(subject.get(TYPE)).toList())
                + (ownArtists ? " An artist's figure takes in any tracks on other labels." : "");
        notes.addAll(Misspellings.hints(api, subject, response, List.of(total)));
        String heading = listeners
                ? "Daily listeners, added up"
                : subject.containsKey(TYPE) ? "Total " + subject.get(TYPE) + " events" : "Total events of every type";
        return new Part(
                type,
                days,
                heading,
                unit,
                Answer.of(total, listeners),
                movement.isEmpty() ? null : movement.getFirst().answer(),
                total.required("missing_minutes").asLong(),
                sections);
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

    /** A label's rollup cannot be divided. So its tracks name its artists, and each is read from the artists' rollup. */
    private Section artistsByTheirRollup() {
        Api.Response named =
                overAllDays("/v1/counts", List.of(Map.of(LABEL, subject.getOrDefault(LABEL, ""))), List.of(ARTIST));
        List<Map<String, String>> artists = section(ARTIST, named).lines().stream()
                .filter(line -> !line.name().isEmpty())
                .map(line -> Map.of(ARTIST, line.name(), TYPE, subject.getOrDefault(TYPE, "")))
                .toList();
        return largestFirst(ARTIST, artists.isEmpty() ? List.of() : answerable(artists));
    }

    /** One artist who is refused, such as one whom a scope hides, refuses the whole look-up. Halving finds the others. */
    private List<Line> answerable(List<Map<String, String>> artists) {
        Api.Response answer = overAllDays("/v1/counts", artists, List.of(ARTIST));
        if (artists.size() == 1 || !UNANSWERABLE.contains(answer.status())) {
            return lines("the artist " + artists.getFirst().get(ARTIST), answer, lineBy(ARTIST));
        }
        int half = artists.size() / 2;
        return Stream.of(artists.subList(0, half), artists.subList(half, artists.size()))
                .flatMap(some -> answerable(some).stream())
                .toList();
    }

    private Section byDay() {
        Api.Response series = ask(
                "/v1/series", List.of(subject), List.of(), Map.of("from", days.first(), "to", days.end(), "per", "1d"));
        return new Section(
                Report.DAY,
                lines(
                        "the days",
                        series,
                        (row, answer) -> new Line(
                                LocalDate.ofInstant(
                                                Instant.parse(
                                                        row.required("minute").asString()),
                                                days.zone())
                                        .toString(),
                                "",
                                answer)));
    }

    private Section by(String name) {
        return section(name, overAllDays("/v1/counts", List.of(name)));
    }

    private Section section(String name, Api.Response rows) {
        return largestFirst(name, lines("the rows by " + name, rows, lineBy(name)));
    }

    private static BiFunction<JsonNode, Answer, Line> lineBy(String name) {
        return (row, answer) -> {
            String value = row.path(name).asString("");
            return row.has("title")
                    ? new Line(row.get("title").asString(), value, answer)
                    : new Line(value, "", answer);
        };
    }

    private static Section largestFirst(String name, List<Line> lines) {
        return new Section(
                name,
                lines.stream()
                        .sorted(Comparator.comparingLong(
                                        (Line line) -> line.answer().figure().asLong(0))
                                .reversed())
                        .toList());
    }

    private boolean isAnswered(String part, Api.Response answer) {
        boolean refused = UNANSWERABLE.contains(answer.status());
        if (refused) {
            notes.add("Left out " + part + ": " + answer.refusal().getMessage());
        }
        return !refused;
    }

    private List<Line> lines(String part, Api.Response rows, BiFunction<JsonNode, Answer, Line> line) {
        if (!isAnswered(part, rows)) {
            return List.of();
        }
        boolean listeners = Answer.areOfListeners(rows);
        return rows.require()
                .required("rows")
                .valueStream()
                .map(row -> line.apply(row, Answer.of(row, listeners)))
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
