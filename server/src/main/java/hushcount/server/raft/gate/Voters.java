package hushcount.server.raft.gate;

import hushcount.env.Environment;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.standing.FloorRule;
import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.raft.standing.VoterRule;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks who of a group is alive, and has its voters follow the {@link VoterRule}. No method blocks. */
public final class Voters {
    private static final Logger LOGGER = LoggerFactory.getLogger(Voters.class);

    /** This node's replica. */
    public interface Local {
        /** Empty while it does not run. */
        Optional<ReplicaStanding> standing();

        /** The last settled placement, as its owner knows it. */
        List<String> members();

        /** Starts a change through the log, if it leads and no other is under way. */
        void propose(List<String> voters);

        /** If it leads, offers the lead to each of these in turn. */
        void resignTo(List<String> successors);

        /** Changes its own log as if the group had agreed. */
        CompletableFuture<Void> impose(List<String> voters);

        /** Whether that node answers at all, if only to say that its replica is not running. Never fails. */
        CompletableFuture<Boolean> reaches(String node);

        /** Whether that member's log keeps growing under this leader. Behind a congested link it misses roll calls, but is no less a copy. */
        default boolean takesEntries(String node) {
            return false;
        }

        /** Has the replica on that node run {@link #shrinkNow}. */
        void askToShrink(String leader);
    }

    private record Silence(long term, long sinceNanos, long confirmedNanos) {}

    private final Environment env;
    private final String self;
    private final long groupId;
    private final Tuning tuning;
    private final Gate.Survey others;
    private final Local local;
    private final AtomicBoolean steering = new AtomicBoolean();
    private final AtomicBoolean imposing = new AtomicBoolean();
    private final Map<String, Silence> silences = new HashMap<>();
    private final CallBacks callBacks;
    private volatile long surveyedNanos;
    private List<String> lastProposed = List.of();

    public Voters(Environment env, String self, long groupId, Tuning tuning, Gate.Survey others, Local local) {
        this.env = env;
        this.self = self;
        this.groupId = groupId;
        this.tuning = tuning;
        this.others = others;
        this.local = local;
        callBacks = new CallBacks(env, tuning);
        surveyedNanos = env.nanoTime() - tuning.rollCall().toNanos();
    }

    /** See {@code Replica.changeMembers}. */
    public void steerTowards(List<String> target) {
        Optional<ReplicaStanding> own = local.standing().filter(ReplicaStanding::leader);
        boolean arrived = own.map(ReplicaStanding::members).equals(Optional.of(Membership.of(target)));
        Duration gap = arrived ? tuning.rollCall() : tuning.heartbeat();
        if (own.isEmpty() || env.nanoTime() - surveyedNanos < gap.toNanos() || !steering.compareAndSet(false, true)) {
            return;
        }
        surveyedNanos = env.nanoTime();
        Membership voters = own.get().members();
        var _ = survey(own.get(), target)
                .thenApply(Voters::working)
                .thenApply(working -> resignIfUnreachable(voters, working))
                .thenCompose(working -> longSilent(noteSilence(own.get().term(), voters.all(), working))
                        .thenAcceptAsync(
                                silent -> propose(
                                        voters,
                                        VoterRule.next(voters.current(), local.members(), target, working, silent)),
                                env::spawn))
                .whenComplete((_, _) -> steering.set(false));
    }

    /** A follower answers its leader's roll call with a call of its own, which shows that the leader can be dialled. */
    public void askedBy(String node, Optional<String> leader) {
        callBacks.received();
        if (leader.equals(Optional.of(node)) && callBacks.isDue()) {
            var _ = local.reaches(node);
        }
    }

    /** See {@code Replica.missesAVoter}. */
    public synchronized boolean missOne() {
        return !silences.isEmpty();
    }

    /** On the leader, drops a voter that is silent now, however briefly, because another is about to stop. */
    public void shrinkNow() {
        local.standing().ifPresent(own -> {
            List<String> voters = own.members().current();
            var _ = survey(own, List.of()).thenApply(Voters::working).thenAccept(working -> {
                Set<String> silent = new TreeSet<>(voters);
                silent.removeAll(working);
                propose(own.members(), VoterRule.next(voters, voters, voters, working, silent));
            });
        });
    }

    /** Completes once a stop of this replica would harm the group no more than it must, or waiting has taken too long. */
    public CompletableFuture<Void> prepareToStop() {
        return prepareToStop(env.nanoTime() + tuning.patience().toNanos());
    }

    /** See {@code RaftHost.goOnWithout}. */
    public void goOnWithout(Set<String> dead) {
        Optional<ReplicaStanding> own = local.standing();
        if (own.isPresent() && imposing.compareAndSet(false, true)) {
            var _ = survey(own.get(), List.of())
                    .thenApply(answers -> VoterRule.afterDeaths(self, answers, local.members(), dead))
                    .thenCompose(voters -> voters.map(local::impose).orElse(CompletableFuture.completedFuture(null)))
                    .whenComplete((_, _) -> imposing.set(false));
        }
    }

