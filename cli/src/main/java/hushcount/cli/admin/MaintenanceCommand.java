package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.MaintenanceStatus;
import hushcount.server.admin.Status;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "maintenance",
        header = "Mark nodes that are to be stopped for a while.",
        description =
                "A marked node hands over what it leads, and its copies are not rebuilt elsewhere while it is away.")
final class MaintenanceCommand {
    private static final Duration QUIET_WAIT = Duration.ofSeconds(30);

    @ParentCommand
    AdminCommand admin = new AdminCommand();

    /** The nodes that an order is about. */
    static final class Choice {
        @Parameters(
                paramLabel = "NODE",
                arity = "0..*",
                split = ",",
                hideParamSyntax = true,
                description = "The nodes, such as n2.")
        List<String> nodes = List.of();

        @Option(names = "--zone", paramLabel = "ZONE", description = "Every node of that zone.")
        @Nullable
        String zone;

        List<String> in(Api cluster) {
            if (zone == null) {
                return nodes;
            }
            List<String> ofZone = cluster.status().nodes().stream()
                    .filter(node -> node.zone().equals(zone))
                    .map(Status.NodeStatus::id)
                    .toList();
            if (ofZone.isEmpty()) {
                throw new Failure("no node is in the zone " + zone + "; 'hushcount status' shows each node's");
            }
            return Stream.concat(nodes.stream(), ofZone.stream()).distinct().toList();
        }
    }

    @Command(
            name = "begin",
            header = "Mark nodes, and wait until they can be stopped.",
            description = "It refuses nodes without which a shard or the controller would have no majority.")
    void begin(
            @Mixin Choice choice,
            @Option(
                            names = "--for",
                            paramLabel = "TIME",
                            defaultValue = "1h",
                            description = "When the mark ends by itself, in at most 24h (default: 1h).")
                    Duration length,
            @Option(
                            names = "--wait",
                            paramLabel = "TIME",
                            defaultValue = "10m",
                            description = "How long to wait for the other copies (default: 10m).")
                    Duration patience)
            throws IOException {
        Api cluster = admin.connection.api(Role.OPERATOR);
        List<String> nodes = choice.in(cluster);
        if (nodes.isEmpty()) {
            throw Failure.misuse("name the nodes, or give --zone");
        }
        Deadline deadline = Deadline.after(patience);
        ask(cluster, new AdminRequest.BeginMaintenance(nodes, length));
        MaintenanceStatus status = awaitSpared(cluster, nodes, deadline);
        if (!status.until().keySet().containsAll(nodes)) {
            throw new Failure("the mark ended before the nodes could be stopped; give a longer --for");
        }
        System.out.printf(
                "%s can be stopped, until %s. Afterwards run 'hushcount admin maintenance end'.%n",
                String.join(", ", nodes), status.until().get(nodes.getFirst()));
    }

    @Command(name = "end", header = "End the marks of these nodes, or of all.")
    void end(@Mixin Choice choice) throws IOException {
        Api cluster = admin.connection.api(Role.OPERATOR);
        print(ask(cluster, new AdminRequest.EndMaintenance(choice.in(cluster))));
    }

    @Command(name = "show", header = "Show the marked nodes, and what they wait for.")
    void show() throws IOException {
        print(ask(admin.connection.api(Role.OPERATOR), new AdminRequest.ShowMaintenance()));
    }

    private static MaintenanceStatus awaitSpared(Api cluster, List<String> nodes, Deadline deadline) {
        Deadline quiet = Deadline.after(QUIET_WAIT);
        while (true) {
            // Asked first, so that the answer below is that of a leader which stays.
            boolean leads = nodes.contains(cluster.status().controller());
            MaintenanceStatus status = ask(cluster, new AdminRequest.ShowMaintenance());
            if (status.waitingFor().isEmpty() && !leads) {
                return status;
            }
            String reason = status.waitingFor().isEmpty()
                    ? "the controller has yet to be led by another node"
                    : String.join("; ", status.waitingFor());
            if (deadline.passed()) {
                throw new Failure("the nodes are marked, but stopping them would still delay events: " + reason);
            }
            if (quiet.passed()) {
                System.err.println("Waiting: " + reason);
                quiet = Deadline.after(QUIET_WAIT);
            }
            Deadline.sleep(AdminCommand.POLL_PAUSE);
        }
    }

    private static void print(MaintenanceStatus status) {
        if (status.until().isEmpty()) {
            System.out.println("No node is under maintenance.");
        }
        status.until().forEach((node, time) -> System.out.println(node + " is under maintenance until " + time + "."));
        status.waitingFor().forEach(reason -> System.out.println("Waiting: " + reason));
    }

    private static MaintenanceStatus ask(Api cluster, AdminRequest request) {
        return Json.MAPPER.treeToValue(cluster.admin(request), MaintenanceStatus.class);
    }
}
