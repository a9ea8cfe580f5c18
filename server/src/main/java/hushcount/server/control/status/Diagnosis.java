package hushcount.server.control.status;

import hushcount.formats.Minutes;
import hushcount.server.admin.FailedAudit;
import hushcount.server.admin.Impairment;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.admin.Status;
import hushcount.server.admin.Status.NodeStatus;
import hushcount.server.admin.Status.Withheld;
import hushcount.server.control.placement.LeadMemory;
import hushcount.server.control.placement.Planner;
import hushcount.server.control.placement.PriceCopies;
import hushcount.server.control.placement.SharedFileCopies;
import hushcount.server.control.release.Agreement;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.reports.Silence;
import hushcount.server.control.state.ControllerCopies;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Level;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.Topology;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells the operator what is wrong, and what to do about it. */
public record Diagnosis(ControllerState state, NodeReports nodeReports) {
    private static final int MOST_PROBLEMS = 100;
    private static final String ABANDON = "`hushcount admin abandon-day`, which ends today's releases where they stand";
    private static final String ABANDON_LOST =
            "`hushcount admin abandon-day DAY`, with the last UTC day on which the lost cluster ran. Counting resumes at the midnight that ends it.";
    private static final String RESTORE_FIRST =
            "The tokens and settings are the first ones again, so run `hushcount admin restore --settings-only`. Then run "
                    + ABANDON
                    + ", and restore again for the closed days. If no backup has the tokens, abandon the day with `--no-backup`. ";

    private static final String SETTINGS_FIRST =
            " Before that, bring the settings and tokens back with `hushcount admin restore --settings-only`. ";

    /** Why the next minute, which is overdue, is not published. */
    public Withheld withheld() {
        return withheld(OptionalLong.empty());
    }

