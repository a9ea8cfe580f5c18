package hushcount.server.raft;

import java.util.List;

/** What the caller last said about a group; see {@link RaftHost#open}. */
record GroupView(List<String> members, boolean mayStartEmpty) {
    GroupView {
        members = List.copyOf(members);
        if (members.isEmpty()) {
            throw new IllegalArgumentException("a group needs a member");
        }
    }
}
