package hushcount.server.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What this node's ledger copies and counters have yet to work off. */
final class Backlogs {
    /** Counters that have restarted recount a minute or two within this time, and that is no overload. */
    private static final double COUNTERS_GRACE_SECONDS = 10;
    /** How far they are behind is not known, so the pressure rises by one in this time, until they gain on the ledgers. */
    private static final double COUNTERS_RAMP_SECONDS = 60;

    /**
     * The pressures of one node that are over 1. See {@link Throttle}.
     *
     * @param counters 0 if they keep up
     */
    record Pressures(Map<Integer, Double> byShard, double counters) {
        static final Pressures NONE = new Pressures(Map.of(), 0);

        double of(int shard) {
            return byShard.getOrDefault(shard, 0.0);
        }
    }

    private final Collection<Copy> copies;
    private volatile Supplier<Duration> countersBehind = () -> Duration.ZERO;

    /** The collection is a live view. */
    Backlogs(Collection<Copy> copies) {
        this.copies = copies;
    }

    void watchCounters(Supplier<Duration> behindFor) {
        countersBehind = behindFor;
    }

    Pressures pressures() {
        Map<Integer, Double> byShard = new TreeMap<>();
        copies.forEach(copy -> byShard.put(copy.shard.id(), copy.backlog().pressure()));
        byShard.values().removeIf(pressure -> pressure <= 1);
        return new Pressures(byShard, countersPressure());
    }

    double countersPressure() {
        double lateSeconds = countersBehind.get().toMillis() / 1e3 - COUNTERS_GRACE_SECONDS;
        return lateSeconds > 0 ? 1 + lateSeconds / COUNTERS_RAMP_SECONDS : 0;
    }

    /** Those that are over their limits, in words for the operator. */
    List<String> describe() {
        String advice = ", so events may be slowed; if that lasts, add nodes";
        List<String> lines = new ArrayList<>();
        for (Copy copy : copies) {
            CopyBacklog backlog = copy.backlog();
            if (backlog.pressure() > 1) {
                lines.add("ledger " + copy.shard.id() + " has " + backlog.describe() + advice);
            }
        }
        if (countersPressure() > 1) {
            lines.add(
                    "its counters have been behind for " + countersBehind.get().toSeconds() + " s" + advice);
        }
        return lines;
    }
}
