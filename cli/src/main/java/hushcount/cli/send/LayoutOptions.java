package hushcount.cli.send;

import hushcount.cli.api.Failure;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.EventReader;
import hushcount.formats.input.TimeFormat;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What format the input has, and how it names its fields and writes its times. */
public final class LayoutOptions {
    @Option(
            names = "--input-format",
            paramLabel = "FORMAT",
            description = "ndjson, json or csv (default: told from the content).")
    EventReader.@Nullable Format format;

    @Option(
            names = "--field",
            paramLabel = "FIELD=NAME",
            description = "The input's name for a field, such as user=listener_id. In JSON a dot reaches into an"
                    + " object or array: region=context.country, track=items.0.id. May be repeated.")
    List<String> fieldNames = new ArrayList<>();

    @Option(
            names = "--fallback",
            paramLabel = "FIELD=NAME",
            description = "Where to look next if a field is missing, null or empty, such as user=anonymousId. May be"
                    + " repeated.")
    List<String> fallbacks = new ArrayList<>();

    @Option(
            names = "--where",
            paramLabel = "NAME=VALUE",
            description = "Skip records without this value, or with it after NAME!=VALUE. Repeat it for more names, or"
                    + " to allow more values.")
    List<String> conditions = new ArrayList<>();

    @Option(
            names = "--ids-from-content",
            description = "For events with no event_id: make it from their user, time and key.")
    boolean idsFromContent;

    @Option(
            names = "--time-unit",
            paramLabel = "UNIT",
            description = "For times that are numbers since 1970: s, ms, us or ns.")
    TimeFormat.@Nullable Unit unit;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "For times that name no zone, such as UTC or Europe/Oslo.")
    @Nullable
    ZoneId zone;

    @Option(
            names = "--time-format",
            paramLabel = "PATTERN",
            description = "For times that are not RFC 3339, such as 'dd/MM/yyyy HH:mm:ss' (Java's pattern letters).")
    @Nullable
    String pattern;

    @Option(
            names = "--one-line-rows",
            description =
                    "For CSV in which no cell holds a line end: a stray quote then costs only its line, and holds up no pipe.")
    boolean oneLineRows;

    @Mixin
    CsvOptions csv = new CsvOptions();

    /** Names the fields that the options map although events do not need them, if there are any. */
    Optional<String> describeUnneeded(List<String> keyFields) {
        List<String> needed = Stream.concat(Stream.of("event_id", "user", "time"), keyFields.stream())
                .toList();
        List<String> unneeded = FieldNames.withFallbacks(fieldNames, fallbacks).keySet().stream()
                .filter(field -> !needed.contains(field))
                .toList();
        return unneeded.isEmpty()
                ? Optional.empty()
                : Optional.of("--field or --fallback %s=...: no such field is needed, only %s"
                        .formatted(String.join("=..., ", unneeded), String.join(", ", needed)));
    }

    /** Equal for command lines that read each record alike. */
    List<?> meaning() {
        return List.of(
                new TreeSet<>(fieldNames),
                fallbacks,
                new TreeSet<>(conditions),
                idsFromContent,
                String.valueOf(unit),
                String.valueOf(zone),
                String.valueOf(pattern));
    }

    EventLayout layout(List<String> keyFields, boolean readIds) {
        Map<String, List<String>> renamed = FieldNames.withFallbacks(fieldNames, fallbacks);
        if (idsFromContent && renamed.containsKey("event_id")) {
            throw Failure.misuse("choose --ids-from-content or --field event_id");
        }
        try {
            return new EventLayout(
                            keyFields,
                            renamed,
                            Conditions.parse(conditions),
                            TimeFormat.fromOptions(unit, zone, pattern),
                            readIds && !idsFromContent)
                    .withOneLineRows(oneLineRows)
                    .withHabits(csv.habits());
        } catch (IllegalArgumentException e) {
            throw Failure.misuse("--time-format: " + Failure.describe(e));
        }
    }
}
