package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.cli.api.Table;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.DirectoryLock;
import hushcount.cli.setup.Hosts;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.control.orders.OfflineOrders;
import hushcount.server.control.state.ControllerCopies;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
        name = "admin",
        header = "Change the cluster's nodes, tokens and settings.",
        description = "Needs an operator token. Every change is recorded in the audit log.",
        subcommands = {
            TokenCommand.class,
            ConfigCommand.class,
            CatalogueCommand.class,
            ImportCommand.class,
            IncidentCommand.class,
            MaintenanceCommand.class,
            RecoverCommand.class,
            UpgradeCommand.class
        })
public final class AdminCommand {
    static final Duration POLL_PAUSE = Duration.ofMillis(250);

    private static final String NEEDS_DIR = " Needs --dir, which holds the key that signs certificates.";

    private static final String NODES = "The nodes, by ids such as n2 or by their hosts, apart by commas or spaces.";
    private static final String DAYS = "Only these UTC days, apart by commas.";
    private static final String NEW_ID = "The new node's name (default: n and the next number).";

    @Mixin
    Connection connection = new Connection();

    @Command(
            name = "add-node",
            header = "Add nodes, and write their folders.",
            description = "Once a node runs, shards move to it by themselves." + NEEDS_DIR)
    void addNode(
            @Parameters(
                            paramLabel = Hosts.FORM,
                            arity = "1..*",
                            split = ",",
                            hideParamSyntax = true,
                            description = "The new machines, apart by commas or spaces.")
                    List<String> hosts,
            @Option(names = "--id", paramLabel = "ID", description = NEW_ID) @Nullable String id)
            throws IOException {
        new Membership(connection).add(hosts, id);
    }

    @Command(
            name = "drain",
            header = "Move everything off some nodes, then remove them.",
            description = "A node may be dead. If it runs, stop it once 'status' no longer lists it.")
    void drain(
            @Parameters(paramLabel = "NODE", arity = "1..*", split = ",", hideParamSyntax = true, description = NODES)
                    List<String> nodes,
            @Option(
                            names = "--all-but",
                            description =
                                    "Drain the nodes that are not named. A name may be of a node that has yet to join.")
                    boolean allBut,
            @Option(
                            names = "--wait",
                            paramLabel = "TIME",
                            description = "Return only once they have left, and fail after TIME.")
                    @Nullable
                    Duration patience)
            throws IOException {
        new Membership(connection).drain(nodes, allBut, patience);
    }

    @Command(
            name = "revoke",
            header = "Remove nodes that you no longer trust, and change the join secret that they know.",
            description = "It drains them, and then does as 'new-join-secret'." + NEEDS_DIR)
    void revoke(
            @Parameters(paramLabel = "NODE", arity = "1..*", split = ",", hideParamSyntax = true, description = NODES)
                    List<String> nodes,
            @Mixin SecretChange change)
            throws IOException {
        revokeForGood(() -> new Membership(connection).revoke(nodes, change));
    }

    @Command(
            name = "new-join-secret",
            header = "Write a secret for 'node --join', and retire the older ones.",
            description = "It waits until you have given the new one to the running nodes." + NEEDS_DIR)
    void newJoinSecret(
            @Mixin SecretChange change,
            @Option(
                            names = "--resume",
                            description = "Finish a change that was interrupted, with the secret that it wrote.")
                    boolean resumes)
            throws IOException {
        revokeForGood(() -> new Membership(connection).changeSecret(change, resumes));
    }

    @Command(
            name = "replace",
            header = "Add a node and drain another.",
            description = "The old node may be dead." + NEEDS_DIR)
    void replace(
            @Parameters(paramLabel = "NODE", description = "The node that goes, such as n2.") String old,
            @Parameters(paramLabel = Hosts.FORM, description = "The new machine.") String host,
            @Option(names = "--id", paramLabel = "ID", description = NEW_ID) @Nullable String id)
            throws IOException {
        new Membership(connection).replace(old, host, id);
    }

