package hushcount.server.raft.gate;

import hushcount.env.Clock;
import hushcount.server.raft.Continuity;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotLabel;
import hushcount.server.raft.standing.FloorRule;
import hushcount.server.raft.standing.FloorRule.Floor;
import hushcount.server.raft.standing.GateState;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.IntactMark;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.raft.standing.Successions;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The restart gate. A node cannot tell that its disk is old, so a replica learns from the others how far it may once have
 * been: its floor. Only the supervising thread moves the gate.
 */
public final class Gate {
    /** Asks another replica how far it is, once it has moved to at least that term. Empty if it does not answer. */
    public interface Survey {
        CompletableFuture<Optional<ReplicaStanding>> ask(String node, long leastTerm);

        /** A replica that has folded answers only this, with what it would testify. */
        default CompletableFuture<Optional<ReplicaStanding>> askIfFolded(String node) {
            return CompletableFuture.completedFuture(Optional.empty());
        }

        /** Has each node keep the answer that is known of it, and asks the rest whether they have folded. */
        default Survey foldsBeside(Function<String, Optional<ReplicaStanding>> known) {
            return (node, _) -> known.apply(node)
                    .map(answer -> CompletableFuture.completedFuture(Optional.of(answer)))
                    .orElseGet(() -> askIfFolded(node));
        }

        /** Asks the other members and everyone that an answer names, and keeps the answers from that term on. Blocks. */
        default Map<String, ReplicaStanding> askAround(String self, Collection<String> members, long leastTerm) {
            Map<String, ReplicaStanding> answers = new HashMap<>();
            Set<String> asked = new HashSet<>(Set.of(self));
            Set<String> toAsk = new HashSet<>(members);
            toAsk.removeAll(asked);
            while (!toAsk.isEmpty()) {
                Map<String, CompletableFuture<Optional<ReplicaStanding>>> calls = new HashMap<>();
                toAsk.forEach(node -> calls.put(node, ask(node, leastTerm)));
                asked.addAll(toAsk);
                calls.forEach((node, call) -> call.join()
                        .filter(answer -> answer.term() >= leastTerm)
                        .ifPresent(answer -> answers.put(node, answer)));
                answers.values().forEach(answer -> toAsk.addAll(answer.members().all()));
                toAsk.removeAll(asked);
            }
            return answers;
        }
    }

    /** Has another replica record this one's new number of {@link Successions}. */
    public interface Herald {
        CompletableFuture<?> announce(String node, long number);
    }

    private record Deaths(Set<String> nodes, long untilNanos) {}

    private final Clock clock;
    private final String self;
    private final Tuning tuning;
    private final Survey others;
    private final Function<String, Survey> othersThrough;
    private final Herald herald;
    private final Testimonies testimonies;
    private final ReplicaFiles files;
    private final long startedNanos;
    private volatile @Nullable Floor floor;
    private final AtomicLong fence = new AtomicLong();
    private volatile boolean open;
    private volatile String reason = "";
    private volatile Deaths declared = new Deaths(Set.of(), 0);
    private volatile boolean allowsCopies;
    private volatile boolean floorIsFromCopies;
    private volatile long firstFloorIndex = Long.MAX_VALUE;
    private volatile boolean adopted;
    private final AtomicBoolean adoptionIsDue = new AtomicBoolean();
    /** Whether a run has read the mark, and the gate has been moved since. */
    private volatile boolean knowsMark;

    private volatile boolean announcing;
    private volatile boolean firstInLine;
    private long heardOfSelf;
    private long nextSurveyNanos;
    private @Nullable Long unfencedSinceNanos;
    /** The others that answered the last survey, if that was not enough. */
    private List<String> relays = List.of();

    public Gate(
            Clock clock,
            String self,
            Tuning tuning,
            ReplicaFiles files,
            Survey others,
            Function<String, Survey> othersThrough,
            Herald herald,
            Testimonies testimonies) {
        this.clock = clock;
        this.self = self;
        this.tuning = tuning;
        this.others = others;
        this.othersThrough = othersThrough;
        this.herald = herald;
        this.testimonies = testimonies;
        startedNanos = clock.nanoTime();
        nextSurveyNanos = startedNanos;
        this.files = files;
    }

