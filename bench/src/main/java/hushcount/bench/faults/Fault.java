package hushcount.bench.faults;

import hushcount.bench.faults.machine.Volume;
import hushcount.bench.faults.machine.WallClock;
import java.util.EnumSet;

/** What can be done to a local cluster. No fault takes synced data from more than one node. */
enum Fault {
    KILL,
    PAUSE,
    KILL_AT_MINUTE_END,
    PAUSE_AT_MINUTE_END,
    KILL_CONTROLLER,
    PAUSE_CONTROLLER,
    KILL_TWO,
    KILL_ALL,
    /** Some nodes lose every write that they had not synced. The next two, like this one, take root, to mount a volume. */
    POWER_LOSS,
    /** All nodes do, at one instant. */
    BLACKOUT,
    /** Every write to one disk waits until the cluster has published without it. Later that node loses power. */
    HUNG_DISK,
    EMPTY_DISK,
    OLD_DISK,
    DAMAGED_FILES,
    /** Bits flip under a running node, which is restarted later. */
    BIT_ROT,
    /** A node that missed some writes and one that forgot them come back while the third is silent. */
    FORGETFUL_MAJORITY,
    /** The same while a test clock stands, so that only the ledgers have anything to forget. */
    FORGETFUL_LEDGERS,
    /** The same, with a disk from a time when the silent node's groups had left it out. */
    OLD_VOTERS,
    /** One node is dead while another is stopped and started, and the cluster must go on before the first returns. */
    RESTART_BESIDE_DEAD,
    /** A node goes on alone for a moment, and then loses its disk. */
    LONE_NODE_LOSES_DISK,
    SPIKE,
    /** A test clock leaps to just before midnight, and a node is killed while the cluster catches up. */
    LEAP_TO_MIDNIGHT,
    ADD_NODE,
    DRAIN_NODE,
    /** While a node joins or is drained, one node or more are killed, and one may lose its disk. */
    CRASH_DURING_MOVE,
    /** A node dies, and its copies must be rebuilt elsewhere unasked. */
    GONE_FOR_GOOD,
    /** A node runs for a tenth of the time, in turns too short for it to seem dead. Releases must go on. */
    SLOW_NODE,
    /** A node's wall clock leaps by hours or months while the node stands still, and later back. It takes faketime. */
    CLOCK_JUMP,
    /** The lateness changes while a node is away, which returns after midnight. The next, like this one, takes a test clock. */
    CHANGED_LATENESS,
    /** The controller's leader has no room for the catalogue when a day is planned. It takes root. */
    MISSING_CATALOGUE;

    boolean isPossible(boolean onTestClock) {
        return switch (this) {
            case POWER_LOSS, BLACKOUT, HUNG_DISK -> Volume.isAvailable();
            case CLOCK_JUMP -> WallClock.isAvailable();
            case CHANGED_LATENESS -> onTestClock;
            case MISSING_CATALOGUE -> onTestClock && Volume.isAvailable();
            default -> true;
        };
    }

    /** Whether every disk keeps what was synced, and takes writes in good time. */
    boolean sparesDisks() {
        return compareTo(BLACKOUT) <= 0
                || EnumSet.of(
                                SPIKE,
                                LEAP_TO_MIDNIGHT,
                                ADD_NODE,
                                DRAIN_NODE,
                                SLOW_NODE,
                                CLOCK_JUMP,
                                CHANGED_LATENESS,
                                MISSING_CATALOGUE)
                        .contains(this);
    }

    /** Whether it may cost only seconds, as the loss of one node and a spike do. */
    boolean isMild() {
        return compareTo(PAUSE_CONTROLLER) <= 0 || this == SPIKE;
    }
}
