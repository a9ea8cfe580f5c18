package hushcount.server.control.orders;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import hushcount.server.control.placement.Placements;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.release.ExpiryGuard;
import hushcount.server.control.release.Retention;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.control.state.FormerRetention;
import hushcount.server.control.state.Policy;
import hushcount.server.control.state.Revocations;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Token;
import hushcount.server.peer.AddressBook;
import hushcount.server.settings.Settings;
import hushcount.server.view.Day;
import hushcount.server.view.Incident;
import hushcount.server.view.LostDays;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.Schedule.Spending;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What operators have ordered and what the days have spent. Restoring it merges it with what the cluster knows, so an old
 * backup undoes nothing, and repeating it changes nothing.
 *
 * @param originMinute where the ledgers' history began
 * @param revokedTokens as in {@link Policy}
 * @param nodes the members; none in stored format 2
 * @param leavingNodes the members that were draining or revoked; none in stored format 2
 * @param secretHashes by day, to tell whether a day's plan is still the same
 * @param joinSecretsFrom earlier join secrets are retired; null if none is
 * @param revoked as in {@link ControllerState}
 * @param formerRetention null in backups from before 5.0.0, where it is unknown
 * @param incidents none below level 6
 * @param daysOnWord as in {@link Schedule}
 */
public record ControllerBackup(
        Instant taken,
        int originMinute,
        Settings settings,
        Instant settingsChanged,
        List<Token> tokens,
        List<Token> revokedTokens,
        List<String> nodes,
        List<String> leavingNodes,
        List<String> removedNodes,
        List<AuditEntry> audit,
        List<Spending> spending,
        List<Integer> unrecordedDays,
        Map<Integer, String> secretHashes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant joinSecretsFrom,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> revoked,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FormerRetention formerRetention,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Incident> incidents,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> daysOnWord) {
    /** Releases before 5.0.0 forgot a revocation after so many more. */
    private static final int ONCE_KEPT_REVOCATIONS = 5000;

    public ControllerBackup {
        revoked = Objects.requireNonNullElse(revoked, List.of());
        incidents = Objects.requireNonNullElse(incidents, List.of());
        daysOnWord = Objects.requireNonNullElse(daysOnWord, List.of());
        nodes = Objects.requireNonNullElse(nodes, List.of());
        leavingNodes = Objects.requireNonNullElse(leavingNodes, List.of());
    }

    /** @param genesis what a cluster which is created again begins with */
    static ControllerBackup of(ControllerState state, Genesis genesis, long nowMillis) {
        List<Token> tokens = state.topology().tokens();
        List<Token> goneFirstTokens = genesis.tokens().stream()
                .filter(token -> !tokens.contains(token))
                .toList();
        ControllerState revoking = new Revocations(state).add(Revocations.inForce(goneFirstTokens, tokens), List.of());
        Policy policy = revoking.policy();
        // Stored format 1 kept no time of a change, which must still outrank the first settings.
        boolean undated = policy.settingsChanged().equals(Instant.EPOCH)
                && !policy.settings().equals(genesis.settings());
        return new ControllerBackup(
                Instant.ofEpochMilli(nowMillis),
                state.topology().origin().firstMinute(),
                policy.settings(),
                undated ? Instant.EPOCH.plusMillis(1) : policy.settingsChanged(),
                tokens,
                policy.revokedTokens(),
                state.topology().roster().nodes().stream().map(NodeAddress::id).toList(),
                Stream.concat(policy.draining().stream(), policy.revokedMembers().stream())
                        .toList(),
                policy.removed(),
                Auditing.forBackup(state.audit()),
                state.schedule().spent().entries(),
                state.schedule().unrecordedDays(),
                state.schedule().days().stream().collect(Collectors.toMap(Day::number, ControllerBackup::secretHash)),
                state.topology().roster().certifiedFrom().get(AddressBook.JOIN_SECRETS),
                List.copyOf(revoking.revoked()),
                Retention.former(state).orElse(FormerRetention.NONE),
                state.schedule().incidents(),
                state.schedule().daysOnWord());
    }

    /**
     * Throws {@link Refusal}.
     *
     * @param spared a token that stays for now, even if it was revoked
     */
    ControllerState restoreInto(ControllerState state, long nowMillis, @Nullable Token spared) {
        ControllerState next = new Incidents(state).restore(incidents, audit).withAudit(state.unaudited(audit));
        Policy policy =
                withReturnedNodesRevoked(mergedPolicy(state), state.topology().roster());
        if (!policy.equals(state.policy()) || !next.audit().equals(state.audit())) {
            next = next.with(policy);
        }
        next = new Revocations(next).addRestored(Revocations.inForce(revokedTokens, tokens), revoked);
        List<Token> merged = mergedTokens(next, spared);
        if (!merged.equals(state.topology().tokens())) {
            next = next.with(state.topology().withTokens(merged));
        }
        Schedule old = state.schedule();
        next = new LostSpending(this, next.view(), nowMillis)
                .merged()
                .map(next::with)
                .orElse(next);
        next = OperatorsWord.onRecord(next, daysOnWord);
        next = ExpiryGuard.afterRestoring(taken, withJoinSecretsRetired(withEarlierDaysInDoubt(next)), nowMillis);
        Progress claimed = state.progress().without(Progress.Hold.UNCLAIMED);
        boolean settingsReturn = !policy.settings().equals(state.policy().settings());
        boolean ranToday = state.progress().holds(Progress.Hold.UNBEGUN)
                && takenDay() >= Minutes.day(state.progress().nextMinute());
        boolean mustEnd = ranToday
                || old.days().stream()
                        .filter(day -> !day.closed())
                        .anyMatch(day ->
                                wasBegunUnderAnotherSecret(day) || (settingsReturn && !Calendar.allows(settings, day)));
        Progress progress = mustEnd ? claimed.with(Progress.Hold.RESTORED) : claimed;
        if (takenDay() > Minutes.day(progress.nextMinute())) {
            // The lost cluster ran on beside this one, so no later day may be spared.
            progress = progress.without(Progress.Hold.UNBEGUN);
        }
        return progress.equals(state.progress()) ? next : next.with(progress);
    }

    private ControllerState withJoinSecretsRetired(ControllerState state) {
        Roster roster = state.topology().roster();
        return joinSecretsFrom != null
                        && joinSecretsFrom.isAfter(
                                roster.certifiedFrom().getOrDefault(AddressBook.JOIN_SECRETS, Instant.MIN))
                ? state.withNext(roster.withCertifiedFrom(AddressBook.JOIN_SECRETS, joinSecretsFrom))
                : state;
    }

    /** A cluster that was created again learns here that there were days before its own, which other files may hold. */
    private ControllerState withEarlierDaysInDoubt(ControllerState state) {
        Schedule old = state.schedule();
        int own = Minutes.day(old.firstMinute());
        int first = spending.stream().mapToInt(Spending::firstDay).min().orElse(own);
        // The lost cluster may have run on while this one waited.
        int end = isWaiting(state.progress()) ? Math.max(own, takenDay()) : own;
        if (first >= Minutes.day(old.firstPossibleMinute()) && end == own) {
            return state;
        }
        LostDays lost = old.lost().and(LostDays.between(Math.min(first, own), end));
        int firstRetained = Math.max(old.firstRetainedDay(), Math.min(own, Retention.firstAdmittedDay(state)));
        int firstMinute = first == own ? Math.min(old.firstMinute(), startOn(own)) : old.firstMinute();
        if (lost.equals(old.lost()) && firstRetained == old.firstRetainedDay() && firstMinute == old.firstMinute()) {
            return state;
        }
        return state.with(old.withDays(firstMinute, old.days()).with(lost).retainingFrom(firstRetained));
    }

    /** Whether a new cluster has yet to begin. An earlier backup may have turned its hold into the other. */
    private static boolean isWaiting(Progress progress) {
        return progress.holds(Progress.Hold.UNBEGUN)
                || (progress.holds(Progress.Hold.RESTORED) && progress.published() == null && !progress.rolledBack());
    }

    /** When the backup's cluster began on its first day, at the earliest. An abandonment has moved the origin on. */
    private int startOn(int firstDay) {
        return Minutes.day(originMinute) == firstDay ? originMinute : Minutes.firstOf(firstDay);
    }

    private Policy mergedPolicy(ControllerState state) {
        Policy old = state.policy();
        Stream<String> stillGone = Stream.concat(removedNodes.stream(), lostNodes(state.progress()))
                .filter(node -> state.topology().roster().node(node).isEmpty());
        Policy merged = old.withRemoved(
                Stream.concat(old.removed().stream(), stillGone).distinct().toList());
        if (!settingsChanged.isAfter(old.settingsChanged())) {
            return merged;
        }
        Settings amended = SettingsHistory.amendedSince(this, state);
        // The store may have the only copy of days that the backup's cluster had fetched back.
        Settings restored =
                amended.store() == null && state.schedule().days().stream().anyMatch(Day::offloaded)
                        ? amended.withStore(old.settings().store())
                        : amended;
        Policy newer =
                merged.with(restored, amended.equals(settings) ? settingsChanged : settingsChanged.plusMillis(1));
        FormerRetention former = Objects.requireNonNullElse(formerRetention, Retention.unknownBefore(settingsChanged));
        return former.equals(FormerRetention.NONE) ? newer : newer.with(former);
    }

    /**
     * A removed node is a member again after a rollback, or if the cluster is created anew with it. The cluster runs on it, so it
     * cannot go at once, and only its old certificates do. It is drained if enough nodes stay for every copy, and else waits to be replaced.
     */
    private Policy withReturnedNodesRevoked(Policy policy, Roster roster) {
        List<String> returned = roster.nodes().stream()
                .map(NodeAddress::id)
                .filter(node -> removedNodes.contains(node) || leavingNodes.contains(node))
                .filter(node -> !policy.draining().contains(node)
                        && !policy.revokedMembers().contains(node))
                .toList();
        int spare = roster.nodes().size()
                - policy.draining().size()
                - policy.revokedMembers().size()
                - Placements.COPIES;
        int leaving = Math.clamp(spare, 0, returned.size());
        return policy.withMoreDraining(returned.subList(0, leaving))
                .withMoreRevokedMembers(returned.subList(leaving, returned.size()));
    }

    /** The members that the backup has as removed. */
    List<String> returnedIn(ControllerState state) {
        return Stream.concat(
                        state.policy().revokedMembers().stream(),
                        state.policy().draining().stream()
                                .filter(node -> removedNodes.contains(node) && !state.isGivenUp(node)))
                .toList();
    }

    /** Those of them whose old certificates still work. */
    List<NodeAddress> revokedCertificatesIn(ControllerState state) {
        Roster roster = state.topology().roster();
        return returnedIn(state).stream()
                .filter(node -> !roster.certifiedFrom().containsKey(node))
                .flatMap(node -> roster.node(node).stream())
                .toList();
    }

    /** Members that a rollback has only forgotten may still run, with the last copies, and can be added again. */
    private Stream<String> lostNodes(Progress progress) {
        return progress.lostThroughMinute() > 0 || progress.copied() ? Stream.empty() : nodes.stream();
    }

    /** The names of the backup's tokens that the cluster has under another, with that one. */
    Map<String, String> renamedIn(ControllerState state) {
        return tokens.stream()
                .filter(token -> !token.equals(token.setApart()))
                .filter(token -> state.topology().tokens().contains(token.setApart()))
                .collect(Collectors.toMap(Token::name, token -> token.setApart().name()));
    }

    private List<Token> mergedTokens(ControllerState state, @Nullable Token spared) {
        Revocations ended = new Revocations(state);
        List<Token> merged = state.topology().tokens().stream()
                .filter(token -> token.equals(spared) || !ended.contains(token))
                .collect(Collectors.toCollection(ArrayList::new));
        long laterChanges = state.audit().stream()
                .filter(entry -> !entry.time().isBefore(taken))
                .count();
        for (Token token : laterChanges < ONCE_KEPT_REVOCATIONS ? tokens : List.<Token>of()) {
            // The name of a token that is only spared comes free with the next restore.
            boolean waits = spared != null && ended.contains(spared) && token.clashesWith(spared);
            if (!waits && !ended.contains(token)) {
                Stream.of(token, token.setApart())
                        .filter(named -> merged.stream().noneMatch(named::clashesWith))
                        .findFirst()
                        .ifPresent(merged::add);
            }
        }
        if (merged.stream().noneMatch(Token::operatesForEver)) {
            throw new Refusal(
                    409, "The backup has every operator token revoked that never expires. Create another first.");
        }
        return merged;
    }

    boolean wasBegunUnderAnotherSecret(Day day) {
        String hash = secretHashes.get(day.number());
        return day.number() <= takenDay() && hash != null && !hash.equals(secretHash(day));
    }

    int takenDay() {
        return Minutes.day(Minutes.of(taken.toEpochMilli()));
    }

    private static String secretHash(Day day) {
        return Token.hash(day.plan().secret().hex());
    }
}
