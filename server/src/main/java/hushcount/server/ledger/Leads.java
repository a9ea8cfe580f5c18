package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.ledger.leader.PlacementReconciler;
import hushcount.server.ledger.leader.Proposer;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Standing;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes the logs of the shards that this node leads, on a thread that never waits for a disk. */
final class Leads implements AutoCloseable {
    /** A new lead or view, a part and an answer each wake the thread. This is how soon it notices strain. */
    private static final Duration LONGEST_REST = Duration.ofMillis(250);

    /**
     * From the node's start. A child has no majority until a follower has applied the split, and after a power cut the followers load
     * last. The first seal comes at once, so all producers would wait for that.
     */
    static final Duration NO_LARGE_SPLITS_FOR = Duration.ofMinutes(1);

    private final Environment env;
    private final long startedNanos;
    private final String self;
    private final ClusterView cluster;
    private final ClusterClock clock;
    private final Map<Integer, Copy> copies;
    private final Predicate<Copy> couldJudge;
    private final Backlogs backlogs;
    private final Lease lease;
    private final Worker worker;
    final TimeBarrier barrier;
    final ComingLeads coming;

    private volatile List<DayRules> openDays = List.of();

    /** Starts at once. A leader that fails the predicate hands its shard over. */
    Leads(
            Environment env,
            Peers peers,
            ClusterView cluster,
            ClusterClock clock,
            Map<Integer, Copy> copies,
            Backlogs backlogs,
            Lease lease,
            Predicate<Copy> couldJudge) {
        this.env = env;
        startedNanos = env.nanoTime();
        self = peers.self();
        this.cluster = cluster;
        this.clock = clock;
        this.copies = copies;
        this.couldJudge = couldJudge;
        this.backlogs = backlogs;
        this.lease = lease;
        worker = new Worker(env, "ledger-leader", Urgency.VERDICT, this::lead);
        barrier = new TimeBarrier(env, peers, cluster, copies, worker::wake);
        coming = new ComingLeads(env, this::knowsWhoLeads);
        cluster.onChange(worker::wake);
        worker.start();
    }

    void wake() {
        worker.wake();
    }

    void follow(View view) {
        List<DayRules> before = openDays;
        openDays = openDaysOf(view);
        if (!openDays.equals(before)) {
            wake();
        }
    }

    private static List<DayRules> openDaysOf(View view) {
        return view.schedule().days().stream()
                .filter(day -> !day.closed())
                .map(day -> DayRules.of(day, view.schedule()))
                .toList();
    }

    /** The part of leading that may wait: checks whether each copy may log, and moves its members and its lead. */
    void tend(View view) throws IOException {
        for (Copy copy : copies.values()) {
            copy.compareRules(openDays);
            copy.checkRescue(view.progress().firstUnagreedMinute());
            // Followers ask for orders too, so that the clocks are sampled already when one of them takes over.
            Proposer.Orders orders = ordersFor(copy);
            if (orders != null) {
                boolean calm = !clock.flows() || PlacementReconciler.isCalm(orders.timeMillis());
                copy.reconciler.tend(copy.shard, lease.age(), calm);
                if (calm && view.topology().roster().maintenance().containsKey(self)) {
                    copy.reconciler.standDown(copy.shard);
                }
            }
        }
    }

    /** In words for the operator. */
    List<String> describeSlowOnes() {
        return copies.values().stream()
                .filter(copy -> copy.proposer.staysSlow())
                .map(
                        copy -> "its verdicts for ledger " + copy.shard.id()
                                + " have been slow for over 30 s, and no other node has taken over yet; check its link, disk and processor, or add nodes")
                .toList();
    }

    @Override
    public void close() {
        worker.close();
    }

    private boolean knowsWhoLeads(int shard) {
        Copy copy = copies.get(shard);
        return copy != null
                && (copy.replica.isLeader()
                        || copy.leader().filter(node -> !node.equals(self)).isPresent());
    }

    private Duration lead() {
        coming.review();
        long restNanos = LONGEST_REST.toNanos();
        for (Copy copy : copies.values()) {
            boolean isColdWinner = copy.isColdWinner(env.nanoTime());
            boolean leads = copy.replica.isLeader();
            Proposer.Orders orders = leads ? ordersFor(copy) : null;
            Standing standing = copy.machine.standing();
            if (orders != null && standing != null) {
                restNanos = Math.min(restNanos, copy.proposer.lead(standing, orders));
                // Here, since a slow disk holds up the upkeep.
                boolean takesEvents = couldJudge.test(copy);
                if (takesEvents && copy.machine.isLarge()) {
                    copy.reconciler.shedIfShort(copy.shard);
                }
                double pressure = backlogs.ownPressure(copy.shard.id());
                boolean needsRelief =
                        copy.proposer.needsRelief(copy.machine.isLarge(), Throttle.admitsOnlyATrickle(pressure));
                if (isColdWinner && takesEvents) {
                    copy.reconciler.deferToPreferred(copy.shard);
                } else if (needsRelief || !takesEvents) {
                    copy.reconciler.seekRelief(copy.shard, takesEvents);
                } else if (copy.proposer.isStrained() || pressure > 1) {
                    copy.reconciler.noteStrain();
                }
            } else {
                copy.proposer.standBy();
                restNanos = leads ? Math.min(restNanos, Proposer.RETRY_NANOS) : restNanos;
            }
        }
        return Duration.ofNanos(restNanos);
    }

    /**
     * Null unless the copy leads and may log, and enough clocks agree on a time. A halted cluster logs only the seal that
     * erases a day's listeners. Their rows stay, so going on later loses nothing.
     */
    private Proposer.@Nullable Orders ordersFor(Copy copy) {
        View view = cluster.current();
        if (view == null || !copy.mayLog(view)) {
            return null;
        }
        List<String> members = copy.shard.placement().members();
        OptionalLong time = clock.agreedMillis(members);
        if (time.isEmpty() || !copy.replica.isLeader()) {
            return null;
        }
        boolean disputed = clock.isDisputed(time.getAsLong(), members);
        var disputedLater = clock.laterDispute(time.getAsLong(), members);
        if (view.progress().halted()) {
            return copy.wouldForget(time.getAsLong(), openDays)
                    ? new Proposer.Orders(time.getAsLong(), disputed, disputedLater, 0, openDays, 0)
                    : null;
        }
        // A test clock's time comes from the newest view, and must not overtake a rise of the caps that was ordered
        // before it.
        List<DayRules> days =
                clock.flows() ? openDays : openDaysOf(Objects.requireNonNullElse(cluster.current(), view));
        return new Proposer.Orders(
                time.getAsLong(), disputed, disputedLater, barrier.awaitedMillis(), days, childToSplitOff(copy));
    }

    /** A split that is put off happens as a later minute ends. */
    private int childToSplitOff(Copy copy) {
        boolean hasJustStarted = env.nanoTime() - startedNanos < NO_LARGE_SPLITS_FOR.toNanos();
        return hasJustStarted && copy.machine.isLarge() ? 0 : copy.shard.splitChild();
    }
}
