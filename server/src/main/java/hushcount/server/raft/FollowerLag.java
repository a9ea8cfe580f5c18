package hushcount.server.raft;

/**
 * How far a follower is behind, as its leader sees it. An entry is done once the follower has both logged and applied it.
 *
 * @param doneBytes a position in the leader's log, of which only changes mean anything. It stays 0 while the follower needs entries
 *     that the log no longer has.
 * @param behindBytes of committed entries after that position
 */
public record FollowerLag(long doneBytes, long behindBytes) {}
