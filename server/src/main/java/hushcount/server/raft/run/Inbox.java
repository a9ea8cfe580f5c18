package hushcount.server.raft.run;

import hushcount.server.raft.Health;
import hushcount.server.raft.log.EntryLog;
import hushcount.server.raft.standing.Membership;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Passes other replicas' requests through the gate to Ratis. Its methods may block. */
public final class Inbox {
    private final RaftServer.Division division;
    private final ReplicaParts parts;
    private final Health health;
    private final ElectionTimeouts timeouts;
    private final Supplier<TermIndex> last;
    private final LongSupplier appliedIndex;
    private final PreVotes preVotes;
    /** Ratis cannot take two batches at once. */
    private final Semaphore batchTurn = new Semaphore(1);

    /** After a restart, the floor's term does this job. */
    private long borrowedVoteTerm;

    private @Nullable Grant lastGrant;

    private record Grant(String candidate, long term, RequestVoteReplyProto reply) {}

    Inbox(
            RaftServer.Division division,
            ReplicaParts parts,
            Health health,
            ElectionTimeouts timeouts,
            Supplier<TermIndex> last,
            LongSupplier appliedIndex) {
        this.appliedIndex = appliedIndex;
        this.timeouts = timeouts;
        this.last = last;
        this.division = division;
        this.parts = parts;
        this.health = health;
        this.preVotes = new PreVotes(division);
    }

