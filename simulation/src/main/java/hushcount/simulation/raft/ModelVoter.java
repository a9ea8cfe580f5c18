package hushcount.simulation.raft;

import hushcount.rpc.RpcException;
import hushcount.server.raft.Health;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.gate.Gate;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.Membership;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** One run of a replica as a follower and a candidate: Raft with pre-votes, behind the restart gate. Never blocks. */
final class ModelVoter {
    final ModelLink link;
    final ModelLog log;
    final Health health = new Health();

    private final Gate gate;
    private final Supplier<GroupView> view;
    private final Runnable wake;
    private @Nullable ModelLeader leadership;
    private String leader = "";
    private long heardNanos;
    private long electionNanos;

    /** Rises whenever the votes that were asked for are no longer wanted. */
    private long ballot;

    private long commitIndex;
    private long appliedIndex;
    /** Whether it applies its entries. Otherwise it passes over them. */
    boolean decides;

    /** Runs {@code wake} when there is more to apply, or the run has failed. */
    ModelVoter(
            ModelLink link, ModelLog log, Gate gate, Supplier<GroupView> view, Runnable wake, boolean succeedsLeader) {
        this.link = link;
        this.log = log;
        this.gate = gate;
        this.view = view;
        this.wake = wake;
        commitIndex = log.baseIndex();
        appliedIndex = commitIndex;
        postponeElection();
        electionNanos = succeedsLeader
                ? link.env().nanoTime() + link.tuning().heartbeat().toNanos()
                : electionNanos;
        watchLeader();
    }

    /** Present once the earlier leaders' entries are applied. */
    Optional<ModelLeader> asLeader() {
        return leadership != null && leadership.isReady() ? Optional.of(leadership) : Optional.empty();
    }

    Optional<String> leaderHint() {
        return leader.isEmpty() ? Optional.empty() : Optional.of(leader);
    }

    /** Before anything is logged, those that the replica was opened with. */
    Membership members() {
        return log.members().current().isEmpty() ? Membership.of(view.get().members()) : log.members();
    }

    boolean isSettled() {
        return !log.members().current().isEmpty() && !log.members().isChanging() && log.membersIndex() <= commitIndex;
    }

    long commitIndex() {
        return commitIndex;
    }

    long appliedIndex() {
        return appliedIndex;
    }

    /** As others are told it. */
    long reportedIndex() {
        return decides ? appliedIndex : -1;
    }

    long unappliedBytes() {
        long bytes = 0;
        for (long index = appliedIndex + 1; index <= log.lastIndex(); index++) {
            bytes += log.entry(index).data().length;
        }
        return bytes;
    }

    void commit(long index) {
        if (index > commitIndex) {
            commitIndex = index;
            wake.run();
        }
    }

    void applied(long index, byte[] answer) {
        appliedIndex = index;
        if (leadership != null) {
            leadership.applied(index, answer);
        }
    }

    void stop() {
        health.end();
        standDown();
    }

    /** A failed sync ends the run. */
    CompletableFuture<Void> sync() {
        return log.sync().whenComplete((_, failure) -> {
            if (failure != null) {
                health.fail(RpcException.unwrap(failure));
                stop();
                wake.run();
            }
        });
    }

    /** Follows a later term. */
    void observe(long term) {
        if (term > log.term()) {
            log.vote(term, "");
            standDown();
        }
    }

    void standDown() {
        ModelLeader ended = leadership;
        leadership = null;
        leader = "";
        ballot++;
        if (ended != null) {
            postponeElection();
            ended.end();
        }
    }

    /** The answer is the term, whether the log holds what came before the entries, its last index, and how far it could lead from. */
    CompletableFuture<byte[]> append(String sender, long term, ByteReader in, boolean heartbeat) {
        try {
            OptionalLong later = gate.outranksLeader(term);
            if (later.isPresent()) {
                return CompletableFuture.completedFuture(appendAnswer(later.getAsLong(), false));
            }
        } catch (IOException gated) {
            return CompletableFuture.failedFuture(gated);
        }
        if (!heartbeat
                && appliedIndex < commitIndex
                && unappliedBytes() > 2 * link.tuning().leastLogBytes()) {
            return CompletableFuture.failedFuture(new IOException("too many entries are waiting to be applied"));
        }
        boolean syncs = !heartbeat || term > log.term();
        TermIndex previous = ModelLink.readPosition(in);
        long leadersCommit = in.readSignedVarint();
        boolean fits = term >= log.term() && log.holds(previous);
        if (term >= log.term()) {
            observe(term);
            follow(sender);
        }
        long index = previous.getIndex();
        while (fits && in.hasRemaining()) {
            ModelEntry entry = ModelEntry.readFrom(in);
            if (!log.holds(TermIndex.valueOf(entry.term(), ++index))) {
                replace(index, entry);
            }
        }
        if (fits) {
            commit(Math.min(leadersCommit, index));
        }
        return syncs
                ? sync().thenApply(_ -> appendAnswer(log.term(), fits))
                : CompletableFuture.completedFuture(appendAnswer(log.term(), fits));
    }

