package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Table;
import hushcount.server.config.Json;
import java.util.List;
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
        show(api.read(formatted(question).at(path)));
    }

    /** Asks with a body. */
    void print(Api api, String path, JsonNode request) {
        show(api.query(formatted(Question.about(List.of())).at(path), request));
    }

    private Question formatted(Question question) {
        return format == Format.TABLE ? question : question.with("format", format);
    }

    private void show(Api.Response response) {
        if (format != Format.TABLE) {
            System.out.print(response.text());
            return;
        }
        JsonNode answer = response.require();
        boolean many = answer.path("rows").isArray();
        JsonNode rows =
                many ? answer.get("rows") : Json.MAPPER.createArrayNode().add(answer);
        if (many && answer.has("minute")) {
            System.out.println("Release " + answer.get("minute").asString());
        }
        System.out.println(
                rows.isEmpty()
                        ? "No listed key fits. 'hushcount get' also reads keys that are not listed."
                        : Table.of(rows));
        if (answer.has("sum") && rows.size() > 1) {
            System.out.println(
                    "\nSum\n" + Table.of(Json.MAPPER.createArrayNode().add(answer.get("sum"))));
        }
        if (answer.has("minute") && rows.path(0).path("missing_minutes").asLong(0) > 0) {
            System.err.printf(
                    "The change starts after %s, and leaves out %,d minutes of the period that have no release.%n",
                    rows.get(0).get("change_since").asString(),
                    rows.get(0).get("missing_minutes").asLong());
        }
        if (rows.path(0).has("estimate")) {
            System.err.println(
                    "count is after the caps, and low to high is its 95% interval. estimate aims at all events.");
        }
    }
}
