package hushcount.cli.admin;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.api.Table;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.UpgradeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import tools.jackson.databind.DeserializationFeature;

@Command(
        name = "upgrade",
        header = "Show or finalize a rolling upgrade.",
        description =
                "Until it is finalized, a new release writes and plans as the old one did, and the old one can run again.")
final class UpgradeCommand {
    @ParentCommand
    AdminCommand admin;

    UpgradeCommand() {
        this(new AdminCommand());
    }

    UpgradeCommand(AdminCommand admin) {
        this.admin = admin;
    }

    @Command(name = "show", header = "Show the cluster's level, and each node's release.")
    void show() throws IOException {
        UpgradeStatus status = ask(new AdminRequest.ShowUpgrade());
        Table nodes = new Table(List.of("node", "version", "newest level", "folder's level"));
        status.nodes().forEach((node, release) -> {
            if (release == null) {
                nodes.add(node, "-", "-", "-");
            } else {
                nodes.add(node, release.version(), release.newestLevel(), release.folderLevel());
            }
        });
        System.out.println("The cluster is at level " + status.level()
                + (status.orderedLevel() > status.level() ? ", and on its way to " + status.orderedLevel() : "")
                + ".\n\n" + nodes);
    }

    @Command(
            name = "finalize",
            header = "Raise the cluster to the level of the release that all nodes run.",
            description =
                    "The old release can never run on these folders again. New rules begin with the next day that is planned.")
    void finalizeUpgrade(
            @Option(
                            names = "--wait",
                            paramLabel = "TIME",
                            defaultValue = "2m",
                            description = "How long to wait for the nodes (default: 2m).")
                    Duration patience)
            throws IOException {
        Deadline deadline = Deadline.after(patience);
        UpgradeStatus status = ask(new AdminRequest.FinalizeUpgrade());
        while (status.level() < status.orderedLevel()) {
            if (deadline.passed()) {
                throw new Failure("not every node has marked its folder yet, and the cluster goes on waiting."
                        + " 'hushcount admin upgrade show' names them.");
            }
            Deadline.sleep(AdminCommand.POLL_PAUSE);
            status = ask(new AdminRequest.ShowUpgrade());
        }
        System.out.println("The cluster is at level " + status.level() + ", the newest of its nodes' release.");
    }

    private UpgradeStatus ask(AdminRequest request) throws IOException {
        // The level may rise past this program's own while it waits.
        return Json.MAPPER
                .readerFor(UpgradeStatus.class)
                .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .readValue(admin.request(request));
    }
}