    public GateState state() {
        if (open) {
            return GateState.OPEN;
        }
        return floor == null ? GateState.NO_FLOOR : GateState.BELOW_FLOOR;
    }

    public boolean isOpen() {
        return open;
    }

    /** Whether the last survey found no leader, all other members intact, and none that should lead before this one with as long a log. */
    public boolean isFirstInLine() {
        return firstInLine;
    }

    public String reason() {
        return reason;
    }

    /** Between runs, no entry that this replica has acknowledged is later. Empty until a floor is known. */
    public Optional<TermIndex> floorEntry() {
        return Optional.ofNullable(floor).map(Floor::last);
    }

    public long floorTerm() {
        Floor known = floor;
        return Math.max(fence.get(), known == null ? 0 : known.term());
    }

    /**
     * Shuts out earlier terms, for a replica whose own term cannot be raised. It need not be saved: after a restart, the
     * gate hears from one that was fenced with it, or from the one that asked.
     */
    public void fence(long term) {
        fence.accumulateAndGet(term, Math::max);
    }

    /**
     * Empty if a leader of that term may be followed. Otherwise the later term to tell it of, which nobody else may know if
     * this replica was killed as a candidate. Throws while no leader can be judged.
     */
    public OptionalLong outranksLeader(long term) throws IOException {
        Floor known = floor;
        if (known == null) {
            throw new IOException("the restart gate admits no leader yet");
        }
        return term < floorTerm() ? OptionalLong.of(floorTerm()) : OptionalLong.empty();
    }

    public boolean admitsCandidate(boolean preVote, long term, TermIndex last) {
        Floor known = floor;
        return known != null && (preVote || term > floorTerm()) && (open || last.compareTo(known.last()) >= 0);
    }

    /** See {@link Testifier.Call}. */
    public long hear(String witness, byte[] testimony) {
        return open ? Testimonies.NO_CHALLENGE : testimonies.hear(witness, testimony);
    }

    /** Closes for a restart within this process, which remembers how far it was, and so needs no peer. */
    public void close(ReplicaStanding reached) {
        open = false;
        firstInLine = false;
        testimonies.forget();
        Floor known = floor;
        floor = known == null
                ? null
                : new Floor(reached.term(), Collections.max(List.of(known.last(), reached.last())));
    }

    /** The operator has decided that this replica's log is the group's. */
    public void waive() {
        floor = new Floor(0, ReplicaStanding.NOTHING);
    }

    /** The operator's word lapses at once, so that it covers no later fault. */
    public void trustDiskWithout(Set<String> dead) {
        declared = new Deaths(dead, clock.nanoTime() + tuning.patience().toNanos());
    }

    /** See {@code Replica.allowCopies}. */
    public void allowCopies() {
        allowsCopies = true;
    }

    public boolean restsOnCopies() {
        return floorIsFromCopies && !adopted;
    }

    /** See {@code Replica.indexAtStart}. */
    public long indexAtStart() {
        return firstFloorIndex;
    }

    public Continuity continuity() {
        // In this order, since a survey retires the files before it sets a floor, and they get a new number before a
        // new mark.
        boolean surveyed = knowsMark && floor != null;
        if (files.markState() != IntactMark.State.INTACT) {
            return knowsMark ? new Continuity.Broken() : new Continuity.Unchecked();
        }
        long succession = files.successions().of(self);
        return surveyed && !announcing ? new Continuity.Confirmed(succession) : new Continuity.Unchecked();
    }

    /** See {@code Replica.adoptCopy}. */
    public void adoptCopy() {
        adopted = true;
        adoptionIsDue.set(true);
    }

    /** It must still not elect, or be, a leader that lacks the group's first state. */
    public void beginWithoutPast(GroupView view) {
        floor = new Floor(0, view.mayStartEmpty() ? ReplicaStanding.NOTHING : SnapshotLabel.SEED.position());
        reason = "waiting for its first state";
    }

    public boolean awaitsOnlySeed() {
        Floor known = floor;
        return known != null && known.last().equals(SnapshotLabel.SEED.position());
    }