    public CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request) throws IOException {
        OptionalLong later = parts.gate().outranksLeader(request.getLeaderTerm());
        if (later.isPresent()) {
            return depose(later.getAsLong());
        }
        noteAllowance(request);
        if (isTooFarBehind()) {
            throw new IOException("too many entries are waiting to be applied");
        }
        if (!batchTurn.tryAcquire()) {
            throw new IOException("the previous entries are still being written");
        }
        try {
            return ((EntryLog) division.getRaftLog())
                    .appendAndWrite(() -> passToRatis(keepingVoters(request)))
                    .whenComplete((_, _) -> batchTurn.release())
                    .thenApply(reply -> withProgress(confirmed(request, reply)));
        } catch (IOException | RuntimeException e) {
            batchTurn.release();
            throw e;
        }
    }

    /**
     * Ratis forgets each change of voters from a batch's first entry on, and then notes those of the batch again. That
     * loses one that follows the batch in the log, and shows older voters meanwhile. So the entries that the log holds are
     * left out up to its last change, unless Ratis will refuse the batch as committed.
     */
    private AppendEntriesRequestProto keepingVoters(AppendEntriesRequestProto request) {
        List<LogEntryProto> entries = request.getEntriesList();
        RaftLog log = division.getRaftLog();
        long lastChange = division.getRaftConf().getLogEntryIndex();
        if (entries.isEmpty() || entries.getFirst().getIndex() > lastChange) {
            return request;
        }
        List<TermIndex> held = entries.stream()
                .map(TermIndex::valueOf)
                .takeWhile(entry -> entry.getIndex() <= lastChange && entry.equals(log.getTermIndex(entry.getIndex())))
                .toList();
        return held.isEmpty() || held.getFirst().getIndex() <= log.getLastCommittedIndex()
                ? request
                : request.toBuilder()
                        .clearEntries()
                        .addAllEntries(entries.subList(held.size(), entries.size()))
                        .setPreviousLog(held.getLast().toProto())
                        .build();
    }

    public CompletableFuture<AppendEntriesReplyProto> heartbeat(AppendEntriesRequestProto request) throws IOException {
        OptionalLong later = parts.gate().outranksLeader(request.getLeaderTerm());
        if (later.isPresent()) {
            return depose(later.getAsLong());
        }
        noteAllowance(request);
        return passToRatis(request).thenApply(this::withProgress);
    }

    /** Raft has no use for a follower's commit index, so that field tells {@link Followers} how much of it is applied. */
    private AppendEntriesReplyProto withProgress(AppendEntriesReplyProto reply) {
        return reply.toBuilder().setFollowerCommit(appliedIndex.getAsLong()).build();
    }

    /** To the division itself, since the server in front of it would only look the group up again. */
    private CompletableFuture<AppendEntriesReplyProto> passToRatis(AppendEntriesRequestProto request)
            throws IOException {
        return ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request);
    }

    private void noteAllowance(AppendEntriesRequestProto request) {
        RaftRpcRequestProto route = request.getServerRequest();
        timeouts.stalls().told(route.getRequestorId().toStringUtf8(), Duration.ofMillis(route.getTimeoutMs()));
    }

    /** A candidate that asks for a vote to be {@linkplain Canvass confirmed} does not wait for the disk again. */
    public synchronized RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
        timeouts.voteTook(Duration.ofMillis(request.getServerRequest().getTimeoutMs()));
        if (request.getPreVote()) {
            return answer(request);
        }
        String candidate = request.getServerRequest().getRequestorId().toStringUtf8();
        if (lastGrant != null
                && lastGrant.candidate().equals(candidate)
                && lastGrant.term() == request.getCandidateTerm()
                && lastGrant.term() == division.getInfo().getCurrentTerm()) {
            return lastGrant.reply();
        }
        timeouts.votingBegins();
        try {
            var reply = answer(request);
            if (reply.getServerReply().getSuccess()) {
                lastGrant = new Grant(candidate, request.getCandidateTerm(), reply);
            }
            return reply;
        } finally {
            timeouts.votingEnds();
        }
    }

    private RequestVoteReplyProto answer(RequestVoteRequestProto request) throws IOException {
        if (!parts.gate()
                        .admitsCandidate(
                                request.getPreVote(),
                                request.getCandidateTerm(),
                                TermIndex.valueOf(request.getCandidateLastEntry()))
                || (!request.getPreVote() && request.getCandidateTerm() <= borrowedVoteTerm)) {
            // With the term, from which a candidate below the floor's term learns where to stand.
            return RequestVoteReplyProto.newBuilder()
                    .setServerReply(RaftRpcReplyProto.newBuilder()
                            .setReplyId(division.getId().toByteString()))
                    .setTerm(Math.max(parts.gate().floorTerm(), borrowedVoteTerm))
                    .build();
        }
        RequestVoteRequestProto known = underKnownName(request);
        if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
            wake(known.getServerRequest().getRequestorId().toStringUtf8());
        }
        RequestVoteReplyProto reply;
        if (request.getPreVote()) {
            reply = preVotes.answer(request.getServerRequest().getRequestorId().toStringUtf8(), known);
        } else {
            reply = division.getRaftServer().requestVote(known);
            parts.files().log().syncNames();
        }
        health.check();
        return reply;
    }

    public StartLeaderElectionReplyProto takeOver(StartLeaderElectionRequestProto request) throws IOException {
        if (!parts.gate().isOpen()) {
            throw new IOException("the restart gate keeps this replica from standing");
        }
        return division.getRaftServer().startLeaderElection(request);
    }

    /**
     * Ratis refuses a candidate that joined after this replica's log ends, or that is leaving, although the group may be
     * unable to elect anyone else. Such a candidate borrows a member's name for a new term, in which no further vote is given.
     */
    private RequestVoteRequestProto underKnownName(RequestVoteRequestProto request) {
        String self = parts.link().self();
        List<String> members = Membership.ids(division.getRaftConf().getCurrentPeers());
        String candidate = request.getServerRequest().getRequestorId().toStringUtf8();
        boolean newTerm = request.getPreVote()
                || request.getCandidateTerm() > division.getInfo().getCurrentTerm();
        if (members.contains(candidate) || !newTerm) {
            return request;
        }
        int lead = TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(last.get());
        // A leaver and a newcomer with equal logs each see the other as leaving, and may need each other's vote.
        boolean leaves = Membership.logged(division.getRaftConf()).previous().contains(candidate);
        if (lead < 0 || (lead == 0 && !leaves)) {
            return request;
        }
        if (!request.getPreVote()) {
            borrowedVoteTerm = request.getCandidateTerm();
        }
        // Its own name only if there is no other, since it may be voting for itself at this moment.
        String name = members.stream()
                .filter(member -> !member.equals(self))
                .findFirst()
                .orElse(self);
        return request.toBuilder()
                .setServerRequest(parts.link().route(name, self))
                .build();
    }

    public long unappliedWeight() {
        return ((EntryLog) division.getRaftLog())
                .weightBetween(division.getInfo().getLastAppliedIndex(), Long.MAX_VALUE);
    }

    /** A slow follower falls behind and later copies a snapshot. With nothing committed to apply, it must take more. */
    private boolean isTooFarBehind() {
        return unappliedWeight() > 2 * parts.snapshotter().weightLimit()
                && division.getInfo().getLastAppliedIndex()
                        < division.getRaftLog().getLastCommittedIndex();
    }

    private static CompletableFuture<AppendEntriesReplyProto> depose(long laterTerm) {
        return CompletableFuture.completedFuture(AppendEntriesReplyProto.newBuilder()
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setTerm(laterTerm)
                .build());
    }

    /** Ratis writes entries outside its lock, so a vote in a later term can slip in before its answer. */
    private AppendEntriesReplyProto confirmed(AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
        long last = (request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1) + request.getEntriesCount();
        boolean holds = health.isUp()
                && division.getInfo().getCurrentTerm() == request.getLeaderTerm()
                && parts.gate().floorTerm() <= request.getLeaderTerm()
                && division.getRaftLog().getFlushIndex() >= last;
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && !holds) {
            throw new IllegalStateException("the entries cannot be acknowledged now");
        }
        return reply;
    }

    /**
     * A replica that is joining or leaving does not vote in Ratis until a leader has spoken to it, although the election
     * may need its vote. An empty message in the present term stands in for that leader, who is then forgotten,
     * since a replica that has just heard from one refuses pre-votes.
     */
    private void wake(String candidate) throws IOException {
        RaftPeerId leader = division.getInfo().getLeaderId();
        division.getRaftServer()
                .appendEntries(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(parts.link()
                                .route(
                                        leader == null ? candidate : leader.toString(),
                                        parts.link().self()))
                        .setLeaderTerm(division.getInfo().getCurrentTerm())
                        .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                        .build());
        RatisInjector.forgetLeader(division);
    }
}
