package hushcount.simulation.raft;

import hushcount.server.raft.BusyException;
import hushcount.server.raft.NotLeaderException;
import hushcount.server.raft.Replica;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.run.RatisRun;
import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.ratis.server.protocol.TermIndex;

/** One term as a leader: replication, commits, read barriers, changes of members and hand-overs. Never blocks. */
final class ModelLeader {
    private static final int APPEND_BYTES = 1 << 20;
    private static final long MOST_PENDING_BYTES = 4L * Replica.MAX_ENTRY_BYTES;

    private final ModelVoter replica;
    private final ModelLink link;
    private final ModelLog log;
    private final long term;
    private final long firstIndex;
    private final Map<String, Follower> followers = new TreeMap<>();
    private final NavigableMap<Long, CompletableFuture<byte[]>> proposals = new TreeMap<>();
    private final List<Barrier> barriers = new ArrayList<>();
    private long pendingBytes;
    private long round;
    private boolean ended;

    /** The members to change to once the newcomers have caught up, and when to give that up. */
    private List<String> staged = List.of();

    private long stagedUntilNanos;

    private record Barrier(long round, long index, CompletableFuture<Void> passed) {}

    private final class Follower {
        final String node;
        long nextIndex = log.lastIndex() + 1;
        long matchIndex = -1;
        long appliedIndex = Integer.MIN_VALUE;
        long answeredRound = -1;
        long heardNanos = link.env().nanoTime();

        boolean appending;

        /** It gets no entries until it has answered a heartbeat. */
        boolean doubted;

        /** Until then it is to take over as soon as it has every entry. */
        long successorUntilNanos;

        Follower(String node) {
            this.node = node;
        }
    }

    ModelLeader(ModelVoter replica) {
        this.replica = replica;
        link = replica.link;
        log = replica.log;
        term = log.term();
        firstIndex = log.lastIndex() + 1;
    }

    /** As in the product, the first entry repeats a change that is under way, or reverses it if this voter was leaving. */
    void begin() {
        Membership voters = replica.members();
        track(voters.all());
        add(ModelEntry.of(term, voters.current().contains(link.self()) ? voters : voters.reversed()));
        beat();
        checkMajority();
    }

    boolean isReady() {
        return replica.appliedIndex() >= firstIndex;
    }

    void end() {
        ended = true;
        NotLeaderException deposed = new NotLeaderException(link.groupId(), Optional.empty());
        List.copyOf(proposals.values()).forEach(proposal -> proposal.completeExceptionally(deposed));
        List.copyOf(barriers).forEach(barrier -> barrier.passed().completeExceptionally(deposed));
    }

    CompletableFuture<byte[]> propose(byte[] data) {
        if (data.length > Replica.URGENT_ENTRY_BYTES && pendingBytes + data.length > MOST_PENDING_BYTES) {
            return CompletableFuture.failedFuture(new BusyException(link.groupId()));
        }
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        pendingBytes += data.length;
        proposals.put(log.lastIndex() + 1, answer);
        add(new ModelEntry(term, Membership.NONE, data));
        return answer;
    }

    void applied(long index, byte[] answer) {
        CompletableFuture<byte[]> proposal = proposals.remove(index);
        if (proposal != null) {
            pendingBytes -= log.entry(index).data().length;
            proposal.complete(answer);
        }
        passBarriers();
    }

    CompletableFuture<Void> readBarrier() {
        Barrier barrier = new Barrier(++round, replica.commitIndex(), new CompletableFuture<>());
        barriers.add(barrier);
        followers.values().forEach(this::sendHeartbeat);
        passBarriers();
        return barrier.passed();
    }

    void handOver(String node) {
        Follower follower = followers.get(node);
        if (follower != null && log.members().current().contains(node)) {
            follower.successorUntilNanos =
                    link.env().nanoTime() + link.tuning().electionTimeout().toNanos();
            replicate(follower);
        }
    }

    /** Hands over to the first of these that answers and applies its log. */
    void resignTo(List<String> successors) {
        successors.stream()
                .filter(node -> followers.containsKey(node)
                        && isHeard(followers.get(node))
                        && followers.get(node).appliedIndex >= 0)
                // One whose disk hangs still answers, but never has the committed entries.
                .min(Comparator.comparing(
                        node -> Objects.requireNonNull(followers.get(node)).matchIndex < replica.commitIndex()))
                .ifPresent(this::handOver);
    }

    void changeMembers(List<String> target) {
        Membership members = log.members();
        if (!replica.isSettled() || !staged.isEmpty() || members.equals(Membership.of(target))) {
            return;
        }
        List<String> next = members.stepTowards(target);
        if (next.contains(link.self())) {
            staged = next;
            stagedUntilNanos = link.env().nanoTime() + link.tuning().patience().toNanos();
            track(next);
            advance();
        } else {
            resignTo(next.stream().filter(members.current()::contains).toList());
        }
    }

    private void track(List<String> nodes) {
        nodes.stream()
                .filter(node -> !node.equals(link.self()))
                .forEach(node -> followers.computeIfAbsent(node, Follower::new));
    }

    private void add(ModelEntry entry) {
        log.put(log.lastIndex() + 1, entry);
        var _ = replica.sync().thenRun(this::advance);
        followers.values().forEach(this::replicate);
    }

    private void beat() {
        if (!ended) {
            followers.values().forEach(this::sendHeartbeat);
            link.env().schedule(link.tuning().heartbeat(), this::beat);
        }
    }

