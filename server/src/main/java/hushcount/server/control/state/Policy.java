package hushcount.server.control.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.server.identity.Token;
import hushcount.server.settings.Settings;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of its state that only the controller needs.
 *
 * @param settings for the days that are not frozen yet
 * @param settingsChanged rises with each change; the epoch for the first settings, and for those of stored format 1
 * @param draining nodes that are to be emptied and then forgotten
 * @param revokedMembers nodes that a backup has as removed or leaving, and that the cluster still needs; none is draining
 * @param removed nodes that have left or been given up. Their certificates are refused by name, so no new node may have one of these.
 * @param revokedTokens those that were revoked below level 5; ask {@link Revocations}
 * @param doubtAnsweredIndex the entry of the log by which an operator last ended a halt for copies or a rollback
 * @param expiryWaitMinutes how much longer no day may expire; see {@code ExpiryGuard}
 * @param formerRetention from a backup
 * @param shifts none below level 7
 */
public record Policy(
        Settings settings,
        Instant settingsChanged,
        int nextLedgerId,
        List<String> draining,
        List<String> revokedMembers,
        List<String> removed,
        List<Token> revokedTokens,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long doubtAnsweredIndex,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int expiryWaitMinutes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FormerRetention formerRetention,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Shift> shifts) {
    public static final long NEVER = 0;

    public Policy {
        settingsChanged = Objects.requireNonNullElse(settingsChanged, Instant.EPOCH);
        revokedMembers = Objects.requireNonNullElse(revokedMembers, List.<String>of()).stream()
                .filter(node -> !draining.contains(node))
                .toList();
        revokedTokens = Objects.requireNonNullElse(revokedTokens, List.of());
        shifts = Objects.requireNonNullElse(shifts, List.of());
    }

    public static Policy first(Settings settings, int nextLedgerId) {
        return new Policy(
                settings,
                Instant.EPOCH,
                nextLedgerId,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                NEVER,
                0,
                null,
                List.of());
    }

    public Policy with(Settings changed, Instant time) {
        return new Policy(
                changed,
                time,
                nextLedgerId,
                draining,
                revokedMembers,
                removed,
                revokedTokens,
                doubtAnsweredIndex,
                expiryWaitMinutes,
                formerRetention,
                shifts);
    }

    public Policy withNextLedgerId(int id) {
        return new Policy(
                settings,
                settingsChanged,
                id,
                draining,
                revokedMembers,
                removed,
                revokedTokens,
                doubtAnsweredIndex,
                expiryWaitMinutes,
                formerRetention,
                shifts);
    }

    Policy withDraining(List<String> nodes) {
        return new Policy(
                settings,
                settingsChanged,
                nextLedgerId,
                nodes,
                revokedMembers,
                removed,
                revokedTokens,
                doubtAnsweredIndex,
                expiryWaitMinutes,
                formerRetention,
                shifts);
    }

    public Policy withMoreDraining(List<String> nodes) {
        return withDraining(Stream.concat(draining.stream(), nodes.stream()).toList());
    }

    public Policy withMoreRevokedMembers(List<String> nodes) {
        return new Policy(
                settings,
                settingsChanged,
                nextLedgerId,
                draining,
                Stream.concat(revokedMembers.stream(), nodes.stream()).toList(),
                removed,
                revokedTokens,
                doubtAnsweredIndex,
                expiryWaitMinutes,
                formerRetention,
                shifts);
    }

    public Policy withRemoved(List<String> nodes) {
        return new Policy(
                settings,
                settingsChanged,
                nextLedgerId,
                draining,
                revokedMembers,
                nodes,
                revokedTokens,
                doubtAnsweredIndex,
                expiryWaitMinutes,
                formerRetention,
                shifts);
    }

    public Policy withDoubtAnsweredAt(long index) {
        return new Policy(
                settings,
                settingsChanged,
                nextLedgerId,
                draining,
                revokedMembers,
                removed,
                revokedTokens,
                index,
                expiryWaitMinutes,
                formerRetention,
                shifts);
    }

    public Policy withExpiryWait(int minutes) {
        return new Policy(
                settings,
                settingsChanged,
                nextLedgerId,
                draining,
                revokedMembers,
                removed,
                revokedTokens,
                doubtAnsweredIndex,
                minutes,
                formerRetention,
                shifts);
    }

    public Policy with(FormerRetention restored) {
        return new Policy(
                settings,
                settingsChanged,
                nextLedgerId,
                draining,
                revokedMembers,
                removed,
                revokedTokens,
                doubtAnsweredIndex,
                expiryWaitMinutes,
                restored,
                shifts);
    }

    public Policy withShifts(List<Shift> changed) {
        return new Policy(
                settings,
                settingsChanged,
                nextLedgerId,
                draining,
                revokedMembers,
                removed,
                revokedTokens,
                doubtAnsweredIndex,
                expiryWaitMinutes,
                formerRetention,
                changed);
    }

    /** Removes the draining nodes that hold nothing any more. */
    public Policy withoutDrained(Set<String> holders) {
        return withDraining(draining.stream().filter(holders::contains).toList())
                .withRemoved(Stream.concat(removed.stream(), draining.stream().filter(node -> !holders.contains(node)))
                        .distinct()
                        .toList());
    }

    public Policy withRevokedTokens(List<Token> tokens) {
        return new Policy(
                settings,
                settingsChanged,
                nextLedgerId,
                draining,
                revokedMembers,
                removed,
                tokens,
                doubtAnsweredIndex,
                expiryWaitMinutes,
                formerRetention,
                shifts);
    }
}