    /** Returns whether the gate has opened just now. Blocks. */
    public boolean advance(Supplier<ReplicaStanding> own, Supplier<TermIndex> synced, GroupView view)
            throws IOException {
        knowsMark = true;
        followAdoption(view);
        if (open) {
            return false;
        }
        // Ask again while below the floor: the entry that set it may have been uncommitted, and be gone.
        if (!reachesFloor(synced.get()) && clock.nanoTime() - nextSurveyNanos >= 0) {
            seekFloor(own, view);
            nextSurveyNanos = clock.nanoTime() + tuning.heartbeat().toNanos();
        }
        if (reachesFloor(synced.get())) {
            vouch(view);
            open = true;
        }
        return open;
    }

    public void followAdoption(GroupView view) throws IOException {
        // Retired files show as such only after a survey, which may follow the adoption.
        boolean adopts = adoptionIsDue.getAndSet(false) || (adopted && floor == null);
        if (adopts && (open || files.markState() == IntactMark.State.COPY)) {
            vouch(view);
        }
    }

    public Set<String> declaredDead() {
        Deaths deaths = declared;
        return clock.nanoTime() - deaths.untilNanos() < 0 ? deaths.nodes() : Set.of();
    }

    private void vouch(GroupView view) throws IOException {
        if (restsOnCopies()) {
            return;
        }
        if (files.markState() == IntactMark.State.INTACT) {
            files.markIntact();
            announcing = false;
            return;
        }
        // The clock outbids a number that only a silent member knows.
        long number = Math.max(
                clock.currentTimeMillis(),
                Math.max(heardOfSelf, files.successions().of(self)) + 1);
        announcing = true;
        files.learn(Successions.one(self, number));
        files.markIntact();
        view.members().stream()
                .filter(node -> !node.equals(self))
                .map(node -> herald.announce(node, number).handle((_, _) -> true))
                .toList()
                .forEach(CompletableFuture::join);
        announcing = false;
    }

    public boolean reachesFloor(TermIndex synced) {
        Floor known = floor;
        return known != null && synced.compareTo(known.last()) >= 0;
    }

    private void seekFloor(Supplier<ReplicaStanding> own, GroupView view) throws IOException {
        Set<String> dead = declaredDead();
        boolean votesMayCount =
                clock.nanoTime() - startedNanos < tuning.voteTimeout().toNanos();
        Map<String, ReplicaStanding> answers = survey(own.get(), view, 0, this::askByEveryWay);
        var outcome = adopted
                ? FloorRule.assessAdopted(self, answers, view, dead)
                : FloorRule.assess(self, answers, view, dead);
        if (allowsCopies && floor == null && outcome instanceof FloorRule.Waiting) {
            var onCopies = FloorRule.assessTrustingCopies(self, answers, view, dead);
            floorIsFromCopies = onCopies.isPresent();
            outcome = onCopies.orElse(outcome);
        }
        if (floor == null
                && votesMayCount
                && !(outcome instanceof FloorRule.Waiting)
                && !FloorRule.allVotersAnswer(answers)) {
            // A silent candidate may hold a vote that this replica has forgotten, in a term that nobody else knows yet.
            outcome = new FloorRule.Waiting("waiting for any election to end");
        }
        if (outcome instanceof FloorRule.Waiting) {
            outcome = floorWithTestimonies(own.get(), answers, view).orElse(outcome);
        }
        if (outcome instanceof FloorRule.Unfenced(Floor unfenced) && wouldGain(unfenced) && hasWaitedForLeader()) {
            var fencedAnswers = survey(own.get(), view, unfenced.term() + 1, this::askByEveryWay);
            outcome = FloorRule.assess(self, fencedAnswers, view, dead);
            if (outcome instanceof FloorRule.Unfenced(Floor fenced)) {
                outcome = fenced;
            }
        }
        relays = hasWaitedLong() && outcome instanceof FloorRule.Waiting
                ? answers.keySet().stream().filter(node -> !node.equals(self)).toList()
                : List.of();
        firstInLine = firstInLine(answers, view).equals(Optional.of(self));
        switch (outcome) {
            case Floor found -> adopt(found);
            case FloorRule.Birth(Floor found) -> {
                vouch(view);
                adopt(found);
            }
            case FloorRule.Waiting(String why) -> reason = why;
            case FloorRule.Unfenced _ -> reason = floor == null ? "waiting to hear from a leader" : reason;
        }
    }

