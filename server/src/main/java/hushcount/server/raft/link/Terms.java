package hushcount.server.raft.link;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a replica to a later term, for which Ratis has no call. */
public final class Terms {
    private static final Logger LOGGER = LoggerFactory.getLogger(Terms.class);

    private Terms() {}

    /** Has the replica ask itself for a vote with an empty log. It may not work, so callers read the term afterwards. */
    public static void raise(RaftServer.Division division, GroupLink link, long term) {
        if (division.getInfo().getCurrentTerm() >= term) {
            return;
        }
        try {
            division.getRaftServer()
                    .requestVote(RequestVoteRequestProto.newBuilder()
                            .setServerRequest(link.route(link.self(), link.self()))
                            .setCandidateTerm(term)
                            .build());
        } catch (IOException e) {
            LOGGER.debug("Group {} stays in its term", link.groupId(), e);
        }
    }
}