    /** The same, for a leader that remembers the seed which it last replaced. */
    public Withheld withheld(OptionalLong replacedSeed) {
        Progress progress = state.progress();
        int minute = progress.nextMinute();
        if (progress.isHaltedOnlyBy(Progress.Hold.REPLACED)) {
            return withheldAsReplaced();
        }
        boolean unclaimed = progress.holds(Progress.Hold.UNCLAIMED);
        if (unclaimed && !progress.rolledBack()) {
            return withheld(
                    "The nodes began from copies of the folders that `init` wrote, or from old ones, so an earlier cluster may have run from them.",
                    List.of(),
                    "If none ever did, run `hushcount admin begin --first-start`. If one still runs, start or reconnect its other nodes. If it is lost, run `hushcount admin restore`, or else `hushcount admin abandon-day --no-backup`.");
        }
        if (progress.holds(Progress.Hold.FAILED_AUDIT) && !progress.rolledBack()) {
            return withheld(
                    "A ledger has failed its audit: its leader may have counted more of some listener's events than the caps allow, which the noise does not cover.",
                    failedAudits().values().stream()
                            .map(failure -> "ledger " + failure.shard())
                            .distinct()
                            .toList(),
                    "Keep the logs of that shard's nodes, and test their memory: this is a bug or a faulty machine. Then run "
                            + ABANDON + ". " + resumption());
        }
        if (progress.copied() && !progress.rolledBack()) {
            return withheld(
                    "Too many of the controller's folders are copies, new or silent to show that it was not rolled back. If the originals ran on, going on would reuse their noise on other counts.",
                    List.of(),
                    "Bring back any silent node of the controller whose folder is the original. Failing that, run "
                            + ABANDON + "." + SETTINGS_FIRST + resumption()
                            + " Only if you moved the folders of stopped nodes, and the originals have not run since and never will, run `hushcount admin declare-moved` instead.");
        }
        if (progress.holds(Progress.Hold.UNBEGUN) && !progress.holds(Progress.Hold.RESTORED)) {
            return withheld(
                    "The cluster was created again, and an earlier cluster may have spent today's budget.",
                    List.of(),
                    "If none has run on " + Minutes.formatDay(Minutes.day(minute))
                            + " (UTC), run `hushcount admin begin`. Otherwise run " + ABANDON_LOST);
        }
        if (progress.halted() && !progress.rolledBack()) {
            return withheld(
                    "A restored backup shows that the day cannot go on: it was begun before the loss, or its plan was fixed under a larger budget or other key fields than the restored settings have.",
                    List.of(),
                    "Run " + (progress.holds(Progress.Hold.UNBEGUN) ? ABANDON_LOST : ABANDON + ". " + resumption()));
        }
        if (progress.halted()) {
            return withheld(
                    "The controller's disks were rolled back, emptied or lost: releases up to "
                            + Minutes.format(progress.lostThroughMinute())
                            + " may have been published and are no longer on record. Going on would reuse their noise on other counts.",
                    List.of(),
                    (unclaimed ? RESTORE_FIRST : "Run " + ABANDON + "." + SETTINGS_FIRST) + resumption());
        }
        if (state.schedule().day(Minutes.day(minute)).isEmpty()) {
            return withheld(
                    "The day has no plan and no secret yet.",
                    List.of(),
                    "See whether a problem below says why. If none does, check the clocks of the controller's nodes.");
        }
        List<LedgerShard> unsealed = state.topology().ledgers().stream()
                .filter(shard -> nodeReports.copiesOf(shard).stream().noneMatch(copy -> copy.sealedMinute() >= minute))
                .toList();
        if (!unsealed.isEmpty()) {
            boolean allUp = unsealed.stream()
                    .flatMap(shard -> shard.placement().holders().stream())
                    .allMatch(nodeReports::up);
            return withheld(
                    "These ledger shards have not sealed the minute: most of their copies are down or waiting for the others, or their nodes' clocks disagree.",
                    unsealed.stream().map(shard -> "ledger " + shard.id()).toList(),
                    (allUp
                                    ? "Their nodes are all up, so see the problems listed, and check their links, disks and clocks."
                                    : "Bring their nodes back. If one cannot come back, run `hushcount admin declare-dead`.")
                            + " Only if two copies are gone for good, run `hushcount admin declare-lost` with the survivor; if all are, run "
                            + ABANDON + ".");
        }
        Publication agreed = progress.agreed();
        if (agreed != null) {
            return withheld(
                    "Too few copies of these counter shards have the minute on disk.",
                    counters(shard -> shard < agreed.counterShards()
                            && !Agreement.isSaved(state.topology(), nodeReports, agreed, shard)),
                    "Bring their nodes back or make room on their disks, and see the problems listed. If every copy of a shard is gone for good, run "
                            + ABANDON + ".");
        }
        List<String> disputed = counters(shard -> disputed(shard, minute));
        if (!disputed.isEmpty()) {
            if (replacedSeed.isPresent()
                    && counters(shard ->
                                    disputed(shard, minute) && !lagsBySeed(shard, minute, replacedSeed.getAsLong()))
                            .isEmpty()) {
                return withheldForNewSalt();
            }
            return withheld(
                    "The copies of these counter shards disagree: their counts or their secrets differ.",
                    disputed,
                    "Restart their nodes one at a time, which rebuilds the minute from the ledgers. If they still disagree, run "
                            + ABANDON + ".");
        }
        int counting = state.view().openCounterShards();
        List<String> missing = counters(shard -> shard < counting && !agreed(shard, minute));
        if (!missing.isEmpty()) {
            return withheld(
                    "Too few copies of these counter shards have finished the minute.",
                    missing,
                    "Bring their nodes back or wait for the repair, and see the problems listed. If every copy of a shard is gone for good, or was counted under another secret, run "
                            + ABANDON + ".");
        }
        return withheldAlthoughCounted(minute, replacedSeed);
    }

    private boolean lagsBySeed(int shard, int minute, long replacedSeed) {
        return Agreement.copiesDifferOnlyBySeed(
                Agreement.claims(nodeReports.counterCopies(state.topology(), shard), minute),
                state.progress().salting().seedOf(minute),
                replacedSeed);
    }

    private Withheld withheldForNewSalt() {
        return withheld(
                "The minute's noise has a new salt, and the counters are closing the minute again with it.",
                List.of(),
                "They do that by themselves. If this lasts, see the problems listed.");
    }

