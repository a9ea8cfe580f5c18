package hushcount.server.control.orders;

import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Keeps the audit log complete for long enough that a daily backup has every entry. */
public final class Auditing {
    private static final Duration KEPT_AT_LEAST = Duration.ofDays(2);
    /** The rest of the log is for what can follow from these: two orders for each added node, and one for each token. */
    static final int MOST_RECENT_ENTRIES = 3000;

    /** A restore is one entry of the controller's log. */
    private static final int MOST_BACKED_UP_BYTES = 2 << 20;

    /** An entry may hold the whole settings. The rest of a backup is for what can follow: 7,000 entries of 200 bytes. */
    private static final int MOST_RECENT_BYTES = 640 << 10;

    private Auditing() {}

    /** Adds an order that was given without the controller, once. */
    public static Decision add(ControllerState state, AuditEntry entry) {
        List<AuditEntry> lacking = state.unaudited(List.of(entry));
        return new Decision(lacking.isEmpty() ? state : state.withAudit(lacking).with(state.policy()), null, "");
    }

    public static Decision decide(Administration admin, AdminRequest request) {
        Decision decision = admin.decide(request);
        return switch (request) {
            case AdminRequest.CreateToken _,
                    AdminRequest.ApplyConfig _,
                    AdminRequest.AddNode _,
                    AdminRequest.BeginMaintenance _,
                    AdminRequest.AddIncident _,
                    AdminRequest.RemoveIncident _ -> rationed(admin, decision);
            default -> withoutRepeatInFullLog(admin, decision);
        };
    }

    /** For an order that can be repeated without end, and so could push earlier ones out of the log. */
    public static Decision rationed(Administration admin, Decision decision) {
        List<AuditEntry> recent = recentEntries(admin);
        if (decision.action() != null
                && decision.next().version() != admin.state().version()
                && isFull(recent)) {
            throw new Refusal(
                    409,
                    "There were " + recent.size()
                            + " changes in two days, and more would push them out of the audit log or its backup. See who"
                            + " made them with `hushcount admin audit`. Revoking, draining and the ways out still work.");
        }
        return decision;
    }

    /** Any other order must work during a flood too. Some can be repeated without end, so a full log keeps only their first entry. */
    private static Decision withoutRepeatInFullLog(Administration admin, Decision decision) {
        if (decision.action() == null) {
            return decision;
        }
        List<AuditEntry> recent = recentEntries(admin);
        return recent.stream().anyMatch(entry -> entry.action().equals(decision.action())) && isFull(recent)
                ? new Decision(decision.next(), null, decision.answer())
                : decision;
    }

    private static List<AuditEntry> recentEntries(Administration admin) {
        Instant since = Instant.ofEpochMilli(admin.nowMillis()).minus(KEPT_AT_LEAST);
        return admin.state().audit().stream()
                .filter(entry -> entry.time().isAfter(since))
                .toList();
    }

    private static boolean isFull(List<AuditEntry> recent) {
        return recent.size() >= MOST_RECENT_ENTRIES || Json.write(recent).length >= MOST_RECENT_BYTES;
    }

    /** The newest entries, as far as a backup has room. */
    static List<AuditEntry> forBackup(List<AuditEntry> entries) {
        int first = entries.size();
        for (long bytes = 0; first > 0 && bytes < MOST_BACKED_UP_BYTES; ) {
            bytes += Json.write(entries.get(--first)).length;
        }
        return entries.subList(first, entries.size());
    }
}
