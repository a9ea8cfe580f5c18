package hushcount.cli.demo;

import hushcount.cli.api.Api;
import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.setup.Hosts;
import hushcount.client.HushcountClient;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "demo",
        header = "Watch private counts of simulated listeners come out of three nodes.",
        description = "Runs until Ctrl-C, then deletes its files. The noise and the caps are real, at epsilon 2. Only"
                + " the clock is fast: it races through yesterday, and then a minute takes about a second.")
public final class DemoCommand implements Callable<Integer> {
    private static final int NODES = 3;
    private static final Duration MINUTE = Duration.ofMinutes(1);
    private static final Duration MINUTE_TAKES = Duration.ofSeconds(1);
    /** The most that events may be ahead of the clock, and so the longest step that it can take at once. */
    private static final Duration LEAP = Duration.ofMinutes(30);
    /** Minutes without events cost the nodes far less to publish, and a day's chart shows no finer steps. */
    private static final Duration RACING_GRAIN = Duration.ofMinutes(10);
    /** Yesterday, and enough of today for the new album to show. */
    private static final Duration HISTORY =
            Duration.ofDays(1).plus(Titles.ALBUM_OUT).plusHours(4);

    private static final String SETTINGS = """
            [[rollups]]
            key = ["track"]
            share = 0.25
            [[rollups]]
            key = ["track", "type"]
            share = 0.15
            [caps]
            points = 60
            # Fixed caps count no listeners, so under a lower cap the largest tracks would look full, and have no estimate.
            per_key = 12
            repeats = "spaced"
            # So few listeners need more of the budget, and no regions, for a steady estimate.
            [estimate]
            share = 0.15
            by = []
            [time]
            earliness = "30m"
            [retention]
            days = 2
            """;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The dashboard's port (default: 7700, or any free one).")
    @Nullable
    Integer port;

    private String shownMinute = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        Instant start = Instant.now().truncatedTo(ChronoUnit.DAYS).minus(Duration.ofDays(1));
        System.out.println("Starting " + NODES + " nodes...");
        LocalCluster cluster = LocalCluster.temporary()
                .nodes(NODES)
                .port(
                        port != null
                                ? port
                                : FreePorts.areFree(Hosts.DEFAULT_PORT, NODES)
                                        ? Hosts.DEFAULT_PORT
                                        : FreePorts.find(NODES))
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(start)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        cluster.reportExits(System.out::println);
        CatalogueUpload.send(
                cluster.api(Role.OPERATOR),
                Files.writeString(cluster.directory().resolve("catalogue.csv"), Titles.catalogue(start)),
                Map.of());
        introduce(cluster, LocalDate.ofInstant(start, ZoneOffset.UTC));

        HushcountClient client = cluster.client().oneOff().connect();
        Listeners listeners = new Listeners(client, start);
        for (Instant end = start; end.isBefore(start.plus(Listeners.LIFE)); ) {
            boolean racing = end.isBefore(start.plus(HISTORY));
            end = end.plus(racing ? LEAP : MINUTE);
            Deadline nextMinute = Deadline.after(racing ? Duration.ZERO : MINUTE_TAKES);
            listeners.playUntil(end, racing ? RACING_GRAIN : MINUTE);
            try {
                cluster.setClock(end);
                nextMinute.await(() -> false);
                showNewest(cluster.api(Role.ANALYST), listeners.sent());
            } catch (Failure outage) {
                if (!cluster.isStopping()) {
                    System.out.println("No release just now: " + outage.getMessage());
                }
            }
        }
        return 0;
    }

    private static void introduce(LocalCluster cluster, LocalDate firstDay) {
        System.out.printf(
                Locale.ROOT,
                """

                Dashboard: %s/#token=%s

                %,d simulated listeners are playing, each with a budget of epsilon 2 a day. The clock races
                through yesterday, then slows to a minute a second. An album comes out at 11:00 each day.

                In another terminal, try:
                  bin/hushcount top --dir %4$s
                  bin/hushcount top --key track --group-by artist --dir %4$s
                  bin/hushcount get 'album=%6$s' --with '%7$s' --first 4h --per 1h --dir %4$s
                  bin/hushcount report 'label=Paper Records' --from %8$tF --dir %4$s
                  bin/hushcount status --dir %4$s
                  kill -9 %5$d    # a node dies, and the counts go on

                Ctrl-C stops the demo.

                """,
                cluster.urls().getFirst(),
                cluster.token(Role.ANALYST),
                Listeners.SHAPE.listeners(),
                cluster.directory(),
                cluster.nodes().getLast().pid(),
                Titles.albumOf(firstDay.plusDays(1)),
                Titles.albumOf(firstDay),
                firstDay);
    }

    private void showNewest(Api analyst, long sent) {
        Api.Response answer = analyst.read("/v1/top?minute=latest&n=1");
        if (answer.status() == 404) {
            return;
        }
        JsonNode top = answer.require();
        String minute = top.required("minute").asString();
        if (!minute.equals(shownMinute)) {
            shownMinute = minute;
            JsonNode row = top.required("rows").path(0);
            System.out.printf(
                    Locale.ROOT,
                    "%s  %,11d events sent  %s%n",
                    minute,
                    sent,
                    row.isMissingNode() ? "nothing is listed yet" : describe(row));
        }
    }

    private static String describe(JsonNode row) {
        return String.format(
                Locale.ROOT,
                "top: %s in %s  %,d (95%%: %,d to %,d)",
                row.required("track").asString(),
                row.required("region").asString(),
                row.required("count").asLong(),
                row.required("low").asLong(),
                row.required("high").asLong());
    }
}
