package hushcount.server.raft.run;

import hushcount.server.raft.Health;
import hushcount.server.raft.Replica;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.link.Terms;
import hushcount.server.raft.log.EntryLog;
import hushcount.server.raft.standing.MemberChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a leader sends to one follower. It keeps one batch of entries in flight, and beside it one heartbeat on the control
 * lane, so that a slow disk or link does not look like a dead node. Only an answer to a batch raises the match index.
 * A heartbeat that is overdue makes room for the next, but its answer still counts.
 *
 * <p>It has no thread of its own. The node's {@link AppenderThread} sends, and an answer is taken by the thread that
 * received it. So nothing here may block: entries that have left memory are read by the pool.
 */
final class Appender extends LogAppenderBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(Appender.class);

    private final ReplicaParts parts;
    private final Health health;
    private final MemberChange change;
    private final Followers followers;
    private final Stalls stalls;
    private final BatchLimits batches;
    private final String node;
    private final long term;
    private final long heartbeatNanos;
    private final long answerNanos;
    private final RaftRpcRequestProto route;

    private volatile boolean stopped;
    private volatile boolean woken;
    private volatile long dueNanos = System.nanoTime();
    private long steppedNanos = dueNanos;

    /** A batch is being read from the disk, or awaits its answer. */
    private boolean batchUnderWay;

    /** No batch was answered since the last heartbeat. */
    private boolean idle;
    /** It sends nothing until the next step, because its own disk hangs or the last step failed. */
    private boolean silenced;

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

    private interface EntrySource<E extends Exception> {
        @Nullable
        LogEntryProto entryAt(long index) throws E;
    }

    Appender(
            RaftServer.Division server,
            LeaderState state,
            FollowerInfo follower,
            ReplicaParts parts,
            Health health,
            MemberChange change,
            Followers followers,
            Stalls stalls) {
        super(server, state, follower);
        this.parts = parts;
        this.health = health;
        this.change = change;
        this.followers = followers;
        this.stalls = stalls;
        this.batches = new BatchLimits(parts.link().tuning());
        this.node = follower.getId().toString();
        this.route = parts.link().route(parts.link().self(), node);
        this.term = server.getInfo().getCurrentTerm();
        this.heartbeatNanos = parts.link().tuning().heartbeat().toNanos();
        this.answerNanos = parts.link().tuning().electionTimeout().toNanos();
    }

    @Override
    public void start() {
        // Ratis admits a newcomer only after this; here, the match index alone says whether it has caught up.
        getFollower().setAttemptedToInstallSnapshot();
        // Ratis takes a newcomer's log to be empty. A member that was only away would then copy a whole snapshot in
        // vain.
        if (getFollower().getNextIndex() == RaftLog.LEAST_VALID_LOG_INDEX) {
            getFollower().setNextIndex(getRaftLog().getNextIndex());
        }
        parts.appenders().add(this);
    }

    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        stopped = true;
        parts.appenders().remove(this);
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    @Override
    public void run() {
        throw new UnsupportedOperationException("an appender has no thread of its own");
    }

    /** When {@link #sendWhatIsDue} must be called at the latest. */
    long dueNanos() {
        return dueNanos;
    }

    /** @param isBeat whether some group of this node is due to send a heartbeat */
    synchronized void sendWhatIsDue(boolean isBeat) {
        if (!woken && !isBeat) {
            return;
        }
        woken = false;
        // Steps are a heartbeat apart at most, unless this node stalls.
        stalls.waitedSince(steppedNanos);
        steppedNanos = System.nanoTime();
        if (isBeat && idle && nextHeartbeatNanos - steppedNanos < heartbeatNanos * 3 / 4) {
            nextHeartbeatNanos = steppedNanos;
        }
        whileLeading(this::step);
    }

    /** Every change of its state goes through here. */
    private synchronized void whileLeading(Runnable action) {
        if (!leads()) {
            parts.appenders().remove(this);
            return;
        }
        try {
            action.run();
        } catch (RuntimeException | Error e) {
            recover(e);
        }
        long before = dueNanos;
        long overdueNanos = heartbeat == null ? nextHeartbeatNanos : heartbeat.sentNanos() + answerNanos;
        // An answer nearly always comes before the next heartbeat's time, and then need not wake the thread.
        dueNanos = nextHeartbeatNanos > steppedNanos
                ? nextHeartbeatNanos
                : Math.min(overdueNanos, steppedNanos + heartbeatNanos);
        if (dueNanos < before || (leads() && (isBatchDue() || (heartbeat == null && isCommitNews())))) {
            wake();
        }
    }

    private void wake() {
        woken = true;
        parts.appenders().wake();
    }

    /** Comes with every new entry and every commit. Ratis's own signal is lost when it comes before the wait. */
    @Override
    public void notifyLogAppender() {
        if (announcedCommit < lastUrgentIndex || (getRaftLog().isOpened() && hasAppendEntries())) {
            wake();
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
        return !stopped && health.isUp() && isRunning() && getServer().getInfo().getCurrentTerm() == term;
    }

    private void step() {
        if (heartbeat != null && steppedNanos - heartbeat.sentNanos() >= answerNanos) {
            heartbeat = null;
            reviewNewcomer();
        }
        long match = getFollower().getMatchIndex();
        silenced = ownDiskHangs(match);
        if (silenced) {
            nextHeartbeatNanos = steppedNanos + heartbeatNanos;
            return;
        }
        if (isBatchDue()) {
            beginBatch();
        }
        if (heartbeat == null && (isCommitNews() || steppedNanos >= nextHeartbeatNanos)) {
            nextHeartbeatNanos = steppedNanos + heartbeatNanos;
            announcedCommit = Math.min(getRaftLog().getLastCommittedIndex(), match);
            idle = true;
            heartbeat = send(GroupLink.Method.HEARTBEAT, getPrevious(match + 1), List.of());
            whenAnswered(heartbeat, this::heartbeatAnswered);
        }
    }

    private boolean isBatchDue() {
        return !silenced
                && !batchUnderWay
                && !awaitingHeartbeat
                && getFollower().getMatchIndex() < getRaftLog().getNextIndex() - 1;
    }

    private boolean isCommitNews() {
        long commit =
                Math.min(getRaftLog().getLastCommittedIndex(), getFollower().getMatchIndex());
        return !silenced && announcedCommit < Math.min(commit, lastUrgentIndex);
    }

    private void whenAnswered(@Nullable Call call, Consumer<Call> action) {
        if (call != null) {
            var _ = call.reply().whenComplete((_, _) -> whileLeading(() -> action.accept(call)));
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

    /** Rests for a heartbeat. Ratis is not told, since it would treat the follower as a newcomer for the rest of the term. */
    private void recover(Throwable failure) {
        if (leads()) {
            LOGGER.warn("Group {} cannot send entries to {}: {}", parts.link().groupId(), node, failure.toString());
            if (failure instanceof RaftLogIOException) {
                // A snapshot from memory replaces the unreadable part of the log.
                parts.snapshotter().request();
            }
        }
        awaitingHeartbeat = true;
        silenced = true;
        nextHeartbeatNanos = System.nanoTime() + heartbeatNanos;
    }

    private void beginBatch() {
        EntryLog log = (EntryLog) getRaftLog();
        long next = getFollower().getNextIndex();
        long end = log.getNextIndex();
        List<LogEntryProto> cached = gather(next, end, log::cached);
        if (!cached.isEmpty() || next >= end) {
            sendBatch(next, end, cached);
            return;
        }
        parts.pool().execute(() -> {
            Runnable outcome = readBatch(log, next, end);
            whileLeading(() -> {
                batchUnderWay = false;
                outcome.run();
            });
        });
        batchUnderWay = true;
    }

    /** Waits for the disk, and returns what is then to be done. */
    private Runnable readBatch(EntryLog log, long next, long end) {
        try {
            List<LogEntryProto> entries = gather(next, end, log::read);
            return () -> sendBatch(next, end, entries);
        } catch (RaftLogIOException | RuntimeException | Error e) {
            return () -> recover(e);
        }
    }

    /** A batch's worth of entries from an index on, up to the first that the source lacks. */
    private <E extends Exception> List<LogEntryProto> gather(long next, long end, EntrySource<E> source) throws E {
        List<LogEntryProto> entries = new ArrayList<>();
        for (long bytes = 0; next + entries.size() < end && bytes < batches.bytes(); ) {
            LogEntryProto entry = source.entryAt(next + entries.size());
            if (entry == null) {
                break;
            }
            entries.add(entry);
            bytes += entry.getSerializedSize();
        }
        return entries;
    }

    private void sendBatch(long next, long end, List<LogEntryProto> entries) {
        for (LogEntryProto entry : entries) {
            if (entry.getStateMachineLogEntry().getLogData().size() <= Replica.URGENT_ENTRY_BYTES) {
                lastUrgentIndex = entry.getIndex();
            }
        }
        TermIndex previous = getPrevious(next);
        if ((previous == null && next > 0) || (entries.isEmpty() && next < end)) {
            parts.link()
                    .offerSnapshot(
                            node,
                            getServer().getStateMachine().getLatestSnapshot().getIndex());
            getFollower().setNextIndex(end);
            awaitingHeartbeat = true;
        } else {
            Call batch = send(GroupLink.Method.APPEND, previous, entries);
            batchUnderWay = true;
            whenAnswered(batch, this::batchAnswered);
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
                .setServerRequest(
                        route.toBuilder().setTimeoutMs(stalls.measured().toMillis()))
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
        if (method == GroupLink.Method.APPEND) {
            return new Call(lastIndex, now, parts.link().append(node, request.build(), batches.timeout()));
        }
        var reply = parts.link().call(method, node, request.build(), AppendEntriesReplyProto.parser());
        stalls.time(node, reply);
        return new Call(lastIndex, now, reply);
    }

    private void batchAnswered(Call call) {
        batchUnderWay = false;
        Duration took = Duration.ofNanos(System.nanoTime() - call.sentNanos());
        batches.fitTo(took);
        AppendEntriesReplyProto reply = fromFollower(call);
        if (reply == null) {
            awaitingHeartbeat = true;
        } else if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            getFollower().updateMatchIndex(call.lastIndex());
            getFollower().updateNextIndex(call.lastIndex() + 1);
            noteProgress(reply);
            followers.tookForABatch(node, took);
            followers.roundTrips.answered(node, term, call.sentNanos(), /* neededDisk= */ true);
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
            // A busy group's next entry is often a moment late, and a heartbeat before it would double the messages.
            nextHeartbeatNanos = Math.max(nextHeartbeatNanos, call.sentNanos() + heartbeatNanos * 5 / 4);
            idle = false;
        } else {
            // A follower that sends the leader forwards and backwards in turn must not make it spin.
            awaitingHeartbeat = reply.getNextIndex() >= getFollower().getNextIndex();
            resumeAt(reply.getNextIndex());
        }
    }

    private void noteProgress(AppendEntriesReplyProto reply) {
        long match = getFollower().getMatchIndex();
        followers.hear(
                node,
                term,
                match,
                reply.getFollowerCommit(),
                match >= getRaftLog().getNextIndex() - 1);
    }

    private void heartbeatAnswered(Call call) {
        if (call.equals(heartbeat)) {
            heartbeat = null;
        }
        AppendEntriesReplyProto reply = fromFollower(call);
        if (reply == null || change.isCalledOff()) {
            reviewNewcomer();
        }
        if (reply == null) {
            return;
        }
        awaitingHeartbeat = false;
        followers.roundTrips.answered(node, term, call.sentNanos(), /* neededDisk= */ false);
        noteProgress(reply);
        boolean current = !batchUnderWay && call.lastIndex() == getFollower().getMatchIndex();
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
            // The inherited onFollowerTerm takes Ratis's lock, which is held while a vote is synced.
            // This call only queues an event.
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
