package hushcount.server.ledger.leader;

import hushcount.env.Clock;
import hushcount.server.raft.FollowerLag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** On a shard's leader, holds the intake to {@linkplain FollowerPace each follower's pace}, and names those that stay behind. */
public final class SlowFollowers {
    private static final double WORTH_NAMING_SECONDS = 10;

    private final Clock clock;
    private final long beganNanos;
    private final Map<String, FollowerPace> paces = new HashMap<>();
    private final Map<String, Double> lagsSince = new TreeMap<>();

    /** A silent follower may be dead, so it slows nobody. */
    private Set<String> answering = Set.of();

    public SlowFollowers(Clock clock) {
        this.clock = clock;
        beganNanos = clock.nanoTime();
    }

    /** To be called about twice a second, with no followers while the copy does not lead. */
    public synchronized void observe(Map<String, FollowerLag> lags) {
        double now = seconds();
        answering = Set.copyOf(lags.keySet());
        paces.values().removeIf(pace -> lags.isEmpty() || !pace.outlastsSilenceAt(now));
        lagsSince.keySet().retainAll(lags.keySet());
        lags.forEach((node, lag) -> {
            FollowerPace pace = paces.computeIfAbsent(node, _ -> new FollowerPace(now, lag));
            pace.observe(now, lag);
            if (pace.lags()) {
                lagsSince.putIfAbsent(node, now);
            } else {
                lagsSince.remove(node);
            }
        });
    }

    /** Charges for the batch if it may be taken. */
    public synchronized boolean admit(int batchBytes) {
        boolean admitted = ofAnswering().allMatch(pace -> pace.admits(batchBytes));
        if (admitted) {
            ofAnswering().forEach(pace -> pace.charge(batchBytes));
        }
        return admitted;
    }

    public synchronized List<String> laggards() {
        double now = seconds();
        return lagsSince.entrySet().stream()
                .filter(since -> now - since.getValue() >= WORTH_NAMING_SECONDS)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Those laggards that are too slow for the load, and not merely catching up. */
    public synchronized List<String> pacers() {
        return laggards().stream()
                .filter(node -> Objects.requireNonNull(paces.get(node)).setsPace())
                .toList();
    }

    /** Of the follower that is furthest behind. */
    public synchronized long mostBehindBytes() {
        return ofAnswering().mapToLong(FollowerPace::behindBytes).max().orElse(0);
    }

    private Stream<FollowerPace> ofAnswering() {
        return answering.stream().map(paces::get);
    }

    private double seconds() {
        return (clock.nanoTime() - beganNanos) / 1e9;
    }
}
