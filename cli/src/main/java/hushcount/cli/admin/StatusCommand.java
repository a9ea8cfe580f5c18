package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.api.Table;
import hushcount.formats.Json;
import hushcount.server.admin.Status;
import hushcount.server.identity.Role;
import hushcount.server.settings.Durations;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        header = "Show the newest release, the nodes, and anything that is wrong.",
        description = "If a release is withheld, it gives the reason and the remedy. Needs an operator token.",
        sortOptions = false)
public final class StatusCommand implements Callable<Integer> {
    private static final Duration POLL_PAUSE = Duration.ofMillis(500);

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            description =
                    "First wait until every node is up and caught up, no shard is moving or lacks a leader, and every ended"
                            + " minute is published. Fails if that takes longer than TIME, such as 5m.")
    @Nullable
    Duration patience;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Mixin
    Connection connection = new Connection();

    @Override
    public Integer call() throws IOException {
        Api api = connection.api(Role.OPERATOR);
        Optional<Status> settled = patience == null ? Optional.empty() : awaitSettled(api, Deadline.after(patience));
        Status status = settled.orElseGet(() -> ask(api));
        System.out.println(json ? Json.MAPPER.writeValueAsString(status) : describe(status));
        if (patience != null && settled.isEmpty()) {
            throw new Failure("the cluster did not settle within " + Durations.format(patience));
        }
        return 0;
    }

    static Status ask(Api api) {
        Api.Response answer = api.read("/v1/status");
        try {
            return Json.MAPPER.treeToValue(answer.require(), Status.class);
        } catch (Failure e) {
            throw answer.status() != 503
                    ? e
                    : new Failure(
                            e.getMessage()
                                    + "\nIf some nodes cannot come back, run 'hushcount admin recover --node FOLDER' on another's machine. It chooses between the orders declare-dead and declare-controller-lost.");
        }
    }

    /** A node that has just stopped still looks up, so all must report anew. That alone may take it past the deadline. */
    private static Optional<Status> awaitSettled(Api api, Deadline deadline) {
        long startNanos = System.nanoTime();
        while (true) {
            Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
            Optional<Status> settled = askIfServing(api).filter(Status::settled);
            if (settled.map(status -> status.isNewerThan(waited)).orElseGet(deadline::passed)) {
                return settled;
            }
            Deadline.sleep(POLL_PAUSE);
        }
    }

    private static Optional<Status> askIfServing(Api api) {
        Api.Response answer;
        try {
            answer = api.read("/v1/status");
        } catch (Failure unreachable) {
            return Optional.empty();
        }
        return answer.status() == 503
                ? Optional.empty()
                : Optional.of(Json.MAPPER.treeToValue(answer.require(), Status.class));
    }

    static String describe(Status status) {
        List<String> lines = new ArrayList<>();
        lines.add("Cluster     " + status.cluster() + ", led by " + status.controller());
        if (status.clock() != null) {
            lines.add("Clock       " + status.clock().truncatedTo(ChronoUnit.SECONDS));
        }
        Double lag = status.lastReleaseLagSeconds();
        lines.add("Published   " + (status.publishedMinute() == null ? "nothing yet" : status.publishedMinute())
                + (lag == null ? "" : ", " + seconds(lag) + " after the minute ended"));
        if (status.backedUpMinute() != null) {
            lines.add("Backed up   " + status.backedUpMinute());
        }
        Status.Withheld withheld = status.withheld();
        if (withheld != null) {
            lines.add("WITHHELD    " + withheld.minute() + ", for " + seconds(status.lagSeconds()));
            lines.add("  Reason    " + withheld.reason());
            if (!withheld.shards().isEmpty()) {
                lines.add("  Shards    " + String.join(", ", withheld.shards()));
            }
            lines.add("  Remedy    " + withheld.remedy());
            lines.add("            `hushcount admin recover` weighs the orders with you.");
        }
        if (status.movingShards() > 0) {
            lines.add("Moving      " + status.movingShards() + " shards");
        }
        status.problems().forEach(problem -> lines.add("Problem     " + problem));

        Table nodes =
                new Table(List.of("node", "address", "zone", "state", "ledgers", "leading", "counters", "version"));
        for (Status.NodeStatus node : status.nodes()) {
            nodes.add(
                    node.id(),
                    node.host() + ":" + node.port(),
                    node.zone().isEmpty() ? "-" : node.zone(),
                    node.state(),
                    node.ledgerCopies(),
                    node.ledgersLed(),
                    node.counterCopies(),
                    Objects.requireNonNullElse(node.version(), "-"));
        }
        return String.join("\n", lines) + "\n\n" + nodes;
    }

    private static String seconds(double seconds) {
        return String.format(Locale.ROOT, "%.1f s", seconds);
    }
}
