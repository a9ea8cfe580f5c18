package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.server.config.Role;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        header = "Read a key's count, at a minute or through time, or a catalogue's sums.",
        description =
                "A count runs from midnight UTC and carries noise; low and high are its 95%% interval. The estimate adds back what the caps refused, and has an interval of its own. Needs an"
                        + " analyst token.",
        footer = {
            "",
            "Examples:",
            "  hushcount get track=trk:77 region=US",
            "  hushcount get track=trk:77 region=US --day 2026-03-06 --step 1h",
            "  hushcount get --catalogue tracks.csv --key track --group-by album"
        },
        sortOptions = false)
public final class GetCommand implements Callable<Integer> {
    static final String MINUTE = "The release, such as 2026-03-06T05:00:00Z (default: latest).";

    @Parameters(
            paramLabel = "FIELD=VALUE",
            arity = "0..*",
            description = "Every field of the key, or of a rollup. With --catalogue, those that all of its keys share.")
    List<String> key = List.of();

    @Option(names = "--minute", paramLabel = "MINUTE", description = MINUTE)
    @Nullable
    String minute;

    @Option(
            names = "--since",
            paramLabel = "MINUTE",
            description = "Also show the change since this release, or over a time such as 1h, with its own interval.")
    @Nullable
    String since;

    @Option(names = "--day", paramLabel = "DAY", description = "A row for each published minute of this UTC day.")
    @Nullable
    LocalDate day;

    @Option(names = "--from", paramLabel = "TIME", description = "A row for each published minute from this time.")
    @Nullable
    Instant from;

    @Option(names = "--to", paramLabel = "TIME", description = "A row for each published minute up to this time.")
    @Nullable
    String to;

    @Option(names = "--step", paramLabel = "STEP", description = "The time between rows, such as 15m or 1h.")
    @Nullable
    String step;

    @Option(names = "--per", paramLabel = "PERIOD", description = "A row for each period, such as 1h, with its change.")
    @Nullable
    String per;

    @ArgGroup(exclusive = false, heading = "%nTo read many keys at once:%n")
    @Nullable
    Catalogue catalogue;

    @Mixin
    Display display = new Display();

    @Mixin
    Connection connection = new Connection();

    @Override
    public Integer call() throws IOException {
        boolean series = day != null || from != null || to != null || step != null || per != null;
        if (series && (minute != null || since != null)) {
            throw new Failure(
                    "--minute and --since ask for one row, and --day, --from, --to, --step and --per for many: choose one");
        }
        if (catalogue != null ? series : key.isEmpty()) {
            throw new Failure(
                    series && catalogue != null
                            ? "--catalogue reads one --minute, not a series"
                            : "name a key, such as track=trk:77 region=US, or give --catalogue");
        }
        Api api = connection.api(Role.ANALYST);
        if (catalogue != null) {
            display.print(
                    api,
                    "/v1/counts",
                    catalogue.request(api, Question.about(key).parameters(), minute, since));
            return 0;
        }
        Question question = Question.about(key)
                .with("minute", minute)
                .with("since", since)
                .with("day", day)
                .with("from", from)
                .with("to", to)
                .with("step", step)
                .with("per", per);
        display.print(api, series ? "/v1/series" : "/v1/counts", question);
        return 0;
    }
}
