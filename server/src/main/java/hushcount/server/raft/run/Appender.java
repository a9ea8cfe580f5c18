package hushcount.server.raft.run;

import hushcount.server.raft.Health;
import hushcount.server.raft.Replica;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.link.Terms;
import hushcount.server.raft.log.EntryLog;
import hushcount.server.raft.standing.MemberChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's thread for one follower. It keeps one batch of entries in flight, and beside it one heartbeat on the control
 * lane, so that a slow disk or link does not look like a dead node. Only an answer to a batch raises the match index.
 * A heartbeat that is overdue makes room for the next, but its answer still counts.
 */
final class Appender extends LogAppenderBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(Appender.class);
    private static final int BATCH_BYTES = 1 << 20;

    private final ReplicaParts parts;
    private final Health health;
    private final MemberChange change;
    private final Stalls stalls;
    private final String node;
    private final long term;
    private final long heartbeatNanos;
    private final long answerNanos;
    private final Semaphore wakeUps = new Semaphore(0);
    /** A dozen at most, since they time out. */
    private final Queue<Call> overdueHeartbeats = new ArrayDeque<>();

    private @Nullable Call batch;
    private @Nullable Call heartbeat;
    private long nextHeartbeatNanos = System.nanoTime();
    private volatile long announcedCommit = RaftLog.INVALID_LOG_INDEX;
    /** The commit of other entries rides on the next batch or heartbeat, which halves the messages of a busy group. */
    private volatile long lastUrgentIndex = RaftLog.INVALID_LOG_INDEX;
    /** After a failure, batches wait for an answered heartbeat, so that a dead follower costs next to nothing. */
    private boolean awaitingHeartbeat;

    private long lastSynced;
    private long diskKeptUpNanos = System.nanoTime();

    /** If it succeeds, the follower holds the leader's log up to {@code lastIndex}. */
    private record Call(long lastIndex, long sentNanos, CompletableFuture<AppendEntriesReplyProto> reply) {}

    Appender(
            RaftServer.Division server,
            LeaderState state,
            FollowerInfo follower,
            ReplicaParts parts,
            Health health,
            MemberChange change,
            Stalls stalls) {
        super(server, state, follower);
        this.parts = parts;
        this.health = health;
        this.change = change;
        this.stalls = stalls;
        this.node = follower.getId().toString();
        this.term = server.getInfo().getCurrentTerm();
        this.heartbeatNanos = parts.link().tuning().heartbeat().toNanos();
        this.answerNanos = parts.link().tuning().electionTimeout().toNanos();
    }

    @Override
    public void run() throws InterruptedException {
        // Ratis admits a newcomer only after this; here, the match index alone says whether it has caught up.
        getFollower().setAttemptedToInstallSnapshot();
        while (leads()) {
            long beganNanos = System.nanoTime();
            try {
                stepAndWait();
            } finally {
                // A round takes a heartbeat at most, unless this node stalls.
                stalls.waitedSince(beganNanos);
            }
        }
    }

    private void stepAndWait() throws InterruptedException {
        try {
            step();
        } catch (RaftLogIOException | RuntimeException e) {
            // Not passed on, since Ratis would then treat the follower as a newcomer for the rest of the term.
            recover(e);
        }
        long dueNanos = heartbeat == null ? nextHeartbeatNanos : heartbeat.sentNanos() + answerNanos;
        if (wakeUps.tryAcquire(Math.min(dueNanos - System.nanoTime(), heartbeatNanos), TimeUnit.NANOSECONDS)) {
            wakeUps.drainPermits();
        }
    }

    /** Comes with every new entry and every commit. Ratis's own signal is lost when it comes before the wait. */
    @Override
    public void notifyLogAppender() {
        if (announcedCommit < lastUrgentIndex || (getRaftLog().isOpened() && hasAppendEntries())) {
            wakeUps.release();
        }
    }

    // Only Ratis's read index uses call ids, and ReadBarriers replaces it.

    @Override
    public long getCallId() {
        return 0;
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Comparator.naturalOrder();
    }

    private boolean leads() {
        return health.isUp() && isRunning() && getServer().getInfo().getCurrentTerm() == term;
    }

    private void step() throws RaftLogIOException {
        if (batch != null && batch.reply().isDone()) {
            Call answered = batch;
            batch = null;
            batchAnswered(answered);
        }
        takeHeartbeatAnswers();
        long match = getFollower().getMatchIndex();
        if (ownDiskHangs(match)) {
            nextHeartbeatNanos = System.nanoTime() + heartbeatNanos;
            return;
        }
        if (batch == null && !awaitingHeartbeat && match < getRaftLog().getNextIndex() - 1) {
            sendBatch();
        }
        long commit = Math.min(getRaftLog().getLastCommittedIndex(), match);
        boolean commitIsNews = announcedCommit < Math.min(commit, lastUrgentIndex);
        if (heartbeat == null && (commitIsNews || System.nanoTime() >= nextHeartbeatNanos)) {
            nextHeartbeatNanos = System.nanoTime() + heartbeatNanos;
            announcedCommit = commit;
            heartbeat = send(GroupLink.Method.HEARTBEAT, getPrevious(match + 1), List.of());
        }
    }

    private void takeHeartbeatAnswers() {
        while (!overdueHeartbeats.isEmpty() && overdueHeartbeats.peek().reply().isDone()) {
            heartbeatAnswered(overdueHeartbeats.remove());
        }
        Call last = heartbeat;
        if (last != null && last.reply().isDone()) {
            heartbeat = null;
            heartbeatAnswered(last);
        } else if (last != null && System.nanoTime() - last.sentNanos() >= answerNanos) {
            heartbeat = null;
            overdueHeartbeats.add(last);
            reviewNewcomer();
        }
    }

    /** Ratis commits nothing that the leader has not synced. Such a leader falls silent, so that another is elected, unless
     * that would take its own vote, which needs the disk too. */
    private boolean ownDiskHangs(long match) {
        long synced = getRaftLog().getFlushIndex();
        if (synced >= match || synced != lastSynced) {
            lastSynced = synced;
            diskKeptUpNanos = System.nanoTime();
        }
        return System.nanoTime() - diskKeptUpNanos
                        > parts.link().tuning().diskStall().toNanos()
                && getServer().getRaftConf().getCurrentPeers().size() > 2;
    }

    private void recover(Exception failure) throws InterruptedException {
        if (leads()) {
            LOGGER.warn("Group {} cannot send entries to {}: {}", parts.link().groupId(), node, failure.toString());
            if (failure instanceof RaftLogIOException) {
                // A snapshot from memory replaces the unreadable part of the log.
                parts.snapshotter().request();
            }
            awaitingHeartbeat = true;
            TimeUnit.NANOSECONDS.sleep(heartbeatNanos);
        }
    }

    private void sendBatch() throws RaftLogIOException {
        EntryLog log = (EntryLog) getRaftLog();
        long next = getFollower().getNextIndex();
        long end = log.getNextIndex();
        TermIndex previous = getPrevious(next);
        List<LogEntryProto> entries = new ArrayList<>();
        for (long bytes = 0; next + entries.size() < end && bytes < BATCH_BYTES; ) {
            LogEntryProto entry = log.read(next + entries.size());
            if (entry == null) {
                break;
            }
            entries.add(entry);
            bytes += entry.getSerializedSize();
            if (entry.getStateMachineLogEntry().getLogData().size() <= Replica.URGENT_ENTRY_BYTES) {
                lastUrgentIndex = entry.getIndex();
            }
        }
        if ((previous == null && next > 0) || (entries.isEmpty() && next < end)) {
            parts.link()
                    .offerSnapshot(
                            node,
                            getServer().getStateMachine().getLatestSnapshot().getIndex());
            getFollower().setNextIndex(end);
            awaitingHeartbeat = true;
        } else {
            batch = send(GroupLink.Method.APPEND, previous, entries);
        }
    }

    private @Nullable Call send(GroupLink.Method method, @Nullable TermIndex previous, List<LogEntryProto> entries) {
        long lastIndex = (previous == null ? RaftLog.INVALID_LOG_INDEX : previous.getIndex()) + entries.size();
        long commit = Math.min(getRaftLog().getLastCommittedIndex(), lastIndex);
        // Checked after reading the log, which a later leader may have rewritten.
        if (!leads()) {
            return null;
        }
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(parts.link().route(parts.link().self(), node).toBuilder()
                        .setTimeoutMs(stalls.measured().toMillis()))
                .setLeaderTerm(term)
                .setLeaderCommit(commit)
                .setInitializing(isNewcomer())
                .addAllEntries(entries);
        if (previous != null) {
            request.setPreviousLog(previous.toProto());
        }
        if (commit > announcedCommit) {
            announcedCommit = commit;
        }
        long now = System.nanoTime();
        var reply = parts.link().call(method, node, request.build(), AppendEntriesReplyProto.parser());
        if (method == GroupLink.Method.HEARTBEAT) {
            stalls.time(node, reply);
        }
        var _ = reply.whenComplete((_, _) -> wakeUps.release());
        return new Call(lastIndex, now, reply);
    }

    private void batchAnswered(Call call) {
        AppendEntriesReplyProto reply = fromFollower(call);
        if (reply == null) {
            awaitingHeartbeat = true;
        } else if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            getFollower().updateMatchIndex(call.lastIndex());
            getFollower().updateNextIndex(call.lastIndex() + 1);
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        } else {
            // A follower that sends the leader forwards and backwards in turn must not make it spin.
            awaitingHeartbeat = reply.getNextIndex() >= getFollower().getNextIndex();
            resumeAt(reply.getNextIndex());
        }
    }

    private void heartbeatAnswered(Call call) {
        AppendEntriesReplyProto reply = fromFollower(call);
        if (reply == null || change.isCalledOff()) {
            reviewNewcomer();
        }
        if (reply == null) {
            return;
        }
        awaitingHeartbeat = false;
        boolean current = batch == null && call.lastIndex() == getFollower().getMatchIndex();
        if (current && reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY) {
            resumeAt(reply.getNextIndex());
        }
    }

    /** Ratis gives up on a silent newcomer only in this call or when idle, and changes no members until then. */
    private void reviewNewcomer() {
        if (isNewcomer()) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    /** The reply, if there is one and it accepts this leader. */
    private @Nullable AppendEntriesReplyProto fromFollower(Call call) {
        if (call.reply().isCompletedExceptionally()) {
            return null;
        }
        AppendEntriesReplyProto reply = call.reply().join();
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            // The inherited onFollowerTerm takes a lock, which a leader that steps down holds while it waits up to 5 s
            // for this thread. This call only queues an event.
            if (!getLeaderState().onFollowerTerm(getFollower(), reply.getTerm())) {
                // Ratis ignores a newcomer's term, and a refusal within this term. Either would last for good.
                long later = Math.max(reply.getTerm(), term + 1);
                parts.pool().execute(() -> Terms.raise(getServer(), parts.link(), later));
            }
            return null;
        }
        if (!change.isCalledOff() || !isNewcomer()) {
            getFollower().updateLastRpcResponseTime();
        }
        nextHeartbeatNanos = Math.max(nextHeartbeatNanos, call.sentNanos() + heartbeatNanos);
        return reply;
    }

    private boolean isNewcomer() {
        return getLeaderState().isFollowerBootstrapping(getFollower());
    }

    private void resumeAt(long nextIndex) {
        if (nextIndex <= getFollower().getMatchIndex()) {
            // The follower has lost entries that it acknowledged. No other call lowers the match index.
            getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        getFollower().setNextIndex(Math.min(nextIndex, getRaftLog().getNextIndex()));
    }
}
