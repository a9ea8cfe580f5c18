package hushcount.cli.read;

import hushcount.cli.api.Api;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Prints the answer to a read. */
final class Display {
    enum Format {
        TABLE,
        JSON,
        NDJSON,
        CSV
    }

    @Option(names = "--format", paramLabel = "FORMAT", description = "table (the default), json, ndjson or csv.")
    Format format = Format.TABLE;

    /**
     * @param fields the values that the user typed
     * @param types those that the question was limited to, if any
     * @param unranked whether the rows are groups that come in no useful order
     */
    private record Asked(Map<String, String> fields, List<String> types, boolean unranked) {}

    void print(Api api, String path, Question question) {
        Map<String, String> fields = question.parameters();
        show(
                api,
                api.read(formatted(question).at(path)),
                new Asked(fields, Stream.ofNullable(fields.get("type")).toList(), false));
    }

    /** Asks with a body, all of whose keys have the shared fields. */
    void print(Api api, String path, JsonNode request, Map<String, String> shared) {
        List<String> types = request.path("keys").findValuesAsString("type").stream()
                .distinct()
                .toList();
        show(
                api,
                api.query(formatted(Question.about(List.of())).at(path), request),
                new Asked(shared, types, request.has("group_by")));
    }

    private Question formatted(Question question) {
        return format == Format.TABLE ? question : question.with("format", format);
    }

    private void show(Api api, Api.Response response, Asked asked) {
        if (format != Format.TABLE) {
            System.out.print(response.text());
            EarlierRelease.noteOn(response.headers()).ifPresent(System.err::println);
            return;
        }
        JsonNode answer = response.require();
        boolean many = answer.path("rows").isArray();
        boolean listeners = Answer.areOfListeners(response);
        TerminalRows given =
                new TerminalRows(many ? answer.get("rows").valueStream().toList() : List.of(answer), listeners);
        TerminalRows rows = asked.unranked ? given.largestFirst() : given;
        if (many && answer.has("minute")) {
            System.out.println("Release " + answer.get("minute").asString());
        }
        System.out.println(
                rows.rows().isEmpty()
                        ? "No listed key fits. 'hushcount get' also reads keys that are not listed."
                        : rows.table());
        if (answer.has("sum") && rows.rows().size() > 1) {
            System.out.println("\nSum\n" + new TerminalRows(List.of(answer.get("sum")), listeners).table());
        }
        EarlierRelease.noteOn(response.headers()).ifPresent(System.err::println);
        if (!rows.rows().isEmpty()) {
            System.err.println(rows.unit(asked.types));
        }
        rows.notes().forEach(System.err::println);
        Misspellings.hints(api, asked.fields, response, rows.rows()).forEach(System.err::println);
    }
}
