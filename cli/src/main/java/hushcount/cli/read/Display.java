package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.formats.Json;
import hushcount.privacy.WatchList;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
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
        show(api, api.read(formatted(question).at(path)), Json.MAPPER.valueToTree(question.parameters()));
    }

    /** Asks with a body. */
    void print(Api api, String path, JsonNode request) {
        show(api, api.query(formatted(Question.about(List.of())).at(path), request), request);
    }

    private Question formatted(Question question) {
        return format == Format.TABLE ? question : question.with("format", format);
    }

    /** @param asked the question's fields and options, which a group's row does not repeat */
    private void show(Api api, Api.Response response, JsonNode asked) {
        if (format != Format.TABLE) {
            System.out.print(response.text());
            return;
        }
        JsonNode answer = response.require();
        boolean many = answer.path("rows").isArray();
        boolean listeners = Answer.areOfListeners(response);
        TerminalRows rows =
                new TerminalRows(many ? answer.get("rows").valueStream().toList() : List.of(answer), listeners);
        // A series is of many releases, and names none.
        Optional<String> release = many ? answer.optional("minute").map(JsonNode::asString) : response.headers().firstValue("Hushcount-Minute");
        if (many || !answer.has("minute")) {
            release.ifPresent(minute -> System.out.println("Release " + minute));
        }
        System.out.println(
                rows.rows().isEmpty()
                        ? "No listed key fits. 'hushcount get' also reads keys that are not listed."
                        : rows.table());
        if (answer.has("sum") && rows.rows().size() > 1) {
            System.out.println("\nSum\n" + new TerminalRows(List.of(answer.get("sum")), listeners).table());
        }
        if (!rows.rows().isEmpty()) {
            System.err.println(rows.unit(asked.findValuesAsString("type").stream().distinct().toList()));
        }
        if (asked.findValue(WatchList.FIELD) != null || answer.findValue(WatchList.FIELD) != null) {
            System.err.println("Only a track's first " + WatchList.MINUTES + " minutes are watched. After those its total stands still, whoever listens.");
        }
        rows.notes().forEach(System.err::println);
        if (!asked.has("minute") && !asked.has("_minute")) {
            release.map(Instant::parse).ifPresent(minute -> warnIfBehind(api, minute));
        }
    }

    /** One more field can turn today's count into yesterday's, by naming a daily rollup. Only an hour's last release can be such a one's. */
    private static void warnIfBehind(Api api, Instant release) {
        if (release.atOffset(ZoneOffset.UTC).getMinute() == 59 && ReleaseWalk.latest(api).isAfter(release)) {
            System.err.println("These figures end with the release " + release + ", which is not the latest. Some rollups are published only hourly or daily.");
        }
    }
}
