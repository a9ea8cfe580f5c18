package hushcount.server.ledger.leader;

import hushcount.env.Clock;
import hushcount.server.raft.FollowerLag;
import hushcount.server.view.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * On a shard's leader, names the followers that stay behind, so that the controller replaces them. They slow nobody while that
 * move is under way, or may be about to begin.
 *
 * <p>Otherwise the shard would in effect have two copies for good, so the intake is held to {@linkplain FollowerPace the follower's pace}.
 */
public final class SlowFollowers {
    private static final double WORTH_NAMING_SECONDS = 10;

    /** The controller begins a move 20 s after the naming, if it finds a node. */
    private static final double AWAITING_A_MOVE_SECONDS = 45;

    /** A node that has restarted is slow until it has loaded its files and compiled its code. */
    private static final double WARMING_UP_SECONDS = 60;

    private final Clock clock;
    private final long beganNanos;
    private final Map<String, FollowerPace> paces = new HashMap<>();
    private final Map<String, Double> lagsSince = new TreeMap<>();
    /** Kept for twice the time to warm up, so that a follower which keeps falling silent is not excused for ever. */
    private final Map<String, Double> returnedAt = new HashMap<>();

    /** A silent follower may be dead, so it slows nobody. */
    private Set<String> answering = Set.of();

    private List<FollowerPace> ofAnswering = List.of();

    public SlowFollowers(Clock clock) {
        this.clock = clock;
        beganNanos = clock.nanoTime();
    }

    /**
     * To be called about twice a second, with no followers while the copy does not lead.
     *
     * @param mayBeReplaced whether the cluster seems to have a working node that holds no copy of the shard
     */
    public synchronized void observe(Map<String, FollowerLag> lags, Placement placement, boolean mayBeReplaced) {
        double now = seconds();
        returnedAt.values().removeIf(at -> now - at > 2 * WARMING_UP_SECONDS);
        for (String node : lags.keySet()) {
            if (!answering.isEmpty() && !answering.contains(node)) {
                returnedAt.putIfAbsent(node, now);
            }
        }
        answering = Set.copyOf(lags.keySet());
        paces.values().removeIf(pace -> lags.isEmpty() || !pace.outlastsSilenceAt(now));
        lagsSince.keySet().retainAll(paces.keySet());
        lags.forEach((node, lag) -> {
            FollowerPace pace = paces.computeIfAbsent(node, _ -> new FollowerPace(now, lag));
            boolean warmsUp = returnedAt.containsKey(node) && now - returnedAt.get(node) < WARMING_UP_SECONDS;
            boolean awaitsMove = mayBeReplaced && now - lagsSince.getOrDefault(node, now) < AWAITING_A_MOVE_SECONDS;
            boolean leaves = !placement.target().contains(node);
            pace.observe(now, lag, !leaves && (pace.setsPace() || !(warmsUp || awaitsMove)));
            if (pace.lags()) {
                lagsSince.putIfAbsent(node, now);
            } else {
                lagsSince.remove(node);
            }
        });
        ofAnswering = answering.stream().map(paces::get).toList();
    }

    /** Charges for the batch if it may be taken. */
    public synchronized boolean admit(int batchBytes) {
        for (FollowerPace pace : ofAnswering) {
            if (!pace.admits(batchBytes)) {
                return false;
            }
        }
        ofAnswering.forEach(pace -> pace.charge(batchBytes));
        return true;
    }

    public synchronized List<String> laggards() {
        double now = seconds();
        return lagsSince.entrySet().stream()
                .filter(since -> now - since.getValue() >= WORTH_NAMING_SECONDS)
                .map(Map.Entry::getKey)
                .filter(answering::contains)
                .toList();
    }

    /** Of the follower that is furthest behind. */
    public synchronized long mostBehindBytes() {
        return ofAnswering.stream().mapToLong(FollowerPace::behindBytes).max().orElse(0);
    }

    private double seconds() {
        return (clock.nanoTime() - beganNanos) / 1e9;
    }
}
