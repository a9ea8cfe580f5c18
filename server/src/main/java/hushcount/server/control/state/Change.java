package hushcount.server.control.state;

import hushcount.server.control.state.ControllerState.AuditEntry;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The controller's one kind of log entry. The leader decides on a state that it has read; the entry takes effect only
 * if that is still the state, so a deposed leader's decision is void.
 *
 * @param restoredAudit entries for the audit log that came from a backup
 */
public record Change(
        ViewPatch patch,
        @Nullable Policy policy,
        @Nullable AuditEntry action,
        @Nullable List<AuditEntry> restoredAudit) {
    public static Change between(@Nullable ControllerState old, ControllerState now, @Nullable AuditEntry action) {
        return new Change(
                ViewPatch.between(old == null ? null : old.view(), now.view()),
                old != null && old.policy().equals(now.policy()) ? null : now.policy(),
                action,
                old == null || old.audit().equals(now.audit()) ? null : old.unaudited(now.audit()));
    }

    /** The next state, or empty if this change was decided on another one. */
    public Optional<ControllerState> applyTo(@Nullable ControllerState old) {
        if (patch.base() != (old == null ? 0 : old.version())) {
            return Optional.empty();
        }
        if (old == null) {
            return Optional.of(new ControllerState(patch.applyTo(null), Objects.requireNonNull(policy), List.of()));
        }
        ControllerState next = new ControllerState(
                patch.applyTo(old.view()), policy == null ? old.policy() : policy, old.audit(), old.savepoints());
        next = restoredAudit == null ? next : next.withAudit(restoredAudit);
        return Optional.of(action == null ? next : next.withAction(action));
    }
}
