package hushcount.server.raft.host;

import hushcount.env.Environment;
import hushcount.server.raft.Continuity;
import hushcount.server.raft.FollowerLag;
import hushcount.server.raft.NotLeaderException;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.gate.Voters;
import hushcount.server.raft.link.FoldReport;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotFetcher;
import hushcount.server.raft.run.Inbox;
import hushcount.server.raft.run.RatisRun;
import hushcount.server.raft.run.ReplicaParts;
import hushcount.server.raft.standing.GateState;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.raft.standing.Successions;
import hushcount.server.store.FileCopier;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;

/** A replica as its owner and the other nodes see it, whether or not Ratis is running it at the moment. */
final class RatisReplica implements Replica {
    private static final Set<GroupLink.Method> ONLY_FROM_MEMBERS = Set.of(
            GroupLink.Method.APPEND,
            GroupLink.Method.HEARTBEAT,
            GroupLink.Method.VOTE,
            GroupLink.Method.OFFER_SNAPSHOT);

    /** Bounds the threads that a replica with a stuck disk can hold. */
    private static final int MOST_REQUESTS = 16;

    private final ReplicaParts parts;
    private final SnapshotFetcher fetcher;
    private final Supervisor supervisor;
    private final Voters voters;
    private final RaftMetrics metrics;
    private final Semaphore requests = new Semaphore(MOST_REQUESTS);
    /** These need no disk, and the others' gates need their answers most when this one's hangs. */
    private final Semaphore plainQuestions = new Semaphore(MOST_REQUESTS);

    RatisReplica(
            ReplicaParts parts, ReplicatedMachine machine, GroupView view, FileCopier copier, RaftMetrics metrics) {
        this.parts = parts;
        this.metrics = metrics;
        this.fetcher = new SnapshotFetcher(copier, parts.link().groupId(), parts.files(), machine);
        this.supervisor = new Supervisor(parts, machine, view, fetcher, metrics);
        GroupLink link = parts.link();
        this.voters =
                new Voters(Environment.SYSTEM, link.self(), link.groupId(), link.tuning(), link::standing, new Voter());
    }

    Voters voters() {
        return voters;
    }

    void goOnWithout(Set<String> dead) {
        parts.gate().trustDiskWithout(dead);
        voters.goOnWithout(dead);
    }

    ReplicaFiles files() {
        return parts.files();
    }

    Supervisor supervisor() {
        return supervisor;
    }

    @Override
    public CompletableFuture<byte[]> propose(byte[] entry) {
        if (entry.length > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException("an entry of " + entry.length + " bytes is over " + MAX_ENTRY_BYTES);
        }
        return asLeader(run -> {
            metrics.proposedBytes().inc(entry.length);
            return run.propose(entry);
        });
    }

    @Override
    public CompletableFuture<Void> readBarrier() {
        return asLeader(RatisRun::readBarrier);
    }

    @Override
    public boolean isLeader() {
        return supervisor.run().filter(RatisRun::isLeader).isPresent();
    }

    @Override
    public Optional<String> leaderHint() {
        return supervisor.run().flatMap(RatisRun::leaderHint);
    }

    @Override
    public void transferLeadership(String nodeId) {
        supervisor.run().ifPresent(run -> run.transferLeadership(nodeId));
    }

    @Override
    public void changeMembers(List<String> members) {
        if (members.isEmpty() || Set.copyOf(members).size() < members.size()) {
            throw new IllegalArgumentException("a group needs distinct members, not " + members);
        }
        voters.steerTowards(members);
    }

    @Override
    public boolean missesAVoter() {
        return voters.missOne();
    }

    @Override
    public void snapshotSoon() {
        parts.snapshotter().requestErasure();
    }

    @Override
    public void renewSnapshot() {
        parts.snapshotter().renew();
    }

    @Override
    public void shortenLog() {
        parts.snapshotter().hurry();
    }

    @Override
    public CompletableFuture<Void> continueAlone() {
        return supervisor.impose(List.of(parts.link().self()), true);
    }

    @Override
    public void allowCopies() {
        parts.gate().allowCopies();
    }

