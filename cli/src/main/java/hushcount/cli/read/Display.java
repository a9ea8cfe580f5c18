package hushcount.cli.read;

import hushcount.cli.api.Api;
import java.util.List;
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

    void print(Api api, String path, Question question) {
        show(
                api.read(formatted(question).at(path)),
                Stream.ofNullable(question.parameters().get("type")).toList());
    }

    /** Asks with a body. */
    void print(Api api, String path, JsonNode request) {
        show(
                api.query(formatted(Question.about(List.of())).at(path), request),
                request.path("keys").findValuesAsString("type").stream()
                        .distinct()
                        .toList());
    }

    private Question formatted(Question question) {
        return format == Format.TABLE ? question : question.with("format", format);
    }

    private void show(Api.Response response, List<String> askedTypes) {
        if (format != Format.TABLE) {
            System.out.print(response.text());
            return;
        }
        JsonNode answer = response.require();
        boolean many = answer.path("rows").isArray();
        boolean listeners = Answer.areOfListeners(response);
        TerminalRows rows =
                new TerminalRows(many ? answer.get("rows").valueStream().toList() : List.of(answer), listeners);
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
        if (!rows.rows().isEmpty()) {
            System.err.println(rows.unit(askedTypes));
        }
        rows.notes().forEach(System.err::println);
    }
}