    private void checkMajority() {
        if (ended) {
            return;
        }
        if (link.env().nanoTime() > stagedUntilNanos) {
            staged = List.of();
        }
        if (staged.isEmpty() && replica.isSettled()) {
            followers.keySet().retainAll(log.members().current());
        }
        if (hasMajority(true, this::isHeard)) {
            link.env().schedule(link.tuning().longestElectionTimeout(), this::checkMajority);
        } else {
            replica.standDown();
        }
    }

    private boolean isHeard(Follower follower) {
        return link.env().nanoTime() - follower.heardNanos
                < link.tuning().longestElectionTimeout().toNanos();
    }

    private boolean hasMajority(boolean withSelf, Predicate<Follower> test) {
        Set<String> nodes = new HashSet<>(withSelf ? List.of(link.self()) : List.of());
        followers.values().stream().filter(test).forEach(follower -> nodes.add(follower.node));
        return log.members().hasMajorityIn(nodes);
    }

    private ByteWriter appendAfter(long index) {
        TermIndex previous = index >= log.baseIndex() ? log.position(index) : ReplicaStanding.NOTHING;
        return ModelLink.write(link.request(term), previous).writeSignedVarint(replica.commitIndex());
    }

    private void sendHeartbeat(Follower follower) {
        long sentRound = round;
        long previous = follower.matchIndex;
        var _ = link.call(follower.node, GroupLink.Method.HEARTBEAT, appendAfter(previous))
                .thenAccept(answer -> {
                    take(follower, previous, answer);
                    follower.answeredRound = Math.max(follower.answeredRound, sentRound);
                    follower.doubted = false;
                    replicate(follower);
                    passBarriers();
                });
    }

    private void replicate(Follower follower) {
        if (ended || !follower.equals(followers.get(follower.node)) || follower.appending || follower.doubted) {
            return;
        }
        if (follower.nextIndex <= log.baseIndex()) {
            var _ = link.call(
                    follower.node,
                    GroupLink.Method.OFFER_SNAPSHOT,
                    link.request(term).writeVarint(log.baseIndex()));
        }
        if (follower.matchIndex < log.lastIndex()) {
            sendEntries(follower);
        } else if (link.env().nanoTime() < follower.successorUntilNanos
                && follower.appliedIndex >= log.lastIndex() - RatisRun.HANDOVER_LAG_ENTRIES) {
            follower.successorUntilNanos = 0;
            var _ = link.call(follower.node, GroupLink.Method.TAKE_OVER, link.request(term));
        }
    }

    private void sendEntries(Follower follower) {
        boolean needsSnapshot = follower.nextIndex <= log.baseIndex();
        long previous = Math.max(follower.nextIndex - 1, log.baseIndex());
        ByteWriter request = appendAfter(previous);
        long index = previous;
        while (!needsSnapshot && index < log.lastIndex() && request.size() < APPEND_BYTES) {
            log.entry(++index).writeTo(request);
        }
        long last = index;
        follower.appending = true;
        var _ = link.call(follower.node, GroupLink.Method.APPEND, request).whenComplete((answer, _) -> {
            follower.appending = false;
            follower.doubted = answer == null || needsSnapshot;
            if (answer != null && take(follower, previous, answer)) {
                follower.nextIndex = last + 1;
                follower.matchIndex = last;
                advance();
            }
            replicate(follower);
        });
    }

    /** Returns whether the follower held the previous entry. One that has lost its disk may hold less than it once said. */
    private boolean take(Follower follower, long previous, byte[] answer) {
        ByteReader in = new ByteReader(answer);
        replica.observe(in.readVarlong());
        follower.heardNanos = link.env().nanoTime();
        boolean fits = in.readBoolean();
        long lastIndex = in.readSignedVarint();
        follower.appliedIndex = in.readSignedVarint();
        if (!fits || lastIndex < previous) {
            follower.nextIndex = Math.min(follower.nextIndex, Math.min(previous, lastIndex + 1));
            follower.matchIndex = Math.min(follower.matchIndex, follower.nextIndex - 1);
        }
        return fits && !ended;
    }

    private void advance() {
        long committed = replica.commitIndex();
        for (long index = log.lastIndex(); !ended && index > replica.commitIndex() && index >= firstIndex; index--) {
            long wanted = index;
            if (hasMajority(log.synced().getIndex() >= index, follower -> follower.matchIndex >= wanted)) {
                replica.commit(index);
            }
        }
        if (ended) {
            return;
        }
        Membership members = log.members();
        if (members.isChanging() && log.membersIndex() <= replica.commitIndex()) {
            // As in Ratis, those that leave are never sent the entry that ends the change.
            followers.keySet().retainAll(members.current());
            add(ModelEntry.of(term, Membership.of(members.current())));
        } else if (!staged.isEmpty()
                && followers.values().stream()
                        .allMatch(follower -> members.current().contains(follower.node)
                                || !staged.contains(follower.node)
                                || follower.matchIndex >= committed)) {
            add(ModelEntry.of(term, new Membership(staged, members.current())));
            staged = List.of();
        } else if (replica.commitIndex() > committed
                && log.entry(replica.commitIndex()).data().length <= Replica.URGENT_ENTRY_BYTES) {
            followers.values().forEach(this::sendHeartbeat);
        }
    }

    private void passBarriers() {
        while (!ended && !barriers.isEmpty()) {
            Barrier oldest = barriers.getFirst();
            if (replica.appliedIndex() < oldest.index()
                    || !hasMajority(true, follower -> follower.answeredRound >= oldest.round())) {
                return;
            }
            barriers.removeFirst().passed().complete(null);
        }
    }
}
