package hushcount.server.control;

import hushcount.server.view.Progress;
import hushcount.server.view.Schedule;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All that the controller's log builds up.
 *
 * @param audit the newest operator actions, oldest first
 */
record ControllerState(View view, Policy policy, List<AuditEntry> audit) {
    private static final int MOST_AUDIT_ENTRIES = 10_000;

    record AuditEntry(Instant time, String operator, String action) {}

    long version() {
        return view.version();
    }

    Topology topology() {
        return view.topology();
    }

    Schedule schedule() {
        return view.schedule();
    }

    Progress progress() {
        return view.progress();
    }

    ControllerState with(Topology topology) {
        return new ControllerState(new View(version() + 1, topology, schedule(), progress()), policy, audit);
    }

    ControllerState with(Schedule schedule) {
        return new ControllerState(new View(version() + 1, topology(), schedule, progress()), policy, audit);
    }

    ControllerState with(Progress progress) {
        return new ControllerState(new View(version() + 1, topology(), schedule(), progress), policy, audit);
    }

    ControllerState with(Policy changed) {
        return new ControllerState(new View(version() + 1, topology(), schedule(), progress()), changed, audit);
    }

    /** The audit log with these entries in it, by their time. The version stays. */
    ControllerState withAudit(List<AuditEntry> more) {
        List<AuditEntry> all = Stream.concat(more.stream(), audit.stream())
                .sorted(Comparator.comparing(AuditEntry::time))
                .toList();
        return new ControllerState(view, policy, newest(all));
    }

    /** The same for an action that was just taken. */
    ControllerState withAction(AuditEntry action) {
        return new ControllerState(
                view,
                policy,
                newest(Stream.concat(audit.stream(), Stream.of(action)).toList()));
    }

    /** Those of the entries that the audit log lacks. */
    List<AuditEntry> unaudited(List<AuditEntry> entries) {
        Set<AuditEntry> known = Set.copyOf(audit);
        return entries.stream().filter(entry -> !known.contains(entry)).toList();
    }

    private static List<AuditEntry> newest(List<AuditEntry> entries) {
        return entries.stream()
                .skip(Math.max(0, entries.size() - MOST_AUDIT_ENTRIES))
                .toList();
    }

    /** Whether nothing waits for the node to come back. */
    boolean isGivenUp(String node) {
        return policy.removed().contains(node) || topology().roster().node(node).isEmpty();
    }
}