    @Command(
            name = "renew-certificates",
            header = "Write a fresh key and certificate for each node.",
            description = "A running node uses the new files from its next connection on." + NEEDS_DIR)
    void renewCertificates(
            @Parameters(paramLabel = "NODE", arity = "0..*", description = "The nodes (default: all).") @Nullable
                    List<String> nodes)
            throws IOException {
        new Membership(connection).renewCertificates(nodes == null ? List.of() : nodes);
    }

    @Command(
            name = "declare-dead",
            header = "Go on without nodes that the others wait for.",
            description = "For when a node died just before or while another restarted. Run it on any running node's"
                    + " machine; it needs no controller and no token. Nothing is lost, provided that the named nodes"
                    + " are stopped and that no other node's disk was put back from a copy or snapshot.")
    void declareDead(
            @Parameters(paramLabel = "FOLDER", description = "A running node's folder.") Path folder,
            @Parameters(
                            paramLabel = "NODE",
                            arity = "1..*",
                            split = ",",
                            hideParamSyntax = true,
                            description = "The dead nodes, such as n3.")
                    List<String> dead,
            @Option(
                            names = "--moved",
                            description = "Go on from copied folders too. Only if their nodes were stopped when you"
                                    + " copied them, and the originals have not run since.")
                    boolean moved,
            @Option(
                            names = "--wait",
                            paramLabel = "TIME",
                            defaultValue = "2m",
                            description = "How long to try (default: 2m).")
                    Duration patience)
            throws IOException {
        try (DeclareDead order = new DeclareDead(new NodeDirectory(folder))) {
            order.run(dead, moved, patience);
        }
        System.out.println("Every shard has a leader. Replace " + String.join(", ", dead)
                + " with 'hushcount admin replace', or start it again with an empty data folder.");
    }

    @Command(
            name = "declare-lost",
            header = "Go on from the one surviving copy of a ledger shard.",
            description = "A last resort when two copies are gone for good: acknowledged events that only they held"
                    + " are lost. The shard goes on only if the survivor holds all that was published.")
    void declareLost(
            @Option(
                            names = "--shard",
                            required = true,
                            split = ",",
                            paramLabel = "N",
                            description = "The ledger shards that 'status' names, apart by commas.")
                    List<Integer> shards,
            @Option(
                            names = "--survivor",
                            required = true,
                            paramLabel = "NODE",
                            description = "The node that still has a copy.")
                    String survivor)
            throws IOException {
        LastResorts.now(connection).declareLost(shards, survivor);
    }

    @Command(
            name = "declare-controller-lost",
            header = "Make a stopped node the controller's only member.",
            description =
                    "A last resort when most of the controller's nodes are gone for good. Run it on one surviving"
                            + " member's machine, and on no other. The lost nodes may have published more, so the day must then be abandoned.")
    void declareControllerLost(
            @Parameters(paramLabel = "FOLDER", description = "The surviving node's folder.") Path folder)
            throws IOException {
        NodeDirectory node = new NodeDirectory(folder);
        NodeConfig config = ClusterDirectory.readConfig(node.config());
        try (DirectoryLock _ = DirectoryLock.acquire(folder)) {
            ControllerCopies.requireState(node);
            try (DeclareDead peers = new DeclareDead(node)) {
                peers.requireFullestSurvivor(ControllerCopies.logEnd(node));
            }
            new OfflineOrders(node).note(Instant.now(), config.self().id(), "declare-controller-lost");
            RosterKeeper.declareControllerLost(config, node.roster());
        }
        System.out.println("Start " + config.self().id()
                + ", replace the lost nodes, and then run 'hushcount admin abandon-day'.");
    }

    @Command(
            name = "declare-moved",
            header = "Go on from folders that were copied to another disk or machine.",
            description = "Copied folders are withheld, since they may be old. Run this only if the nodes were stopped"
                    + " when you copied them and have not run since, and delete the originals first. Going on from a"
                    + " backup or snapshot would spend a second budget: abandon the day instead.")
    void declareMoved() throws IOException {
        System.out.println(
                request(new AdminRequest.DeclareMoved()).required("halted").asBoolean()
                        ? "The cluster stays halted, for the reason that 'hushcount status' gives."
                        : "The cluster goes on from these folders.");
    }

