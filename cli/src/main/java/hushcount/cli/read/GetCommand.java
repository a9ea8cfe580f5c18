package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.cli.api.Times;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "get",
        header = "Read a key's count, at a minute or through time, or a catalogue's sums.",
        description =
                "A total runs from midnight UTC, and carries noise. Where it has an estimate, that adds back what the caps refused. The table gives its 95%% interval and a word for its quality; other formats have every column. Needs an"
                        + " analyst token.",
        footer = {
            "",
            "Examples:",
            "  hushcount get track=trk:77 region=US",
            "  hushcount get track=trk:77 region=US --day 2026-03-06 --step 1h",
            "  hushcount get track=trk:77 region=US --from 2026-03-02 --per 1d --zone America/New_York",
            "  hushcount get track=trk:77 type=skip --over type=play --since 7d",
            "  hushcount get 'artist=The Lanterns' region=US --group-by album",
            "  hushcount get 'album=Low Tide' --with 'High Noon' --first 48h --per 1h",
            "  hushcount get --catalogue tracks.csv --key track --group-by album",
            "  hushcount get --catalogue tracks.csv --key track --since 7d --against 7d"
        },
        sortOptions = false)
public final class GetCommand implements Callable<Integer> {
    static final String MINUTE = "The release, such as 2026-03-06T05:00:00Z, or a date's last (default: latest).";
    static final String ZONE = "The time zone of dates, days and weeks, such as America/New_York (default: UTC).";

    @Parameters(
            paramLabel = "FIELD=VALUE",
            arity = "0..*",
            description =
                    "Every field of the key, or of a rollup. A stored artist, album or label in place of the track sums its tracks. With --catalogue, those that all of its keys share.")
    List<String> key = List.of();

    @Option(names = "--minute", paramLabel = "MINUTE", description = MINUTE)
    @Nullable
    String minute;

    @Option(
            names = "--since",
            paramLabel = "MINUTE",
            description =
                    "Also show the change since this release or date, or over a time such as 1h, with its own interval.")
    @Nullable
    String since;

    @Option(
            names = "--against",
            paramLabel = "TIME",
            description = "Compare --since's period with the one this much earlier, such as 7d, and rank what moved.")
    @Nullable
    String against;

    @Option(
            names = "--over",
            paramLabel = "FIELD=VALUE",
            description = "Divide by the same key with this value in a field, and give the ratio's interval.")
    List<String> over = new ArrayList<>();

    @Option(names = "--day", paramLabel = "DAY", description = "A row for each published minute of this day.")
    @Nullable
    LocalDate day;

    @Option(
            names = "--from",
            converter = Times.AsTyped.class,
            paramLabel = "TIME",
            description = "A row for each published minute from this time or date.")
    @Nullable
    String from;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            description = "A row for each published minute up to this time or date.")
    @Nullable
    String to;

    @Option(names = "--step", paramLabel = "STEP", description = "The time between rows, such as 15m or 1h.")
    @Nullable
    String step;

    @Option(
            names = "--per",
            paramLabel = "PERIOD",
            description = "A row for each period, such as 1h, 7d, 1w or 1mo, with its change.")
    @Nullable
    String per;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = ZONE + " With --per, the default is the offset of --from.")
    @Nullable
    ZoneId zone;

    @Option(
            names = "--group-by",
            paramLabel = "COLUMNS",
            split = ",",
            hideParamSyntax = true,
            description =
                    "A sum for each value of these columns of the stored catalogue or the file, such as album, or of a key field that you leave out, such as region or type.")
    List<String> groupBy = new ArrayList<>();

    @Option(names = "--sum", description = "Only the sum over all of the keys.")
    boolean sumOnly;

    @ArgGroup(exclusive = false, heading = "%nTo read the keys of a file:%n")
    @Nullable
    KeyFile file;

    @ArgGroup(exclusive = false, heading = "%nTo compare several side by side:%n")
    @Nullable
    Comparison comparison;

    @Mixin
    Display display = new Display();

    @Mixin
    Connection connection = new Connection();

    @Override
    public Integer call() throws IOException {
        boolean series = day != null || from != null || to != null || step != null || per != null;
        if (series && (minute != null || since != null)) {
            throw Failure.misuse(
                    "--minute and --since ask for one row, and --day, --from, --to, --step and --per for many: choose one");
        }
        if (sumOnly && !groupBy.isEmpty()) {
            throw Failure.misuse("choose --sum or --group-by");
        }
        if (file == null && key.isEmpty()) {
            throw Failure.misuse("name a key, such as track=trk:77 region=US, or give --catalogue");
        }
        if (against != null && since == null) {
            throw Failure.misuse("--against needs --since, such as --since 7d --against 7d");
        }
        if (!over.isEmpty()
                && (series || file != null || comparison != null || against != null || sumOnly || !groupBy.isEmpty())) {
            throw Failure.misuse("--over divides one figure by another, and takes only --minute, --since and --zone");
        }
        Api api = connection.api(Role.ANALYST);
        if (comparison != null) {
            if (file != null || !groupBy.isEmpty()) {
                throw Failure.misuse("--with and --first take no --catalogue or --group-by");
            }
            comparison.print(api, Question.about(key).parameters(), options(), display.format);
            return 0;
        }
        display.leadsWithPeriod = since != null && against == null;
        String path = series ? "/v1/series" : against != null ? "/v1/movers" : "/v1/counts";
        if (file != null || against != null || sumOnly || !groupBy.isEmpty()) {
            display.print(api, path, body(api, series), Question.about(key).parameters());
            return 0;
        }
        Question question = Question.about(key);
        for (Map.Entry<String, String> option : options().entrySet()) {
            question = question.with(option.getKey(), option.getValue());
        }
        if (over.isEmpty()) {
            display.print(api, path, question);
        } else {
            display.printRatio(api, question, Question.about(over).parameters());
        }
        return 0;
    }

    private ObjectNode body(Api api, boolean series) throws IOException {
        Instant release = releaseOfKeys(api);
        Map<String, String> fields = Question.about(key).parameters();
        Filters.requireKnown(api, fields.keySet(), groupBy, release);
        ObjectNode body = Json.MAPPER.createObjectNode();
        body.set(
                "keys",
                file != null ? file.keys(api, fields, groupBy, release) : Json.MAPPER.valueToTree(List.of(fields)));
        if (sumOnly || !groupBy.isEmpty()) {
            groupBy.forEach(body.putArray("group_by")::add);
        }
        options().forEach(body::put);
        // The node knows best which release is the latest of an hourly or daily rollup.
        return series || minute == null || minute.equals("latest") ? body : body.put("minute", release.toString());
    }

    /** The release whose keys a file is read for. A series may end in the future. */
    private Instant releaseOfKeys(Api api) {
        if (minute != null && !minute.equals("latest")) {
            return through(minute);
        }
        return ReleaseWalk.latestUpTo(api, day != null ? day.toString() : to, zone);
    }

    private Instant through(String time) {
        return Times.through(time, zone == null ? ZoneOffset.UTC : zone);
    }

    private Map<String, String> options() {
        Map<String, String> options = new LinkedHashMap<>();
        BiConsumer<String, @Nullable Object> add = (name, value) -> {
            if (value != null) {
                options.put(name, value.toString());
            }
        };
        add.accept("minute", minute);
        add.accept("since", since);
        add.accept("against", against);
        add.accept("day", day);
        add.accept("from", from);
        add.accept("to", to);
        add.accept("step", step);
        add.accept("per", per);
        add.accept("zone", zone);
        return options;
    }
}
