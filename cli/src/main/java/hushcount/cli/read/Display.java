package hushcount.cli.read;

import hushcount.cli.api.Api;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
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

    /** Whether the rows have a period's change beside their totals, and CSV is to have that figure first. */
    boolean leadsWithPeriod;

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

    /** @param over the fields in which the denominator differs */
    void printRatio(Api api, Question numerator, Map<String, String> over) {
        Map<String, String> parameters = new LinkedHashMap<>(numerator.parameters());
        over.forEach((field, value) -> parameters.put("over." + field, value));
        Api.Response response = api.read(formatted(new Question(parameters)).at("/v1/ratio"));
        if (format != Format.TABLE) {
            System.out.print(response.text());
            return;
        }
        JsonNode row = response.require();
        EarlierRelease.noteOn(response.headers()).ifPresent(System.err::println);
        System.out.println(
                row.hasNonNull("withheld") ? "No ratio. " + row.get("withheld").asString() : spelt(row));
        if (row.path("ratio_low").asDouble(0) == 0) {
            Map<String, String> key = new LinkedHashMap<>(numerator.parameters());
            key.keySet().removeIf(option -> option.startsWith("_"));
            Stream.of(key, over)
                    .flatMap(typed -> Misspellings.hints(api, typed, response, List.of(row)).stream())
                    .forEach(System.err::println);
        }
    }

    /** A small share gets as many decimals as show two digits of its upper end, so that its interval is not rounded away. */
    private static String spelt(JsonNode ratio) {
        double high = 100 * ratio.required("ratio_high").asDouble();
        String percent = "%." + (high > 0 ? Math.max(1, 1 - (int) Math.floor(Math.log10(high))) : 1) + "f%%";
        return String.format(
                Locale.ROOT,
                percent + " (95%% interval: " + percent + " to " + percent + "), from %,d over %,d events",
                100 * ratio.required("ratio").asDouble(),
                100 * ratio.required("ratio_low").asDouble(),
                high,
                ratio.required("numerator").asLong(),
                ratio.required("denominator").asLong());
    }

    private Question formatted(Question question) {
        return format == Format.TABLE ? question : question.with("format", format);
    }

    private void show(Api api, Api.Response response, Asked asked) {
        if (format != Format.TABLE) {
            System.out.print(
                    format == Format.CSV && leadsWithPeriod
                            ? PeriodCsv.withFigures(response.text(), Answer.areOfListeners(response))
                            : response.text());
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
            if (answer.at("/sum/listed_only").asBoolean(false)) {
                System.err.println("The sum leaves out what is not listed, so quote its lower end.");
            }
        }
        EarlierRelease.noteOn(response.headers()).ifPresent(System.err::println);
        if (!rows.rows().isEmpty()) {
            System.err.println(rows.unit(asked.types));
        }
        rows.notes().forEach(System.err::println);
        Misspellings.hints(api, asked.fields, response, rows.rows()).forEach(System.err::println);
    }
}
