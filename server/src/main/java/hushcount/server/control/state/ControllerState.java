package hushcount.server.control.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.formats.Minutes;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * All that the controller's log builds up.
 *
 * @param audit the newest operator actions, oldest first
 * @param savepoints they follow from the views, so the log does not carry them; none in stored formats 1 and 2
 * @param revoked ask {@link Revocations}
 * @param receipts of the newest orders, oldest first
 * @param sources none below level 7
 */
public record ControllerState(
        View view,
        Policy policy,
        List<AuditEntry> audit,
        Savepoints savepoints,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedSet<String> revoked,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Receipt> receipts,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Source> sources) {
    private static final int MOST_AUDIT_ENTRIES = 10_000;

    public record AuditEntry(Instant time, String operator, String action) {}

    public ControllerState {
        savepoints = Objects.requireNonNullElse(savepoints, Savepoints.NONE).after(view.progress());
        revoked = Objects.requireNonNullElse(revoked, Collections.emptySortedSet());
        receipts = Objects.requireNonNullElse(receipts, List.of());
        sources = Objects.requireNonNullElse(sources, List.of());
    }

    public ControllerState(View view, Policy policy, List<AuditEntry> audit) {
        this(view, policy, audit, Savepoints.NONE, Collections.emptySortedSet(), List.of(), List.of());
    }

    public long version() {
        return view.version();
    }

    public Topology topology() {
        return view.topology();
    }

    public Schedule schedule() {
        return view.schedule();
    }

    public Progress progress() {
        return view.progress();
    }

    public ControllerState with(View nextView, Policy nextPolicy) {
        return new ControllerState(nextView, nextPolicy, audit, savepoints, revoked, receipts, sources);
    }

    public ControllerState with(Topology topology) {
        return with(new View(version() + 1, topology, schedule(), progress()), policy);
    }

    /** With that roster as the next version of the present one. */
    public ControllerState withNext(Roster roster) {
        return with(topology().with(roster.withVersion(topology().roster().version() + 1)));
    }

    public ControllerState with(Schedule schedule) {
        return with(new View(version() + 1, topology(), schedule, progress()), policy);
    }

    public ControllerState with(Progress progress) {
        return with(new View(version() + 1, topology(), schedule(), progress), policy);
    }

    /** The view follows the settings' object store and lateness, which every node must know. */
    public ControllerState with(Policy changed) {
        StoreSettings store = changed.settings().store();
        Schedule schedule = Objects.equals(store, schedule().store())
                ? schedule()
                : schedule().withStore(store);
        Duration lateness = changed.settings().lateness().limit();
        if (!schedule.latenessOfUnplannedDays().orElse(lateness).equals(lateness)) {
            schedule = schedule.withLateness(lateness);
        }
        return with(new View(version() + 1, topology(), schedule, progress()), changed);
    }

    /** The audit log with these entries in it, by their time. The version stays. */
    public ControllerState withAudit(List<AuditEntry> more) {
        List<AuditEntry> all = Stream.concat(more.stream(), audit.stream())
                .sorted(Comparator.comparing(AuditEntry::time))
                .toList();
        return new ControllerState(view, policy, newest(all), savepoints, revoked, receipts, sources);
    }

    /** The same for an action that was just taken. */
    public ControllerState withAction(AuditEntry action) {
        return new ControllerState(
                view,
                policy,
                newest(Stream.concat(audit.stream(), Stream.of(action)).toList()),
                savepoints,
                revoked,
                receipts,
                sources);
    }

    /** The version stays. */
    public ControllerState withReceipt(Receipt receipt) {
        return new ControllerState(
                view, policy, audit, savepoints, revoked, Receipt.append(receipts, receipt), sources);
    }

    /** The version stays. */
    public ControllerState withSources(List<Source> changed) {
        return new ControllerState(view, policy, audit, savepoints, revoked, receipts, changed);
    }

    /** The version stays. */
    ControllerState withRevoked(Collection<String> fingerprints) {
        if (revoked.containsAll(fingerprints)) {
            return this;
        }
        SortedSet<String> all = new TreeSet<>(revoked);
        all.addAll(fingerprints);
        return new ControllerState(view, policy, audit, savepoints, all, receipts, sources);
    }

    /** Those of the entries that the audit log lacks. Under a test clock an order and its repeat look alike, so each counts. */
    public List<AuditEntry> unaudited(List<AuditEntry> entries) {
        Map<AuditEntry, Integer> unmatched = new HashMap<>();
        audit.forEach(entry -> unmatched.merge(entry, 1, Integer::sum));
        return entries.stream()
                .filter(entry -> unmatched.merge(entry, -1, Integer::sum) < 0)
                .toList();
    }

    private static List<AuditEntry> newest(List<AuditEntry> entries) {
        return entries.stream()
                .skip(Math.max(0, entries.size() - MOST_AUDIT_ENTRIES))
                .toList();
    }

    /** Whether nothing waits for the node to come back. */
    public boolean isGivenUp(String node) {
        return policy.removed().contains(node) || topology().roster().node(node).isEmpty();
    }

    /** Whether nothing has been published since a day was abandoned. */
    public boolean awaitsResumption() {
        return Minutes.startMillis(progress().nextMinute())
                == topology().origin().notBeforeMillis();
    }
}
