package hushcount.server.raft.run;

import hushcount.env.Environment;
import hushcount.rpc.RpcException;
import hushcount.server.raft.Health;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.standing.MemberChange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** Ratis's way to other nodes: the peer connections that everything else uses, with the gate in front of candidacy. */
final class PeerTransport implements ServerFactory, RaftServerRpc {
    private static final String PARAMETER = "transport";

    private final ReplicaParts parts;
    private final Health health;
    private final MemberChange change;
    private final Followers followers;
    private final Supplier<ElectionTimeouts> timeouts;
    private @Nullable Canvass canvass;

    /** Ratis makes this by name. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(PARAMETER, PeerTransport.class);
        }
    }

    PeerTransport(
            ReplicaParts parts,
            Health health,
            MemberChange change,
            Followers followers,
            Supplier<ElectionTimeouts> timeouts) {
        this.timeouts = timeouts;
        this.change = change;
        this.followers = followers;
        this.parts = parts;
        this.health = health;
    }

    Parameters asParameters() {
        var parameters = new Parameters();
        parameters.put(PARAMETER, this, PeerTransport.class);
        return parameters;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        health.canvassed();
        if (!parts.gate().isOpen()
                || !parts.gate()
                        .admitsCandidate(
                                request.getPreVote(),
                                request.getCandidateTerm(),
                                TermIndex.valueOf(request.getCandidateLastEntry()))) {
            throw new IOException("the restart gate keeps this replica from standing");
        }
        var reply = request.getPreVote() ? seekPreVote(request) : seekVote(request);
        // Ratis would shut a removed member down, which is the caller's decision, and would discard an empty voter's
        // vote, which the gate has made safe and a seeded group needs.
        return reply.toBuilder().clearShouldShutdown().clearLastEntry().build();
    }

    /** Does not wait, since the thread that takes a follower's answer may call it. Ratis only logs the reply. */
    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        var _ = send(
                GroupLink.Method.TAKE_OVER,
                request.getServerRequest(),
                request,
                StartLeaderElectionReplyProto.parser());
        return StartLeaderElectionReplyProto.getDefaultInstance();
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        // No other call hands over a new leader's state before it writes its first entry.
        RatisInjector.keepOldVoters(server, state);
        return new Appender(
                server,
                state,
                follower,
                parts,
                health,
                change,
                followers,
                timeouts.get().stalls());
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("the appender sends entries itself");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("followers fetch snapshots with the file copier");
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public @Nullable InetSocketAddress getInetSocketAddress() {
        return null;
    }

    // The connections belong to the node.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

    @Override
    public void close() {}

    /** It needs no disk, so a late answer comes from a member that has stalled. */
    private RequestVoteReplyProto seekPreVote(RequestVoteRequestProto request) throws IOException {
        long startNanos = System.nanoTime();
        var answer = ask(request);
        timeouts.get().stalls().time(voterOf(request.getServerRequest()), answer);
        var _ = answer.thenRun(() -> timeouts.get().voteTookSince(startNanos));
        return await(answer);
    }

    private RequestVoteReplyProto seekVote(RequestVoteRequestProto request) throws IOException {
        long startNanos = System.nanoTime();
        try {
            parts.files().log().syncNames();
        } finally {
            timeouts.get().voteTookSince(startNanos);
        }
        Canvass votes = canvassOf(request.getCandidateTerm());
        var reply = awaitVote(request, startNanos);
        if (reply.getServerReply().getSuccess()) {
            for (String voter : votes.grantedBy(voterOf(request.getServerRequest()))) {
                var again = request.toBuilder()
                        .setServerRequest(parts.link().route(parts.link().self(), voter))
                        .build();
                if (!awaitVote(again, startNanos).getServerReply().getSuccess()) {
                    throw new IOException("the vote came too late");
                }
            }
        }
        return reply;
    }

    /** An answer is timed even if it comes after its round. */
    private RequestVoteReplyProto awaitVote(RequestVoteRequestProto request, long startNanos) throws IOException {
        var answer = ask(request);
        var _ = answer.thenRun(() -> timeouts.get().voteTookSince(startNanos));
        return await(answer);
    }

    private synchronized Canvass canvassOf(long term) throws IOException {
        if (canvass == null || term > canvass.term()) {
            canvass =
                    new Canvass(Environment.SYSTEM, term, parts.link().tuning().voteTimeout());
        }
        if (term < canvass.term()) {
            throw new IOException("that election is over");
        }
        return canvass;
    }

    private CompletableFuture<RequestVoteReplyProto> ask(RequestVoteRequestProto request) throws IOException {
        var timed = request.toBuilder()
                .setServerRequest(request.getServerRequest().toBuilder()
                        .setTimeoutMs(timeouts.get().slowestVote().toMillis()))
                .build();
        return send(GroupLink.Method.VOTE, request.getServerRequest(), timed, RequestVoteReplyProto.parser())
                .whenComplete((_, _) -> health.canvassed());
    }

    private <T> CompletableFuture<T> send(
            GroupLink.Method method, RaftRpcRequestProto route, MessageLite request, Parser<T> parser)
            throws IOException {
        health.check();
        return parts.link().call(method, voterOf(route), request, parser);
    }

    private static String voterOf(RaftRpcRequestProto route) {
        return route.getReplyId().toStringUtf8();
    }

    private static <T> T await(CompletableFuture<T> answer) throws IOException {
        try {
            return answer.get();
        } catch (ExecutionException e) {
            throw new IOException(RpcException.describe(e), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
