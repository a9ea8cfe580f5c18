package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.api.WholeFile;
import hushcount.formats.output.RowFormat;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Exports the catalogue's keys of a label, artist or album period by period, with what it takes to add their intervals. */
final class PeriodExport {
    @Option(
            names = "--per",
            required = true,
            paramLabel = "PERIOD",
            description =
                    "One file with a row for each key and period, such as 1d or 1w, from --from on. With --key track,region each track has a row in every region.")
    String per = "";

    @Option(names = "--zone", paramLabel = "ZONE", description = GetCommand.ZONE)
    @Nullable
    ZoneId zone;

    WholeFile.Content rows(Api api, KeyChoice choice, String from, @Nullable String to, RowFormat format) {
        Map<String, String> subject = Question.about(choice.filters).parameters();
        if (subject.isEmpty() || choice.search != null) {
            throw Failure.misuse(
                    "--per needs a label, artist, album or track, such as label=Harbour, and takes no --search");
        }
        List<String> fields = fields(api, choice, subject);
        Filters.requireKnown(api, subject.keySet(), fields, ReleaseWalk.latestUpTo(api, to, zone));
        Map<String, Object> body =
                new HashMap<>(Map.of("keys", List.of(subject), "group_by", fields, "from", from, "per", per));
        if (to != null) {
            body.put("to", to);
        }
        if (zone != null) {
            body.put("zone", zone.toString());
        }
        return out -> EarlierRelease.noteOn(
                        api.copy("/v1/series?error_parts=true&format=" + format.extension(), body, out))
                .ifPresent(System.err::println);
    }

    private static List<String> fields(Api api, KeyChoice choice, Map<String, String> subject) {
        if (choice.key != null) {
            return List.of(choice.key.split(",", -1));
        }
        JsonNode catalogue = api.read("/v1/catalogue").require();
        List<String> columns = catalogue
                .required("columns")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
        List<String> filters = subject.keySet().stream()
                .filter(name -> !columns.contains(name))
                .toList();
        return Stream.concat(Stream.of(catalogue.required("field").asString()), filters.stream())
                .distinct()
                .toList();
    }
}
