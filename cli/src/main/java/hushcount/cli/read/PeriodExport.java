package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.api.WholeFile;
import hushcount.formats.output.RowFormat;
import hushcount.privacy.WatchList;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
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
        Map<String, Object> body = new HashMap<>(
                Map.of("keys", List.of(subject), "group_by", fields(api, choice, subject), "from", from, "per", per));
        if (to != null) {
            body.put("to", to);
        }
        if (zone != null) {
            body.put("zone", zone.toString());
        }
        return out -> api.copy("/v1/series?error_parts=true&format=" + format.extension(), body, out);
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
        requireKeyFields(api, filters);
        return Stream.concat(Stream.of(catalogue.required("field").asString()), filters.stream())
                .distinct()
                .toList();
    }

    /** The node would take any other name for a mere label, and give all events under it. */
    private static void requireKeyFields(Api api, List<String> names) {
        Set<String> fields = new TreeSet<>(Set.of(WatchList.FIELD));
        api.read("/v1/privacy")
                .require()
                .findValues("key")
                .forEach(key -> key.forEach(field -> fields.add(field.asString())));
        for (String name : names) {
            if (!fields.contains(name)) {
                throw new Failure("neither a key nor the catalogue has \"" + name
                        + "\". For a field of earlier days, give --key.");
            }
        }
    }
}