    private Withheld withheldAlthoughCounted(int minute, OptionalLong replacedSeed) {
        List<Agreement.Claim> claims = Agreement.ofAllShards(state, nodeReports, minute);
        Agreement.Comparison comparison = Agreement.compare(state, nodeReports, claims, minute);
        if (comparison == Agreement.Comparison.ROWS_DIFFER
                && replacedSeed.isPresent()
                && Agreement.differOnlyBySeed(state, nodeReports, claims, minute, replacedSeed.getAsLong())) {
            return withheldForNewSalt();
        }
        return switch (comparison) {
            case MIXED_HISTORIES ->
                withheld(
                        "The counter shards followed different histories of a ledger shard.",
                        List.of(),
                        "They rebuild the minute by themselves. If this lasts, run " + ABANDON + ".");
            case LEDGERS_UNREPORTED ->
                withheld(
                        "Some ledger shards have not reported what the minute's rows add up to.",
                        List.of(),
                        "Bring their nodes back, and see the problems listed.");
            case ROWS_DIFFER ->
                withheld(
                        "The rows that the counters counted do not add up to those that the ledgers made, although the copies agree.",
                        List.of(),
                        "Restart the nodes one at a time, which rebuilds the minute from the ledgers. If this lasts, run "
                                + ABANDON + ".");
            case SOUND ->
                withheld(
                        "The minute is counted, and waits until most of the controller's nodes have confirmed the salt of its noise.",
                        List.of(),
                        "They do that by themselves. If this lasts, see the problems listed, and check the links between those nodes.");
        };
    }

    public Withheld withheldAsReplaced() {
        return withheld(
                "This cluster has been replaced: another run of it has taken the store's folder over. Both would publish the same minutes, under two budgets.",
                List.of(),
                "Stop these nodes, and send producers and readers to the successor. Only if the successor is stopped for good, as after a mistaken takeover or when these disks were put back in its place, run `hushcount admin take-over-store` here.");
    }

    public Withheld withheldForStore(String failure) {
        return withheld(
                "The release waits for its record, since only the object store can show that the nodes' disks were not put back: "
                        + failure + ".",
                List.of(),
                "Bring the store back, or mend its address or the nodes' credentials. Only if no disk or machine was put back from a snapshot, run `hushcount admin skip-store-check`.");
    }

    /** By the node that has found it. */
    private Map<String, FailedAudit> failedAudits() {
        Map<String, FailedAudit> found = new TreeMap<>();
        int origin = state.topology().origin().firstMinute();
        state.topology()
                .roster()
                .nodes()
                .forEach(node -> nodeReports
                        .report(node.id())
                        .flatMap(report -> report.failedAuditIn(origin))
                        .ifPresent(failure -> found.put(node.id(), failure)));
        return found;
    }

    private Stream<String> auditFindings() {
        return failedAudits().entrySet().stream()
                .map(found -> "ledger " + found.getValue().shard() + " has failed its audit on " + found.getKey() + ": "
                        + found.getValue().finding());
    }

    private String resumption() {
        return "Counting resumes at the next midnight UTC, and not before "
                + Minutes.format(Minutes.firstOf(Calendar.lastDayToAbandon(state, 0) + 1)) + ".";
    }

    public List<NodeStatus> nodes() {
        Map<String, Long> ledgers =
                copiesByNode(state.topology().ledgers().stream().map(LedgerShard::placement));
        Map<String, Long> counters = copiesByNode(state.topology().counters().stream());
        return state.topology().roster().nodes().stream()
                .map(node -> {
                    int ledgerCopies = ledgers.getOrDefault(node.id(), 0L).intValue();
                    int counterCopies = counters.getOrDefault(node.id(), 0L).intValue();
                    int led = nodeReports
                            .report(node.id())
                            .map(report -> (int) report.ledgers().stream()
                                    .filter(LedgerCopy::leader)
                                    .count())
                            .orElse(0);
                    return new NodeStatus(
                            node.id(),
                            node.host(),
                            node.port(),
                            node.zone(),
                            stateOf(node.id()),
                            nodeReports
                                    .report(node.id())
                                    .map(report -> report.release().version())
                                    .orElse(null),
                            ledgerCopies,
                            led,
                            counterCopies);
                })
                .toList();
    }

    public int movingShards() {
        Topology topology = state.topology();
        return (int) (topology.ledgers().stream()
                        .filter(shard -> shard.placement().moving() || shard.splitChild() != 0)
                        .count()
                + topology.counters().stream().filter(Placement::moving).count()
                + (topology.roster().controller().moving() ? 1 : 0));
    }

    public int leaderlessShards() {
        return (int) state.topology().ledgers().stream()
                .filter(shard -> !nodeReports.isLed(shard))
                .count();
    }

