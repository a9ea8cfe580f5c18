package hushcount.server.control.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.formats.Json;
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
 * @param revoked the fingerprints that are new to {@link Revocations}
 */
public record Change(
        ViewPatch patch,
        @Nullable Policy policy,
        @Nullable AuditEntry action,
        @Nullable List<AuditEntry> restoredAudit,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> revoked,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Receipt receipt,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Source> sources) {
    /** An entry of the log holds 4 MiB. */
    private static final int LARGE_BYTES = 3 << 20;

    private static final int MOST_REVOKED_IN_PART = 20_000;

    public static Change between(@Nullable ControllerState old, ControllerState now, @Nullable AuditEntry action) {
        return new Change(
                ViewPatch.between(old == null ? null : old.view(), now.view()),
                old != null && old.policy().equals(now.policy()) ? null : now.policy(),
                action,
                old == null || old.audit().equals(now.audit()) ? null : old.unaudited(now.audit()),
                old == null || old.revoked().size() == now.revoked().size()
                        ? List.of()
                        : now.revoked().stream()
                                .filter(fingerprint -> !old.revoked().contains(fingerprint))
                                .toList(),
                old == null || old.receipts().equals(now.receipts())
                        ? null
                        : now.receipts().getLast(),
                old == null || old.sources().equals(now.sources()) ? null : now.sources());
    }

    /** If a restore is too large for one entry: a state on the way, with its audit log and some of its revocations. */
    public static Optional<ControllerState> firstPart(ControllerState old, ControllerState now) {
        Change whole = between(old, now, null);
        List<AuditEntry> audit = Objects.requireNonNullElse(whole.restoredAudit, List.of());
        List<String> some = whole.revoked.stream().limit(MOST_REVOKED_IN_PART).toList();
        return (audit.isEmpty() && some.isEmpty()) || Json.write(whole).length < LARGE_BYTES
                ? Optional.empty()
                : Optional.of(old.withAudit(audit).withRevoked(some).with(old.progress()));
    }

    /** The next state, or empty if this change was decided on another one. */
    public Optional<ControllerState> applyTo(@Nullable ControllerState old) {
        if (patch.base() != (old == null ? 0 : old.version())) {
            return Optional.empty();
        }
        if (old == null) {
            return Optional.of(new ControllerState(patch.applyTo(null), Objects.requireNonNull(policy), List.of()));
        }
        ControllerState next = old.with(patch.applyTo(old.view()), policy == null ? old.policy() : policy)
                .withRevoked(revoked);
        next = receipt == null ? next : next.withReceipt(receipt);
        next = sources == null ? next : next.withSources(sources);
        next = restoredAudit == null ? next : next.withAudit(restoredAudit);
        return Optional.of(action == null ? next : next.withAction(action));
    }
}
