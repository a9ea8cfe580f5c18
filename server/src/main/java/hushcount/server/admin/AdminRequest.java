package hushcount.server.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Token;
import hushcount.server.settings.Settings;
import hushcount.server.view.Incident;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;

/** An operator's request. {@code POST /v1/admin/ACTION} takes the record's fields as its body. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "action")
@JsonSubTypes({
    @JsonSubTypes.Type(name = "clock", value = AdminRequest.SetClock.class),
    @JsonSubTypes.Type(name = "add-node", value = AdminRequest.AddNode.class),
    @JsonSubTypes.Type(name = "drain", value = AdminRequest.Drain.class),
    @JsonSubTypes.Type(name = "retire-certificates", value = AdminRequest.RetireCertificates.class),
    @JsonSubTypes.Type(name = "retire-join-secrets", value = AdminRequest.RetireJoinSecrets.class),
    @JsonSubTypes.Type(name = "show-upgrade", value = AdminRequest.ShowUpgrade.class),
    @JsonSubTypes.Type(name = "finalize-upgrade", value = AdminRequest.FinalizeUpgrade.class),
    @JsonSubTypes.Type(name = "begin-maintenance", value = AdminRequest.BeginMaintenance.class),
    @JsonSubTypes.Type(name = "end-maintenance", value = AdminRequest.EndMaintenance.class),
    @JsonSubTypes.Type(name = "show-maintenance", value = AdminRequest.ShowMaintenance.class),
    @JsonSubTypes.Type(name = "add-incident", value = AdminRequest.AddIncident.class),
    @JsonSubTypes.Type(name = "remove-incident", value = AdminRequest.RemoveIncident.class),
    @JsonSubTypes.Type(name = "list-incidents", value = AdminRequest.ListIncidents.class),
    @JsonSubTypes.Type(name = "check-import", value = AdminRequest.CheckImport.class),
    @JsonSubTypes.Type(name = "show-trouble", value = AdminRequest.ShowTrouble.class),
    @JsonSubTypes.Type(name = "give-up", value = AdminRequest.GiveUp.class),
    @JsonSubTypes.Type(name = "give-up-days", value = AdminRequest.GiveUpDays.class),
    @JsonSubTypes.Type(name = "list-removed-nodes", value = AdminRequest.ListRemovedNodes.class),
    @JsonSubTypes.Type(name = "declare-lost", value = AdminRequest.DeclareLost.class),
    @JsonSubTypes.Type(name = "declare-moved", value = AdminRequest.DeclareMoved.class),
    @JsonSubTypes.Type(name = "skip-store-check", value = AdminRequest.SkipStoreCheck.class),
    @JsonSubTypes.Type(name = "take-over-store", value = AdminRequest.TakeOverStore.class),
    @JsonSubTypes.Type(name = "declare-rehearsal", value = AdminRequest.DeclareRehearsal.class),
    @JsonSubTypes.Type(name = "claim", value = AdminRequest.Claim.class),
    @JsonSubTypes.Type(name = "begin", value = AdminRequest.Begin.class),
    @JsonSubTypes.Type(name = "abandon-day", value = AdminRequest.AbandonDay.class),
    @JsonSubTypes.Type(name = "create-token", value = AdminRequest.CreateToken.class),
    @JsonSubTypes.Type(name = "revoke-token", value = AdminRequest.RevokeToken.class),
    @JsonSubTypes.Type(name = "list-tokens", value = AdminRequest.ListTokens.class),
    @JsonSubTypes.Type(name = "apply-config", value = AdminRequest.ApplyConfig.class),
    @JsonSubTypes.Type(name = "show-config", value = AdminRequest.ShowConfig.class),
    @JsonSubTypes.Type(name = "audit-log", value = AdminRequest.AuditLog.class)
})
public sealed interface AdminRequest {
    /**
     * What the order is about: it is void once a later one with the same subject has been decided. Empty for reads, and for the test
     * clock, which only moves forward.
     */
    default Optional<String> subject() {
        return switch (this) {
            case CreateToken(Token token) -> Optional.of("token " + token.name());
            case RevokeToken(String name) -> Optional.of("token " + name);
            case ApplyConfig _ -> Optional.of("settings");
            case AddNode(NodeAddress node) -> Optional.of("node " + node.id());
            case Drain(String node) -> Optional.of("node " + node);
            case GiveUp(String node) -> Optional.of("node " + node);
            case RetireCertificates(String node, Instant _) -> Optional.of("node " + node);
            case RetireJoinSecrets _ -> Optional.of("join secrets");
            case FinalizeUpgrade _ -> Optional.of("upgrade");
            case TakeOverStore _, DeclareRehearsal _ -> Optional.of("store");
            case AddIncident(Incident incident) -> Optional.of("incident " + incident.spelt());
            case RemoveIncident(Incident incident) -> Optional.of("incident " + incident.spelt());
            case BeginMaintenance _, EndMaintenance _ -> Optional.of("maintenance");
            case GiveUpDays _, DeclareLost _, DeclareMoved _, SkipStoreCheck _, Claim _, Begin _, AbandonDay _ ->
                Optional.of("recovery");
            case SetClock _,
                    ShowUpgrade _,
                    ShowMaintenance _,
                    ListIncidents _,
                    CheckImport _,
                    ShowTrouble _,
                    ListRemovedNodes _,
                    ListTokens _,
                    ShowConfig _,
                    AuditLog _ -> Optional.empty();
        };
    }

    record SetClock(Instant now) implements AdminRequest {}

    record AddNode(NodeAddress node) implements AdminRequest {}

    /** Moves everything off a node, which may be dead, then removes it. */
    record Drain(String node) implements AdminRequest {}

    /** Has all nodes refuse a member's certificates that became valid before that time. */
    record RetireCertificates(String node, Instant before) implements AdminRequest {}

    /**
     * The same for every certificate that was signed with a join secret from before that time.
     *
     * @param evenInUse if not, it is refused while a running node has such a certificate
     */
    record RetireJoinSecrets(
            Instant before, @JsonProperty("even_in_use") boolean evenInUse) implements AdminRequest {}

    /** Answered with an {@link UpgradeStatus}, as is the next. */
    record ShowUpgrade() implements AdminRequest {}

    /** Raises the cluster to the newest level of the release that its nodes run. There is no way back from it. */
    record FinalizeUpgrade() implements AdminRequest {}

    /** Lets these nodes be stopped for so long. Answered with a {@link MaintenanceStatus}, as are the next two. */
    record BeginMaintenance(List<String> nodes, Duration length) implements AdminRequest {}

    /** No node means all. */
    record EndMaintenance(List<String> nodes) implements AdminRequest {}

    record ShowMaintenance() implements AdminRequest {}

    record AddIncident(Incident incident) implements AdminRequest {}

    record RemoveIncident(Incident incident) implements AdminRequest {}

    record ListIncidents() implements AdminRequest {}

    /** Answered with an {@link ImportOutlook}, or refused if one of the days cannot be imported. */
    record CheckImport(LocalDate from, LocalDate to) implements AdminRequest {}

    /** Answered with a {@link Trouble}. */
    record ShowTrouble() implements AdminRequest {}

    /** Lets a dead node's drain end, although it may hold the last copy of a closed day. */
    record GiveUp(String node) implements AdminRequest {}

    /** The operator's word that no backup will bring back more of what a rollback has lost. */
    record GiveUpDays() implements AdminRequest {}

    /** The ids that can never be used again. */
    record ListRemovedNodes() implements AdminRequest {}

    /**
     * Has a ledger shard go on from one copy.
     *
     * @param gone the nodes that were silent when the operator decided. It is refused if one of the shard's is back. None below level 6.
     */
    record DeclareLost(
            int shard,
            String survivor,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            List<String> gone)
            implements AdminRequest {
        public DeclareLost(int shard, String survivor) {
            this(shard, survivor, List.of());
        }
    }

    /** The operator's word that the copied folders are the newest, and that their originals will never run again. */
    record DeclareMoved() implements AdminRequest {}

    /** The operator's word, in place of a silent object store's, that no disk was put back. */
    record SkipStoreCheck() implements AdminRequest {}

    /**
     * The operator's word that this cluster replaces the one that has written to the store's folder.
     *
     * @param from as in {@link Status#otherStoreWriter}, so that repeating the order undoes no later takeover
     */
    record TakeOverStore(int from) implements AdminRequest {}

    /** The operator's word that this cluster is only a trial, so that it may publish although the store's folder is another's. */
    record DeclareRehearsal() implements AdminRequest {}

    /** The word of whoever has the authority's key that there is no backup of tokens and settings to restore. */
    record Claim(String proof) implements AdminRequest {}

    /** The operator's word that no earlier cluster of the same folders ran on the day on which this one was created. */
    record Begin() implements AdminRequest {}

    /**
     * It carries the trouble that the operator saw, from level 6 on, and is refused once that is over.
     *
     * @param gone the silent nodes that held the release up
     * @param halted whether it was a halt
     */
    record AbandonDay(
            LocalDate day,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            List<String> gone,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean halted)
            implements AdminRequest {
        public AbandonDay(LocalDate day) {
            this(day, List.of(), false);
        }
    }

    record CreateToken(Token token) implements AdminRequest {}

    record RevokeToken(String name) implements AdminRequest {}

    record ListTokens() implements AdminRequest {}

    record ApplyConfig(Settings settings) implements AdminRequest {}

    record ShowConfig() implements AdminRequest {}

    record AuditLog() implements AdminRequest {}
}
