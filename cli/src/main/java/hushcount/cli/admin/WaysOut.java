package hushcount.cli.admin;

import hushcount.cli.admin.WayOut.Name;
import hushcount.cli.api.Failure;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status;
import hushcount.server.admin.Trouble;
import hushcount.server.identity.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The runbook: the orders that answer each {@link Trouble}, the safest first.
 *
 * @param node the folder of a node on this machine
 */
record WaysOut(
        AdminCommand admin,
        AuthorityKey key,
        HistoryChoice histories,
        @Nullable Path node) {
    private static final Duration FOR_NODES = Duration.ofMinutes(2);
    private static final String SECOND_BUDGET =
            "Nothing. But if you are wrong, minutes are published twice, which spends a second privacy budget.";
    private static final String REST_OF_DAY =
            "Today's releases end where they stand. Unpublished events are dropped, and none is taken until midnight UTC.";

    private static final String NO_OTHER_WAY = "You have read the reason above. No other way ends the halt.";

    /** @param backup null if there is none that could bring anything back */
    List<WayOut> from(Trouble trouble, Status status, @Nullable BackupPlace backup) {
        // A restore shows which nodes were revoked. A node that returns after the abandonment may halt the cluster
        // again.
        return Stream.concat(trouble.forgotten().stream().map(this::readmit), forKind(trouble, status, backup).stream())
                .sorted(Comparator.comparing(way -> way.name() != Name.RESTORE))
                .toList();
    }

    private List<WayOut> forKind(Trouble trouble, Status status, @Nullable BackupPlace backup) {
        String gone = String.join(", ", trouble.nodes()) + " cannot be brought back, which would lose nothing.";
        return switch (trouble.kind()) {
            case NONE -> List.of();
            case UNCLAIMED -> restoreOr(backup, firstStart(), withoutBackup(trouble));
            case EMPTIED -> restoreSettingsOr(backup, withoutBackup(trouble));
            case BEGUN_BEFORE -> restoreSettingsOr(backup, abandonLostDaysOr(trouble, status));
            case UNBEGUN ->
                restoreSettingsOr(
                        backup,
                        abandonLostDaysOr(
                                trouble,
                                status,
                                new WayOut(
                                        Name.BEGIN,
                                        "begin",
                                        "The lost cluster did not run on the UTC day on which this one was started.",
                                        SECOND_BUDGET,
                                        () -> admin.begin(false, key))));
            case COPIED ->
                restoreSettingsOr(
                        backup,
                        abandon(
                                trouble,
                                "The folders may be old, and no silent node of the controller has its original."),
                        new WayOut(
                                Name.DECLARE_MOVED,
                                "declare-moved",
                                "You copied the folders of stopped nodes, and the originals have not run since and never will.",
                                SECOND_BUDGET,
                                admin::declareMoved));
            case DAY_SPOILED, ROLLED_BACK -> restoreSettingsOr(backup, abandon(trouble, NO_OTHER_WAY));
            // A script that confirms every step of a recovery must not take the folder back from its successor.
            case REPLACED -> throw new Failure(refusalAsReplaced(status));
            case AWAITS_STORE ->
                List.of(new WayOut(
                        Name.SKIP_STORE_CHECK,
                        "skip-store-check",
                        "The store cannot be brought back, and no disk or machine was put back from a snapshot.",
                        SECOND_BUDGET,
                        admin::skipStoreCheck));
            case AWAITS_SILENT_NODES -> List.of(declareDead(trouble.nodes()));
            case LEDGER_WITH_ONE_COPY -> List.of(declareLost(trouble, gone), abandon(trouble, gone));
            case SHARD_WITH_NO_COPY -> List.of(abandon(trouble, gone));
            case DELAYED -> List.of(abandon(trouble, "The remedy above has failed."));
            case LOST_RELEASES ->
                restoreOr(
                        backup,
                        new WayOut(
                                Name.GIVE_UP_DAYS,
                                "give-up-days",
                                "Every backup has been restored."
                                        + (trouble.nodes().isEmpty()
                                                ? ""
                                                : " Bring back or drain " + String.join(", ", trouble.nodes())
                                                        + " first."),
                                "Readers are told that those minutes have no release, and streams pass them.",
                                admin::giveUpDays));
            case DRAIN_WAITS ->
                restoreOr(
                        backup,
                        new WayOut(
                                Name.GIVE_UP,
                                "give-up " + trouble.nodes().getFirst(),
                                gone,
                                "Days that only this node holds can never be read again.",
                                () -> admin.giveUp(trouble.nodes().getFirst())));
        };
    }

    private static String refusalAsReplaced(Status status) {
        Status.Withheld withheld = status.withheld();
        return "no order is offered to a cluster that has been replaced. "
                + (withheld == null ? "'hushcount status' says what to do." : withheld.remedy());
    }

    WayOut restore(BackupPlace backup, boolean settingsOnly) {
        return new WayOut(
                Name.RESTORE,
                "restore " + backup.argument() + (settingsOnly ? " --settings-only" : ""),
                "That is the newest backup.",
                "Nothing. It undoes no change that the cluster remembers.",
                () -> admin.restore(backup, null, settingsOnly, histories, key));
    }

    /** For a cluster that {@link Status#needsStoreTakeover}. */
    WayOut intoStore() {
        return new WayOut(
                Name.TAKE_OVER_STORE,
                "take-over-store",
                "This is no rehearsal: the cluster that has written to the store's folder is gone, or was put back to this one.",
                "Nothing. But if that cluster still runs, it halts.",
                admin::takeOverStore);
    }

    WayOut rehearsal() {
        return new WayOut(
                Name.REHEARSAL,
                "",
                "This cluster is only a trial.",
                "Nothing of it is backed up, and its releases leave no mark in the store.",
                () -> admin.request(new AdminRequest.DeclareRehearsal()));
    }

    WayOut declareDead(List<String> silent) {
        return new WayOut(
                Name.DECLARE_DEAD,
                "declare-dead " + Objects.toString(node, "FOLDER") + " " + String.join(",", silent),
                String.join(", ", silent)
                        + " is stopped for good, and no other node's disk was put back from a snapshot.",
                "Nothing. But if a disk was put back, acknowledged events may be lost.",
                () -> admin.declareDead(requireNode(), silent, false, FOR_NODES));
    }

    WayOut declareControllerLost(List<String> silent) {
        return new WayOut(
                Name.DECLARE_CONTROLLER_LOST,
                "declare-controller-lost " + node,
                String.join(", ", silent)
                        + " are stopped for good, this node is stopped, and you give this order on no other.",
                "The rest of the day, which must be abandoned, and any release or change that only those nodes had.",
                () -> admin.declareControllerLost(requireNode()));
    }

    private List<WayOut> restoreOr(@Nullable BackupPlace backup, WayOut... others) {
        return before(others, Stream.ofNullable(backup).map(place -> restore(place, false)));
    }

    /** Once the halt ends, tomorrow may be planned at any moment, and must not be from the old settings. */
    private List<WayOut> restoreSettingsOr(@Nullable BackupPlace backup, WayOut... others) {
        return before(others, Stream.ofNullable(backup).map(place -> restore(place, true)));
    }

    /** A cluster that waits to begin withholds the minute at which it was started. */
    private WayOut[] abandonLostDaysOr(Trouble trouble, Status status, WayOut... others) {
        Instant clock = status.clock();
        Stream<WayOut> sparingToday = Stream.ofNullable(status.withheld())
                .map(withheld -> LocalDate.ofInstant(withheld.minute(), ZoneOffset.UTC))
                .filter(day -> clock != null && day.isBefore(LocalDate.ofInstant(clock, ZoneOffset.UTC)))
                .map(day -> new WayOut(
                        Name.ABANDON_PAST_DAY,
                        "abandon-day " + day,
                        "The lost cluster did not run after " + day + ", by UTC.",
                        SECOND_BUDGET,
                        () -> answering(trouble).abandon(day, null)));
        return before(
                        others,
                        Stream.concat(
                                Stream.of(abandon(trouble, "The lost cluster may have run today, by UTC.")),
                                sparingToday))
                .toArray(WayOut[]::new);
    }

    private static List<WayOut> before(WayOut[] others, Stream<WayOut> first) {
        return Stream.concat(first, Stream.of(others)).toList();
    }

    private WayOut readmit(NodeAddress node) {
        return new WayOut(
                Name.ADD_NODE,
                Trouble.readmissionOf(node),
                "You added " + node.id() + ", and have not removed it since. If you have, stop it.",
                "Nothing. It hands back the days that it holds.",
                () -> admin.request(new AdminRequest.AddNode(node)));
    }

    private WayOut firstStart() {
        return new WayOut(
                Name.FIRST_START,
                "begin --first-start",
                "No cluster has ever run from these folders, their copies or this join secret.",
                SECOND_BUDGET,
                () -> admin.begin(true, key));
    }

    private WayOut withoutBackup(Trouble trouble) {
        return new WayOut(
                Name.NO_BACKUP,
                "abandon-day --no-backup",
                "The earlier cluster is lost, and has no backup. If it has, name it with --backup.",
                "All earlier days, and today until midnight UTC. The first settings and tokens hold again, also revoked ones.",
                () -> answering(trouble).abandon(null, key));
    }

    private WayOut abandon(Trouble trouble, String condition) {
        return new WayOut(
                Name.ABANDON_DAY,
                "abandon-day",
                condition,
                REST_OF_DAY,
                () -> answering(trouble).abandon(null, null));
    }

    /** One survivor at a time, as the order by hand is. */
    private WayOut declareLost(Trouble trouble, String condition) {
        Map.Entry<String, List<Integer>> first = new TreeMap<>(trouble.survivors()).firstEntry();
        String shards = first.getValue().stream().map(String::valueOf).collect(Collectors.joining(","));
        return new WayOut(
                Name.DECLARE_LOST,
                "declare-lost --shard " + shards + " --survivor " + first.getKey(),
                condition,
                "Events that were acknowledged since the last release may be lost. Have producers send them again, which counts none twice.",
                () -> answering(trouble).declareLost(first.getValue(), first.getKey()));
    }

    private LastResorts answering(Trouble trouble) {
        return new LastResorts(admin.connection, trouble);
    }

    private Path requireNode() {
        if (node == null) {
            throw new Failure(
                    "this order takes a node's certificate: run the command on a running node's machine, with --node FOLDER");
        }
        return node;
    }
}
