package hushcount.cli.report;

import hushcount.cli.api.Api;
import hushcount.cli.read.Answer;
import hushcount.cli.read.Misspellings;
import hushcount.cli.read.TerminalRows;
import hushcount.cli.report.Report.Line;
import hushcount.cli.report.Report.Section;
import hushcount.privacy.WatchList;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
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

/** Asks the cluster for a report's figures. Each is its own look-up, since only the cluster knows the error of a sum. */
final class ReportReader {
    /** From the widest to the narrowest. */
    private static final List<String> GROUPS = List.of("label", "artist", "album");
    /** The cluster lacks the rollup or the days, or the part has too many keys. The rest of the report still stands. */
    private static final Set<Integer> UNANSWERABLE = Set.of(400, 404, 410, 413);

    private final Api api;
    private final Map<String, String> subject;
    private final Days days;
    private final List<String> notes = new ArrayList<>();

    ReportReader(Api api, Map<String, String> subject, Days days) {
        this.api = api;
        this.subject = subject;
        this.days = days;
    }

    Report read() {
        Api.Response response = overAllDays("/v1/counts", List.of());
        JsonNode total = response.require().required("sum");
        boolean listeners = Answer.areOfListeners(response);
        List<Line> movement = days.areOver()
                ? lines(
                        "the period before",
                        overAllDays("/v1/movers", List.of()),
                        (_, answer) -> new Line("", "", answer))
                : List.of();
        List<Section> sections = new ArrayList<>(List.of(byDay()));
        breakdowns().forEach(name -> sections.add(by(name)));
        sections.removeIf(section -> section.lines().isEmpty());
        String unit = new TerminalRows(List.of(total), listeners)
                .unit(Stream.ofNullable(subject.get("type")).toList());
        notes.addAll(Misspellings.hints(api, subject, response, List.of(total)));
        String heading = listeners
                ? "Daily listeners, added up"
                : subject.containsKey("type")
                        ? "Total " + subject.get("type") + " events"
                        : "Total events of every type";
        return new Report(
                subject,
                days,
                heading,
                unit,
                Answer.of(total, listeners),
                movement.isEmpty() ? null : movement.getFirst().answer(),
                total.required("missing_minutes").asLong(),
                sections,
                notes);
    }

    /** The catalogue's groups below the subject, and then every key field that the subject leaves open. */
    private Set<String> breakdowns() {
        JsonNode catalogue = api.read("/v1/catalogue").json();
        List<String> columns =
                catalogue.path("columns").valueStream().map(JsonNode::asString).toList();
        Set<String> names = new LinkedHashSet<>();
        if (!subject.containsKey(catalogue.path("field").asString(""))) {
            names.addAll(GROUPS.reversed().stream()
                    .takeWhile(group -> !subject.containsKey(group))
                    .filter(columns::contains)
                    .toList()
                    .reversed());
        }
        JsonNode privacy = api.read("/v1/privacy?day=" + LocalDate.ofInstant(days.end(), ZoneOffset.UTC))
                .require();
        List<List<String>> keys = privacy.findValues("key").stream()
                .map(key -> key.valueStream().map(JsonNode::asString).toList())
                .toList();
        List<String> narrowing = subject.keySet().stream()
                .filter(field -> !columns.contains(field))
                .toList();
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

    private Section byDay() {
        Api.Response series = ask("/v1/series", List.of(), Map.of("from", days.first(), "to", days.end(), "per", "1d"));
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
        List<Line> lines = lines("the rows by " + name, overAllDays("/v1/counts", List.of(name)), (row, answer) -> {
            String value = row.path(name).asString("");
            return row.has("title")
                    ? new Line(row.get("title").asString(), value, answer)
                    : new Line(value, "", answer);
        });
        return new Section(
                name,
                lines.stream()
                        .sorted(Comparator.comparingLong(
                                        (Line line) -> line.answer().figure().asLong(0))
                                .reversed())
                        .toList());
    }

    private List<Line> lines(String part, Api.Response response, BiFunction<JsonNode, Answer, Line> line) {
        if (UNANSWERABLE.contains(response.status())) {
            notes.add("Left out " + part + ": " + response.refusal().getMessage());
            return List.of();
        }
        boolean listeners = Answer.areOfListeners(response);
        return response.require()
                .required("rows")
                .valueStream()
                .map(row -> line.apply(row, Answer.of(row, listeners)))
                .toList();
    }

    private Api.Response overAllDays(String path, List<String> groupBy) {
        return ask(path, groupBy, Map.of("since", days.first(), "minute", days.end()));
    }

    private Api.Response ask(String path, List<String> groupBy, Map<String, Object> times) {
        Map<String, Object> body = new HashMap<>(times);
        body.putAll(Map.of(
                "keys",
                List.of(subject),
                "group_by",
                groupBy,
                "zone",
                days.zone().toString()));
        return api.query(path, body);
    }
}
