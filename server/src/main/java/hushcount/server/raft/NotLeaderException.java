package hushcount.server.raft;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** This replica does not lead its group. If it led when an entry was proposed, that entry may still be applied. */
public final class NotLeaderException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final @Nullable String leader;

    public NotLeaderException(long groupId, Optional<String> leaderHint) {
        super(
                "not the leader of group " + groupId
                        + leaderHint.map(id -> "; try " + id).orElse(""),
                null,
                false,
                false);
        this.leader = leaderHint.orElse(null);
    }

    public Optional<String> leaderHint() {
        return Optional.ofNullable(leader);
    }
}
