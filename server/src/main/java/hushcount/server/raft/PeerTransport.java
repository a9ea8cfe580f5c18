package hushcount.server.raft;

import hushcount.rpc.RpcException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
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
    private long askedTerm;
    private long askedNanos;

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

    PeerTransport(ReplicaParts parts, Health health, MemberChange change) {
        this.change = change;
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
        if (!request.getPreVote()) {
            parts.files().log().syncNames();
        }
        long sinceNanos = request.getPreVote() ? System.nanoTime() : firstAsked(request.getCandidateTerm());
        var reply = call(GroupLink.Method.VOTE, request.getServerRequest(), request, RequestVoteReplyProto.parser());
        // The gate of a voter that has restarted waits this long, even if this process was paused.
        if (System.nanoTime() - sinceNanos
                >= parts.link().tuning().voteTimeout().toNanos()) {
            throw new IOException("the vote came too late");
        }
        // Ratis would shut a removed member down, which is the caller's decision, and would discard an empty voter's
        // vote, which the gate has made safe and a seeded group needs.
        return reply.toBuilder().clearShouldShutdown().clearLastEntry().build();
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return call(
                GroupLink.Method.TAKE_OVER,
                request.getServerRequest(),
                request,
                StartLeaderElectionReplyProto.parser());
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        return new Appender(server, state, follower, parts, health, change);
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

    private synchronized long firstAsked(long term) {
        if (term > askedTerm) {
            askedTerm = term;
            askedNanos = System.nanoTime();
        }
        return askedNanos;
    }

    private <T> T call(GroupLink.Method method, RaftRpcRequestProto route, MessageLite request, Parser<T> parser)
            throws IOException {
        health.check();
        try {
            return parts.link()
                    .call(method, route.getReplyId().toStringUtf8(), request, parser)
                    .get();
        } catch (ExecutionException e) {
            throw new IOException(RpcException.describe(e), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