    public List<String> problems() {
        LeadMemory leads = LeadMemory.withFailures(
                state.topology().roster(), state.topology().ledgers(), nodeReports);
        return Stream.of(
                        incompatibleCallers(),
                        auditFindings(),
                        revokedMembers(),
                        maintenance(),
                        outage(),
                        unfinishedUpgrade(),
                        lostDays(),
                        lostPrices(),
                        daysInDoubt(),
                        unknownDays(),
                        new SharedFileCopies(state, nodeReports).warning().stream(),
                        leaderless(),
                        homeless(),
                        splitsThatWaitForTheTestClock(),
                        state.topology().roster().nodes().stream().flatMap(node -> problemsOf(node.id(), leads)))
                .flatMap(problems -> problems)
                .limit(MOST_PROBLEMS)
                .toList();
    }

    /** Nothing is withheld while the cluster waits for midnight, so it would otherwise look healthy. */
    public Status withAbandonedDay(Status status) {
        long resumesMillis = state.topology().origin().notBeforeMillis();
        Instant now = status.clock();
        return now != null
                        && now.toEpochMilli() < resumesMillis
                        && !state.progress().halted()
                ? status.withProblem(Status.DAY_IS_ABANDONED + ", so events get `retry` until counting resumes at "
                        + Instant.ofEpochMilli(resumesMillis))
                : status;
    }

    private Stream<String> incompatibleCallers() {
        return state.topology().roster().nodes().stream()
                .flatMap(node -> nodeReports.report(node.id()).stream())
                .flatMap(report -> report.incompatibleCallers().stream())
                .distinct()
                .map(Status::refusalOf);
    }

    private Stream<String> revokedMembers() {
        return state.policy().revokedMembers().stream()
                .map(node -> node
                        + (state.topology().roster().certifiedFrom().containsKey(node)
                                ? " had been removed, and the cluster needs it until another node takes its place"
                                : " had been removed, and its certificate works until `hushcount admin restore` has run to its end")
                        + "; run `hushcount admin replace "
                        + node + " HOST`");
    }

    private Stream<String> maintenance() {
        Map<String, Instant> marks = state.topology().roster().maintenance();
        return marks.entrySet().stream()
                .limit(1)
                .map(first -> first.getKey() + andMore(marks.size()) + ": under maintenance until " + first.getValue()
                        + ", so no copy there is rebuilt; end it with `hushcount admin maintenance end`");
    }

    private Stream<String> outage() {
        List<String> away = state.topology().roster().nodes().stream()
                .map(node -> node.id())
                .filter(node -> nodeReports.gone(node) && nodeReports.isExpectedBack(node))
                .filter(node -> !nodeReports.isUnderMaintenance(node)
                        && !state.policy().draining().contains(node))
                .toList();
        return away.stream()
                .limit(1)
                .map(first -> first + andMore(away.size())
                        + ": many nodes fell silent together, so their copies are rebuilt only after "
                        + Silence.LONGEST_OUTAGE.toMinutes()
                        + " minutes; if they are lost for good, run `hushcount admin replace` or `drain`");
    }

    private Stream<String> unfinishedUpgrade() {
        Level level = state.topology().roster().level();
        return level.ordered() == level.current()
                ? Stream.of()
                : Stream.of("the upgrade to level " + level.ordered()
                        + " waits until every node has marked its folder; `hushcount admin upgrade show` names them");
    }

    private Stream<String> daysInDoubt() {
        return state.view().newestDayInDoubt().stream()
                .map(day -> "minutes up to " + Minutes.formatDay(day) + " may have been lost or erased, and give 503; "
                        + (state.schedule().cutOffEnds().isEmpty()
                                ? ""
                                : "bring back the nodes that had saved them, or ")
                        + "run `hushcount admin restore`, and for what no backup holds `hushcount admin give-up-days`");
    }

    private Stream<String> lostDays() {
        Topology topology = state.topology();
        IntPredicate lacksDays = shard -> nodeReports.lacksDaysEverywhere(topology, shard)
                && isKnown(topology.counters().get(shard));
        List<String> shards = counters(lacksDays);
        boolean mayBeOnSilentNode = IntStream.range(0, topology.counters().size())
                .filter(lacksDays)
                .mapToObj(topology.counters()::get)
                .flatMap(placement -> placement.holders().stream())
                .anyMatch(node -> !nodeReports.up(node) && !state.isGivenUp(node));
        String remedy = mayBeOnSilentNode
                ? "bring the others back, or run `hushcount admin restore`; failing both, a dead node's drain ends only with `hushcount admin give-up`"
                : "only `hushcount admin restore` can bring them back; with no backup, `hushcount admin give-up-days` accepts the loss";
        return shards.stream()
                .limit(1)
                .map(first -> first + andMore(shards.size())
                        + ": no node that is up holds every closed day, so some cannot be read; " + remedy);
    }

