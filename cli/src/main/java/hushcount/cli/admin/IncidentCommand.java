package hushcount.cli.admin;

import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.view.Incident;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "incident",
        header = "Mark the figures that lack events.",
        description = "Totals and periods that an incident touches read 'incomplete'. No value changes.")
final class IncidentCommand {
    @ParentCommand
    AdminCommand admin = new AdminCommand();

    /** The events that an incident has lost. */
    static final class Loss {
        @Parameters(
                paramLabel = "FIELD=VALUE",
                arity = "0..*",
                description = "What the lost events have in common, such as region=DE (default: any event).")
        List<String> where = List.of();

        @Option(names = "--from", paramLabel = "TIME", required = true, description = "The first lost event's time.")
        Instant from = Instant.EPOCH;

        @Option(names = "--to", paramLabel = "TIME", required = true, description = "When the loss ended.")
        Instant to = Instant.EPOCH;

        Incident incident() {
            if (!from.isBefore(to)) {
                throw Failure.misuse("--to must be after --from");
            }
            Map<String, String> values = new TreeMap<>();
            for (String pair : where) {
                String[] parts = pair.split("=", 2);
                if (parts.length < 2 || values.put(parts[0], parts[1]) != null) {
                    throw Failure.misuse("give each field once, as in region=DE, and add one incident for each value");
                }
            }
            return new Incident(Minutes.of(from.toEpochMilli()), Minutes.of(to.toEpochMilli() - 1), values);
        }
    }

    @Command(
            name = "add",
            header = "Say that events of some time never counted.",
            description = "Analysts see the marks, so an incident must not depend on any one listener.")
    void add(@Mixin Loss loss) throws IOException {
        print(ask(new AdminRequest.AddIncident(loss.incident())));
    }

    @Command(name = "remove", header = "Take an incident back, named as 'list' prints it.")
    void remove(@Mixin Loss loss) throws IOException {
        Incident incident = loss.incident();
        if (!ask(new AdminRequest.ListIncidents()).contains(incident)) {
            throw new Failure("there is no such incident; 'hushcount admin incident list' prints them");
        }
        print(ask(new AdminRequest.RemoveIncident(incident)));
    }

    @Command(name = "list", header = "Print the incidents.")
    void list() throws IOException {
        print(ask(new AdminRequest.ListIncidents()));
    }

    private List<Incident> ask(AdminRequest request) throws IOException {
        return List.of(Json.MAPPER.treeToValue(admin.request(request).required("incidents"), Incident[].class));
    }

    private static void print(List<Incident> incidents) {
        if (incidents.isEmpty()) {
            System.out.println("There is no incident.");
        }
        incidents.forEach(incident -> System.out.println(incident.spelt()));
    }
}