    @Override
    public boolean restsOnCopies() {
        return parts.gate().restsOnCopies();
    }

    @Override
    public Continuity continuity() {
        return parts.gate().continuity();
    }

    @Override
    public long indexAtStart() {
        return parts.gate().indexAtStart();
    }

    @Override
    public void adoptCopy() {
        parts.gate().adoptCopy();
    }

    @Override
    public long unappliedBytes() {
        return supervisor.run().map(run -> run.inbox().unappliedWeight()).orElse(0L);
    }

    @Override
    public Map<String, FollowerLag> followerLags() {
        return supervisor
                .run()
                .filter(RatisRun::isLeader)
                .map(RatisRun::followerLags)
                .orElse(Map.of());
    }

    @Override
    public ReplicaStatus status() {
        long snapshot = parts.files().snapshotLabel().position().getIndex();
        return supervisor
                .run()
                .flatMap(run -> run.readableStanding().map(standing -> status(run, standing, snapshot)))
                .orElseGet(() -> new ReplicaStatus(
                        ReplicaStatus.Role.STOPPED, 0, List.of(), false, -1, -1, snapshot, supervisor.problem()));
    }

    @Override
    public boolean hasCheckedFiles() {
        return !parts.files().stateFileCheck().isOwed();
    }

    /** Answers another node. Does not block. */
    CompletableFuture<byte[]> handle(GroupLink.Method method, byte[] request) {
        var run = supervisor.run();
        Semaphore permits =
                method == GroupLink.Method.STANDING && GroupLink.numberOf(request) == 0 ? plainQuestions : requests;
        if (run.isEmpty() || !permits.tryAcquire()) {
            String why = run.isEmpty() ? supervisor.problem() : "it is stuck";
            return CompletableFuture.failedFuture(new IOException("the replica does not answer: " + why));
        }
        supervisor.testifier().answeredCall();
        CompletableFuture<byte[]> answer = CompletableFuture.completedFuture(request)
                .thenComposeAsync(bytes -> dispatch(run.get(), method, bytes, permits), parts.pool());
        // Ratis never completes the appends that were waiting when its log failed.
        return Environment.SYSTEM.within(parts.link().tuning().patience(), answer);
    }

    /** The snapshot's files, for a follower. */
    FileCopier.Offer offerSnapshot() throws IOException {
        return FileCopier.Offer.wholeDirectory(
                parts.files().snapshot().orElseThrow(() -> new IOException("there is no snapshot")));
    }

    /** The same after a copy that failed. If the files have rotted, the check that this asks for leads to new ones. */
    FileCopier.Offer offerDoubtedSnapshot() throws IOException {
        supervisor.checkFilesSoon();
        return offerSnapshot();
    }