    private Stream<String> lostPrices() {
        List<Integer> days = new PriceCopies(state, nodeReports).unreadableDays();
        return days.stream()
                .limit(1)
                .map(
                        first -> Minutes.formatDay(first) + andMore(days.size())
                                + ": no node that is up has the day's prices, so it cannot be read; bring the others back, or run `hushcount admin restore`; failing both, a dead node's drain ends only with `hushcount admin give-up`, and `hushcount admin give-up-days` accepts the loss");
    }

    private Stream<String> unknownDays() {
        String lastResort = ControllerCopies.rollbackTookWholeDays(state.view())
                ? "stop it and run `hushcount admin give-up`"
                : "run `hushcount admin give-up-days`";
        return state.policy().draining().stream()
                .filter(_ -> ControllerCopies.mayLackDays(state.view())
                        && !state.progress().halted())
                .filter(node -> nodeReports.up(node)
                        ? nodeReports.report(node).stream()
                                .flatMap(report -> report.counters().stream())
                                .anyMatch(NodeReport.CounterCopy::holdsUnknownDay)
                        : !state.isGivenUp(node))
                .map(node -> node
                        + " may hold closed days that the controller has no record of, so its drain waits; run `hushcount admin restore`, or go on from its copy of the controller; failing both, "
                        + lastResort);
    }

    /** Names the survivors, which {@code declare-lost} asks for. */
    private Stream<String> leaderless() {
        return state.topology().ledgers().stream()
                .filter(shard -> !nodeReports.isLed(shard) && isKnown(shard.placement()))
                .map(shard -> "ledger " + shard.id() + " has no leader; of its nodes, these are up: "
                        + shard.placement().holders().stream()
                                .filter(nodeReports::up)
                                .toList());
    }

    /** Whether its nodes have had the time to report to this leader. */
    private boolean isKnown(Placement placement) {
        return placement.holders().stream().allMatch(node -> nodeReports.up(node) || nodeReports.isSilent(node));
    }

    private Stream<String> homeless() {
        return Planner.homeless(state, nodeReports).stream()
                .map(shard ->
                        "ledger " + shard.id() + " needs another node, but none has the memory and disk; add nodes");
    }

    /** On the real clock they wait for a minute at most. */
    private Stream<String> splitsThatWaitForTheTestClock() {
        List<LedgerShard> splitting = state.topology().ledgers().stream()
                .filter(shard -> shard.splitChild() != 0)
                .toList();
        return state.progress().testClockMillis() == 0 || splitting.isEmpty()
                ? Stream.of()
                : Stream.of(
                        "ledger " + splitting.getFirst().id() + andMore(splitting.size())
                                + ": a split waits for the minute to end, and no copy can move until then; run `hushcount admin clock`");
    }

    private static String andMore(int count) {
        return count > 1 ? " and " + (count - 1) + " more" : "";
    }

