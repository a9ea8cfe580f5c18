package hushcount.server.raft.run;

import hushcount.server.raft.BusyException;
import hushcount.server.raft.Health;
import hushcount.server.raft.NotLeaderException;
import hushcount.server.raft.Replica;
import hushcount.server.raft.link.GroupLink;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** The entries that this replica has proposed and not yet answered. */
final class Proposals {
    private static final long MOST_BYTES = 4L * Replica.MAX_ENTRY_BYTES;
    private static final int MOST_ENTRIES = 4096;

    private record Pending(int bytes, CompletableFuture<byte[]> answer) {}

    private final GroupLink link;
    private final Executor pool;
    private final Health health;
    private final ClientId clientId = ClientId.randomId();
    private final Map<Long, Pending> pending = new ConcurrentHashMap<>();
    private final AtomicLong pendingBytes = new AtomicLong();
    private long proposed;

    Proposals(GroupLink link, Executor pool, Health health) {
        this.link = link;
        this.pool = pool;
        this.health = health;
    }

    synchronized CompletableFuture<byte[]> propose(RaftServer.Division division, byte[] entry) {
        if (pending.size() >= MOST_ENTRIES
                || (entry.length > Replica.URGENT_ENTRY_BYTES && pendingBytes.get() + entry.length > MOST_BYTES)) {
            return CompletableFuture.failedFuture(new BusyException(link.groupId()));
        }
        return submit(division, entry);
    }

    void answer(StateMachineLogEntryProto entry, byte[] answer) {
        if (entry.getClientId().equals(clientId.toByteString())) {
            take(entry.getCallId()).ifPresent(future -> future.complete(answer));
        }
    }

    void failAll() {
        pending.keySet().forEach(this::fail);
    }

    private CompletableFuture<byte[]> submit(RaftServer.Division division, byte[] entry) {
        long callId = ++proposed;
        var answer = new CompletableFuture<byte[]>();
        pendingBytes.addAndGet(entry.length);
        pending.put(callId, new Pending(entry.length, answer));
        var request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(division.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(callId)
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            health.check();
            // The division itself, since the server in front of it only adds two changes of thread.
            var _ = ((RaftClientAsynchronousProtocol) division)
                    .submitClientRequestAsync(request)
                    .whenComplete((_, _) -> fail(callId));
        } catch (IOException | IllegalStateException e) {
            fail(callId);
        }
        return answer;
    }

    /** Does nothing to an answered entry. Fails on another thread, since Ratis may be holding its lock. */
    private void fail(long callId) {
        take(callId)
                .ifPresent(future -> pool.execute(
                        () -> future.completeExceptionally(new NotLeaderException(link.groupId(), Optional.empty()))));
    }

    private Optional<CompletableFuture<byte[]>> take(long callId) {
        Pending taken = pending.remove(callId);
        if (taken == null) {
            return Optional.empty();
        }
        pendingBytes.addAndGet(-taken.bytes());
        return Optional.of(taken.answer());
    }
}
