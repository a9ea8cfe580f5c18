package hushcount.server.ledger;

import hushcount.server.store.MemoryShares;
import java.time.Duration;
import java.util.ArrayList;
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
     * @param wholeNode of its counters, or of all its checkpoints together; 0 if they keep up
     */
    record Pressures(Map<Integer, Double> byShard, double wholeNode) {
        static final Pressures NONE = new Pressures(Map.of(), 0);

        double of(int shard) {
            return byShard.getOrDefault(shard, 0.0);
        }
    }

    private final Supplier<Map<Integer, CopyBacklog>> copies;
    private final long mostOverdueBytes;
    private volatile Map<Integer, CopyBacklog> measured = Map.of();
    private volatile long overdueBytes;
    private volatile Supplier<Duration> countersBehind = () -> Duration.ZERO;

    /** The supplier gives each copy's backlog by its shard. */
    Backlogs(Supplier<Map<Integer, CopyBacklog>> copies, MemoryShares shares) {
        this.copies = copies;
        mostOverdueBytes = shares.overdueEffects();
    }

    /** Takes note of the copies' backlogs, since adding them up would cost too much for every batch. */
    void measure() {
        measured = copies.get();
        overdueBytes =
                measured.values().stream().mapToLong(CopyBacklog::overdueBytes).sum();
    }

    /** Whether this node is too far behind to lead that shard. Its verdicts do not show that, since it refuses what it has no time for. */
    boolean holdsBack(int shard) {
        return checkpointsPressure() > 1
                || measured.getOrDefault(shard, CopyBacklog.NONE).pressure() > 1;
    }

    /** Twenty copies that are each within their own limit can be gigabytes behind together. */
    double checkpointsPressure() {
        return (double) overdueBytes / mostOverdueBytes;
    }

    double wholeNodePressure() {
        double pressure = Math.max(countersPressure(), checkpointsPressure());
        return pressure > 1 ? pressure : 0;
    }

    void watchCounters(Supplier<Duration> behindFor) {
        countersBehind = behindFor;
    }

    Pressures pressures() {
        Map<Integer, Double> byShard = new TreeMap<>();
        copies.get().forEach((shard, backlog) -> byShard.put(shard, backlog.pressure()));
        byShard.values().removeIf(pressure -> pressure <= 1);
        return new Pressures(byShard, wholeNodePressure());
    }

    private double countersPressure() {
        double lateSeconds = countersBehind.get().toMillis() / 1e3 - COUNTERS_GRACE_SECONDS;
        return lateSeconds > 0 ? 1 + lateSeconds / COUNTERS_RAMP_SECONDS : 0;
    }

    /** Those that are over their limits, in words for the operator. */
    List<String> describe() {
        String advice = ", so events may be slowed; if that lasts, add nodes";
        List<String> lines = new ArrayList<>();
        copies.get().forEach((shard, backlog) -> {
            if (backlog.pressure() > 1) {
                lines.add("ledger " + shard + " has " + backlog.describe() + advice);
            }
        });
        if (checkpointsPressure() > 1) {
            lines.add("its ledgers have " + (overdueBytes >> 20) + " MiB of effects to checkpoint" + advice);
        }
        if (countersPressure() > 1) {
            lines.add(
                    "its counters have been behind for " + countersBehind.get().toSeconds() + " s" + advice);
        }
        return lines;
    }
}