    @Command(
            name = "skip-store-check",
            header = "Publish again, although the object store does not answer.",
            description =
                    "Only the store can tell a power cut from disks that were put back. Run this only if no disk or machine"
                            + " was put back from a snapshot. Otherwise minutes are published again, under a second budget."
                            + " It holds until the store answers, or the controller gets a new leader.")
    void skipStoreCheck() throws IOException {
        request(new AdminRequest.SkipStoreCheck());
        System.out.println("The cluster goes on without the store's word.");
    }

    @Command(
            name = "take-over-store",
            header = "Let a recovered cluster back up into the store's folder of the one that it replaces.",
            description =
                    "Until then it only reads there. Never run this in a rehearsal, since it ends the live cluster's backups.")
    void takeOverStore() throws IOException {
        new StoreTakeover(connection.api(Role.OPERATOR)).run();
    }

    @Command(
            name = "begin",
            header = "Let a cluster count that was started from copies of the folders that 'init' wrote.",
            description =
                    "It waits, since it may replace a lost one. If it does, restore first, and run this only if the"
                            + " lost one did not run on the UTC day on which this one was started. Otherwise that day's budget"
                            + " would be spent twice: abandon the day instead.")
    void begin(
            @Option(
                            names = "--first-start",
                            description = "No cluster has ever run from these folders or their copies.")
                    boolean firstStart,
            @Mixin AuthorityKey key)
            throws IOException {
        if (firstStart) {
            key.claim(connection);
        }
        request(new AdminRequest.Begin());
        System.out.println("The cluster counts.");
    }

    @Command(
            name = "backup",
            header = "Copy closed days, settings, tokens and the audit log into a folder or an object store.",
            description =
                    "It adds the days that the folder lacks. The files are encrypted, and restoring them takes admin/ca.key.")
    void backup(
            @Parameters(paramLabel = "PLACE", description = BackupPlace.HELP, converter = BackupPlace.Converter.class)
                    BackupPlace place,
            @Option(names = "--day", paramLabel = "DAY", split = ",", description = DAYS) @Nullable
                    List<LocalDate> days)
            throws IOException {
        try (place) {
            new Backup(place, place.open(), connection.api(Role.OPERATOR)).run(days == null ? List.of() : days);
        }
    }

    @Command(
            name = "restore",
            header = "Put backed-up days, settings, tokens and the audit log back.",
            description =
                    "Days read exactly as they were published. Restoring undoes no change that the cluster remembers.")
    void restore(
            @Parameters(paramLabel = "PLACE", description = BackupPlace.HELP, converter = BackupPlace.Converter.class)
                    BackupPlace place,
            @Option(names = "--day", paramLabel = "DAY", split = ",", description = DAYS) @Nullable
                    List<LocalDate> days,
            @Option(
                            names = "--settings-only",
                            description =
                                    "Restore the settings, tokens and catalogue, but no day. After a rollback, do that before you abandon the day.")
                    boolean settingsOnly,
            @Mixin HistoryChoice histories,
            @Mixin AuthorityKey key)
            throws IOException {
        if (settingsOnly && days != null) {
            throw Failure.misuse("--settings-only restores no day, so leave out --day");
        }
        try (place) {
            BackupFolder folder = place.open();
            Optional<Api> owner = key.inPlaceOfUnknownToken(connection);
            if (owner.isPresent()) {
                new Restore(place, folder, new Uploads(owner.get(), key.file(connection)))
                        .bringBackTokenOf(connection.api(Role.OPERATOR));
            }
            Restore restore =
                    new Restore(place, folder, new Uploads(connection.api(Role.OPERATOR), key.file(connection)));
            if (settingsOnly) {
                restore.runWithoutDays();
            } else {
                restore.run(days == null ? List.of() : days, histories.ids);
            }
        }
    }

