package hushcount.server.raft.standing;

import java.util.List;

/** What the caller last said about a group; see {@code RaftHost.open}. */
public record GroupView(List<String> members, boolean mayStartEmpty) {
    public GroupView {
        members = List.copyOf(members);
        if (members.isEmpty()) {
            throw new IllegalArgumentException("a group needs a member");
        }
    }
}
