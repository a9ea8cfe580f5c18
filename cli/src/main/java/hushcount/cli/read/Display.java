package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Table;
import hushcount.server.config.Json;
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
        if (format != Format.TABLE) {
            System.out.print(api.read(question.with("format", format).at(path)).text());
            return;
        }
        JsonNode answer = api.read(question.at(path)).require();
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
    }
}
