package hushcount.server.raft.run;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;

/**
 * Keeps a candidate that cannot win from blocking one that could. Ratis takes a pre-vote that it grants for a word from its
 * leader, and so would refuse the next candidate, and never stand while one keeps asking. Not thread-safe.
 */
final class PreVotes {
    private final RaftServer.Division division;
    private final Map<String, Long> lastGrantedTerms = new HashMap<>();

    PreVotes(RaftServer.Division division) {
        this.division = division;
    }

    /** @param candidate its own name, where the request may bear a borrowed one */
    RequestVoteReplyProto answer(String candidate, RequestVoteRequestProto request) throws IOException {
        // Ratis's own lock for its roles, so that no leader's word comes in between.
        synchronized (division) {
            Runnable rewindTimer = RatisInjector.markElectionTimer(division);
            var reply = division.getRaftServer().requestVote(request);
            if (reply.getServerReply().getSuccess()) {
                RatisInjector.forgetLeader(division);
                Long term = request.getCandidateTerm();
                // The first one in a term leaves the candidate the time to sync its own vote.
                if (Objects.equals(lastGrantedTerms.put(candidate, term), term)) {
                    rewindTimer.run();
                }
            }
            return reply;
        }
    }
}