    /** A member without a mark must hear from all others. If the group served before it had, one more loss would strand it. */
    private Optional<String> firstInLine(Map<String, ReplicaStanding> answers, GroupView view) {
        Set<String> marked = FloorRule.nodesThat(ReplicaStanding::intact, answers);
        if (answers.values().stream().anyMatch(ReplicaStanding::leader)
                || !view.members().stream().allMatch(node -> node.equals(self) || marked.contains(node))) {
            return Optional.empty();
        }
        TermIndex newest = ReplicaStanding.newest(answers.values()).last();
        Set<String> electable = FloorRule.nodesThat(answer -> answer.last().equals(newest), answers);
        return view.members().stream().filter(electable::contains).findFirst();
    }

    /** Until then the others may only be starting, and a leader may yet leave the silent one out. */
    private boolean hasWaitedLong() {
        return clock.nanoTime() - startedNanos >= tuning.longSilence().toNanos();
    }

    /** A node that was silent may only be cut off from this one, so it is also asked through those that answered. */
    private CompletableFuture<Optional<ReplicaStanding>> askByEveryWay(String node, long leastTerm) {
        CompletableFuture<Optional<ReplicaStanding>> answer = others.ask(node, leastTerm);
        if (!relays.contains(node)) {
            for (String relay : relays) {
                answer = answer.thenCombine(
                        othersThrough.apply(relay).ask(node, leastTerm), (one, other) -> one.or(() -> other));
            }
        }
        return answer;
    }

    /** Empty unless every voter is heard, and one that runs can bring the others up to the floor. */
    private Optional<FloorRule.Outcome> floorWithTestimonies(
            ReplicaStanding own, Map<String, ReplicaStanding> answers, GroupView view) throws IOException {
        Function<String, Optional<ReplicaStanding>> known =
                node -> Optional.ofNullable(answers.get(node)).or(() -> testimonies.of(node));
        // A fold that cannot call brings no testimony.
        Survey means = hasWaitedLong()
                ? others.foldsBeside(known)
                : (node, _) -> CompletableFuture.completedFuture(known.apply(node));
        Map<String, ReplicaStanding> heard = survey(own, view, 0, means);
        TermIndex newest = ReplicaStanding.newest(heard.values()).last();
        boolean reachable = heard.entrySet().stream()
                .anyMatch(each -> each.getValue().last().equals(newest)
                        && (answers.containsKey(each.getKey())
                                || each.getValue().works()));
        return Optional.of(FloorRule.assess(self, heard, view, Set.of()))
                .filter(outcome -> outcome instanceof Floor && reachable && FloorRule.allVotersAnswer(heard));
    }

    /** Whether it would be the first floor, or replace one that no replica which answers can bring this one up to. */
    private boolean wouldGain(Floor found) {
        return floorEntry().map(known -> found.last().compareTo(known) < 0).orElse(true);
    }

    /** Fencing deposes a leader, and one is often unheard only because a starting node is slow to connect. */
    private boolean hasWaitedForLeader() {
        long since = Objects.requireNonNullElse(unfencedSinceNanos, clock.nanoTime());
        unfencedSinceNanos = since;
        return clock.nanoTime() - since >= tuning.voteTimeout().toNanos();
    }

    /** Any floor found since the restart is sound, so the lower one serves. */
    private void adopt(Floor found) {
        unfencedSinceNanos = null;
        Floor known = floor;
        if (known == null) {
            firstFloorIndex = found.last().getIndex();
        }
        floor = known == null ? found : new Floor(known.term(), Collections.min(List.of(known.last(), found.last())));
        reason = "catching up to entry " + found.last().getIndex();
    }

    private Map<String, ReplicaStanding> survey(ReplicaStanding own, GroupView view, long leastTerm, Survey means)
            throws IOException {
        Set<String> members = new HashSet<>(view.members());
        members.addAll(own.members().all());
        Map<String, ReplicaStanding> answers = means.askAround(self, members, leastTerm);
        answers.put(self, own);
        Successions heard = Successions.knownTo(answers.values());
        heardOfSelf = Math.max(heardOfSelf, heard.of(self));
        if (heardOfSelf > files.successions().of(self)) {
            files.markRetired();
        }
        files.learn(heard.without(self));
        return ReplicaStanding.doubtingRetired(answers);
    }
}