    private CompletableFuture<Void> prepareToStop(long deadlineNanos) {
        return local.standing()
                .map(own -> survey(own, List.of()).thenApply(this::holdsUpStop))
                .orElse(CompletableFuture.completedFuture(false))
                .thenCompose(waits -> waits && env.nanoTime() - deadlineNanos < 0
                        ? CompletableFuture.runAsync(() -> {}, env.after(tuning.heartbeat()))
                                .thenCompose(_ -> prepareToStop(deadlineNanos))
                        : CompletableFuture.completedFuture(null));
    }

    private boolean holdsUpStop(Map<String, ReplicaStanding> answers) {
        Set<String> staying = working(answers);
        if (!staying.remove(self) || staying.isEmpty()) {
            return false;
        }
        // By the others' logs, since they are what the gate will believe.
        Map<String, ReplicaStanding> theirs = new TreeMap<>(answers);
        theirs.remove(self);
        Membership voters = ReplicaStanding.newest(theirs.values()).members();
        if (!voters.hasMajorityIn(working(answers))) {
            return false;
        }
        if (!voters.everyMajorityMeets(FloorRule.nodesThat(answer -> !answer.stuck(), theirs))) {
            FloorRule.nodesThat(ReplicaStanding::leader, answers).forEach(local::askToShrink);
            return true;
        }
        // A member that is being taken back will let the group go on meanwhile.
        return !voters.equals(Membership.NONE)
                && !voters.hasMajorityIn(staying)
                && Membership.of(local.members()).hasMajorityIn(staying);
    }

    /** The answers of the voters, the members and these others, with this replica's own. */
    private CompletableFuture<Map<String, ReplicaStanding>> survey(ReplicaStanding own, List<String> alsoAsked) {
        Map<String, CompletableFuture<Optional<ReplicaStanding>>> calls = new TreeMap<>();
        Stream.of(own.members().all(), local.members(), alsoAsked)
                .flatMap(Collection::stream)
                .filter(node -> !node.equals(self))
                .forEach(node -> calls.computeIfAbsent(node, _ -> others.ask(node, 0)));
        // On a thread of its own, since what follows may wait for a lock that Ratis holds.
        return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        _ -> {
                            Map<String, ReplicaStanding> answers = new TreeMap<>(Map.of(self, own));
                            calls.forEach((node, call) -> call.join().ifPresent(answer -> answers.put(node, answer)));
                            return ReplicaStanding.doubtingRetired(answers);
                        },
                        env::spawn);
    }

    private static Set<String> working(Map<String, ReplicaStanding> answers) {
        return FloorRule.nodesThat(ReplicaStanding::works, answers);
    }

    /** Its own calls keep it elected, but no report or event reaches it. Returns the working nodes. */
    private Set<String> resignIfUnreachable(Membership voters, Set<String> working) {
        List<String> successors = voters.current().stream()
                .filter(node -> !node.equals(self) && working.contains(node))
                .toList();
        if (callBacks.areOverdue(voters.hasMajorityIn(Set.copyOf(successors)))) {
            LOGGER.warn("No member of group {} can call this node, so it gives up the lead", groupId);
            local.resignTo(successors);
        }
        return working;
    }

    /** A node that answers is starting or mending its replica, and so gets longer. */
    private CompletableFuture<Set<String>> longSilent(Map<String, Duration> silent) {
        Set<String> found = new ConcurrentSkipListSet<>();
        return CompletableFuture.allOf(silent.entrySet().stream()
                        .filter(silence -> silence.getValue().compareTo(tuning.longSilence()) >= 0)
                        .map(silence -> local.reaches(silence.getKey()).thenAccept(reached -> {
                            if (reached
                                    ? silence.getValue().compareTo(tuning.longMending()) >= 0
                                    : !local.takesEntries(silence.getKey())) {
                                found.add(silence.getKey());
                            }
                        }))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> found);
    }

    /**
     * Returns how long each voter that is not working has been so. That counts only while watched, so a pause here accuses nobody. Nor
     * does it count from an earlier term, since the voter may have worked under another leader in between.
     */
    private synchronized Map<String, Duration> noteSilence(long term, List<String> voters, Set<String> working) {
        long now = env.nanoTime();
        silences.entrySet()
                .removeIf(silence -> working.contains(silence.getKey())
                        || silence.getValue().term() != term
                        || now - silence.getValue().confirmedNanos()
                                > tuning.patience().toNanos());
        Map<String, Duration> silent = new TreeMap<>();
        for (String node : voters) {
            if (!working.contains(node)) {
                long since = silences.getOrDefault(node, new Silence(term, surveyedNanos, now))
                        .sinceNanos();
                silences.put(node, new Silence(term, since, now));
                silent.put(node, Duration.ofNanos(now - since));
            }
        }
        return silent;
    }

    private synchronized void propose(Membership voters, List<String> next) {
        if (voters.isChanging() || voters.equals(Membership.of(next))) {
            return;
        }
        if (!next.equals(lastProposed)) {
            lastProposed = next;
            LOGGER.info("Group {} changes its voters from {} to {}", groupId, voters.current(), next);
        }
        local.propose(next);
    }
}