    /** Answers a replica that has folded, whether this one runs or not. Does not block. */
    CompletableFuture<byte[]> answerFolded(byte[] request) {
        if (!requests.tryAcquire()) {
            return CompletableFuture.failedFuture(new IOException("the replica does not answer: it is stuck"));
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return supervisor
                                .election()
                                .answer(FoldReport.Question.decode(request))
                                .encode();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    } finally {
                        requests.release();
                    }
                },
                parts.pool());
    }

    private CompletableFuture<byte[]> dispatch(
            RatisRun run, GroupLink.Method method, byte[] request, Semaphore permits) {
        Inbox inbox = run.inbox();
        try {
            if (ONLY_FROM_MEMBERS.contains(method) && isAlone(run)) {
                throw new IOException("this replica is its group's only member");
            }
            return switch (method) {
                case APPEND ->
                    inbox.append(body(AppendEntriesRequestProto.parser(), request))
                            .thenApply(MessageLite::toByteArray);
                case HEARTBEAT ->
                    inbox.heartbeat(body(AppendEntriesRequestProto.parser(), request))
                            .thenApply(MessageLite::toByteArray);
                case VOTE ->
                    CompletableFuture.completedFuture(inbox.vote(body(RequestVoteRequestProto.parser(), request))
                            .toByteArray());
                case TAKE_OVER ->
                    CompletableFuture.completedFuture(
                            inbox.takeOver(body(StartLeaderElectionRequestProto.parser(), request))
                                    .toByteArray());
                case TESTIMONY -> {
                    var in = new ByteReader(request);
                    in.skip(GroupLink.HEADER_BYTES);
                    long challenge = parts.gate().hear(in.readString(), in.readBytes());
                    yield CompletableFuture.completedFuture(
                            new ByteWriter().writeLong(challenge).toByteArray());
                }
                case SUCCESSION -> {
                    parts.files().learn(Successions.one(GroupLink.senderOf(request), GroupLink.numberOf(request)));
                    yield CompletableFuture.completedFuture(new byte[0]);
                }
                case SHRINK -> {
                    voters.shrinkNow();
                    yield CompletableFuture.completedFuture(new byte[0]);
                }
                case STANDING -> {
                    voters.askedBy(GroupLink.senderOf(request), run.leaderHint());
                    ReplicaStanding standing = run.standingFrom(GroupLink.numberOf(request));
                    yield CompletableFuture.completedFuture(
                            (requests.availablePermits() == 0 ? standing.asStuck() : standing).encode());
                }
                case DESCRIBE_SNAPSHOT ->
                    CompletableFuture.completedFuture(
                            parts.snapshotter().describe().encode());
                case BACKLOG ->
                    CompletableFuture.completedFuture(
                            new ByteWriter().writeLong(run.backlog().weight()).toByteArray());
                case OFFER_SNAPSHOT -> {
                    fetcher.offer(GroupLink.senderOf(request), GroupLink.numberOf(request));
                    yield CompletableFuture.completedFuture(new byte[0]);
                }
            };
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        } finally {
            permits.release();
        }
    }

    /** The members that an operator has written off may still run. They would learn the survivor's term, and elect a leader above it. */
    private boolean isAlone(RatisRun run) {
        List<String> self = List.of(parts.link().self());
        return supervisor.view().members().equals(self) && run.members().equals(Membership.of(self));
    }

    private static <T> T body(Parser<T> parser, byte[] request) {
        return GroupLink.parse(parser, request, GroupLink.HEADER_BYTES);
    }

    private <T> CompletableFuture<T> asLeader(Function<RatisRun, CompletableFuture<T>> action) {
        return supervisor
                .run()
                .filter(RatisRun::isLeader)
                .map(action)
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new NotLeaderException(parts.link().groupId(), leaderHint())));
    }

    private ReplicaStatus status(RatisRun run, ReplicaStanding standing, long snapshotIndex) {
        boolean gated = standing.gate() != GateState.OPEN;
        var following = run.driver().decides() ? ReplicaStatus.Role.FOLLOWER : ReplicaStatus.Role.LOADING;
        var working = run.isLeader() ? ReplicaStatus.Role.LEADER : following;
        return new ReplicaStatus(
                gated ? ReplicaStatus.Role.GATED : working,
                standing.term(),
                standing.members().all(),
                run.isSettled(standing.members()),
                standing.last().getIndex(),
                run.driver().appliedIndex(),
                snapshotIndex,
                gated ? parts.gate().reason() : supervisor.damage());
    }

    private final class Voter implements Voters.Local {
        @Override
        public Optional<ReplicaStanding> standing() {
            return supervisor.run().flatMap(RatisRun::readableStanding);
        }

        @Override
        public List<String> members() {
            return supervisor.view().members();
        }

        @Override
        public void propose(List<String> next) {
            supervisor.run().ifPresent(run -> run.changeMembers(next));
        }

        @Override
        public void resignTo(List<String> successors) {
            supervisor.run().ifPresent(run -> run.resignSoon(successors));
        }

        @Override
        public CompletableFuture<Void> impose(List<String> next) {
            return supervisor.impose(next, false);
        }

        @Override
        public CompletableFuture<Boolean> reaches(String node) {
            return parts.link().reaches(node);
        }

        @Override
        public boolean takesEntries(String node) {
            return supervisor.run().filter(run -> run.takesEntries(node)).isPresent();
        }

        @Override
        public void askToShrink(String leader) {
            parts.link().askToShrink(leader);
        }
    }
}
