package hushcount.server.raft.link;

import hushcount.rpc.RpcException;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.gate.Gate;
import hushcount.server.raft.log.EntryBytes;
import hushcount.server.raft.log.SnapshotFacts;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** One group's messages to other nodes. A request is a version byte, the group's id, and a body. */
public record GroupLink(Peers peers, long groupId, Tuning tuning) {
    static final int VERSION = 1;
    public static final int HEADER_BYTES = 1 + Long.BYTES;

    public enum Method {
        APPEND(PeerMethod.RAFT_APPEND),
        HEARTBEAT(PeerMethod.RAFT_HEARTBEAT),
        VOTE(PeerMethod.RAFT_VOTE),
        TAKE_OVER(PeerMethod.RAFT_TAKE_OVER),
        SHRINK(PeerMethod.RAFT_SHRINK),
        TESTIMONY(PeerMethod.RAFT_TESTIMONY),
        SUCCESSION(PeerMethod.RAFT_SUCCESSION),
        STANDING(PeerMethod.RAFT_STANDING),
        OFFER_SNAPSHOT(PeerMethod.RAFT_OFFER_SNAPSHOT),
        DESCRIBE_SNAPSHOT(PeerMethod.RAFT_DESCRIBE_SNAPSHOT),
        BACKLOG(PeerMethod.RAFT_BACKLOG);

        public final int number;

        Method(int number) {
            this.number = number;
        }
    }

    public String self() {
        return peers.self();
    }

    public GroupLink through(String relay) {
        return new GroupLink(new Detour(peers, relay), groupId, tuning);
    }

    /** Whether one member gets a prompt answer from another, however slow the way from here is. Never fails. */
    public CompletableFuture<Boolean> areNear(String one, String other) {
        return new GroupLink(new Detour(peers, one, tuning.patience()), groupId, tuning)
                .standing(other, 0, tuning.promptAnswer())
                .thenApply(Optional::isPresent);
    }

    public RaftGroupId ratisId() {
        return ratisIdOf(groupId);
    }

    public static RaftGroupId ratisIdOf(long groupId) {
        return RaftGroupId.valueOf(new UUID(1, groupId));
    }

    /** The head of a Ratis request. */
    public RaftRpcRequestProto route(String from, String to) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(from))
                .setReplyId(ByteString.copyFromUtf8(to))
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(ratisId()))
                .build();
    }

    public <T> CompletableFuture<T> call(Method method, String node, MessageLite request, Parser<T> replyParser) {
        byte[] bytes = new byte[HEADER_BYTES + request.getSerializedSize()];
        ByteBuffer.wrap(bytes).put((byte) VERSION).putLong(groupId);
        try {
            request.writeTo(CodedOutputStream.newInstance(bytes, HEADER_BYTES, request.getSerializedSize()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return send(method, node, bytes).thenApply(reply -> parse(replyParser, reply, 0));
    }

    /** Sends entries from where they lie. */
    public CompletableFuture<AppendEntriesReplyProto> append(
            String node, AppendEntriesRequestProto request, Duration timeout) {
        var payload = new Payload.Builder();
        payload.out().writeRaw(withNumber(0), 0, HEADER_BYTES);
        EntryBytes.share(request, payload);
        return peers.call(Peers.Lane.REPLICATION, node, Method.APPEND.number, payload.build(), timeout)
                .thenApply(reply -> parse(AppendEntriesReplyProto.parser(), reply, 0));
    }

    /** Asks for a replica's standing, after it has moved to the given term if it was behind. Empty if it is silent. */
    public CompletableFuture<Optional<ReplicaStanding>> standing(String node, long leastTerm) {
        return standing(node, leastTerm, tuning.electionTimeout());
    }

    public CompletableFuture<Optional<ReplicaStanding>> standing(String node, long leastTerm, Duration timeout) {
        return peers.call(Peers.Lane.CONTROL, node, Method.STANDING.number, withNumber(leastTerm), timeout)
                .thenApply(reply -> Optional.of(ReplicaStanding.decode(reply)))
                .exceptionally(_ -> Optional.empty());
    }

    public Gate.Survey survey() {
        return new Gate.Survey() {
            @Override
            public CompletableFuture<Optional<ReplicaStanding>> ask(String node, long leastTerm) {
                return standing(node, leastTerm);
            }

            @Override
            public CompletableFuture<Optional<ReplicaStanding>> askIfFolded(String node) {
                return FoldReport.Question.OF_ONLOOKER
                        .ask(GroupLink.this, node)
                        .thenApply(reply -> reply.map(
                                report -> report instanceof FoldReport.Folded fold ? fold.testimony() : null));
            }
        };
    }

    public CompletableFuture<SnapshotFacts> snapshotOf(String node) {
        return send(Method.DESCRIBE_SNAPSHOT, node, withNumber(0)).thenApply(SnapshotFacts::decode);
    }

    /** See {@code Backlog.weight}. */
    public CompletableFuture<Long> backlogOf(String node) {
        return send(Method.BACKLOG, node, withNumber(0)).thenApply(reply -> new ByteReader(reply).readLong());
    }

    /** Tells a follower that the entries it needs are gone, and that it can copy this node's snapshot. */
    public void offerSnapshot(String node, long index) {
        var _ = send(Method.OFFER_SNAPSHOT, node, withNumber(index));
    }

    public CompletableFuture<Boolean> reaches(String node) {
        return send(Method.STANDING, node, withNumber(0)).handle((_, failure) -> cameFromTheNode(failure));
    }

    public static boolean cameFromTheNode(@Nullable Throwable failure) {
        return failure == null || RpcException.is(RpcException.Kind.REMOTE, failure);
    }

    public CompletableFuture<byte[]> announceSuccession(String node, long number) {
        return send(Method.SUCCESSION, node, withNumber(number));
    }

    /** See {@code Testifier.Call}. */
    public CompletableFuture<Long> testify(String node, byte[] testimony) {
        byte[] request = new ByteWriter()
                .writeRaw(Arrays.copyOf(withNumber(0), HEADER_BYTES))
                .writeString(self())
                .writeBytes(testimony)
                .toByteArray();
        return send(Method.TESTIMONY, node, request).thenApply(reply -> new ByteReader(reply).readLong());
    }

    public void askToShrink(String leader) {
        var _ = send(Method.SHRINK, leader, withNumber(0));
    }

    public static long groupOf(byte[] request) {
        new ByteReader(request).expectVersion(VERSION, "Raft message");
        return ByteBuffer.wrap(request).getLong(1);
    }

    public static long numberOf(byte[] request) {
        return ByteBuffer.wrap(request).getLong(HEADER_BYTES);
    }

    public static String senderOf(byte[] request) {
        int start = HEADER_BYTES + Long.BYTES;
        return new String(request, start, request.length - start, StandardCharsets.UTF_8);
    }

    /** The message shares the array, so that entries are not copied. */
    public static <T> T parse(Parser<T> parser, byte[] bytes, int offset) {
        var input = UnsafeByteOperations.unsafeWrap(bytes, offset, bytes.length - offset)
                .newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] withNumber(long number) {
        byte[] sender = self().getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(HEADER_BYTES + Long.BYTES + sender.length)
                .put((byte) VERSION)
                .putLong(groupId)
                .putLong(number)
                .put(sender)
                .array();
    }

    private CompletableFuture<byte[]> send(Method method, String node, byte[] request) {
        return switch (method) {
            case VOTE, HEARTBEAT -> peers.call(Peers.Lane.CONTROL, node, method.number, request, tuning.patience());
            default -> peers.call(Peers.Lane.CONTROL, node, method.number, request, tuning.electionTimeout());
        };
    }
}
