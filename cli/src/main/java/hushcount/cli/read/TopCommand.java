package hushcount.cli.read;

import hushcount.cli.api.Connection;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.time.ZoneId;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "top",
        header = "Show the largest or fastest-rising keys.",
        description = "Only listed keys appear: those whose counts stand clear of the noise. Needs an analyst token.",
        footer = {
            "",
            "Examples:",
            "  hushcount top region=US -n 20",
            "  hushcount top region=US --group-by artist",
            "  hushcount top --key track --since 2026-03-06T05:00:00Z"
        },
        sortOptions = false)
public final class TopCommand implements Callable<Integer> {
    @Option(
            names = {"-n", "--n"},
            paramLabel = "N",
            description = "How many keys (default: 10).")
    @Nullable
    Integer n;

    @Option(names = "--minute", paramLabel = "MINUTE", description = GetCommand.MINUTE)
    @Nullable
    String minute;

    @Option(
            names = "--since",
            paramLabel = "MINUTE",
            description = "Rank by the rise since this release, or over a time such as 1h.")
    @Nullable
    String since;

    @Option(
            names = "--group-by",
            paramLabel = "COLUMNS",
            description = "Rank sums, for each value of these fields or of the stored catalogue's columns.")
    @Nullable
    String groupBy;

    @Option(names = "--zone", paramLabel = "ZONE", description = GetCommand.ZONE)
    @Nullable
    ZoneId zone;

    @Mixin
    KeyChoice keys = new KeyChoice();

    @Mixin
    Display display = new Display();

    @Mixin
    Connection connection = new Connection();

    @Override
    public Integer call() throws IOException {
        Question question = keys.question()
                .with("n", n)
                .with("minute", minute)
                .with("since", since)
                .with("zone", zone)
                .with("group_by", groupBy);
        display.print(connection.api(Role.ANALYST), since == null ? "/v1/top" : "/v1/risers", question);
        return 0;
    }
}