    private byte[] appendAnswer(long term, boolean fits) {
        return new ByteWriter()
                .writeVarint(term)
                .writeBoolean(fits)
                .writeSignedVarint(log.lastIndex())
                .writeSignedVarint(gate.isOpen() && decides ? appliedIndex : Integer.MIN_VALUE)
                .toByteArray();
    }

    /** The answer is the term, and whether the vote is given. */
    CompletableFuture<byte[]> vote(String candidate, long term, ByteReader in) {
        boolean preVote = in.readBoolean();
        TermIndex last = ModelLink.readPosition(in);
        boolean loyal = leadership != null
                || (!leader.isEmpty()
                        && link.env().nanoTime() - heardNanos
                                < link.tuning().electionTimeout().toNanos());
        boolean admitted = gate.admitsCandidate(preVote, term, last) && !(preVote && loyal);
        if (admitted && !preVote) {
            observe(term);
        }
        boolean granted = admitted
                && term >= log.term()
                && last.compareTo(log.last()) >= 0
                && (preVote || log.votedFor().isEmpty() || log.votedFor().equals(candidate));
        if (granted && !preVote) {
            log.vote(term, candidate);
            postponeElection();
        }
        return sync().thenApply(_ ->
                new ByteWriter().writeVarint(log.term()).writeBoolean(granted).toByteArray());
    }

    /** At the leader's word, without a pre-vote. */
    void takeOver(long term) {
        if (term == log.term() && mayStand()) {
            stand();
        }
    }

    /** Only copies that were put back or rescued can differ in what they have committed. */
    private void replace(long index, ModelEntry entry) {
        if (index <= commitIndex) {
            IllegalStateException conflict =
                    new IllegalStateException("the leader's entry " + index + " replaces a committed one");
            health.fail(conflict);
            wake.run();
            throw conflict;
        }
        log.put(index, entry);
    }

    private void follow(String sender) {
        standDown();
        leader = sender;
        heardNanos = link.env().nanoTime();
        postponeElection();
    }

    private void postponeElection() {
        Tuning tuning = link.tuning();
        electionNanos = link.env().nanoTime()
                + link.env()
                        .random()
                        .nextLong(
                                tuning.electionTimeout().toNanos(),
                                tuning.longestElectionTimeout().toNanos());
    }

    private void watchLeader() {
        if (!health.isUp()) {
            return;
        }
        if (link.env().nanoTime() >= electionNanos) {
            postponeElection();
            if (leadership == null) {
                leader = "";
                if (mayStand()) {
                    canvass(true, this::stand);
                }
            }
        }
        link.env().schedule(Duration.ofNanos(electionNanos - link.env().nanoTime()), this::watchLeader);
    }

    private boolean mayStand() {
        return gate.isOpen() && leadership == null && members().all().contains(link.self());
    }

    private void stand() {
        standDown();
        postponeElection();
        log.vote(Math.max(log.term(), gate.floorTerm()) + 1, link.self());
        long asked = ballot;
        var _ = sync().thenRun(() -> {
            if (ballot == asked) {
                canvass(false, this::lead);
            }
        });
    }

    private void canvass(boolean preVote, Runnable onMajority) {
        long asked = ++ballot;
        Set<String> votes = new HashSet<>();
        Consumer<String> count = voter -> {
            if (ballot == asked && votes.add(voter) && members().hasMajorityIn(votes)) {
                ballot++;
                onMajority.run();
            }
        };
        ByteWriter request = ModelLink.write(link.request(log.term()).writeBoolean(preVote), log.last());
        for (String node : members().all()) {
            if (!node.equals(link.self())) {
                var _ = link.call(node, GroupLink.Method.VOTE, request).thenAccept(answer -> {
                    ByteReader in = new ByteReader(answer);
                    observe(in.readVarlong());
                    if (in.readBoolean()) {
                        count.accept(node);
                    }
                });
            }
        }
        count.accept(link.self());
    }

    private void lead() {
        leader = link.self();
        leadership = new ModelLeader(this);
        leadership.begin();
    }
}