    @Command(
            name = "give-up",
            header = "End the drain of a dead node that may hold the last copy of a closed day.",
            description = "A last resort: what no other node and no backup holds can never be read again.")
    void giveUp(@Parameters(paramLabel = "NODE", description = "The node, such as n2.") String node)
            throws IOException {
        connection.api(Role.OPERATOR).admin(new AdminRequest.GiveUp(node));
        System.out.printf("%s is given up.%n", node);
    }

    @Command(
            name = "give-up-days",
            header = "Tell readers that the days which were lost will not come back.",
            description = "Until then their minutes give 503, since a backup may hold them. Restore every backup first."
                    + " It also accepts the loss of the closed days' counter shards and prices that no node has.")
    void giveUpDays() throws IOException {
        request(new AdminRequest.GiveUpDays());
        System.out.println("Readers are now told that the minutes which were not restored have no release.");
    }

    @Command(
            name = "abandon-day",
            header = "End a day whose releases are withheld, so that the next can start.",
            description = "A last resort: the day gets no more releases and takes no more events. What it has"
                    + " published stays, except newest releases that only lost nodes have saved.")
    void abandonDay(
            @Parameters(
                            paramLabel = "DAY",
                            arity = "0..1",
                            description =
                                    "Such as 2026-03-05 (default: today, by the cluster's clock). After a total loss, the"
                                            + " last UTC day on which the lost cluster ran.")
                    @Nullable
                    LocalDate named,
            @Option(
                            names = "--no-backup",
                            description = "For a cluster that was created again, and has no backup of its tokens and"
                                    + " settings. The first ones then hold.")
                    boolean noBackup,
            @Mixin AuthorityKey key)
            throws IOException {
        LastResorts.now(connection).abandon(named, noBackup ? key : null);
    }

    @Command(name = "audit", header = "Show who changed what, oldest first.")
    void audit(@Option(names = "--json", description = "Print one JSON object a line.") boolean json)
            throws IOException {
        JsonNode entries = request(new AdminRequest.AuditLog()).required("entries");
        if (json) {
            entries.forEach(System.out::println);
        } else {
            System.out.println(entries.isEmpty() ? "Nothing was changed yet." : Table.of(entries));
        }
    }

    @Command(
            name = "verdicts",
            header = "Show a day's verdicts for each ingest token.",
            description = "They count attempts, to reconcile with what producers sent. They are not private.")
    void verdicts(
            @Option(names = "--day", paramLabel = "DAY", description = "The UTC day (default: today).") @Nullable
                    LocalDate day)
            throws IOException {
        JsonNode answer = connection
                .api(Role.OPERATOR)
                .read("/v1/verdicts" + (day == null ? "" : "?day=" + day))
                .require();
        JsonNode rows = answer.required("rows");
        System.out.println(
                rows.isEmpty() ? "No events on " + answer.required("day").asString() + "." : Table.of(rows));
        answer.required("missing_nodes")
                .forEach(node -> System.out.println("Incomplete: " + node.asString() + " did not answer."));
        answer.required("losses").forEach(loss -> System.out.println("Incomplete: " + loss.asString()));
    }

    @Command(
            name = "clock",
            header = "Confirm the time, or move a test cluster's clock forward.",
            description =
                    "Nodes that start with clocks over five minutes apart go by the earliest, until the clocks agree"
                            + " or you give the time. The clocks that show it are then taken as right.")
    void clock(@Parameters(paramLabel = "TIME", description = "Such as 2026-03-05T23:01:00Z.") Instant now)
            throws IOException {
        request(new AdminRequest.SetClock(now));
        System.out.println("The clock shows " + now + ".");
    }

    void revokeForGood(Parts.Work revocation) throws IOException {
        new StoreTakeover(connection.api(Role.OPERATOR)).requireBackupOf(revocation);
    }

    JsonNode request(AdminRequest request) throws IOException {
        return connection.api(Role.OPERATOR).admin(request);
    }
}
