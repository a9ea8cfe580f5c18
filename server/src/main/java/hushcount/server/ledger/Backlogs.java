package hushcount.server.ledger;

import hushcount.server.store.MemoryShares;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What this node's ledger copies and counters have yet to work off. */
final class Backlogs {
    /** Whatever the counters fall behind by, the next release is late by. */
    private static final Ramp FOR_BURST = new Ramp(2, 6);

    /** Counters that have restarted recount a minute or two within its grace, and that is no overload. */
    private static final Ramp FOR_RECOUNT = new Ramp(10, 60);

    /** A shorter backlog is slowed and over before an operator or the controller could help. */
    private static final Duration COUNTERS_WORTH_TELLING = Duration.ofSeconds(10);

    /** How far counters are behind is not known, only for how long. So after a grace the pressure rises, until they gain on the ledgers. */
    private record Ramp(double graceSeconds, double secondsPerUnit) {
        double pressureAfter(Duration behind) {
            double lateSeconds = behind.toMillis() / 1e3 - graceSeconds;
            return lateSeconds > 0 ? 1 + lateSeconds / secondsPerUnit : 0;
        }
    }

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
    private volatile BooleanSupplier countersRecount = () -> false;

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

    /** How far this node's own backlogs hold that shard back, as of the last measurement. */
    double ownPressure(int shard) {
        return Math.max(
                checkpointsPressure(),
                measured.getOrDefault(shard, CopyBacklog.NONE).pressure());
    }

    /** Twenty copies that are each within their own limit can be gigabytes behind together. */
    double checkpointsPressure() {
        return (double) overdueBytes / mostOverdueBytes;
    }

    double wholeNodePressure() {
        double pressure = Math.max(countersPressure(), checkpointsPressure());
        return pressure > 1 ? pressure : 0;
    }

    void watchCounters(Supplier<Duration> behindFor, BooleanSupplier areRecounting) {
        countersRecount = areRecounting;
        countersBehind = behindFor;
    }

    Pressures pressures() {
        Map<Integer, Double> byShard = new TreeMap<>();
        copies.get().forEach((shard, backlog) -> byShard.put(shard, backlog.pressure()));
        byShard.values().removeIf(pressure -> pressure <= 1);
        return new Pressures(byShard, wholeNodePressure());
    }

    private double countersPressure() {
        return (countersRecount.getAsBoolean() ? FOR_RECOUNT : FOR_BURST).pressureAfter(countersBehind.get());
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
        if (countersBehind.get().compareTo(COUNTERS_WORTH_TELLING) > 0) {
            lines.add(
                    "its counters have been behind for " + countersBehind.get().toSeconds() + " s" + advice);
        }
        return lines;
    }
}
