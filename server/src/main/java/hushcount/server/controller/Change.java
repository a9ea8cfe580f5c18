package hushcount.server.controller;

import hushcount.server.controller.ControllerState.AuditEntry;
import hushcount.server.controller.ControllerState.Policy;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The controller's one kind of log entry. The leader decides on a state that it has read; the entry takes effect only
 * if that is still the state, so a deposed leader's decision is void.
 */
record Change(
        ViewPatch patch, @Nullable Policy policy, @Nullable AuditEntry action) {
    private static final int MOST_AUDIT_ENTRIES = 10_000;

    static Change between(@Nullable ControllerState old, ControllerState now, @Nullable AuditEntry action) {
        return new Change(
                ViewPatch.between(old == null ? null : old.view(), now.view()),
                old != null && old.policy().equals(now.policy()) ? null : now.policy(),
                action);
    }

    /** The next state, or empty if this change was decided on another one. */
    Optional<ControllerState> applyTo(@Nullable ControllerState old) {
        if (patch.base() != (old == null ? 0 : old.version())) {
            return Optional.empty();
        }
        if (old == null) {
            return Optional.of(new ControllerState(patch.applyTo(null), Objects.requireNonNull(policy), List.of()));
        }
        List<AuditEntry> audit = old.audit();
        if (action != null) {
            audit = Stream.concat(audit.stream(), Stream.of(action))
                    .skip(Math.max(0, audit.size() + 1 - MOST_AUDIT_ENTRIES))
                    .toList();
        }
        return Optional.of(
                new ControllerState(patch.applyTo(old.view()), policy == null ? old.policy() : policy, audit));
    }
}