    private Stream<String> problemsOf(String node, LeadMemory leads) {
        Optional<NodeReport> heard = nodeReports.report(node);
        if (heard.isEmpty()) {
            return nodeReports.isSilent(node) ? Stream.of(node + " is not answering") : Stream.of();
        }
        List<String> problems = new ArrayList<>();
        if (state.progress().copied() && nodeReports.isDoubted(node)) {
            problems.add(node + ": its folder is a copy, is new, or was moved away from, so it cannot vouch");
        }
        if (new SharedFileCopies(state, nodeReports).lacksSome(node)) {
            problems.add(
                    node
                            + " has no copy of the catalogue, or of the day's known keys; it needs room on its disk, and a node that has one");
        }
        if (heard.get().diskFailed()) {
            problems.add(
                    node
                            + ": its disk has completed no write for a minute, so its copies go to other nodes; replace the disk");
        }
        if (nodeReports.lacksDiskForCounts(node)) {
            problems.add(node + ": its disk lacks the room for the counts that it must copy; free some");
        } else if (nodeReports.isPassedOverForDisk(node)) {
            problems.add(node + ": its disk lacked the room for a copy, so moves pass it over for a while; free some");
        } else if (nodeReports.isSlowNewcomer(node)) {
            problems.add(
                    node + " has not finished taking a copy in time, so moves pass it over for a while; see its log");
        }
        if (heard.get().diskNearlyFull()) {
            problems.add(node + Status.DISK_IS_FULL);
        }
        nodeReports.impairments(node, state.view()).stream()
                .filter(impairment -> (impairment == Impairment.STALLED_DISK || impairment == Impairment.BROKEN_LINK)
                        && !heard.get().diskFailed())
                .forEach(impairment -> problems.add(node + " " + impairment.words));
        heard.get().clock().warning().ifPresent(warning -> problems.add(node + ": " + warning));
        heard.get().memory().warning().ifPresent(warning -> problems.add(node + ": " + warning));
        heard.get().backlogs().forEach(backlog -> problems.add(node + ": " + backlog));
        List<Integer> slowIn = heard.get().ledgers().stream()
                .flatMap(copy -> state.topology().ledger(copy.shard()).stream())
                .filter(shard -> nodeReports.isSlowFollower(node, shard))
                .map(LedgerShard::id)
                .sorted()
                .toList();
        if (!slowIn.isEmpty()) {
            problems.add(
                    node + ", ledger " + slowIn.getFirst() + andMore(slowIn.size())
                            + ": it stays behind the leader, so events may be slowed until another node has the copy; check its link, disk and processor, or add a node");
        }
        if (leads.isShortOn(node)) {
            problems.add(
                    node
                            + ": the ledgers that it leads do not fit its memory, so their verdicts wait for the disk; add nodes");
        } else if (leads.wouldBeShortAfterAFailureOn(node)) {
            problems.add(
                    node
                            + ": if another node or zone failed, the ledgers that it would lead would not fit its memory; add nodes");
        }
        if (heard.get().controller().trouble() != null) {
            problems.add(node + ", controller: " + heard.get().controller().trouble());
        }
        for (LedgerCopy copy : heard.get().ledgers()) {
            if (copy.trouble() != null) {
                problems.add(node + ", ledger " + copy.shard() + ": "
                        + copy.trouble().text());
            }
        }
        heard.get().counters().stream()
                .filter(copy -> copy.trouble() != null)
                .collect(Collectors.groupingBy(
                        copy -> String.valueOf(copy.trouble()),
                        TreeMap::new,
                        Collectors.mapping(CounterCopy::shard, Collectors.toList())))
                .forEach((trouble, shards) -> problems.add(
                        node + ", counter " + shards.getFirst() + andMore(shards.size()) + ": " + trouble));
        return problems.stream();
    }

    private String stateOf(String node) {
        Optional<NodeReport> heard = nodeReports.report(node);
        if (heard.isEmpty() || nodeReports.gone(node)) {
            return nodeReports.gone(node) ? "gone" : nodeReports.isSilent(node) ? "silent" : "unknown";
        }
        if (state.policy().draining().contains(node)) {
            return "draining";
        }
        if (state.policy().revokedMembers().contains(node)) {
            return "revoked";
        }
        return nodeReports.impairments(node, state.view()).stream()
                .map(Diagnosis::stateWith)
                .findFirst()
                .orElse("up");
    }

    private static String stateWith(Impairment impairment) {
        return switch (impairment) {
            case FAILED_DISK -> "gone";
            case FULL_DISK, FULL_MEMORY -> "full";
            case MISSING_FILES,
                    CONTROLLER_COPY,
                    LEDGER_COPY,
                    COUNTER_COPY,
                    MISSING_DAYS,
                    ARRIVING_COPY,
                    BEHIND_LEADER -> "starting";
            case STALLED_DISK, BROKEN_LINK, WRONG_CLOCK -> "impaired";
        };
    }

    private boolean agreed(int shard, int minute) {
        Topology topology = state.topology();
        return Agreement.agreed(nodeReports.counterCopies(topology, shard), Agreement.quorum(topology, shard), minute)
                .isPresent();
    }

    private boolean disputed(int shard, int minute) {
        return !agreed(shard, minute)
                && Set.copyOf(Agreement.claims(nodeReports.counterCopies(state.topology(), shard), minute))
                                .size()
                        > 1;
    }

    private List<String> counters(IntPredicate which) {
        return IntStream.range(0, state.topology().counters().size())
                .filter(which)
                .mapToObj(shard -> "counter " + shard)
                .toList();
    }

    private Withheld withheld(String reason, List<String> shards, String remedy) {
        return new Withheld(
                Instant.ofEpochMilli(Minutes.startMillis(state.progress().nextMinute())),
                reason,
                shards,
                remedy,
                state.progress().halted());
    }

    private static Map<String, Long> copiesByNode(Stream<Placement> placements) {
        return placements
                .flatMap(placement -> placement.holders().stream())
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
    }
}
