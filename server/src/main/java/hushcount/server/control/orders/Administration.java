package hushcount.server.control.orders;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.control.placement.CellPlanner;
import hushcount.server.control.placement.NodePool;
import hushcount.server.control.placement.Placements;
import hushcount.server.control.placement.PriceCopies;
import hushcount.server.control.placement.SharedFileCopies;
import hushcount.server.control.release.Agreement;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.release.CutOffEnds;
import hushcount.server.control.release.GivenUpShards;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Policy;
import hushcount.server.control.state.Revocations;
import hushcount.server.control.state.Savepoints;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Grant;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Token;
import hushcount.server.peer.AddressBook;
import hushcount.server.settings.Settings;
import hushcount.server.tls.OwnersProof;
import hushcount.server.view.Incident;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.LostDays;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.Roster;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.Topology;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides an operator's request. Giving one again that has just succeeded changes nothing more, since its answer may be lost.
 * {@link OrderEnvelope} keeps out the copies that come later.
 *
 * @param overdue whether the next release is being withheld
 */
public record Administration(
        ControllerState state, NodeReports nodeReports, long nowMillis, boolean overdue, Examiner examiner) {
    private static final int MOST_TOKENS = 1000;

    /** A change of the topology logs all tokens in one entry. */
    private static final int MOST_TOKEN_BYTES = 3 << 20;

    private static final long LONGEST_CLOCK_STEP_MILLIS = Duration.ofDays(366).toMillis();

    /** Gives the published place of a shard, or throws {@link Refusal} if its history cannot go on from the survivor. */
    public interface Examiner {
        Optional<LedgerShard.Place> examine(LedgerShard shard, String survivor);
    }

    /**
     * The state that an order leads to, and the operator's answer.
     *
     * @param action for the audit log; null for reads, for the test clock, and for an order that is only dated anew
     */
    public record Decision(ControllerState next, @Nullable String action, Object answer) {}

    /** Throws {@link Refusal}. */
    public Decision decide(AdminRequest request) {
        return switch (request) {
            case AdminRequest.SetClock(Instant now) -> setClock(now);
            case AdminRequest.AddNode(NodeAddress node) -> addNode(node);
            case AdminRequest.Drain(String node) -> drain(node);
            case AdminRequest.RetireCertificates(String node, Instant before) -> retireCertificates(node, before);
            case AdminRequest.RetireJoinSecrets(Instant before, boolean _) -> retireJoinSecrets(before);
            case AdminRequest.ShowUpgrade() -> unchanged(new Upgrade(state, nodeReports).describe());
            case AdminRequest.FinalizeUpgrade() -> new Upgrade(state, nodeReports).order();
            case AdminRequest.BeginMaintenance(List<String> nodes, Duration length) ->
                new Maintenance(state, nodeReports).begin(nodes, length, nowMillis);
            case AdminRequest.EndMaintenance(List<String> nodes) -> new Maintenance(state, nodeReports).end(nodes);
            case AdminRequest.ShowMaintenance() -> unchanged(new Maintenance(state, nodeReports).describe());
            case AdminRequest.AddIncident(Incident incident) -> new Incidents(state).add(incident);
            case AdminRequest.RemoveIncident(Incident incident) ->
                new Incidents(state).removeWithSources(incident, nowMillis);
            case AdminRequest.CheckImport(LocalDate from, LocalDate to) ->
                unchanged(new Imports(state).outlook(from, to));
            case AdminRequest.ListIncidents() -> new Incidents(state).list();
            case AdminRequest.ShowTrouble() -> unchanged(new Triage(state, nodeReports, overdue).examine());
            case AdminRequest.GiveUp(String node) -> giveUp(node);
            case AdminRequest.GiveUpDays() -> giveUpDays();
            case AdminRequest.DeclareLost order -> declareLost(order);
            case AdminRequest.DeclareMoved() -> declareMoved();
            case AdminRequest.SkipStoreCheck() -> new StoreOrders(state, nodeReports).skipCheck(nowMillis);
            case AdminRequest.TakeOverStore(int from) -> new StoreOrders(state, nodeReports).takeOver(from);
            case AdminRequest.DeclareRehearsal() -> new StoreOrders(state, nodeReports).declareRehearsal();
            case AdminRequest.Claim _ -> claim();
            case AdminRequest.Begin() -> begin();
            case AdminRequest.AbandonDay order -> abandon(order);
            case AdminRequest.CreateToken(Token token) -> createToken(token);
            case AdminRequest.RevokeToken(String name) -> revokeToken(name);
            case AdminRequest.ApplyConfig(Settings settings) -> applyConfig(settings);
            case AdminRequest.ListTokens() ->
                unchanged(
                        Map.of("tokens", tokens().map(Administration::describe).toList()));
            case AdminRequest.ListRemovedNodes() ->
                unchanged(Map.of("nodes", state.policy().removed()));
            case AdminRequest.ShowConfig() -> unchanged(configuration(state));
            case AdminRequest.AuditLog() -> unchanged(Map.of("entries", state.audit()));
        };
    }

    public Decision restore(Protocol.Restoration order) {
        ClosedDay backup = order.day();
        if (order.importVersion() != null) {
            Imports imports = new Imports(state);
            return order.shardsAreIn()
                    ? imports.close(backup.day(), order.importVersion())
                    : imports.stage(backup.day(), order.importVersion());
        }
        String day = Minutes.formatDay(backup.day().number());
        if (order.shardsAreIn() && backup.longerIn(state.schedule()).isPresent()) {
            return new StoreOrders(state, nodeReports).cutBackTo(backup);
        }
        ControllerState next = backup.shownIfWhole(state, backup.restoreInto(state), order.shardsAreIn());
        if (backup.replacesClosingIn(state) && !order.shardsAreIn()) {
            throw new Refusal(
                    DayBackups.SHARDS_FIRST,
                    "The cluster keeps its shorter " + day + " until every counter shard of the longer one is in.");
        }
        boolean isHidden = backup.day().number() < next.schedule().firstReadableDay();
        return new Decision(next, isHidden ? null : "restore " + day, Map.of("restored", day));
    }

    public Decision store(Protocol.NewCatalogue order) {
        StoredCatalogue old = state.schedule().catalogue();
        Instant restored = order.restoredFrom();
        if (old != null && restored != null && !restored.isAfter(old.stored())) {
            return unchanged(Map.of());
        }
        if (restored == null && old != null && !old.file().equals(order.file()) && isBeingPlannedWithCatalogue()) {
            throw new Refusal(503, CatalogueStore.BEING_PLANNED + " Send it again in a minute.");
        }
        if (order.expectsNoEditions() && !state.schedule().frozenCatalogues().isEmpty()) {
            throw new Refusal(
                    409,
                    "The catalogue was not stored, since a day was planned with the present one meanwhile. Send it again.");
        }
        long afterOld = old == null ? 0 : old.stored().toEpochMilli() + 1;
        Instant stored = restored != null ? restored : Instant.ofEpochMilli(Math.max(nowMillis, afterOld));
        return new Decision(
                state.with(state.schedule().with(new StoredCatalogue(order.file(), stored))),
                old != null && old.file().equals(order.file())
                        ? null
                        : (restored == null ? "store" : "restore") + " the catalogue " + order.file(),
                Map.of());
    }

    /** A catalogue that no planner has any more may be replaced, or the day would go without one. */
    private boolean isBeingPlannedWithCatalogue() {
        return state.view().plansWithCatalogueAt(nowMillis)
                && !new SharedFileCopies(state, nodeReports)
                        .plannersWithCatalogue()
                        .isEmpty();
    }

    public Decision backUp(Genesis genesis) {
        if (state.progress().halted()) {
            throw new Refusal(409, "The cluster is halted, so its settings and tokens may be older than a backup's.");
        }
        return unchanged(ControllerBackup.of(state, genesis, nowMillis));
    }

    public Decision restore(Protocol.ControllerRestoration order) {
        ControllerBackup backup = order.backup();
        ControllerState next = backup.restoreInto(state, nowMillis, order.keepOwnToken() ? order.caller() : null);
        if (isOwnerWithoutToken(order.caller().name())) {
            // The backup may lack the owner's token, so the key must go on standing in for it.
            next = next.with(next.progress().with(Progress.Hold.UNCLAIMED));
        }
        return new Decision(
                next,
                "restore the settings, tokens, audit log and spent budget of " + backup.taken(),
                new DayBackups.RestoredController(
                        backup.taken(),
                        new Revocations(next).contains(order.caller()),
                        next.progress().halted(),
                        backup.renamedIn(next),
                        backup.returnedIn(next),
                        backup.revokedCertificatesIn(next)));
    }

    /** Whether the authority's key stands in for this operator's token, in a cluster that waits to be restored. */
    public boolean isOwnerWithoutToken(String operator) {
        return state.progress().holds(Progress.Hold.UNCLAIMED) && isOwner(operator);
    }

    boolean isOwner(String operator) {
        return operator.equals(OwnersProof.SENDER)
                && tokens().noneMatch(token -> token.name().equals(operator));
    }

    private Decision setClock(Instant now) {
        Progress old = state.progress();
        if (old.testClockMillis() == 0) {
            throw new Refusal(
                    409, "This cluster runs on the real clock. Only one created with --test-clock has a clock to set.");
        }
        Instant shown = Instant.ofEpochMilli(old.testClockMillis());
        if (now.isBefore(shown)) {
            throw new Refusal(409, "The clock shows " + shown + " and cannot move back.");
        }
        if (now.isAfter(shown.plusMillis(LONGEST_CLOCK_STEP_MILLIS))) {
            throw new Refusal(400, "The clock shows " + shown + " and moves at most a year at a time.");
        }
        Progress moved = old.withTestClock(now.toEpochMilli());
        return new Decision(moved.equals(old) ? state : state.with(moved), null, Map.of("now", now));
    }

    private Decision addNode(NodeAddress node) {
        Topology old = state.topology();
        Map<String, String> answer = Map.of("added", node.id());
        if (state.policy().removed().contains(node.id())) {
            throw new Refusal(
                    409, node.id() + " was removed, and its old certificate would work again. Choose another id.");
        }
        for (NodeAddress other : old.roster().nodes()) {
            if (other.equals(node) && !state.policy().draining().contains(node.id())) {
                return unchanged(answer);
            }
            if (other.id().equals(node.id())) {
                throw new Refusal(409, "There is a node " + node.id() + " already.");
            }
            if (other.host().equals(node.host())
                    && Math.abs(other.port() - node.port()) <= node.peerPort() - node.port()) {
                throw new Refusal(409, "Node " + other.id() + " uses those ports already.");
            }
        }
        Roster roster = CellPlanner.arrange(
                old.roster()
                        .withNodes(
                                plus(old.roster().nodes(), node), old.roster().controller())
                        .withVersion(old.roster().version() + 1),
                old.ledgers(),
                state.policy().settings());

        return new Decision(
                state.with(old.with(roster)),
                "add-node " + node.id() + " at " + node.host() + ":" + node.port(),
                answer);
    }

    private Decision drain(String node) {
        Policy old = state.policy();
        Roster roster = state.topology().roster();
        if (roster.node(node).isEmpty()) {
            throw new Refusal(404, "There is no node " + node + ".");
        }
        if (old.draining().contains(node)) {
            return unchanged(Map.of("draining", node));
        }
        Set<String> holders = state.topology().holders();
        // A cluster of one or two must be able to take back a node that was added by mistake and never ran.
        int needed = holders.contains(node) ? Placements.COPIES : Math.min(Placements.COPIES, holders.size());
        if (roster.nodes().size() - old.draining().size() <= needed) {
            throw new Refusal(409, "Three copies need three nodes. Add a node first.");
        }
        return new Decision(state.with(old.withMoreDraining(List.of(node))), "drain " + node, Map.of("draining", node));
    }

    private Decision retireJoinSecrets(Instant before) {
        Instant retired = state.topology().roster().certifiedFrom().getOrDefault(AddressBook.JOIN_SECRETS, Instant.MIN);
        if (before.isBefore(retired)) {
            throw new Refusal(
                    400,
                    "Do not hand this secret out: the cluster refuses it, since it is dated %d s before the one in use, which still works."
                                    .formatted(Duration.between(before, retired).toSeconds())
                            + " Check this machine's clock, and write another.");
        }
        return retireCertificates(AddressBook.JOIN_SECRETS, before);
    }

    private Decision retireCertificates(String node, Instant before) {
        Roster roster = state.topology().roster();
        Map<String, String> answer = Map.of("retired", node);
        if ((roster.node(node).isEmpty() && !node.equals(AddressBook.JOIN_SECRETS))
                || !before.isAfter(roster.certifiedFrom().getOrDefault(node, Instant.MIN))) {
            return unchanged(answer);
        }
        return new Decision(
                state.withNext(roster.withCertifiedFrom(node, before)), "retire-certificates " + node, answer);
    }

    private Decision giveUp(String node) {
        Policy old = state.policy();
        Map<String, String> answer = Map.of("given_up", node);
        if (old.removed().contains(node)) {
            return unchanged(answer);
        }
        if (!old.draining().contains(node) || nodeReports.up(node)) {
            throw new Refusal(409, "Only a node that is down and being drained can be given up.");
        }
        nodeReports.requireKnown(node);
        ControllerState without = state.with(old.withRemoved(plus(old.removed(), node)));
        return new Decision(
                new GivenUpShards(without, nodeReports).accept(shard -> shard.heldBy(node)), "give-up " + node, answer);
    }

    private Decision giveUpDays() {
        if (state.progress().halted()) {
            throw new Refusal(409, "The cluster is halted. Abandon the day and restore what you can first.");
        }
        Map<String, Boolean> answer = Map.of("given_up", true);
        ControllerState next = new GivenUpShards(state, nodeReports).accept(_ -> true);
        next = CutOffEnds.giveUp(new PriceCopies(next, nodeReports).giveUpLost());
        if (!next.schedule().lost().equals(LostDays.NONE)) {
            next = next.with(next.schedule().withLostDaysGivenUp());
        }
        if (next.schedule().firstReadableDay() > next.schedule().firstRetainedDay()) {
            next = next.with(next.schedule().readableFrom(0));
        }
        return next.equals(state) ? unchanged(answer) : new Decision(next, "give-up-days", answer);
    }

    private Decision declareLost(AdminRequest.DeclareLost order) {
        int id = order.shard();
        String survivor = order.survivor();
        Topology old = state.topology();
        LedgerShard shard = old.ledger(id).orElseThrow(() -> new Refusal(404, "There is no ledger shard " + id + "."));
        Map<String, Object> answer = Map.of("shard", id, "survivor", survivor);
        String action = "declare-lost ledger " + id + ", going on from " + survivor;
        boolean underWay = shard.rescue() != null && shard.placement().members().equals(List.of(survivor));
        // Only the audit log names the survivor once the shard is whole again.
        if (underWay || (shard.lastRescue() != 0 && nodeReports.isLed(shard) && wasOrdered(action))) {
            return unchanged(answer);
        }
        if (state.progress().halted()) {
            throw new Refusal(409, "The cluster is halted, and no ledger can mend that. Abandon the day.");
        }
        nodeReports.requireKnown(survivor);
        int nextMinute = state.progress().firstUnagreedMinute();
        // The copies that an earlier order has stopped are in no report, so only the examiner finds them.
        boolean unproven = shard.awaitsProof(nextMinute);
        if (unproven
                ? !nodeReports.up(survivor)
                : !shard.placement().heldBy(survivor)
                        || nodeReports.ledger(survivor, id).isEmpty()) {
            throw new Refusal(409, survivor + " is not up with a copy of ledger " + id + ".");
        }
        if (nodeReports.isLed(shard)) {
            throw new Refusal(409, "Ledger " + id + " has a leader, so it is not lost.");
        }
        String first = shard.placement().members().getFirst();
        if (unproven && nodeReports.up(first) && !nodeReports.hasFailedAsSurvivor(first, shard)) {
            throw new Refusal(
                    409, first + " is still checking its copy of ledger " + id + ". Wait for it, or stop it first.");
        }
        new WriteOff(state, nodeReports).requireNeedFor(order, shard);
        LedgerShard rescued = new LedgerShard(
                id,
                shard.range(),
                Placement.on(List.of(survivor)),
                shard.parent(),
                shard.splitChild(),
                new LedgerShard.Rescue(
                        survivor,
                        state.version(),
                        examiner.examine(shard, survivor).orElse(null),
                        nextMinute));
        List<LedgerShard> ledgers = old.ledgers().stream()
                .map(other -> other.id() == id ? rescued : other)
                .toList();

        return new Decision(state.with(old.withLedgers(ledgers)), action, answer);
    }

    private boolean wasOrdered(String action) {
        return state.audit().stream().anyMatch(entry -> entry.action().equals(action));
    }

    /** {@code Founding} has checked the proof. */
    private Decision claim() {
        Progress claimed = state.progress().without(Progress.Hold.UNCLAIMED);
        return new Decision(
                claimed.equals(state.progress()) ? state : state.with(claimed), "claim", Map.of("claimed", true));
    }

    private Decision begin() {
        if (state.progress().without(Progress.Hold.UNBEGUN).halted()) {
            throw new Refusal(409, "The cluster is halted for another reason, which `hushcount status` gives.");
        }
        return new Decision(
                state.progress().halted() ? OperatorsWord.takenUntil(nowMillis, Calendar.begin(state)) : state,
                "begin",
                Map.of("begun", true));
    }

    private Decision declareMoved() {
        Progress moved = state.progress().without(Progress.Hold.COPIED).without(Progress.Hold.UNVOUCHED);
        return new Decision(
                state.progress().copied() ? OperatorsWord.takenUntil(nowMillis, state.with(moved)) : state,
                "declare-moved",
                Map.of("halted", moved.halted()));
    }

    private Decision abandon(AdminRequest.AbandonDay order) {
        LocalDate named = order.day();
        int today = Minutes.day(Minutes.of(nowMillis));
        boolean isOver = named.toEpochDay() < today;
        boolean sparesToday =
                isOver && (Calendar.mayAbandonOnlyThrough(state, named.toEpochDay()) || resumesAfter(named));
        int last = sparesToday ? Math.toIntExact(named.toEpochDay()) : Calendar.lastDayToAbandon(state, nowMillis);
        if ((isOver && !sparesToday) || named.toEpochDay() > last) {
            throw new Refusal(
                    409,
                    "Only today, " + Minutes.formatDay(today)
                            + ", can be abandoned. Earlier days that are still open end with it.");
        }
        int resumes = Minutes.firstOf(last + 1);
        Map<String, String> answer = Map.of("abandoned", named.toString(), "resumes", Minutes.format(resumes));
        if (resumesAfter(LocalDate.ofEpochDay(last))) {
            return unchanged(answer);
        }
        List<NodeAddress> usable = new NodePool(state, nodeReports).usable();
        // The order came through a node, so one is up. A leader that was just elected, or paused, has no report of it
        // yet.
        if (overdue && state.topology().roster().nodes().stream().noneMatch(node -> nodeReports.up(node.id()))) {
            throw new Refusal(503, "The controller's leader has not heard from the nodes yet. Ask again.");
        }
        if (!overdue || usable.isEmpty()) {
            throw new Refusal(
                    409,
                    overdue
                            ? "No node is up with room on its disk."
                            : "No release is being withheld, so there is nothing to abandon.");
        }
        if (Agreement.isSaving(state, nodeReports)) {
            throw new Refusal(
                    503, "The counters are still saving the last release, which needs the old ledgers. Ask again.");
        }
        requireNoWayToSaveLastRelease();
        WriteOff writeOff = new WriteOff(state, nodeReports);
        writeOff.requireNeedFor(order);
        state.topology().ledgers().forEach(writeOff::requireLeasesOut);
        ControllerState saved = Savepoints.fallBack(state, nodeReports);
        Publication kept = saved.progress().published();
        if (kept == null || kept.equals(state.progress().published())) {
            // If it spares today, only the operator says that the lost cluster did not run on.
            ControllerState abandoned = OperatorsWord.takenUntil(nowMillis, Calendar.abandon(state, last, usable));
            return new Decision(OperatorsWord.afterLostController(abandoned), "abandon-day " + named, answer);
        }
        Map<String, String> withLoss = new HashMap<>(answer);
        withLoss.put("lost_after", Minutes.format(kept.minute()));
        return new Decision(
                OperatorsWord.afterLostController(CutOffEnds.note(state, Calendar.abandon(saved, last, usable))),
                "abandon-day " + named + ", losing the releases after " + Minutes.format(kept.minute()),
                withLoss);
    }

    private boolean resumesAfter(LocalDate abandoned) {
        return state.topology().origin().firstMinute() == (abandoned.toEpochDay() + 1) * Minutes.PER_DAY
                && !state.progress().halted();
    }

    private void requireNoWayToSaveLastRelease() {
        List<String> awaited = Savepoints.awaitedNodes(state, nodeReports);
        if (!awaited.isEmpty()) {
            throw new Refusal(
                    409,
                    "The last release is saved only in ledgers that wait for " + String.join(", ", awaited)
                            + ", and abandoning would lose it. Bring them back, or run `hushcount admin declare-dead`. If neither can be done, replace or drain them first.");
        }
    }

    private Decision createToken(Token token) {
        Map<String, Object> answer = describe(token);
        if (tokens().anyMatch(token::equals)) {
            return unchanged(answer);
        }
        if (tokens().anyMatch(token::clashesWith)) {
            throw new Refusal(409, "There is a token with that name or secret already.");
        }
        if (new Revocations(state).contains(token)) {
            throw new Refusal(409, "A token with that secret was revoked. Choose a new secret.");
        }
        List<Token> all = plus(state.topology().tokens(), token);
        if (all.size() > MOST_TOKENS || Json.write(all).length > MOST_TOKEN_BYTES) {
            throw new Refusal(
                    409,
                    "A cluster holds at most %d tokens, of %d MiB with their scopes. Revoke one first."
                            .formatted(MOST_TOKENS, MOST_TOKEN_BYTES >> 20));
        }
        return new Decision(
                withTokens(all),
                "create-token " + token.name() + " for role "
                        + token.role().name().toLowerCase(Locale.ROOT)
                        + (token.expires() == null ? "" : " until " + token.expires())
                        + (token.grant().equals(Grant.USUAL) ? "" : " with " + token.grant())
                        + (token.signOn() == null ? "" : " for " + token.signOn()),
                answer);
    }

    private static Map<String, Object> describe(Token token) {
        Map<String, Object> members = new TreeMap<>(Map.of("name", token.name(), "role", token.role()));
        if (token.expires() != null) {
            members.put("expires", token.expires());
        }
        if (!token.grant().equals(Grant.USUAL)) {
            members.put("grant", token.grant());
        }
        if (token.signOn() != null) {
            members.put("sign_on", token.signOn());
        }
        return members;
    }

    private Decision revokeToken(String name) {
        List<Token> kept = tokens().filter(token -> !token.name().equals(name)).toList();
        if (kept.size() == state.topology().tokens().size()) {
            throw new Refusal(404, "There is no token of that name.");
        }
        if (kept.stream().noneMatch(Token::operatesForEver)) {
            throw new Refusal(409, "That is the last operator token that never expires. Create another first.");
        }
        ControllerState next = new Revocations(state)
                .add(tokens().filter(token -> token.name().equals(name)).toList(), List.of());
        return new Decision(
                next.with(next.topology().withTokens(kept)), "revoke-token " + name, Map.of("revoked", name));
    }

    private Decision applyConfig(Settings given) {
        Settings settings;
        try {
            settings = state.topology().roster().level().admitted(given);
            settings.checkFor(state.progress().testClockMillis() != 0);
        } catch (IllegalArgumentException e) {
            throw new Refusal(400, String.valueOf(e.getMessage()));
        }
        new StoreOrders(state, nodeReports).requireNoDayIsLeftBehind(settings);
        Policy old = state.policy();
        Instant changed =
                Instant.ofEpochMilli(Math.max(nowMillis, old.settingsChanged().toEpochMilli() + 1));
        // Even the same settings are dated anew, so that no older backup outranks this order.
        ControllerState next = state.with(old.with(settings, changed));
        String action = SettingsHistory.applying(settings);
        return new Decision(next, settings.equals(old.settings()) ? null : action, configuration(next));
    }

    private static Map<String, Object> configuration(ControllerState state) {
        return Map.of(
                "settings", state.policy().settings(), "from_day", Minutes.formatDay(Calendar.firstUnfrozenDay(state)));
    }

    private Stream<Token> tokens() {
        return state.topology().tokens().stream();
    }

    private ControllerState withTokens(List<Token> tokens) {
        return state.with(state.topology().withTokens(tokens));
    }

    private Decision unchanged(Object answer) {
        return new Decision(state, null, answer);
    }

    private static <T> List<T> plus(List<T> list, T item) {
        return Stream.concat(list.stream(), Stream.of(item)).toList();
    }
}
